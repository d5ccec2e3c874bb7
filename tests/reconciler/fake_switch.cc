// The part of FakeCluster that plays the switches.

#include <google/protobuf/util/message_differencer.h>

#include "reconciler/fake_cluster.h"
#include "reconciler/state/records.h"

namespace zinnia::testing {
namespace {

using proto::Placement;
using proto::VSwitchStatus;
using reconciler::find_member;
using reconciler::find_value;
using reconciler::get_primary;

constexpr uint64_t kEpochRecordSize = 10;

void begin_epoch(VSwitchStatus& status, const proto::ReplicaSet& set, uint64_t position) {
  const bool is_primary = get_primary(set).replica_id() == status.replica_id();
  status.set_role(is_primary ? VSwitchStatus::ROLE_PRIMARY : VSwitchStatus::ROLE_FOLLOWER);
  status.set_committed(is_primary);
  status.set_log_epoch(set.epoch());
  status.set_log_position(position + kEpochRecordSize);
  status.set_log_epoch_position(status.log_position());
  status.clear_lagging_replica_ids();
}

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

}  // namespace

void FakeCluster::apply_message(FakeSwitch& fake, const proto::ControllerMessage& message) const {
  const auto apply_forwarding = [&](const auto& entries) {
    for (const proto::ForwardingEntry& entry : entries) {
      proto::ForwardingEntry& known = fake.forwarding[entry.endpoint_id()];
      known = entry.epoch() > known.epoch() ? entry : known;
    }
  };
  const auto apply_keys = [&](uint64_t slice_id, const proto::SliceKeys& keys) {
    if (keys.version() > fake.keys[slice_id].version()) {
      fake.keys[slice_id] = keys;
    }
  };
  apply_forwarding(message.forwarding());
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
    if (update.config().version() > fake.configs[id].version()) {
      fake.configs[id] = update.config();
    }
    apply_keys(update.placement().slice_id(), update.keys());
    apply_forwarding(update.neighbors());
  }
  for (const proto::AttachmentUpdate& update : message.attachments()) {
    if (update.deleted() || update.incarnation() != fake.hello.incarnation()) {
      fake.attachments.erase(update.attachment_id());
    } else {
      fake.attachments[update.attachment_id()] = update;
    }
    apply_keys(update.slice_id(), update.keys());
    apply_forwarding(update.neighbors());
  }
}

void FakeCluster::append_handoff(FakeSwitch& source, const Placement& placement) {
  const uint64_t position = source.statuses[placement.vswitch_id()].log_position();
  begin_epoch(source.statuses[placement.vswitch_id()], placement.pending(), position);
  for (const proto::Member& member : placement.pending().members()) {
    FakeSwitch& fake = switches[member.switch_name()];
    VSwitchStatus* status = find_value(fake.statuses, placement.vswitch_id());
    if (status != nullptr && fake.is_running && fake.receives_handoff &&
        status->sealed_epoch() < placement.pending().epoch()) {
      begin_epoch(*status, placement.pending(), position);
      fake.has_new_log_record = true;
    }
  }
}

void FakeCluster::follow_placement(FakeSwitch& fake, const Placement& placement) {
  const std::string& incarnation = fake.hello.incarnation();
  if (reconciler::find_named_member(placement, incarnation) == nullptr) {
    fake.statuses.erase(placement.vswitch_id());
    return;
  }
  VSwitchStatus& status = fake.statuses[placement.vswitch_id()];
  const proto::Member* current = find_member(placement.current(), incarnation);
  const proto::Member* member =
      current != nullptr ? current : find_member(placement.pending(), incarnation);
  if (member == nullptr || member->replica_id() != status.replica_id()) {
    const bool holds_outputs = status.holds_outputs();
    status.Clear();
    status.set_holds_outputs(holds_outputs);
  }
  status.set_vswitch_id(placement.vswitch_id());
  status.set_slice_id(placement.slice_id());
  status.set_placement_version(placement.version());
  status.set_keys_version(fake.keys[placement.slice_id()].version());
  status.set_config_version(fake.configs[placement.vswitch_id()].version());
  for (const proto::Port& port : fake.configs[placement.vswitch_id()].ports()) {
    (*status.mutable_neighbor_epochs())[port.peer_id()] = fake.forwarding[port.peer_id()].epoch();
  }
  if (member == nullptr) {
    return;
  }
  status.set_replica_id(member->replica_id());
  if (current != nullptr && status.log_epoch() < placement.current().epoch()) {
    begin_epoch(status, placement.current(), placement.base_position());
  } else if (current == nullptr && status.log_epoch() == 0) {
    status.set_role(fake.finishes_copies ? VSwitchStatus::ROLE_FOLLOWER
                                         : VSwitchStatus::ROLE_LEARNER);
    status.set_log_epoch(fake.finishes_copies ? placement.current().epoch() : 0);
  }
  const bool is_source = member == &get_primary(placement.current()) &&
                         status.log_epoch() < placement.pending().epoch();
  status.clear_unresponsive_replica_ids();
  status.set_probes_primaries(fake.probes_primaries);
  if (placement.phase() == Placement::PHASE_SEALING) {
    status.set_sealed_epoch(placement.seal_epoch());
    for (const proto::ReplicaSet* set : {&placement.current(), &placement.pending()}) {
      const std::string& name = get_primary(*set).switch_name();
      if (fake.suspects.contains(name) && !fake.stale_suspects.contains(name)) {
        status.add_unresponsive_replica_ids(get_primary(*set).replica_id());
      }
    }
    if (placement.proposal().replica_set().epoch() == placement.seal_epoch() &&
        status.voted_epoch() < placement.seal_epoch()) {
      status.set_voted_epoch(placement.seal_epoch());
    }
  } else if (placement.phase() == Placement::PHASE_ARMED && is_source && fake.appends_handoff) {
    append_handoff(fake, placement);
  } else if (placement.phase() == Placement::PHASE_ABORTING && is_source && fake.confirms_abort) {
    status.set_refused_epoch(placement.pending().epoch());
  }
}

proto::SwitchMessage FakeCluster::build_report(const FakeSwitch& fake) const {
  proto::SwitchMessage report;
  report.set_predecessor(fake.predecessor);
  proto::Suspicions& suspicions = *report.mutable_suspicions();
  for (const std::string& name : fake.suspects) {
    suspicions.add_addresses(switches.at(name).hello.address());
  }
  for (const auto& [id, status] : fake.statuses) {
    *report.add_vswitches() = status;
  }
  for (const auto& [id, update] : fake.attachments) {
    proto::AttachmentStatus& status = *report.add_attachments();
    status.set_attachment_id(id);
    status.set_slice_id(update.slice_id());
    status.set_version(update.version());
    status.set_keys_version(fake.keys.at(update.slice_id()).version());
    status.set_neighbor_epoch(
        fake.applies_forwarding ? fake.forwarding.at(update.port().peer_id()).epoch() : 0);
  }
  return report;
}

void FakeCluster::run_switch(FakeSwitch& fake) {
  for (const proto::ControllerMessage& message : std::exchange(fake.inbox, {})) {
    apply_message(fake, message);
  }
  for (const auto& [id, placement] : fake.placements) {
    follow_placement(fake, placement);
  }
  const proto::SwitchMessage state = build_report(fake);
  const std::string state_bytes = state.SerializeAsString();
  const bool is_load_due = now % 1s == 0s;
  for (const auto& [index, connection] : fake.connections) {
    const bool is_new = !fake.reports.contains(connection);
    if (!replicas[index].is_running ||
        (!is_new && !is_load_due && fake.reports[connection].SerializeAsString() == state_bytes)) {
      continue;
    }
    const proto::SwitchMessage previous = std::exchange(fake.reports[connection], state);
    proto::SwitchMessage message = state;
    message.set_time_ns((now + 1h - fake.report_age).count());
    *message.mutable_vswitches() =
        find_changes(previous.vswitches(), state.vswitches(), &VSwitchStatus::vswitch_id);
    *message.mutable_attachments() = find_changes(previous.attachments(), state.attachments(),
                                                  &proto::AttachmentStatus::attachment_id);
    for (const uint64_t address : previous.suspicions().addresses()) {
      if (std::ranges::count(state.suspicions().addresses(), address) == 0) {
        message.mutable_suspicions()->add_refuted_addresses(address);
      }
    }
    if (is_new) {
      *message.mutable_hello() = fake.hello;
    }
    for (const auto& [id, status] : fake.statuses) {
      if (is_new) {
        *message.mutable_hello()->add_placements() = fake.placements[id];
      }
      proto::EndpointStatistics& endpoint = *message.mutable_load()->add_endpoints();
      endpoint.set_endpoint_id(id);
      endpoint.set_entry_count(fake.flow_count);
    }
    const auto start = read_thread_cpu_time();
    replicas[index].core->handle_switch_message(connection, message, now);
    (is_load_due ? load_report_time : controller_time) += read_thread_cpu_time() - start;
  }
}

}  // namespace zinnia::testing
