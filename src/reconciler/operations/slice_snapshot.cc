#include "reconciler/operations/slice_snapshot.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/narrow_path.h"
#include "base/refusals.h"
#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/attachments/lanes.h"
#include "reconciler/operations/switch_stop.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/committed_packets.h"
#include "reconciler/state/endpoint_groups.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

planner::Load get_lane_load(const ClusterState& state, EndpointId id,
                            const proto::Member& gateway) {
  const Session* session = state.observations.find_session(gateway.incarnation());
  const EndpointLoad* load = session != nullptr ? find_value(session->loads, id) : nullptr;
  return convert_usage(load != nullptr ? get_usage(*session, *load) : Resources());
}

std::string format_blocker(const proto::AttachmentRecord& attachment, const std::string& cause) {
  return fmt::format("attachment {}: {}", get_full_name(attachment), cause);
}

}  // namespace

void SliceSnapshot::add_slices(double unix_time_s) {
  const StoreCache& store = context_.state.store;
  planner::Fleet& fleet = context_.fleet;
  for (planner::Index index = 0; index < fleet.vswitches.size(); ++index) {
    fleet.vswitches[index].slice = intern_slice(context_.vswitches[index]->slice_name());
    fleet.slices[fleet.vswitches[index].slice].vswitches.push_back(index);
  }
  collect_failures();
  for (std::string key(kAttachmentPrefix);
       const RecordPointer record = store.find_next_record(kAttachmentPrefix, key);) {
    add_attachment(record, unix_time_s);
  }
  add_links();
}

void SliceSnapshot::add_contracts(SliceCommitments::RttLookup get_rtt_ms) {
  if (context_.state.store.get_indexes().contract_slice_names.empty()) {
    return;
  }
  const auto& vacated = context_.operation.vacated_switches();
  contracts_ = std::make_shared<ContractFilter::Context>(
      ContractFilter::Context{.ledger = context_.state.get_ledger(),
                              .slice_names = slice_names_,
                              .vacated_switches = {vacated.begin(), vacated.end()},
                              .get_rtt_ms = std::move(get_rtt_ms)});
  for (const proto::Hello* identity : context_.identities) {
    contracts_->locations.push_back({identity->name(), identity->site()});
  }
  context_.fleet.slice_filter = ContractFilter(contracts_);
}

double SliceSnapshot::get_committed_share(const proto::Hello& identity) const {
  return contracts_ ? get_committed_demand(
                          context_.state.store,
                          contracts_->ledger.get_resource({identity.name(), ""}).total, identity)
                          .cpu
                    : 0;
}

std::string SliceSnapshot::describe_contract_refusal(planner::Index slice) const {
  const std::string* refusal = contracts_ ? find_value(contracts_->refusals, slice) : nullptr;
  return refusal != nullptr ? fmt::format("; {}; --allow-overload overrides contracts", *refusal)
                            : "";
}

planner::Index SliceSnapshot::intern_slice(const std::string& name) {
  const auto [entry, is_new] = slice_indexes_.try_emplace(name, slice_names_.size());
  if (is_new) {
    slice_names_.push_back(name);
    planner::Slice& slice = context_.fleet.slices.emplace_back();
    if (const proto::SliceRecord* record = context_.state.store.find_slice(name);
        record != nullptr && record->spec().max_rtt_ms() != 0) {
      slice.max_rtt_ms = record->spec().max_rtt_ms();
    }
  }
  return entry->second;
}

void SliceSnapshot::collect_failures() {
  const StoreCache& store = context_.state.store;
  if (context_.operation.view().id() == 0) {
    return;
  }
  for (const uint64_t id : store.list_move_ids(context_.operation)) {
    const proto::MoveRecord& move = *store.find_move(id);
    const proto::AttachmentRecord* attachment = store.find_attachment(move.attachment_id());
    // A slow client does not rule out the target, and nobody repeats the drain of a stopping
    // switch.
    const bool is_retried = is_stop_drain(context_.operation.view().request()) &&
                            move.view().detail() == kUnansweredStopRefusal;
    if (attachment != nullptr && move.view().state() == proto::MoveView::STATE_ABORTED &&
        !is_retried) {
      const bool is_lane = attachment->update().has_lanes();
      failures_[{move.attachment_id(), is_lane ? move.view().source() : move.view().target()}] =
          move.view().detail();
    }
  }
}

bool SliceSnapshot::is_vacated(const std::string& name) const {
  return std::ranges::binary_search(context_.operation.vacated_switches(), name);
}

void SliceSnapshot::add_attachment(const RecordPointer& record, double unix_time_s) {
  const proto::AttachmentRecord& stored = record->attachment();
  const proto::AttachmentUpdate& update = stored.update();
  planner::Fleet& fleet = context_.fleet;
  planner::Attachment attachment{
      .is_in_cooldown = is_in_cooldown(stored.rebalanced_at_s(), unix_time_s),
      .slice = intern_slice(stored.slice_name()),
      .id = update.attachment_id()};
  for (const proto::Member& gateway : list_active_gateways(stored)) {
    const planner::Index host = context_.intern_switch(
        update.has_move() ? update.move().target().switch_name() : gateway.switch_name());
    attachment.gateways.push_back(host);
    if (update.has_lanes()) {
      planner::Load& load = fleet.switches[host].background;
      load = load + get_lane_load(context_.state, update.attachment_id(), gateway);
    } else {
      Resources demand = get_committed_demand(context_.state.store, sum_committed_packets(update),
                                              *context_.identities[host]);
      const Resources* rates =
          context_.state.observations.find_primary_rates(update.attachment_id());
      demand.raise_to(rates != nullptr ? *rates : Resources());
      attachment.load = convert_usage(demand);
    }
  }
  if (update.has_lanes()) {
    add_lane_drains(stored);
  } else if (!is_movable(update.spec())) {
    if (is_vacated(update.spec().gateway())) {
      blockers_.push_back(describe_gateway_use(stored, update.spec().gateway()));
    }
  } else if (!update.has_move() && (!context_.operation.view().request().has_drain() ||
                                    is_vacated(update.spec().gateway()))) {
    attachment.targets = list_targets(stored);
    if (context_.state.store.find_switch(stored.home_gateway()) != nullptr) {
      attachment.home = context_.intern_switch(stored.home_gateway());
    }
  }
  if (!attachment.gateways.empty()) {
    fleet.slices[attachment.slice].attachments.push_back(attachments_.size());
    fleet.attachments.push_back(std::move(attachment));
    attachments_.push_back(record);
  }
}

// Records a blocker if an attachment that must move has none.
std::vector<planner::Index> SliceSnapshot::list_targets(const proto::AttachmentRecord& record) {
  const ClusterState& state = context_.state;
  const proto::AttachmentUpdate& update = record.update();
  if (const proto::OperationRequest& request = context_.operation.view().request();
      request.dry_run() && request.has_drain()) {
    if (const std::string blocker = describe_disconnected_source(
            state, record, update.spec().gateway(), request.drain().allow_packet_loss());
        !blocker.empty()) {
      blockers_.push_back(format_blocker(record, blocker));
      return {};
    }
  }
  std::vector<planner::Index> targets;
  std::vector<std::string> blockers;
  for (const std::string& name : list_allowed_gateways(state.store, update.spec())) {
    if (is_vacated(name) || name == update.spec().gateway() ||
        std::ranges::count(context_.operation.excluded_sites(), state.get_identity(name).site()) !=
            0) {
      continue;
    }
    const std::string* failure = find_value(failures_, std::pair(update.attachment_id(), name));
    std::string blocker = failure != nullptr ? *failure : describe_blocker(state, record, name);
    if (blocker.empty() && context_.operation.view().request().dry_run()) {
      blocker = describe_missing_client(state, record, update.spec().gateway(), {&name, 1});
    }
    if (!blocker.empty()) {
      blockers.push_back(std::move(blocker));
    } else {
      targets.push_back(context_.intern_switch(name));
    }
  }
  if (targets.empty() && is_vacated(update.spec().gateway())) {
    blockers_.push_back(format_blocker(record, blockers.empty()
                                                   ? "the drain includes all of its gateways"
                                                   : fmt::to_string(fmt::join(blockers, "; "))));
  }
  return targets;
}

void SliceSnapshot::add_lane_drains(const proto::AttachmentRecord& record) {
  const EndpointId id = record.update().attachment_id();
  if (const proto::OperationRequest& request = context_.operation.view().request();
      request.dry_run() && request.has_drain()) {
    for (const std::string& name : context_.operation.vacated_switches()) {
      const ClusterState& state = context_.state;
      const proto::Member process = state.make_member(name);
      if (state.get_identity(name).gateway() && !state.is_reachable(process) &&
          !state.store.get_indexes().attachments_by_gateway.get_values(name).contains(id) &&
          may_use_removed_lane(state, record, process)) {
        blockers_.push_back(format_blocker(
            record,
            fmt::format("gateway {} is not connected, and the vswitch may still use its lane",
                        name)));
      }
    }
  }
  for (const std::string& gateway : list_remaining_gateways(record.update())) {
    if (!is_vacated(gateway)) {
      continue;
    }
    const std::vector<std::string> targets = list_lane_targets(record, context_.operation);
    const std::string* failure = find_value(failures_, std::pair(id, gateway));
    const proto::OperationRequest& request = context_.operation.view().request();
    // A timeout does not show that the lane cannot drain, and a stopping gateway would exit.
    const bool is_retried =
        failure != nullptr && is_stop_drain(request) && !is_narrow_path_description(*failure);
    std::string blocker = failure != nullptr && !is_retried
                              ? *failure
                              : describe_lane_blocker(context_.state, record, targets);
    if (blocker.empty() && request.dry_run()) {
      blocker = describe_disconnected_source(context_.state, record, gateway,
                                             request.drain().allow_packet_loss());
    }
    if (blocker.empty() && (request.dry_run() || is_retried)) {
      blocker = describe_missing_client(context_.state, record, gateway, targets);
    }
    if (!blocker.empty()) {
      blockers_.push_back(format_blocker(record, blocker));
      continue;
    }
    proto::PlannedMove& planned = lane_drains_.emplace_back();
    planned.set_attachment_id(id);
    planned.set_source_gateway(gateway);
    planned.mutable_switches()->Assign(targets.begin(), targets.end());
    planned.set_reason("drains switch " + gateway);
  }
}

void SliceSnapshot::add_links() {
  absl::flat_hash_map<EndpointId, planner::Endpoint> endpoints;
  for (planner::Index index = 0; index < context_.vswitches.size(); ++index) {
    endpoints[context_.vswitches[index]->placement().vswitch_id()] = {false, index};
  }
  for (planner::Index index = 0; index < attachments_.size(); ++index) {
    endpoints[attachments_[index]->attachment().update().attachment_id()] = {true, index};
  }
  const auto list_neighbors = [&](const auto& record) {
    std::vector<planner::Endpoint> neighbors;
    for (const EndpointId id : list_peer_ids(context_.state.store, record)) {
      if (const planner::Endpoint* endpoint = find_value(endpoints, id)) {
        neighbors.push_back(*endpoint);
      }
    }
    return neighbors;
  };
  for (planner::Index index = 0; index < context_.vswitches.size(); ++index) {
    context_.fleet.vswitches[index].neighbors = list_neighbors(*context_.vswitches[index]);
  }
  for (planner::Index index = 0; index < attachments_.size(); ++index) {
    context_.fleet.attachments[index].neighbors = list_neighbors(attachments_[index]->attachment());
  }
}

proto::PlannedMove SliceSnapshot::convert_move(const planner::Plan& plan,
                                               const planner::AttachmentMove& move) const {
  const proto::OperationRequest& request = context_.operation.view().request();
  const proto::AttachmentUpdate& update = attachments_[move.attachment]->attachment().update();
  proto::PlannedMove planned;
  planned.set_attachment_id(update.attachment_id());
  planned.set_source_gateway(update.spec().gateway());
  planned.add_switches(context_.identities[move.target]->name());
  if (std::ranges::binary_search(plan.returned_attachments, move.attachment)) {
    planned.set_reason("returns to gateway " + planned.switches(0));
  } else if (request.has_drain()) {
    planned.set_reason("drains switch " + planned.source_gateway());
  } else {
    planned.set_reason((request.has_spread() ? "spreads from gateway " : "relieves gateway ") +
                       planned.source_gateway());
  }
  return planned;
}

// An attachment moves much faster than a vswitch. If both change their site, it therefore follows
// the vswitch, which keeps the time short in which their link crosses the WAN. The others go first.
void SliceSnapshot::insert_moves(const planner::Plan& plan, OperationPlan& result) const {
  const planner::Fleet& fleet = context_.fleet;
  const auto get_site = [&](planner::Index host) { return context_.identities[host]->site(); };
  std::map<planner::Endpoint, std::string> new_sites;
  for (const planner::Move& move : plan.moves) {
    if (get_site(move.replicas[0]) != get_site(fleet.vswitches[move.vswitch].replicas[0])) {
      new_sites[{false, move.vswitch}] = get_site(move.replicas[0]);
    }
  }
  auto vswitch_moves = std::exchange(result.moves, {lane_drains_.begin(), lane_drains_.end()});
  std::map<EndpointId, std::vector<proto::PlannedMove>> moves_by_neighbor;
  for (const planner::AttachmentMove& move : plan.attachment_moves) {
    const planner::Attachment& attachment = fleet.attachments[move.attachment];
    proto::PlannedMove planned = convert_move(plan, move);
    const bool changes_site = get_site(move.target) != get_site(attachment.gateways.front());
    result.has_returns |= changes_site && !plan.returned_attachments.empty();
    const auto neighbor = std::ranges::find_if(
        attachment.neighbors, [&](planner::Endpoint other) { return new_sites.contains(other); });
    if (changes_site && neighbor != attachment.neighbors.end()) {
      planned.set_neighbor_id(context_.vswitches[neighbor->index]->placement().vswitch_id());
      planned.set_neighbor_site(new_sites.at(*neighbor));
      moves_by_neighbor[planned.neighbor_id()].push_back(planned);
    } else {
      result.moves.Add(std::move(planned));
    }
  }
  for (proto::PlannedMove& planned : vswitch_moves) {
    const auto* followers = find_value(moves_by_neighbor, planned.vswitch_id());
    result.moves.Add(std::move(planned));
    if (followers != nullptr) {
      result.moves.Add(followers->begin(), followers->end());
    }
  }
}

std::string SliceSnapshot::describe_unplaced_attachment(planner::Index index) const {
  const planner::Attachment& attachment = context_.fleet.attachments[index];
  if (const std::string refusal = describe_contract_refusal(attachment.slice); !refusal.empty()) {
    return format_blocker(attachments_[index]->attachment(),
                          "no other gateway can take it" + refusal);
  }
  const auto& to_sites = context_.operation.view().request().drain().to_sites();
  std::set<std::string> sites;
  for (const planner::Index gateway : attachment.targets) {
    sites.insert(context_.identities[gateway]->site());
  }
  return format_blocker(
      attachments_[index]->attachment(),
      fmt::format("its other gateways are in {}, which {}", fmt::join(sites, ", "),
                  to_sites.empty() || std::ranges::find_first_of(sites, to_sites) != sites.end()
                      ? fmt::format("max_rtt_ms ({}) rules out",
                                    context_.fleet.slices[attachment.slice].max_rtt_ms)
                      : "--to-sites omits"));
}

void SliceSnapshot::convert_plan(const planner::Plan& plan, OperationPlan& result) const {
  insert_moves(plan, result);
  std::vector<std::string> blockers = blockers_;
  for (const planner::Index index : plan.unplaced_attachments) {
    blockers.push_back(describe_unplaced_attachment(index));
  }
  std::vector<std::string>& list = context_.operation.view().request().drain().of().site().empty()
                                       ? result.attachment_blockers
                                       : result.blockers;
  list.insert(list.begin(), blockers.begin(), blockers.end());
  for (const planner::DelayChange& change : plan.delay_changes) {
    proto::DelayChange& view = *result.delay_changes.Add();
    view.set_slice(slice_names_[change.slice]);
    if (change.rtt_ms != planner::kInfinity) {
      view.set_rtt_ms(change.rtt_ms);
    }
    if (change.planned_rtt_ms != planner::kInfinity) {
      view.set_planned_rtt_ms(change.planned_rtt_ms);
    }
    if (const double bound_ms = context_.fleet.slices[change.slice].max_rtt_ms;
        bound_ms != planner::kInfinity) {
      view.set_max_rtt_ms(static_cast<uint32_t>(bound_ms));
    }
  }
}

}  // namespace zinnia::reconciler
