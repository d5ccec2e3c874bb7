#include "simulation/checkers/durability_checker.h"

#include "node/attachment.h"

namespace zinnia::simulation {
namespace {

bool is_complete(const Replica* replica) {
  return replica != nullptr && replica->get_role() != proto::VSwitchStatus::ROLE_LEARNER;
}

}  // namespace

void DurabilityChecker::handle_poll(const SimulatedSwitch& polled) {
  for (const Slice& slice : cluster_.slices) {
    if (polled.index < kGatewayCount) {
      for (const EndpointId id : slice.attachment_ids) {
        if (const Attachment* attachment = polled.find_attachment(id)) {
          check_input_cursor(polled, attachment->get_link());
        }
      }
      continue;
    }
    for (const EndpointId id : slice.vswitch_ids) {
      const Replica* replica = polled.find_replica(id);
      if (!is_complete(replica)) {
        continue;
      }
      record_stored_cursors(polled, id, *replica);
      if (const Primary* primary = replica->get_primary()) {
        for (const auto& port : primary->get_ports()) {
          if (std::ranges::count(slice.vswitch_ids, port->get_end().peer_id) > 0) {
            check_input_cursor(polled, *port);
          }
        }
      }
    }
  }
}

void DurabilityChecker::record_stored_cursors(const SimulatedSwitch& host, EndpointId id,
                                              const Replica& replica) {
  const ReplicaState& state = replica.get_state();
  for (size_t port = 0; port < state.get_links().size(); ++port) {
    const ReplicaState::Link& link = state.get_links()[port];
    StoredCursors& stored =
        stored_cursors_[{state.get_config().ports(static_cast<int>(port)).link_id(), id,
                         state.get_generation(), link.peer_generation}];
    if (host.machine != stored.highest_machine) {
      stored.second_highest =
          std::max(stored.second_highest, std::min(stored.highest, link.cursors.output));
    }
    if (link.cursors.output > stored.highest) {
      stored.highest = link.cursors.output;
      stored.highest_machine = host.machine;
    }
  }
}

void DurabilityChecker::check_input_cursor(const SimulatedSwitch& host, const LinkPort& port) {
  const LinkEnd& end = port.get_end();
  const uint64_t stored =
      stored_cursors_[{end.link_id, end.peer_id, end.peer_generation, end.generation}]
          .second_highest;
  if (port.get_cursors().input > stored) {
    cluster_.environment.report_violation(
        "P1: {} consumed the output of vswitch {} up to offset {}, but two machines store its "
        "records only up to offset {}",
        host.name, end.peer_id, port.get_cursors().input, stored);
  }
}

// Recovery needs the primary, or all backups.
bool DurabilityChecker::is_quorum_destroyed(const proto::ReplicaSet& set) const {
  const auto is_destroyed = [&](const auto& member) { return cluster_.is_destroyed(member); };
  const auto& members = set.members();
  return !members.empty() && is_destroyed(members[0]) &&
         (members.size() == 1 || std::any_of(members.begin() + 1, members.end(), is_destroyed));
}

bool DurabilityChecker::is_state_loss_justified(const proto::Placement& placement) const {
  const auto reaches_base = [&](const proto::Member& member) {
    const Replica* replica = cluster_.get_switch(member).find_replica(placement.vswitch_id());
    return !cluster_.is_destroyed(member) && is_complete(replica) &&
           replica->get_state().get_position() >= placement.base_position();
  };
  return is_quorum_destroyed(placement.current()) || is_quorum_destroyed(placement.pending()) ||
         (cluster_.is_destroyed(placement.current().members(0)) &&
          std::ranges::none_of(placement.current().members(), reaches_base));
}

void DurabilityChecker::handle_transaction(const std::vector<RecordWrite>& writes) {
  for (const RecordWrite& write : writes) {
    const proto::Placement& before = write.before.vswitch().placement();
    if (!write.before.has_vswitch() ||
        write.after.vswitch().placement().generation() <= before.generation()) {
      continue;
    }
    ++cluster_.environment.counters["state_losses"];
    if (!is_state_loss_justified(before)) {
      cluster_.environment.report_violation("P1: state was lost although enough copies exist: {}",
                                            format_placement(before));
    }
  }
}

void DurabilityChecker::handle_tick() {
  for (const EndpointId id : cluster_.vswitch_ids) {
    compare_replicas(id);
  }
}

void DurabilityChecker::check_final_state() {
  compared_positions_.clear();
  handle_tick();
}

void DurabilityChecker::compare_replicas(EndpointId id) {
  std::map<std::pair<Epoch, uint64_t>, const Replica*> replicas_by_position;
  for (const auto& host : cluster_.switches) {
    const Replica* replica = host->find_replica(id);
    if (!is_complete(replica)) {
      continue;
    }
    const ReplicaState& state = replica->get_state();
    const uint64_t position = state.get_position();
    const Replica* other =
        replicas_by_position.try_emplace({state.get_epoch(), position}, replica).first->second;
    if (other == replica) {
      continue;
    }
    // Digests are expensive, so each pair is compared when it first can be and then ever less
    // often.
    uint64_t& next_position = compared_positions_[{id, other->get_id(), replica->get_id()}];
    const StateStore& other_store = other->get_state().get_store();
    bool is_equal = state.get_store().get_entry_count() == other_store.get_entry_count();
    if (position >= next_position) {
      next_position = position + position / 4;
      is_equal &= state.get_store().compute_digest() == other_store.compute_digest();
    }
    if (!is_equal) {
      cluster_.environment.report_violation(
          "P1: replicas {} and {} of vswitch {} have different tables at log position {} ({} and "
          "{} "
          "entries)",
          other->get_id(), replica->get_id(), id, position, other_store.get_entry_count(),
          state.get_store().get_entry_count());
    }
  }
}

}  // namespace zinnia::simulation
