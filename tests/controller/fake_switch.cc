#include "controller/fake_switch.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace zinnia {

FakeSwitch::FakeSwitch(EventLoop& loop, proto::Hello hello,
                       const std::vector<HostPort>& controllers)
    : loop_(loop), hello_(std::move(hello)), timer_(loop) {
  for (const HostPort& address : controllers) {
    peers_.push_back({address});
  }
  run_tick();
}

void FakeSwitch::hold_copies(bool is_held) {
  are_copies_held_ = is_held;
  send_reports();
}

void FakeSwitch::run_tick() {
  send_reports();
  for (Peer& peer : peers_) {
    if (peer.connection) {
      continue;
    }
    peer.connection = create_connection(loop_, peer.address);
    peer.connection->start({.on_message =
                                [this, &peer](Bytes bytes) {
                                  proto::ControllerMessage message;
                                  ASSERT_TRUE(parse_message(bytes, message));
                                  handle_message(peer, message);
                                },
                            .on_closed = [&peer](const auto&) { peer.connection.reset(); }});
    proto::SwitchEnvelope envelope;
    *envelope.mutable_report()->mutable_hello() = hello_;
    fill_report(*envelope.mutable_report());
    peer.connection->send_message(envelope);
  }
  timer_.start(1s, [this] { run_tick(); });
}

void FakeSwitch::send_reports() {
  proto::SwitchEnvelope envelope;
  fill_report(*envelope.mutable_report());
  for (const Peer& peer : peers_) {
    if (peer.connection) {
      peer.connection->send_message(envelope);
    }
  }
}

void FakeSwitch::handle_message(Peer& peer, const proto::ControllerMessage& message) {
  if (!message.refusal().empty()) {
    refusal_ = message.refusal();
  }
  if (!message.predecessor().empty()) {
    proto::SwitchEnvelope envelope;
    envelope.mutable_report()->set_predecessor(message.predecessor());
    peer.connection->send_message(envelope);
  }
  bool has_changed = false;
  const auto learn_epochs = [&](const auto& entries) {
    for (const proto::ForwardingEntry& entry : entries) {
      uint64_t& epoch = epochs_by_endpoint_[entry.endpoint_id()];
      has_changed |= entry.epoch() > epoch;
      epoch = std::max(epoch, entry.epoch());
    }
  };
  learn_epochs(message.forwarding());
  for (const proto::VSwitchUpdate& update : message.vswitches()) {
    learn_epochs(update.neighbors());
    proto::VSwitchUpdate& known = vswitches_[update.placement().vswitch_id()];
    if (!known.placement().deleted() &&
        (update.placement().deleted() ||
         update.placement().version() > known.placement().version())) {
      *known.mutable_placement() = update.placement();
      has_changed = true;
    }
    if (update.config().version() > known.config().version()) {
      *known.mutable_config() = update.config();
      *known.mutable_keys() = update.keys();
      has_changed = true;
    }
  }
  for (const proto::AttachmentUpdate& update : message.attachments()) {
    learn_epochs(update.neighbors());
    proto::AttachmentUpdate& known = attachments_[update.attachment_id()];
    if (!known.deleted() && (update.deleted() || update.version() > known.version())) {
      known = update;
      has_changed = true;
    }
  }
  for (const proto::Query& query : message.queries()) {
    proto::SwitchEnvelope envelope;
    *envelope.mutable_reply() = answer_query(query);
    peer.connection->send_message(envelope);
  }
  if (has_changed) {
    send_reports();
  }
}

void FakeSwitch::fill_report(proto::SwitchMessage& report) const {
  report.mutable_load()->set_time_ns(read_clock().count());
  for (const auto& [id, update] : vswitches_) {
    fill_status(update, *report.add_vswitches());
  }
  for (const auto& [id, update] : attachments_) {
    proto::AttachmentStatus& status = *report.add_attachments();
    status.set_attachment_id(id);
    status.set_slice_id(update.slice_id());
    status.set_version(update.version());
    status.set_keys_version(update.keys().version());
    status.set_removed(update.deleted());
    if (epochs_by_endpoint_.contains(update.port().peer_id())) {
      status.mutable_link()->set_peer_epoch(epochs_by_endpoint_.at(update.port().peer_id()));
    }
  }
}

void FakeSwitch::fill_status(const proto::VSwitchUpdate& update,
                             proto::VSwitchStatus& status) const {
  const proto::Placement& placement = update.placement();
  const bool has_handed_off = placement.phase() == proto::Placement::PHASE_ARMED ||
                              placement.phase() == proto::Placement::PHASE_ABORTING;
  const proto::ReplicaSet& set = has_handed_off ? placement.pending() : placement.current();
  const proto::Member* current = find_member(placement.current());
  const proto::Member* member = current != nullptr ? current : find_member(placement.pending());
  status.set_vswitch_id(placement.vswitch_id());
  status.set_slice_id(placement.slice_id());
  status.set_placement_version(placement.version());
  if (member == nullptr || placement.deleted()) {
    status.set_removed(
        placement.deleted() ||
        std::ranges::count(placement.retiring(), hello_.name(), &proto::Member::switch_name) == 0);
    return;
  }
  const bool is_primary = set.members(0).replica_id() == member->replica_id();
  const bool is_learner = current == nullptr && are_copies_held_;
  proto::ReplicaStatus& replica = *status.add_replicas();
  replica.set_replica_id(member->replica_id());
  replica.set_role(is_learner   ? proto::ReplicaStatus::ROLE_LEARNER
                   : is_primary ? proto::ReplicaStatus::ROLE_PRIMARY
                                : proto::ReplicaStatus::ROLE_FOLLOWER);
  replica.set_committed(is_primary);
  replica.set_is_settled(is_primary);
  replica.set_log_epoch(set.epoch());
  replica.set_log_term(1);
  replica.set_config_version(update.config().version());
  for (const auto& [id, epoch] : epochs_by_endpoint_) {
    proto::LinkStatus& link = *replica.add_links();
    link.set_peer_id(id);
    link.set_peer_epoch(epoch);
  }
  status.set_keys_version(update.keys().version());
}

proto::QueryReply FakeSwitch::answer_query(const proto::Query& query) {
  proto::QueryReply reply;
  reply.set_id(query.id());
  if (query.has_mapping_log() && !mapping_replies_.empty()) {
    reply.MergeFrom(mapping_replies_.front());
    mapping_replies_.pop_front();
    return reply;
  }
  if (query.has_statistics()) {
    proto::EndpointStatistics& endpoint = *reply.mutable_statistics()->add_endpoints();
    endpoint.set_slice_id(query.statistics().slice_id());
    (*endpoint.mutable_drops())["policy"] = policy_drops_[endpoint.slice_id()];
    for (const auto& [id, update] : attachments_) {
      reply.mutable_statistics()->add_endpoints()->set_endpoint_id(id);
    }
    for (const auto& [id, update] : vswitches_) {
      proto::EndpointStatistics& vswitch = *reply.mutable_statistics()->add_endpoints();
      vswitch.set_endpoint_id(id);
      vswitch.set_lacks_state(omitted_state_count_ > 0);
      vswitch.set_entry_count(vswitch.lacks_state() ? 0 : kFlowCount);
    }
    omitted_state_count_ -= omitted_state_count_ > 0 ? 1 : 0;
    return reply;
  }
  const uint64_t end_index = std::min(kFlowCount, query.flows().cursor() + query.flows().limit());
  for (uint64_t index = query.flows().cursor(); index < end_index; ++index) {
    reply.add_flows()->set_packets(index);
  }
  reply.set_next_cursor(end_index % kFlowCount);
  return reply;
}

const proto::Member* FakeSwitch::find_member(const proto::ReplicaSet& set) const {
  const auto found =
      std::ranges::find(set.members(), hello_.incarnation(), &proto::Member::incarnation);
  return found == set.members().end() ? nullptr : &*found;
}

}  // namespace zinnia
