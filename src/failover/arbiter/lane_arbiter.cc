#include "failover/arbiter/lane_arbiter.h"

#include <ranges>

#include "base/gateway_timeouts.h"
#include "function/common/mix_hash.h"

namespace zinnia {
namespace {

using Member = proto::EndpointGroup::Member;
using proto::LaneMap;

constexpr Duration kContactProbeInterval = 20ms;
// A shorter pause adds no more to a failed lane's loss than the detection of that failure does.
constexpr Duration kMinOutageDuration = 50ms;
// Within this time, another shard that suspects a stream lane has evicted it, and the client has
// closed its connection.
constexpr Duration kShardPrecedenceDelay = 1s;
constexpr Duration kLeaseExtensionStep = 100ms;

// A lease must last for the round trip of its request, and for the age of the record that proves
// it, which is up to two commits. `delay` is their sum. Each of the three waits for a report.
Duration compute_lease_extension(Duration delay) {
  const Duration excess = delay * 3 / 2 + 3 * kLaneRenewalInterval - kLaneLeaseTime;
  return (std::max(excess, Duration{}) + kLeaseExtensionStep - 1ns) / kLeaseExtensionStep *
         kLeaseExtensionStep;
}

Duration get_lease_extension(const LaneMap& map, EndpointId lane_id) {
  return get_lane_entry(map, lane_id).lease_extension_ms() * 1ms;
}

// The delay of a takeover, so that a stall which costs a standby nothing costs a lane nothing.
Duration compute_eviction_delay(const SliceContext& slice, Address gateway) {
  return kGatewayLeaseTime + 2 * slice.estimate_rtt(gateway) +
         (may_gateway_be_congested(slice, gateway) ? kDisputedTakeoverDelay : kMaxGatewayStall);
}

// An idle path stays reachable for longer than an eviction takes, and datagrams still arrive after
// a one-way cut. So only a round trip counts, for less than the shortest eviction delay.
bool probe_recent_contact(const SliceContext& slice, Address address, Time now) {
  PeerMonitor& monitor = slice.local.monitor;
  const Time proof_time = monitor.get_proof_time(address);
  if (proof_time < now - kContactProbeInterval) {
    monitor.request_proof(address, now - kContactProbeInterval);
  }
  return get_path_state(slice, address) <= PathState::kDegraded &&
         proof_time > now - std::min(compute_successor_timeout(slice, address), kMaxGatewayStall);
}

}  // namespace

LaneArbiter::Lane& LaneArbiter::get_lane(EndpointId id, Time now) {
  const auto [entry, is_new] =
      lanes_.try_emplace(id, Lane{.report_time = now, .fencing_time = now + kLaneFencingTime});
  if (is_new) {
    // A former primary may have granted the logged extension.
    for (const LaneMap& map : std::views::values(log_.get_state().get_metadata().lane_maps)) {
      entry->second.fencing_time += get_lease_extension(map, id);
      if (is_admitted(get_lane_entry(map, id))) {
        entry->second.measurement_end = kNever;
      }
    }
  }
  return entry->second;
}

const proto::EndpointGroup& LaneArbiter::get_group(EndpointId port_id) const {
  return log_.get_state().get_metadata().peer_groups.at(port_id);
}

const LaneMap& LaneArbiter::get_committed_map(EndpointId port_id) const {
  return log_.get_committed_metadata().get_lane_map(port_id,
                                                    log_.get_state().get_metadata().generation);
}

uint32_t LaneArbiter::get_confirmed_version(const LaneMap::Lane& entry) const {
  const auto lane = lanes_.find(entry.lane_id());
  return lane != lanes_.end() && lane->second.session == entry.session()
             ? lane->second.confirmed_version
             : 0;
}

uint32_t LaneArbiter::compute_released_version(const LaneMap& map) const {
  uint32_t version = map.version();
  for (const LaneMap::Lane& entry : map.lanes()) {
    if (is_admitted(entry)) {
      version = std::min(version, get_confirmed_version(entry));
    }
  }
  return version;
}

bool LaneArbiter::record_report(EndpointId port_id, EndpointId lane_id,
                                const proto::GatewayMessage::LaneReport& report, Time now) {
  const ReplicaState::Metadata& metadata = log_.get_state().get_metadata();
  const LaneMap& map = metadata.lane_maps.at(port_id);
  Lane& lane = get_lane(lane_id, now);
  const bool was_silent = now - std::exchange(lane.report_time, now) >= kMaxAttachmentSilence;
  const std::tuple former(lane.session, lane.confirmed_version, lane.ended_session,
                          lane.group_version, lane.has_failed_proof);
  lane.has_failed_proof = report.has_failed_proof();
  if (report.session() > lane.session) {
    lane.session = report.session();
    lane.confirmed_version = 0;
  }
  if (report.session() == lane.session && report.vswitch_generation() == metadata.generation) {
    lane.confirmed_version = std::max(lane.confirmed_version, report.confirmed_version());
  }
  if (!report.lacks_admission()) {
    lane.startable_session = std::max(lane.startable_session, report.session());
  }
  lane.group_version = std::max(lane.group_version, report.group_version());
  const bool has_new_shard_map = report.shard_map_version() > lane.shard_map_version;
  lane.shard_map_version = std::max(lane.shard_map_version, report.shard_map_version());
  lane.ended_session =
      std::max(lane.ended_session, report.session() - (report.has_ended() ? 0 : 1));
  // The lane repeats a further request after the answer.
  lane.uses_leases = report.has_lease();
  const bool has_new_request =
      !lane.uses_leases && lane.lost_sessions.empty() && !report.lost_sessions().empty();
  if (has_new_request) {
    lane.lost_sessions = report.lost_sessions();
  }
  for (const proto::LaneSession& lost : report.lost_sessions()) {
    // The client chooses these numbers, and must end no future session, nor one of another port.
    if (const uint32_t logged = get_lane_entry(map, lost.lane_id()).session(); logged != 0) {
      Lane& lost_lane = get_lane(lost.lane_id(), now);
      uint32_t& ended_session =
          lane.uses_leases ? lost_lane.revoked_session : lost_lane.ended_session;
      ended_session = std::max(ended_session, std::min(lost.session(), logged));
    }
  }
  const auto poll = polls_.find(port_id);
  if (poll != polls_.end() && poll->second.time == Time{report.poll_time_ns()}) {
    poll->second.is_answered = true;
    return true;
  }
  return was_silent || has_new_request || has_new_shard_map ||
         former != std::tuple(lane.session, lane.confirmed_version, lane.ended_session,
                              lane.group_version, lane.has_failed_proof);
}

void LaneArbiter::handle_report(const proto::GatewayMessage& message, Time now) {
  const EndpointId lane_id = message.location().endpoint_id();
  const proto::GatewayMessage::LaneReport& report = message.lane_report();
  if (report.session() == 0 || std::cmp_greater(report.lost_sessions_size(), kMaxGroupSize)) {
    return;
  }
  for (const EndpointId port_id : std::views::keys(log_.get_state().get_metadata().lane_maps)) {
    for (const Member& member : get_group(port_id).members()) {
      if (member.endpoint_id() != lane_id || member.address() != message.origin()) {
        continue;
      }
      if (record_report(port_id, lane_id, report, now)) {
        context_.control_task.wake();
      }
      // The client's packets for a crashed gateway cause no traffic here.
      context_.slice.local.monitor.probe_frequently(Address{member.address()},
                                                    now + 2 * kLocationCheckInterval);
      send_assignment(port_id, member, {},
                      report.has_lease() ? grant_lease(port_id, member, report, now) : Lease());
    }
  }
}

LaneArbiter::Lease LaneArbiter::grant_lease(EndpointId port_id, const Member& member,
                                            const proto::GatewayMessage::LaneReport& report,
                                            Time now) {
  const EndpointId lane_id = member.endpoint_id();
  const LaneMap::Lane& entry =
      get_lane_entry(log_.get_state().get_metadata().lane_maps.at(port_id), lane_id);
  Lane& lane = lanes_.at(lane_id);
  const Duration extension = std::min<Duration>(
      {entry.lease_extension_ms() * 1ms, get_lease_extension(get_committed_map(port_id), lane_id),
       compute_lease_extensions(Address{member.address()}).second});
  const Time end = authority_.request_lease_end(now) + extension;
  if (authority_.needs_record()) {
    context_.control_task.wake();
  }
  Lease lease;
  if (now < end && is_admitted(entry) && entry.session() == report.session() &&
      report.session() > std::max(lane.ended_session, lane.revoked_session) &&
      lane.suspected_since == kNever) {
    lease.set_requested_at_ns(report.lease().requested_at_ns());
    lease.set_duration_us((end - now) / 1us);
    lane.fencing_time = std::max(lane.fencing_time, now + kLaneFencingTime + extension);
  }
  return lease;
}

std::pair<Duration, Duration> LaneArbiter::compute_lease_extensions(Address gateway) const {
  const SliceContext& slice = context_.slice;
  Duration commit_time = kMaxUsableRtt;
  for (const proto::Member& backup : log_.get_state().get_replica_set().members()) {
    if (const Address address{backup.address()};
        address != slice.local.address &&
        get_path_state(slice, backup) != PathState::kUnreachable) {
      commit_time = std::min(commit_time, slice.estimate_rtt(address));
    }
  }
  const Duration delay = std::min(slice.estimate_rtt(gateway), kMaxUsableRtt) + 2 * commit_time;
  // The margin keeps a varying round trip from changing the log.
  return {compute_lease_extension(delay), compute_lease_extension(delay * 5 / 4)};
}

// A successor waits for the logged extension before it evicts. So a longer one is granted only
// after its commit, and a shorter one is logged only after the longer leases have ended.
std::optional<uint32_t> LaneArbiter::update_lease_extension(EndpointId port_id,
                                                            const Member& member, Time now) {
  const Lane& lane = get_lane(member.endpoint_id(), now);
  const LaneMap::Lane& entry =
      get_lane_entry(log_.get_state().get_metadata().lane_maps.at(port_id), member.endpoint_id());
  const Duration logged = entry.lease_extension_ms() * 1ms;
  if (!lane.uses_leases || !is_admitted(entry) ||
      logged != get_lease_extension(get_committed_map(port_id), member.endpoint_id()) ||
      !has_majority(context_.slice, log_.get_state())) {
    return std::nullopt;
  }
  const auto [min_extension, max_extension] = compute_lease_extensions(Address{member.address()});
  if (logged < min_extension ||
      (logged > max_extension && lane.fencing_time <= now + kLaneFencingTime + max_extension)) {
    return max_extension / 1ms;
  }
  return std::nullopt;
}

bool LaneArbiter::is_session_revoked(const LaneMap::Lane& entry) const {
  const auto lane = lanes_.find(entry.lane_id());
  return is_admitted(entry) && lane != lanes_.end() &&
         lane->second.revoked_session >= entry.session();
}

bool LaneArbiter::is_lane_working(const LaneMap& map, const Member& member, Time now) {
  return is_admitted(get_lane_entry(map, member.endpoint_id())) &&
         now < get_lane(member.endpoint_id(), now).report_time + kMaxAttachmentSilence &&
         get_path_state(context_.slice, Address{member.address()}) != PathState::kUnreachable;
}

// Across a partition, each shard would evict the lanes that the other keeps, and no session starts
// without every shard's admission. So the shards that cannot reach each other evict in the order of
// their indexes, and a later one then has no working lane.
Duration LaneArbiter::compute_precedence_delay(Time now) const {
  const proto::EndpointGroup* shards = log_.get_state().get_metadata().find_shards();
  if (shards == nullptr) {
    return {};
  }
  const auto& members = shards->members();
  const auto is_out_of_contact = [&](const Member& shard) {
    const Address address = context_.slice.forwarding.get_location(shard.endpoint_id()).address;
    return address != context_.slice.local.address &&
           !probe_recent_contact(context_.slice, address, now);
  };
  return kShardPrecedenceDelay *
         std::count_if(members.begin(),
                       std::ranges::find(members, context_.id, &Member::endpoint_id),
                       is_out_of_contact);
}

Time LaneArbiter::update_suspicions(Primary& primary, EndpointId port_id, Time now) {
  const LaneMap& map = log_.get_state().get_metadata().lane_maps.at(port_id);
  const auto has_session = [&](const Member& member) {
    return is_admitted(get_lane_entry(map, member.endpoint_id()));
  };
  const auto is_working = [&](const Member& member) { return is_lane_working(map, member, now); };
  const auto has_contact = [&](const auto& peer) {
    return probe_recent_contact(context_.slice, Address{peer.address()}, now);
  };
  const auto& members = get_group(port_id).members();
  // A session that another shard has not admitted takes no ingress, so it replaces no lane.
  const auto is_substitute = [&](const Member& other) {
    return is_working(other) && has_contact(other) &&
           get_lane(other.endpoint_id(), now).startable_session >=
               get_lane_entry(map, other.endpoint_id()).session();
  };
  // Otherwise the fault may be here, and an eviction would only lose packets.
  const auto may_evict = [&] {
    return std::ranges::any_of(members, is_substitute) &&
           std::ranges::any_of(log_.get_state().get_replica_set().members(), has_contact);
  };
  const bool has_working_lane = std::ranges::any_of(members, is_working);
  if (!has_working_lane && std::ranges::any_of(members, has_session)) {
    polls_[port_id] = {now};
  }
  Time deadline = kNever;
  for (const Member& member : members) {
    Lane& lane = get_lane(member.endpoint_id(), now);
    const bool is_suspected = has_working_lane && has_session(member) && !is_working(member);
    primary.set_lane_suspected(member.endpoint_id(), is_suspected, now);
    lane.suspected_since = is_suspected ? std::min(lane.suspected_since, now) : kNever;
    if (now >= lane.fencing_time) {
      lane.ended_session = std::max(lane.ended_session, lane.revoked_session);
    } else if (lane.revoked_session > lane.ended_session) {
      deadline = std::min(deadline, lane.fencing_time);
    }
    if (is_working(member)) {
      deadline = std::min(deadline, lane.report_time + kMaxAttachmentSilence);
    } else if (is_suspected) {
      lane.suspected_since = may_evict() ? lane.suspected_since : now;
      const Time restart_end = context_.slice.restart_notices.get_end(Address{member.address()});
      lane.suspected_since = std::max(lane.suspected_since, std::min(now, restart_end));
      const Duration precedence_delay = lane.uses_leases ? 0s : compute_precedence_delay(now);
      const Time eviction_time =
          std::max(lane.suspected_since + precedence_delay +
                       compute_eviction_delay(context_.slice, Address{member.address()}),
                   lane.fencing_time);
      deadline = std::min({deadline, eviction_time, now + kContactProbeInterval});
      if (now >= eviction_time) {
        lane.ended_session =
            std::max(lane.ended_session, get_lane_entry(map, member.endpoint_id()).session());
      }
    }
  }
  return deadline;
}

Time LaneArbiter::update_drain_times(EndpointId port_id, Time now) {
  const LaneMap& map = log_.get_state().get_metadata().lane_maps.at(port_id);
  Time latest = Time::min();
  for (const Member& member : get_group(port_id).members()) {
    Time& drain_time = get_lane(member.endpoint_id(), now).drain_time;
    if (member.is_draining() &&
        get_lane_entry(map, member.endpoint_id()).state() == LaneMap::STATE_ACTIVE) {
      drain_time = std::min(drain_time, now);
      latest = std::max(latest, drain_time);
    } else {
      drain_time = kNever;
    }
  }
  return latest == Time::min() ? kNever : latest;
}

bool LaneArbiter::is_traffic_measured(EndpointId port_id, Time now) const {
  return std::ranges::all_of(get_group(port_id).members(), [&](const Member& member) {
    const auto lane = lanes_.find(member.endpoint_id());
    return lane != lanes_.end() && now >= lane->second.measurement_end;
  });
}

PathDemands LaneArbiter::list_demands(EndpointId port_id, const Member& member, Time now) {
  const LaneMap& map = log_.get_state().get_metadata().lane_maps.at(port_id);
  const auto is_active = [&](const Member& lane) {
    return get_lane_entry(map, lane.endpoint_id()).state() == LaneMap::STATE_ACTIVE;
  };
  const bool is_new = get_lane_entry(map, member.endpoint_id()).session() == 0 &&
                      get_lane(member.endpoint_id(), now).session != 0;
  const Address gateway{member.address()};
  PathDemands demands;
  // A lossy path would fail any proof.
  if (member.is_draining() || (!is_new && !is_active(member)) ||
      get_path_state(context_.slice, gateway) != PathState::kReachable) {
    return demands;
  }
  const auto& members = get_group(port_id).members();
  const uint64_t share_count =
      (is_new ? 1 : 0) + std::ranges::count_if(members, [&](const Member& other) {
        return is_active(other) && !other.is_draining();
      });
  for (const Member& other : members) {
    if (is_active(other) && (is_new || other.is_draining()) && is_lane_working(map, other, now)) {
      const LinkRateMeter& traffic = get_lane(other.endpoint_id(), now).traffic;
      const Address local = context_.slice.local.address;
      demands[{gateway, local}] += traffic.get_input_bytes_per_s() / share_count;
      demands[{local, gateway}] += traffic.get_output_bytes_per_s() / share_count;
    }
  }
  return demands;
}

Time LaneArbiter::prove_capacity(EndpointId port_id, const Member& member, Time drain_time,
                                 Time now) {
  const PathDemands demands = list_demands(port_id, member, now);
  Lane& lane = get_lane(member.endpoint_id(), now);
  if (std::exchange(lane.proof_drain_time, drain_time) != drain_time || demands.empty()) {
    lane.capacity_check.reset();
    lane.narrow_path.reset();
    lane.next_proof_time = now;
  }
  if (demands.empty()) {
    return kNever;
  }
  if (lane.capacity_check != nullptr && lane.capacity_check->get_narrow_path().has_value()) {
    lane.narrow_path = std::exchange(lane.capacity_check, nullptr)->get_narrow_path();
    lane.next_proof_time = now + kProofRetryInterval;
  }
  if (lane.capacity_check == nullptr) {
    // The prover adds up the demands with different IDs, as those of two shards on one switch.
    lane.capacity_check = std::make_unique<CapacityCheck>(
        context_.slice, mix_hash(member.endpoint_id(), context_.id), &context_.control_task);
  }
  if (!is_traffic_measured(port_id, now)) {
    return now + kContactProbeInterval;
  }
  if (now < lane.next_proof_time) {
    return lane.next_proof_time;
  }
  const Time deadline = lane.capacity_check->ask_switches(demands, now);
  if (lane.capacity_check->is_proven()) {
    lane.narrow_path.reset();
  }
  return deadline;
}

Time LaneArbiter::log_decisions(Primary& primary, EndpointId port_id, Time now) {
  PeerMonitor& monitor = context_.slice.local.monitor;
  const Time drain_time = update_drain_times(port_id, now);
  Time deadline = kNever;
  bool has_new_extension = false;
  const uint64_t former_position = log_.get_position();
  const proto::EndpointGroup* shards = log_.get_state().get_metadata().find_shards();
  LaneDecisions decisions;
  for (const Member& member : get_group(port_id).members()) {
    deadline = std::min(deadline, prove_capacity(port_id, member, drain_time, now));
    const Lane& lane = get_lane(member.endpoint_id(), now);
    const bool has_capacity = lane.capacity_check == nullptr || lane.capacity_check->is_proven();
    const bool is_refused =
        lane.has_failed_proof &&
        get_lane_entry(log_.get_state().get_metadata().lane_maps.at(port_id), member.endpoint_id())
                .session() == 0;
    // After a one-way cut, each new session would lose its flows' packets until its eviction. A
    // lane may also have missed the closure of a drained link, or a bucket transfer.
    const bool may_admit =
        has_capacity && !is_refused &&
        get_path_state(context_.slice, Address{member.address()}) <= PathState::kDegraded &&
        (shards == nullptr || lane.shard_map_version >= shards->steering_version()) &&
        !primary.is_input_stopped(member.endpoint_id());
    LaneDecision& decision =
        decisions[member.endpoint_id()] = {lane.ended_session, may_admit ? lane.session : 0,
                                           lane.confirmed_version, lane.group_version};
    decision.is_suspected = lane.suspected_since != kNever;
    const Address gateway{member.address()};
    const bool has_answered = monitor.get_proof_time(gateway) >= drain_time;
    decision.may_gain_flows = has_answered && has_capacity;
    if (drain_time != kNever && !has_answered && !member.is_draining() &&
        get_path_state(context_.slice, gateway) != PathState::kUnreachable) {
      monitor.request_proof(gateway, drain_time);
      deadline = std::min(deadline, now + kMinRetryInterval);
    }
    decision.lease_extension_ms = update_lease_extension(port_id, member, now);
    has_new_extension |= decision.lease_extension_ms.has_value();
  }
  const LaneMap& map = log_.get_state().get_metadata().lane_maps.at(port_id);
  if (has_new_extension ||
      advance_lane_map(map, get_group(port_id), decisions).map.version() != map.version()) {
    primary.apply_lane_decisions(decisions, now);
  }
  // A deposed primary commits no record, so it answers for no session that its successor admitted.
  for (const EndpointId lane_id : std::views::keys(decisions)) {
    if (Lane& lane = lanes_.at(lane_id); !lane.lost_sessions.empty() && lane.lost_position == 0) {
      if (log_.get_position() == former_position) {
        primary.append_barrier(now);
      }
      lane.lost_position = log_.get_position();
    }
  }
  return deadline;
}

void LaneArbiter::report_outage(Primary& primary) {
  if (!log_.get_state().get_metadata().lane_maps.empty()) {
    primary.set_input_held(true);
    hold_end_ = kNever;
  }
}

void LaneArbiter::detect_pause(Primary& primary, Time now) {
  const Time begin =
      lanes_.empty() ? now : context_.slice.local.pauses.get_receipt_time(now).earliest;
  if (now - begin >= kMinOutageDuration && std::exchange(last_pause_begin_, begin) != begin) {
    report_outage(primary);
    context_.control_task.wake();
  }
}

Time LaneArbiter::run_poll(Primary& primary, EndpointId port_id, Time now) {
  const auto entry = polls_.find(port_id);
  if (entry == polls_.end()) {
    // A handoff that keeps the primary keeps its links, but ends the former term's polls.
    for (const Member& member : get_group(port_id).members()) {
      primary.set_link_suspended(member.endpoint_id(), false);
    }
    return kNever;
  }
  Poll& poll = entry->second;
  const LaneMap& map = log_.get_state().get_metadata().lane_maps.at(port_id);
  const bool awaits_eviction =
      std::ranges::any_of(map.lanes(), std::bind_front(&LaneArbiter::is_session_revoked, this));
  if (awaits_eviction && hold_end_ != kNever) {
    hold_end_ = std::max(hold_end_, now + kContactProbeInterval);
  }
  const bool is_finished =
      (poll.is_answered && !awaits_eviction) || std::ranges::none_of(map.lanes(), is_admitted);
  std::vector<const Member*> recipients;
  for (const Member& member : get_group(port_id).members()) {
    primary.set_link_suspended(member.endpoint_id(), !is_finished);
    if (is_lane_working(map, member, now)) {
      recipients.push_back(&member);
    }
  }
  if (is_finished) {
    polls_.erase(entry);
  }
  if (is_finished || recipients.empty()) {
    return kNever;
  }
  if (poll.retry.is_due(now)) {
    poll.retry.record_attempt(now);
    for (const Member* member : recipients) {
      send_assignment(port_id, *member);
    }
  }
  return poll.retry.get_deadline();
}

void LaneArbiter::record_peak_ingress(EndpointId port_id, Time now) {
  for (const Member& member : get_group(port_id).members()) {
    uint64_t& peak = peak_ingress_bytes_per_s_[port_id][Address{member.address()}];
    peak = std::max(peak, get_lane(member.endpoint_id(), now).traffic.get_input_bytes_per_s());
  }
}

void LaneArbiter::add_ingress_rates(EndpointId port_id, const Member& member,
                                    proto::GatewayMessage::LaneAssignment& assignment) const {
  if (!is_traffic_measured(port_id, sample_time_)) {
    return;
  }
  const auto& members = get_group(port_id).members();
  uint64_t total_bytes_per_s = 0;
  for (const Member& other : members) {
    total_bytes_per_s += lanes_.at(other.endpoint_id()).traffic.get_input_bytes_per_s();
  }
  const uint64_t lane_bytes_per_s = lanes_.at(member.endpoint_id()).traffic.get_input_bytes_per_s();
  const uint64_t share_bytes_per_s = total_bytes_per_s / members.size();
  // A gateway that has carried about its share returns without a demand, as after a restart. ECMP
  // spreads flows unevenly, and a lane without a route still sends a few records.
  const auto peaks = peak_ingress_bytes_per_s_.find(port_id);
  const Address gateway{member.address()};
  const bool is_returning = peaks != peak_ingress_bytes_per_s_.end() &&
                            peaks->second.contains(gateway) &&
                            2 * peaks->second.at(gateway) >= share_bytes_per_s &&
                            8 * lane_bytes_per_s < share_bytes_per_s;
  assignment.set_total_ingress_bytes_per_s(is_returning ? lane_bytes_per_s : total_bytes_per_s);
  assignment.set_lane_ingress_bytes_per_s(lane_bytes_per_s);
}

void LaneArbiter::send_assignment(EndpointId port_id, const Member& member, Sessions lost_sessions,
                                  const Lease& lease) const {
  if (must_stay_silent_()) {
    return;
  }
  const LaneMap& map = get_committed_map(port_id);
  const LaneMap::Lane& entry = get_lane_entry(map, member.endpoint_id());
  proto::GatewayMessage message;
  proto::GatewayMessage::LaneAssignment& assignment = *message.mutable_lane_assignment();
  assignment.set_vswitch_id(context_.id);
  assignment.set_vswitch_generation(log_.get_state().get_metadata().generation);
  assignment.set_map_version(map.version());
  if (const PeerGroups& groups = log_.get_committed_metadata().peer_groups;
      groups.contains(port_id)) {
    assignment.set_group_version(groups.at(port_id).version());
  }
  assignment.set_session(entry.session());
  assignment.set_state(entry.state());
  assignment.set_released_version(compute_released_version(map));
  assignment.set_confirmed_version(get_confirmed_version(entry));
  if (const auto poll = polls_.find(port_id);
      poll != polls_.end() && poll->second.retry.get_attempt_count() != 0) {
    assignment.set_poll_time_ns(poll->second.time.count());
  }
  *assignment.mutable_evicted_sessions() = std::move(lost_sessions);
  // An eviction can release packets that precede its marker.
  for (const LaneMap::Eviction& eviction : map.evictions()) {
    proto::LaneSession& evicted = *assignment.add_evicted_sessions();
    evicted.set_lane_id(eviction.lane_id());
    evicted.set_session(eviction.session());
  }
  if (const auto lane = lanes_.find(member.endpoint_id());
      lane != lanes_.end() && lane->second.uses_leases) {
    assignment.clear_evicted_sessions();
    *assignment.mutable_lease() = lease;
    *assignment.mutable_lanes() = map.lanes();
    add_ingress_rates(port_id, member, assignment);
  }
  for (const Member& other : get_group(port_id).members()) {
    if (const auto lane = lanes_.find(other.endpoint_id());
        lane != lanes_.end() && lane->second.narrow_path.has_value() &&
        (member.is_draining() || (lane->first == member.endpoint_id() && entry.session() == 0))) {
      *assignment.mutable_narrow_path() = *lane->second.narrow_path;
    }
  }
  const Address gateway{member.address()};
  context_.slice.send_redirect(gateway, context_.id);
  send_gateway_message(context_.slice, member.endpoint_id(), {member.endpoint_id(), gateway},
                       std::move(message));
}

Time LaneArbiter::send_assignments(EndpointId port_id, Time now) {
  const LaneMap& map = get_committed_map(port_id);
  const uint32_t released_version = compute_released_version(map);
  Announcement& announcement = announcements_[port_id];
  const bool has_changed = announcement.map_version != map.version() ||
                           announcement.released_version != released_version;
  if (has_changed) {
    announcement = {map.version(), released_version};
  }
  const bool is_retry_due = announcement.retry.is_due(now);
  if (is_retry_due) {
    announcement.retry.record_attempt(now);
  }
  bool awaits_commit =
      map.version() != log_.get_state().get_metadata().lane_maps.at(port_id).version();
  bool awaits_confirmation = false;
  for (const Member& member : get_group(port_id).members()) {
    Lane& lane = get_lane(member.endpoint_id(), now);
    const LaneMap::Lane& entry = get_lane_entry(map, member.endpoint_id());
    // The lane may have confirmed it to a former primary.
    const bool is_unconfirmed =
        is_admitted(entry) && get_confirmed_version(entry) < map.transfer_version();
    // An eviction ends a VXLAN lane's session at all shards. If this shard does not hear the lane,
    // no other session could start, and the lane may be the last one of another shard. So the lane
    // learns of its eviction only from the answer to a report.
    const bool needs_notice = lane.uses_leases ? is_admitted(entry) : entry.session() != 0;
    if (lane.lost_position != 0 && lane.lost_position <= log_.get_commit_position()) {
      lane.lost_position = 0;
      send_assignment(port_id, member, std::exchange(lane.lost_sessions, {}));
    } else if ((has_changed && needs_notice) || (is_unconfirmed && is_retry_due)) {
      send_assignment(port_id, member);
    }
    awaits_commit |= lane.lost_position != 0;
    awaits_confirmation |= is_unconfirmed;
  }
  return std::min(
      awaits_commit ? now + get_commit_poll_interval(context_.slice, log_.get_state()) : kNever,
      awaits_confirmation ? announcement.retry.get_deadline() : kNever);
}

bool LaneArbiter::are_markers_confirmed() const {
  return std::ranges::all_of(
      std::views::values(log_.get_state().get_metadata().lane_maps),
      [&](const LaneMap& map) { return compute_released_version(map) == map.version(); });
}

bool LaneArbiter::is_deciding() const {
  return std::ranges::any_of(std::views::values(lanes_),
                             [](const Lane& lane) { return lane.suspected_since != kNever; });
}

Time LaneArbiter::run(Primary& primary, Time now) {
  const ReplicaState::Metadata& metadata = log_.get_state().get_metadata();
  std::erase_if(lanes_, [&](const auto& entry) {
    return std::ranges::none_of(metadata.links, [&](const ReplicaState::Link& link) {
      return link.end.peer_id == entry.first;
    });
  });
  const auto is_removed = [&](const auto& entry) {
    return !metadata.lane_maps.contains(entry.first);
  };
  std::erase_if(announcements_, is_removed);
  std::erase_if(polls_, is_removed);
  std::erase_if(peak_ingress_bytes_per_s_, is_removed);
  sample_time_ = now;
  for (const auto& port : primary.get_ports()) {
    if (const auto lane = lanes_.find(port->get_end().peer_id); lane != lanes_.end()) {
      lane->second.traffic.add_sample(*port, now);
      lane->second.measurement_end = std::min(lane->second.measurement_end, now + kTrafficInterval);
    }
  }
  authority_.append_needed_record(primary, now);
  // Each checkpoint replaces the maps.
  const auto keys = std::views::keys(metadata.lane_maps);
  const std::vector port_ids(keys.begin(), keys.end());
  if (!has_majority(context_.slice, log_.get_state())) {
    report_outage(primary);
  } else if (primary.is_input_held() && hold_end_ == kNever) {
    hold_end_ = now + kSuccessorTimeout;
    for (const EndpointId port_id : port_ids) {
      polls_[port_id] = {now};
    }
  }
  Time deadline = kNever;
  for (const EndpointId port_id : port_ids) {
    record_peak_ingress(port_id, now);
    deadline = std::min(deadline, update_suspicions(primary, port_id, now));
    deadline = std::min({deadline, log_decisions(primary, port_id, now),
                         run_poll(primary, port_id, now), send_assignments(port_id, now)});
  }
  // A port whose lanes have all failed must not stop the others.
  if (hold_end_ != kNever && (polls_.empty() || now >= hold_end_)) {
    primary.set_input_held(false);
    hold_end_ = kNever;
  }
  return std::min(deadline, hold_end_);
}

}  // namespace zinnia
