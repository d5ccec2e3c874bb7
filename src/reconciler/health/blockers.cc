#include "reconciler/health/blockers.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/attachments/lanes.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/health/health.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/retirement.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/state/switch_records.h"
#include "spec/request_text.h"

namespace zinnia::reconciler {
namespace {

constexpr size_t kMaxListedBlockers = 1000;

std::string describe_use(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                         const proto::Member& process) {
  const proto::Placement& placement = vswitch.placement();
  const std::string name = state.store.get_full_name(vswitch);
  if (const proto::Member* member = find_member(placement.current(), process.incarnation())) {
    return fmt::format("is {} of {}",
                       member == &get_primary(placement.current()) ? "the primary" : "a backup",
                       name);
  }
  if (find_member(placement.pending(), process.incarnation()) != nullptr) {
    return "is copying the state of " + name;
  }
  if (is_remote_replica(placement, *find_named_member(placement, process.incarnation()))) {
    return fmt::format(
        "keeps the remote replica of {} until another switch outside site {} has one", name,
        state.get_identity(get_primary(placement.current()).switch_name()).site());
  }
  if (!is_current_set_independent(state, placement)) {
    return fmt::format("keeps its replica of {} until the new replica set holds all of it", name);
  }
  return fmt::format("relays for {} until every sender uses the new primary", name);
}

// A rollback ignores cordons, so its destination is in use until the operation ends.
void add_rollback_blockers(const StoreCache& store, const std::string& name,
                           std::vector<std::string>& blockers) {
  for (const uint64_t operation_id : store.get_indexes().reversible_operation_ids) {
    for (const uint64_t move_id : store.find_operation(operation_id)->move_ids()) {
      const proto::MoveRecord* move = store.find_move(move_id);
      if (move != nullptr && !move->rollback() && move->attempt_count() > 0 &&
          move->view().source() == name) {
        blockers.push_back(fmt::format("switch {} gets {}/{} back unless operation {} succeeds",
                                       name, move->view().slice(), move->view().vswitch(),
                                       operation_id));
      }
    }
  }
}

// Only the neighboring vswitch grants a takeover, so its link shows which gateway is active.
bool is_location_confirmed(const ClusterState& state, const proto::AttachmentRecord& attachment) {
  const proto::AttachmentUpdate& update = attachment.update();
  const proto::VSwitchRecord* vswitch = state.store.find_vswitch(update.port().peer_id());
  if (vswitch == nullptr) {
    return false;
  }
  const proto::ReplicaStatus& primary = state.get_primary_status(vswitch->placement());
  return primary.committed() && !primary.lacks_majority() &&
         std::ranges::any_of(primary.links(), [&](const proto::LinkStatus& link) {
           return link.peer_id() == update.attachment_id() &&
                  link.peer_address() == attachment.address() &&
                  link.peer_epoch() == update.epoch();
         });
}

// The attachments that gateway `process` may serve although their records do not name it.
void add_unrecorded_attachment_blockers(const ClusterState& state, const proto::Member& process,
                                        std::vector<std::string>& blockers) {
  const std::string& name = process.switch_name();
  const StoreIndexes& indexes = state.store.get_indexes();
  const std::set<EndpointId>& recorded_ids = indexes.attachments_by_gateway.get_values(name);
  if (state.is_reachable(process)) {
    for (const auto& [id, status] :
         state.observations.find_session(process.incarnation())->attachments) {
      if (!recorded_ids.contains(id)) {
        const proto::AttachmentRecord* attachment = state.store.find_attachment(id);
        blockers.push_back(
            fmt::format("gateway {} has not yet released attachment {}", name,
                        attachment != nullptr ? get_full_name(*attachment) : std::to_string(id)));
      }
    }
    return;
  }
  for (const EndpointId id : indexes.movable_attachment_ids) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    const bool may_be_standby =
        std::ranges::count(list_allowed_gateways(state.store, attachment.update().spec()), name) !=
            0 ||
        std::ranges::count(state.store.find_switch(name)->pending_releases(), id,
                           &proto::SwitchRecord::PendingRelease::attachment_id) != 0;
    if (may_be_standby && !attachment.update().has_lanes() && !recorded_ids.contains(id) &&
        !is_location_confirmed(state, attachment)) {
      blockers.push_back(
          fmt::format("gateway {} is not connected, and may have taken over attachment {}", name,
                      get_full_name(attachment)));
    }
  }
}

// A disconnected gateway serves a removed lane until each neighboring primary has dropped its link.
void add_removed_lane_blockers(const ClusterState& state, const std::string& name,
                               std::vector<std::string>& blockers) {
  const proto::Member process = state.make_member(name);
  if (!state.get_identity(name).gateway() || state.is_reachable(process)) {
    return;
  }
  const StoreIndexes& indexes = state.store.get_indexes();
  for (const EndpointId id : indexes.movable_attachment_ids) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    if (attachment.update().has_lanes() &&
        !indexes.attachments_by_gateway.get_values(name).contains(id) &&
        may_use_removed_lane(state, attachment, process)) {
      blockers.push_back(fmt::format(
          "gateway {} is not connected, and the vswitch may still use its lane of attachment {}",
          name, get_full_name(attachment)));
    }
  }
}

// A relay keeps no state, so only the ends of a tunnel report its use.
void add_detour_blocker(const ClusterState& state, const std::string& name,
                        std::vector<std::string>& blockers) {
  const uint64_t address = state.get_identity(name).address();
  const bool is_connected = state.is_reachable(state.make_member(name));
  std::set<std::string> sender_names;
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    const proto::Suspicions& report = session.reported_suspicions;
    for (const proto::Detour& detour : report.detours()) {
      if (session.reachable && detour.relay_address() == address &&
          (is_connected || std::ranges::count(report.addresses(), detour.peer_address()) == 0)) {
        sender_names.insert(session.identity.name());
      }
    }
  }
  if (!sender_names.empty()) {
    blockers.push_back(fmt::format("switch {} relays the detours of {} until another route works",
                                   name, fmt::join(sender_names, ", ")));
  }
}

}  // namespace

void add_known_blockers(const ClusterState& state, const std::string& name,
                        std::vector<std::string>& blockers) {
  const StoreIndexes& indexes = state.store.get_indexes();
  const proto::Member process = state.make_member(name);
  const std::set<EndpointId>& ids =
      indexes.vswitches_by_incarnation.get_values(process.incarnation());
  for (const EndpointId id : ids) {
    const proto::VSwitchRecord& vswitch = *state.store.find_vswitch(id);
    if (is_confirmed(state.store, vswitch.placement()) || state.is_reachable(process) ||
        find_named_member(find_newest_placement(state, vswitch.placement()),
                          process.incarnation()) != nullptr) {
      blockers.push_back(fmt::format("switch {} {}", name, describe_use(state, vswitch, process)));
    }
  }
  add_rollback_blockers(state.store, name, blockers);
  for (const EndpointId id : indexes.attachments_by_gateway.get_values(name)) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    blockers.push_back(describe_gateway_use(attachment, name));
    if (attachment.update().members_size() > 1 && !state.is_reachable(process) &&
        !is_packet_loss_allowed(state.store, name)) {
      blockers.back() += "; it is not connected, so only `drain --allow-packet-loss` ends that";
    }
  }
  if (state.get_identity(name).gateway()) {
    add_unrecorded_attachment_blockers(state, process, blockers);
  }
  if (state.is_reachable(process)) {
    const Session& session = *state.observations.find_session(process.incarnation());
    for (const auto& [id, status] : session.vswitches) {
      if (!ids.contains(id)) {
        const proto::VSwitchRecord* vswitch = state.store.find_vswitch(id);
        blockers.push_back(fmt::format("switch {} has not yet released {}", name,
                                       vswitch != nullptr
                                           ? state.store.get_full_name(*vswitch)
                                           : describe_unknown_endpoint(session, id)));
      }
    }
  }
}

void add_blockers(const ClusterState& state, const std::string& name,
                  std::vector<std::string>& blockers) {
  add_known_blockers(state, name, blockers);
  add_removed_lane_blockers(state, name, blockers);
  add_unreported_blocker(state, name, blockers);
  add_detour_blocker(state, name, blockers);
}

void add_predicted_blockers(const ClusterState& state, const std::string& name,
                            bool allows_packet_loss, std::vector<std::string>& blockers) {
  const proto::Member process = state.make_member(name);
  if (!state.is_reachable(process)) {
    return;
  }
  for (const EndpointId id :
       state.store.get_indexes().vswitches_by_incarnation.get_values(process.incarnation())) {
    const proto::VSwitchRecord& vswitch = *state.store.find_vswitch(id);
    const Diagnosis diagnosis = diagnose_vswitch(state, vswitch);
    // The planner decides whether a primary that is not connected can be replaced.
    if (!is_confirmed(state.store, vswitch.placement()) ||
        (diagnosis.health == proto::HEALTH_UNAVAILABLE &&
         state.is_reachable(state.get_acting_primary(vswitch.placement())))) {
      blockers.push_back(fmt::format("vswitch {} cannot move from switch {}: {}",
                                     state.store.get_full_name(vswitch), name, diagnosis.detail));
    }
  }
  for (const EndpointId id :
       state.store.get_indexes().attachments_by_active_gateway.get_values(name)) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    const proto::VSwitchRecord* peer =
        state.store.find_vswitch(attachment.update().port().peer_id());
    if (!allows_packet_loss && peer != nullptr &&
        diagnose_vswitch(state, *peer).health == proto::HEALTH_UNAVAILABLE) {
      blockers.push_back(fmt::format("attachment {} cannot move while vswitch {} is unavailable",
                                     get_full_name(attachment), state.store.get_full_name(*peer)));
    }
  }
  const Session& session = *state.observations.find_session(process.incarnation());
  const auto add_lost_endpoint = [&](EndpointId id, uint64_t version) {
    if (!state.store.is_lossless_since(version)) {
      blockers.push_back(
          fmt::format("switch {} runs {}", name, describe_unknown_endpoint(session, id)));
    }
  };
  for (const auto& [id, placement] : session.placements) {
    if (session.vswitches.contains(id) && state.store.find_vswitch(id) == nullptr) {
      add_lost_endpoint(id, placement.version());
    }
  }
  for (const auto& [id, status] : session.attachments) {
    if (state.store.find_attachment(id) == nullptr) {
      add_lost_endpoint(id, status.version());
    }
  }
}

void add_unreported_blocker(const ClusterState& state, const std::string& name,
                            std::vector<std::string>& blockers) {
  const proto::SwitchRecord* record = state.store.find_switch(name);
  if (record != nullptr && !is_switch_confirmed(state.store, *record) &&
      !state.is_reachable(state.make_member(name))) {
    blockers.push_back(fmt::format(
        "switch {} is not connected, and may run replicas or attachments that the store has lost",
        name));
  }
}

void set_blockers(proto::OperationView& view, std::span<const std::string> blockers) {
  const auto listed = blockers.first(std::min(blockers.size(), kMaxListedBlockers));
  view.mutable_blockers()->Assign(listed.begin(), listed.end());
  if (listed.size() < blockers.size()) {
    view.add_blockers(fmt::format("and {} more", blockers.size() - listed.size()));
  }
}

void set_emptied_switches(const ClusterState& state, std::set<std::string> names,
                          proto::OperationView& view) {
  const proto::OperationRequest& request = view.request();
  const std::string& site = request.consolidate().site();
  if (request.consolidate().cordon()) {
    for (const std::string& name : state.store.get_fleet().cordoned_standby_switches()) {
      std::vector<std::string> blockers;
      add_blockers(state, name, blockers);
      if (blockers.empty() && (site.empty() || state.get_identity(name).site() == site)) {
        names.insert(name);
      }
    }
  }
  (request.has_drain() || request.consolidate().cordon() ? view.mutable_safe_to_stop()
                                                         : view.mutable_standby_switches())
      ->Assign(names.begin(), names.end());
}

void update_verdict(const ClusterState& state, proto::OperationView& view) {
  std::set<std::string> emptied(view.safe_to_stop().begin(), view.safe_to_stop().end());
  emptied.insert(view.standby_switches().begin(), view.standby_switches().end());
  if (emptied.empty()) {
    return;
  }
  view.clear_safe_to_stop();
  view.clear_standby_switches();
  const bool is_drain = view.request().has_drain();
  proto::SwitchSelector selector = view.request().drain().of();
  // Another site may have gained a rack of the same name since.
  for (const std::string& name : emptied) {
    if (state.get_identity(name).rack() == selector.rack()) {
      selector.set_rack(get_rack_path(state.get_identity(name)));
    }
  }
  const std::vector<std::string> names =
      is_drain ? select_switches(state.store, selector).value_or(std::vector<std::string>())
               : std::vector(emptied.begin(), emptied.end());
  std::vector<std::string> reasons;
  for (const std::string& name : names) {
    const proto::Hello& identity = state.get_identity(name);
    if (is_in_service(state.store, identity)) {
      reasons.push_back(
          fmt::format("switch {} is {}in service", name, emptied.contains(name) ? "back " : ""));
      continue;
    }
    const size_t reason_count = reasons.size();
    add_blockers(state, name, reasons);
    if (reasons.size() != reason_count) {
      continue;
    }
    if (is_cordoned(state.store, identity)) {
      view.add_safe_to_stop(name);
    } else if (is_drain) {
      reasons.push_back(
          fmt::format("switch {} is on standby without a cordon, so it may get replicas", name));
    } else {
      view.add_standby_switches(name);
    }
  }
  if (is_drain) {
    const std::string target = describe_selector(view.request().drain().of());
    const char* verdict = names.empty() ? " is no longer registered" : " is safe to stop";
    view.set_detail(reasons.empty() ? target + verdict
                                    : fmt::format("do not stop {}: {}", target, reasons.front()));
    set_blockers(view, reasons);
  }
}

}  // namespace zinnia::reconciler
