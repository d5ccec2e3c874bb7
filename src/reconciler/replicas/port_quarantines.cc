#include "reconciler/replicas/port_quarantines.h"

#include <algorithm>

#include "base/sort_by_key.h"
#include "base/state_loss_count.h"
#include "function/common/range_set.h"
#include "function/load_balancer/balancer_port_claim.h"
#include "function/nat/nat_settings.h"
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {
namespace {

using proto::PortClaim;
using proto::PortQuarantine;

// Beyond this number, the oldest ones are joined.
constexpr int kMaxQuarantineCount = 128;

bool are_messages_equal(const google::protobuf::Message& first,
                        const google::protobuf::Message& second) {
  return first.SerializeAsString() == second.SerializeAsString();
}

const proto::FunctionSpec* find_function(const proto::VSwitchConfig& config, uint64_t id) {
  const auto function = std::ranges::find(config.functions(), id, &proto::FunctionSpec::id);
  return function != config.functions().end() ? &*function : nullptr;
}

// Empty unless `function` is a NAT.
RangeSet parse_pool_addresses(const proto::FunctionSpec& function) {
  NatSettings nat;
  return function.has_nat() && !parse_nat_settings(function.nat(), nat)
             ? parse_bounds(nat.pool.list_bounds())
             : RangeSet();
}

// The stored claims of vswitch `id`, and then those that the store may lack.
std::vector<PortClaim> list_port_claims(const ClusterState& state, EndpointId id,
                                        const proto::VSwitchConfig& config) {
  const proto::VSwitchRecord* record = state.store.find_vswitch(id);
  std::vector<PortClaim> claims;
  if (record != nullptr) {
    claims.assign(record->port_claims().begin(), record->port_claims().end());
  }
  const bool are_stored_claims_current =
      record != nullptr && state.store.is_lossless_since(record->placement().version()) &&
      record->placement().state_loss_count() != kUnknownStateLossCount;
  const auto first_reported = are_stored_claims_current ? 0 : std::ssize(claims);
  const auto add_status = [&](const proto::VSwitchStatus& status) {
    claims.insert(claims.end(), status.port_claims().begin(), status.port_claims().end());
  };
  if (record != nullptr && is_confirmed(state.store, record->placement())) {
    add_status(state.get_switch_status(record->placement(),
                                       state.get_acting_primary(record->placement())));
  } else {
    for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
      const auto& statuses = state.observations.find_session(incarnation)->vswitches;
      if (const proto::VSwitchStatus* status = find_value(statuses, id)) {
        add_status(*status);
      }
    }
  }
  for (const proto::FunctionSpec& function : config.functions()) {
    if (function.has_load_balancer() &&
        std::ranges::count(claims.begin() + first_reported, claims.end(), function.id(),
                           &PortClaim::function_id) == 0) {
      claims.push_back(make_claim_of_all_backends(function));
    }
  }
  return claims;
}

// Appends one for each protocol of which `claim` has anything.
void add_quarantines(const Step& step, const PortClaim& claim, PortQuarantines& quarantines) {
  for (const proto::ReplyPeriod& period : claim.reply_periods()) {
    PortQuarantine quarantine;
    quarantine.set_ends_at_s(step.unix_time_s + period.duration_s());
    PortClaim& part = *quarantine.mutable_claim();
    *part.mutable_backends() = claim.backends();
    for (const PortClaim::Ports& ports : claim.ports()) {
      if (ports.protocol() == period.protocol() && !claim.address_bounds().empty()) {
        *part.add_ports() = ports;
        *part.mutable_address_bounds() = claim.address_bounds();
        part.set_is_descending(claim.is_descending());
      }
    }
    if (!part.ports().empty() || !part.backends().empty()) {
      *quarantines.Add() = std::move(quarantine);
    }
  }
}

// Zero for that of a load balancer.
uint32_t get_protocol(const PortQuarantine& quarantine) {
  return quarantine.claim().ports().empty() ? 0 : quarantine.claim().ports(0).protocol();
}

// Widens `target` to one range of addresses and ports that covers `source` of the same protocol.
void join_quarantines(const PortQuarantine& source, PortQuarantine& target) {
  target.set_ends_at_s(std::max(target.ends_at_s(), source.ends_at_s()));
  PortClaim& claim = *target.mutable_claim();
  for (const PortClaim::Backend& backend : source.claim().backends()) {
    if (std::ranges::none_of(claim.backends(), std::bind_front(are_messages_equal, backend))) {
      *claim.add_backends() = backend;
    }
  }
  if (claim.ports().empty()) {
    return;
  }
  const auto format_hull = [](const RangeSet& set) {
    return format_bounds(RangeSet(boost::icl::hull(set)));
  };
  *claim.mutable_address_bounds() = format_hull(parse_bounds(claim.address_bounds()) +
                                                parse_bounds(source.claim().address_bounds()));
  claim.mutable_ports()->MergeFrom(source.claim().ports());
  RangeSet ports;
  for (const PortClaim::Ports& entry : claim.ports()) {
    ports += parse_bounds(entry.port_bounds());
  }
  claim.mutable_ports()->DeleteSubrange(1, claim.ports_size() - 1);
  claim.mutable_ports(0)->clear_address_groups();
  *claim.mutable_ports(0)->mutable_port_bounds() = format_hull(ports);
}

void join_oldest_pair(PortQuarantines& quarantines) {
  for (auto later = quarantines.begin(); later != quarantines.end(); ++later) {
    const auto earlier =
        std::ranges::find(quarantines.begin(), later, get_protocol(*later), get_protocol);
    if (earlier != later) {
      join_quarantines(*earlier, *later);
      quarantines.erase(earlier);
      return;
    }
  }
}

// Also makes `step` evaluate its record again at that end.
bool has_ended(Step& step, const PortQuarantine& quarantine) {
  const double remaining_s = quarantine.ends_at_s() - step.unix_time_s;
  if (remaining_s > 0) {
    step.schedule_retry(std::chrono::ceil<std::chrono::milliseconds>(remaining_s * 1.0s));
  }
  return remaining_s <= 0;
}

PortQuarantines list_lasting_quarantines(Step& step, const PortQuarantines& quarantines) {
  PortQuarantines lasting;
  for (const PortQuarantine& quarantine : quarantines) {
    if (!has_ended(step, quarantine)) {
      *lasting.Add() = quarantine;
    }
  }
  return lasting;
}

// Those of `quarantines` that a function of `config` obeys.
PortQuarantines select_quarantines(const PortQuarantines& quarantines,
                                   const proto::VSwitchConfig& config) {
  RangeSet addresses;
  for (const proto::FunctionSpec& function : config.functions()) {
    addresses += parse_pool_addresses(function);
  }
  const bool has_balancer =
      std::ranges::any_of(config.functions(), &proto::FunctionSpec::has_load_balancer);
  PortQuarantines selected;
  for (const PortQuarantine& quarantine : quarantines) {
    if ((has_balancer && !quarantine.claim().backends().empty()) ||
        boost::icl::intersects(addresses, parse_bounds(quarantine.claim().address_bounds()))) {
      *selected.Add() = quarantine;
    }
  }
  return selected;
}

// Appends the quarantines of what shard `id` of `entry` has, and its successor in `slice` lacks.
void add_removed_ports(Step& step, const proto::SliceRecord::VSwitch& entry, EndpointId id,
                       const proto::SliceRecord& slice, PortQuarantines& quarantines) {
  const proto::VSwitchConfig& config = get_vswitch_entry(slice, id).config();
  if (config.version() == entry.config().version()) {
    return;
  }
  for (PortClaim& claim : list_port_claims(step.state, id, entry.config())) {
    const proto::FunctionSpec* former = find_function(entry.config(), claim.function_id());
    const proto::FunctionSpec* kept = find_function(config, claim.function_id());
    if (kept != nullptr && former != nullptr) {
      claim.clear_backends();
      *claim.mutable_address_bounds() =
          format_bounds(parse_bounds(claim.address_bounds()) - parse_pool_addresses(*kept));
    }
    if (former != nullptr) {
      add_quarantines(step, claim, quarantines);
    }
  }
  // Those of its losses of state.
  if (const proto::VSwitchRecord* record = step.store.find_vswitch(id)) {
    quarantines.MergeFrom(list_lasting_quarantines(step, record->placement().port_quarantines()));
  }
}

}  // namespace

void merge_port_quarantines(const PortQuarantines& added, PortQuarantines& quarantines) {
  for (const PortQuarantine& quarantine : added) {
    const auto same = std::ranges::find_if(quarantines, [&](const PortQuarantine& other) {
      return are_messages_equal(other.claim(), quarantine.claim());
    });
    if (same != quarantines.end()) {
      same->set_ends_at_s(std::max(same->ends_at_s(), quarantine.ends_at_s()));
      continue;
    }
    *quarantines.Add() = quarantine;
    if (quarantines.size() > kMaxQuarantineCount) {
      join_oldest_pair(quarantines);
    }
  }
  // The newest ones end last, and the last one selects a NAT's direction.
  std::vector<PortQuarantine> sorted(quarantines.begin(), quarantines.end());
  sort_by_key(sorted, [](const PortQuarantine& quarantine) { return quarantine.ends_at_s(); });
  quarantines.Assign(sorted.begin(), sorted.end());
}

void update_port_claims(const VSwitchStep& vswitch) {
  const ClusterState& state = vswitch.state;
  if (state.get_feature_level() < kPortClaimLevel) {
    return;
  }
  const PortQuarantines& quarantines = vswitch.placement.port_quarantines();
  if (PortQuarantines lasting = list_lasting_quarantines(vswitch.step, quarantines);
      lasting.size() != quarantines.size()) {
    *vswitch.edit_placement().mutable_port_quarantines() = std::move(lasting);
  }
  const auto& stored = vswitch.record.port_claims();
  const auto& reported =
      state.get_switch_status(vswitch.placement, state.get_acting_primary(vswitch.placement))
          .port_claims();
  if (stored.empty() && reported.empty()) {
    return;
  }
  std::vector<const PortClaim*> claims;
  for (const proto::FunctionSpec& function : state.store.get_config(vswitch.record).functions()) {
    for (const auto* source : {&reported, &stored}) {
      if (const auto claim = std::ranges::find(*source, function.id(), &PortClaim::function_id);
          claim != source->end()) {
        claims.push_back(&*claim);
        break;
      }
    }
  }
  if (!std::ranges::equal(claims, stored, [](const PortClaim* claim, const PortClaim& other) {
        return are_messages_equal(*claim, other);
      })) {
    // The placement keeps its version.
    auto& edited =
        *vswitch.step.edit_record(make_key(kVSwitchPrefix, vswitch.placement.vswitch_id()))
             .mutable_vswitch()
             ->mutable_port_claims();
    edited.Clear();
    for (const PortClaim* claim : claims) {
      *edited.Add() = *claim;
    }
  }
}

void quarantine_lost_ports(const VSwitchStep& vswitch) {
  if (vswitch.state.get_feature_level() < kPortClaimLevel) {
    return;
  }
  PortQuarantines quarantines;
  for (const PortClaim& claim : list_port_claims(vswitch.state, vswitch.placement.vswitch_id(),
                                                 vswitch.state.store.get_config(vswitch.record))) {
    add_quarantines(vswitch.step, claim, quarantines);
  }
  merge_port_quarantines(quarantines, *vswitch.edit_placement().mutable_port_quarantines());
}

void quarantine_removed_ports(Step& step, const proto::SliceRecord& previous,
                              const proto::SliceRecord& slice) {
  if (step.state.get_feature_level() < kPortClaimLevel) {
    return;
  }
  const std::string& name = (previous.id() != 0 ? previous : slice).spec().name();
  const std::string key = make_key(kQuarantinePrefix, name);
  const RecordPointer record = step.store.find_record(key);
  PortQuarantines quarantines;
  if (record != nullptr) {
    quarantines = list_lasting_quarantines(step, record->quarantine().quarantines());
  }
  PortQuarantines added;
  for (const proto::SliceRecord::VSwitch& entry : previous.vswitches()) {
    for (const EndpointId id : list_shard_ids(entry)) {
      add_removed_ports(step, entry, id, slice, added);
    }
  }
  if (!added.empty()) {
    merge_port_quarantines(added, quarantines);
    proto::QuarantineRecord& edited = *step.edit_record(key).mutable_quarantine();
    edited.set_slice_name(name);
    *edited.mutable_quarantines() = quarantines;
  }
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    if (quarantines.empty() ||
        get_vswitch_entry(previous, entry.id()).config().version() == entry.config().version()) {
      continue;
    }
    const PortQuarantines selected = select_quarantines(quarantines, entry.config());
    for (const EndpointId id : selected.empty() ? EndpointIds() : list_shard_ids(entry)) {
      // The step has raised the version already, unless the placement awaits its confirmation.
      merge_port_quarantines(selected, *step.edit_record(make_key(kVSwitchPrefix, id))
                                            .mutable_vswitch()
                                            ->mutable_placement()
                                            ->mutable_port_quarantines());
    }
  }
}

void transfer_port_quarantines(Step& step, const proto::Placement& source,
                               const proto::Placement& target) {
  if (!source.port_quarantines().empty()) {
    merge_port_quarantines(
        source.port_quarantines(),
        *step.edit_vswitch(target.vswitch_id()).mutable_placement()->mutable_port_quarantines());
  }
}

void erase_ended_quarantine_record(Step& step, const std::string& key) {
  const RecordPointer record = step.store.find_record(key);
  if (record != nullptr &&
      list_lasting_quarantines(step, record->quarantine().quarantines()).empty()) {
    step.erase_record(key);
  }
}

}  // namespace zinnia::reconciler
