// The part of FakeCluster that plays the switches.

#include <google/protobuf/util/message_differencer.h>

#include "reconciler/fake_cluster.h"
#include "reconciler/state/records.h"

namespace zinnia::testing {
namespace {

using proto::Placement;
using proto::VSwitchStatus;
using reconciler::find_value;

// Returns the statuses of `current` that differ from `previous`, and one for each removal.
template <typename Status>
auto find_changes(const google::protobuf::RepeatedPtrField<Status>& previous,
                  const google::protobuf::RepeatedPtrField<Status>& current,
                  uint64_t (Status::*get_id)() const) {
  std::map<uint64_t, Status> changes;
  for (const Status& status : previous) {
    (changes[(status.*get_id)()] = status).set_removed(true);
  }
  for (const Status& status : current) {
    Status& change = changes[(status.*get_id)()];
    change.clear_removed();
    if (google::protobuf::util::MessageDifferencer::Equals(change, status)) {
      changes.erase((status.*get_id)());
    } else {
      change = status;
    }
  }
  google::protobuf::RepeatedPtrField<Status> statuses;
  for (auto& [id, status] : changes) {
    statuses.Add(std::move(status));
  }
  return statuses;
}

void add_second_of_load(FakeSwitch& fake) {
  for (const auto& [id, status] : fake.statuses) {
    const bool is_primary =
        std::ranges::count(status.replicas(), proto::ReplicaStatus::ROLE_PRIMARY,
                           &proto::ReplicaStatus::role) != 0;
    fake.packet_counts[id] += is_primary ? fake.primary_packets_per_s : 0;
    fake.busy_ns += static_cast<uint64_t>(fake.primary_cpu * (is_primary ? 1e9 : 0.25e9));
  }
  for (const auto& [id, update] : fake.attachments) {
    fake.packet_counts[id] += 100'000;
    fake.busy_ns += static_cast<uint64_t>(fake.attachment_cpu * 1e9);
  }
}

void add_probe_results(const std::map<std::string, FakeSwitch>& switches, const FakeSwitch& fake,
                       proto::SwitchMessage& message) {
  for (const auto& [site, rtt] : fake.site_rtts) {
    for (const auto& [name, peer] : switches) {
      if (peer.hello.site() == site && fake.probed_addresses.contains(peer.hello.address())) {
        (*message.mutable_probed_rtts_ns())[peer.hello.address()] = rtt.count();
      }
    }
  }
}

const proto::EndpointGroup::Member* find_lane(const FakeSwitch& fake,
                                              const proto::AttachmentUpdate& update) {
  const auto& lanes = update.lanes().members();
  const auto lane = std::ranges::find(lanes, fake.hello.incarnation(),
                                      &proto::EndpointGroup::Member::incarnation);
  return lane != lanes.end() ? &*lane : nullptr;
}

void add_link_drains(const FakeSwitch& fake, uint64_t endpoint_id, auto& status) {
  for (const proto::LinkClosure& closure : fake.link_closures) {
    if (closure.vswitch_id() == endpoint_id || closure.attachment_id() == endpoint_id) {
      proto::LinkDrain& drain = *status.add_link_drains();
      drain.set_drain_id(closure.drain_id());
      drain.set_link_id(closure.link_id());
      drain.set_is_drained(closure.stops_input());
      drain.set_sent_offset(closure.link_id());
      drain.set_consumed_offset(closure.link_id());
    }
  }
}

}  // namespace

void FakeCluster::apply_message(FakeSwitch& fake, const proto::ControllerMessage& message) const {
  fake.hello.set_protocol_version(std::max(fake.hello.protocol_version(), message.feature_level()));
  for (const proto::RttProbe& probe : message.rtt_probes()) {
    fake.probed_addresses.insert(probe.address());
  }
  const auto apply_forwarding = [&](const auto& entries) {
    for (const proto::ForwardingEntry& entry : entries) {
      proto::ForwardingEntry& known = fake.forwarding[entry.endpoint_id()];
      known = std::pair(entry.version(), entry.epoch()) > std::pair(known.version(), known.epoch())
                  ? entry
                  : known;
      for (const proto::EndpointGroup::Member& member : known.group().members()) {
        fake.shard_map_versions[member.endpoint_id()] = known.group().version();
      }
    }
  };
  const auto apply_keys = [&](uint64_t slice_id, const proto::SliceKeys& keys) {
    if (keys.version() > fake.keys[slice_id].version()) {
      fake.keys[slice_id] = keys;
    }
  };
  if (records_messages) {
    message.AppendToString(&fake.received_bytes);
  }
  apply_forwarding(message.forwarding());
  if (!message.link_closures().empty()) {
    fake.link_closures = message.link_closures();
  }
  if (message.has_registration()) {
    *fake.hello.mutable_registration() = message.registration();
  }
  if (!message.predecessor().empty()) {
    fake.predecessor = message.predecessor();
  }
  for (const proto::VSwitchUpdate& update : message.vswitches()) {
    const uint64_t id = update.placement().vswitch_id();
    Placement& known = fake.placements[id];
    if (!known.deleted() &&
        (update.placement().deleted() || update.placement().version() > known.version())) {
      known = update.placement();
    }
    if (update.placement().outline().slice_generation() > known.outline().slice_generation()) {
      *known.mutable_outline() = update.placement().outline();
    }
    if (update.config().version() > fake.configs[id].version()) {
      fake.configs[id] = update.config();
    }
    EXPECT_EQ(update.has_keys(), reconciler::find_named_member(
                                     update.placement(), fake.hello.incarnation()) != nullptr);
    apply_keys(update.placement().slice_id(), update.keys());
    apply_forwarding(update.neighbors());
  }
  for (const proto::AttachmentUpdate& update : message.attachments()) {
    if (const auto* known = find_value(fake.attachments, update.attachment_id());
        known != nullptr && !update.deleted() && update.version() < known->version()) {
      continue;
    }
    if (fake.accepts_attachments &&
        update.move().target().incarnation() == fake.hello.incarnation()) {
      (fake.attachments[update.attachment_id()] = update).set_term(update.move().source_term() + 1);
    } else if (update.deleted() || (update.incarnation() != fake.hello.incarnation() &&
                                    find_lane(fake, update) == nullptr)) {
      EXPECT_EQ(update.has_keys(), std::ranges::count(update.members(), fake.hello.incarnation(),
                                                      &proto::Member::incarnation) != 0);
      fake.attachments.erase(update.attachment_id());
      proto::AttachmentStatus& removal = *fake.attachment_removals.Add();
      removal.set_attachment_id(update.attachment_id());
      removal.set_slice_id(update.slice_id());
      removal.set_version(update.version());
      removal.set_removed(true);
    } else {
      fake.attachments[update.attachment_id()] = update;
    }
    apply_keys(update.slice_id(), update.keys());
    apply_forwarding(update.neighbors());
  }
}

proto::LinkStatus FakeSwitch::make_link_status(uint64_t peer_id) const {
  proto::LinkStatus link;
  link.set_peer_id(peer_id);
  if (const auto* entry = find_value(forwarding, peer_id); entry != nullptr && applies_forwarding) {
    link.set_peer_epoch(entry->epoch());
    link.set_peer_address(entry->address());
    link.set_peer_generation(entry->generation());
    link.set_fence_epoch(entry->fence_epoch());
  }
  if (const uint64_t* version = find_value(shard_map_versions, peer_id);
      version != nullptr && applies_forwarding) {
    link.set_shard_map_version(*version);
  }
  if (const auto* view = find_value(accepted_views, peer_id)) {
    link.set_accepted_epoch(view->first);
    link.set_accepted_term(view->second);
  }
  link.set_is_stalled(has_stalled_links);
  return link;
}

void FakeSwitch::add_shard_links(
    uint64_t peer_id, google::protobuf::RepeatedPtrField<proto::LinkStatus>& links) const {
  if (has_backlogged_parallel_links) {
    links.Add(make_link_status(peer_id));
    links.rbegin()->clear_shard_map_version();
  }
  if (const auto* entry = find_value(forwarding, peer_id)) {
    const proto::EndpointGroup& group = entry->group();
    for (int index = group.is_lane_group() ? 0 : 1; index < group.members_size(); ++index) {
      links.Add(make_link_status(group.members(index).endpoint_id()));
      if (group.is_lane_group()) {
        links.rbegin()->set_peer_address(group.members(index).address());
        links.rbegin()->set_peer_generation(has_evicted_lanes ? 0 : 1);
      }
    }
  }
}

proto::SwitchMessage FakeCluster::build_report(const FakeSwitch& fake) const {
  proto::SwitchMessage report;
  report.set_predecessor(fake.predecessor);
  proto::Suspicions& suspicions = *report.mutable_suspicions();
  for (const std::string& name : fake.suspects) {
    suspicions.add_addresses(switches.at(name).hello.address());
  }
  for (const auto& [peer, relay] : fake.relays_by_peer) {
    proto::Detour& detour = *suspicions.add_detours();
    detour.set_peer_address(switches.at(peer).hello.address());
    detour.set_relay_address(switches.at(relay).hello.address());
  }
  for (const auto& [id, status] : fake.statuses) {
    for (proto::ReplicaStatus& replica : *(*report.add_vswitches() = status).mutable_replicas()) {
      add_link_drains(fake, id, replica);
    }
  }
  for (const auto& [id, update] : fake.attachments) {
    proto::AttachmentStatus& status = *report.add_attachments();
    status.set_attachment_id(id);
    status.set_slice_id(update.slice_id());
    status.set_version(update.version());
    status.set_slice_name(update.slice_name());
    status.set_slice_generation(update.slice_generation());
    status.set_home_gateway(update.home_gateway());
    *status.mutable_spec() = update.spec();
    status.set_epoch(update.epoch());
    status.set_term(update.term());
    if (fake.refuses_attachment_moves) {
      status.set_refused_move_id(update.move().id());
      status.set_refusal_reason("no path");
    }
    status.set_generation(update.generation());
    status.set_keys_version(fake.keys.at(update.slice_id()).version());
    *status.mutable_link() = fake.make_link_status(update.port().peer_id());
    fake.add_shard_links(update.port().peer_id(), *status.mutable_shard_links());
    add_link_drains(fake, id, status);
    if (const auto* member = find_lane(fake, update)) {
      proto::LaneStatus& lane = *status.mutable_lane();
      lane.set_lane_id(member->endpoint_id());
      lane.set_state(fake.lane_state);
      lane.set_is_drained(member->is_draining() && fake.drains_lanes);
      lane.set_is_announced(member->may_announce());
      lane.set_lacks_bgp_session(fake.lacks_bgp_session);
      *lane.mutable_group() = update.lanes();
    }
  }
  return report;
}

void FakeCluster::run_switch(FakeSwitch& fake) {
  for (const proto::ControllerMessage& message : std::exchange(fake.inbox, {})) {
    apply_message(fake, message);
  }
  for (const auto& [id, placement] : fake.placements) {
    follow_placement(switches, fake, placement);
  }
  const proto::SwitchMessage state = build_report(fake);
  const std::string state_bytes = state.SerializeAsString();
  const auto removals = std::exchange(fake.attachment_removals, {});
  const bool is_load_due = now % 1s == 0s;
  const bool has_load = fake.primary_cpu > 0 || fake.attachment_cpu > 0;
  if (is_load_due && has_load) {
    add_second_of_load(fake);
  }
  for (const auto& [index, connection] : fake.connections) {
    const bool is_new = !fake.reports.contains(connection);
    if (!replicas[index].is_running ||
        (!is_new && !is_load_due && removals.empty() &&
         fake.reports[connection].SerializeAsString() == state_bytes)) {
      continue;
    }
    const proto::SwitchMessage previous = std::exchange(fake.reports[connection], state);
    proto::SwitchMessage message = state;
    *message.mutable_vswitches() =
        find_changes(previous.vswitches(), state.vswitches(), &VSwitchStatus::vswitch_id);
    *message.mutable_attachments() = find_changes(previous.attachments(), state.attachments(),
                                                  &proto::AttachmentStatus::attachment_id);
    for (const proto::AttachmentStatus& removal : removals) {
      if (!fake.attachments.contains(removal.attachment_id())) {
        *message.add_attachments() = removal;
      }
    }
    if (is_new) {
      *message.mutable_hello() = fake.hello;
      if (fake.returns_keys) {
        message.mutable_slice_keys()->insert(fake.keys.begin(), fake.keys.end());
      }
    }
    for (const auto& [id, status] : fake.statuses) {
      if (is_new) {
        *message.mutable_hello()->add_placements() = fake.placements[id];
      }
      proto::EndpointStatistics& endpoint = *message.mutable_load()->add_endpoints();
      endpoint.set_endpoint_id(id);
      endpoint.set_entry_count(fake.flow_count);
      endpoint.set_state_bytes(fake.flow_count * fake.bytes_per_flow);
      endpoint.set_packets_in(fake.packet_counts[id]);
    }
    for (const auto& [id, update] : fake.attachments) {
      if (fake.attachment_cpu > 0) {
        proto::EndpointStatistics& endpoint = *message.mutable_load()->add_endpoints();
        endpoint.set_endpoint_id(id);
        endpoint.set_packets_out(fake.packet_counts[id]);
      }
    }
    if (has_load && is_load_due) {
      message.mutable_load()->set_time_ns(now.count());
      message.mutable_load()->set_busy_ns(fake.busy_ns);
      message.mutable_load()->set_thread_cpu_ns(fake.busy_ns);
      message.mutable_load()->set_excess_stall_ratio(fake.excess_stall_ratio);
    } else if (has_load) {
      message.clear_load();
    }
    add_probe_results(switches, fake, message);
    const auto start = read_thread_cpu_time();
    replicas[index].core->handle_switch_message(connection, message, now);
    (is_load_due ? load_report_time : controller_time) += read_thread_cpu_time() - start;
  }
}

}  // namespace zinnia::testing
