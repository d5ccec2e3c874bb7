#include "simulation/checkers/authority_checker.h"

namespace zinnia::simulation {

void AuthorityChecker::handle_poll(const SimulatedSwitch& polled) {
  for (const EndpointId id : cluster_.vswitch_ids) {
    const Replica* replica = polled.find_replica(id);
    if (replica != nullptr && replica->get_shipper() != nullptr) {
      check_primary(polled, id, *replica);
    }
  }
}

void AuthorityChecker::check_primary(const SimulatedSwitch& host, EndpointId id,
                                     const Replica& replica) {
  const ReplicaState& state = replica.get_state();
  History& history = histories_[{id, state.get_generation()}];
  const auto [entry, is_new] = history.try_emplace(state.get_epoch());
  EpochHistory& epoch = entry->second;
  if (is_new) {
    epoch.primary_incarnation = host.get_incarnation();
    epoch.start_position = state.find_epoch_end(state.get_epoch() - 1);
  } else if (epoch.primary_incarnation != host.get_incarnation()) {
    cluster_.environment.report_violation("P3: {} is a second primary of vswitch {} in epoch {}",
                                          host.name, id, state.get_epoch());
  }
  std::deque<uint64_t>& boundaries = epoch.uncommitted_boundaries;
  if (state.get_position() > (boundaries.empty() ? epoch.commit_position : boundaries.back())) {
    boundaries.push_back(state.get_position());
  }
  const uint64_t previous_commit_position = epoch.commit_position;
  for (; !boundaries.empty() && boundaries.front() <= replica.get_shipper()->get_commit_position();
       boundaries.pop_front()) {
    epoch.commit_position = boundaries.front();
  }
  if (epoch.commit_position != previous_commit_position) {
    check_commit(id, history, entry);
  }
}

// Compares the epoch with the nearest committed epoch on each side.
void AuthorityChecker::check_commit(EndpointId id, const History& history,
                                    History::const_iterator committing) {
  const auto has_committed = [](const auto& entry) { return entry.second.commit_position != 0; };
  const auto check_order = [&](const auto& earlier, const auto& later) {
    if (earlier.second.commit_position > later.second.start_position) {
      cluster_.environment.report_violation(
          "P3: vswitch {} committed up to position {} in epoch {}, but epoch {} committed a log "
          "that diverges at position {}",
          id, earlier.second.commit_position, earlier.first, later.first,
          later.second.start_position);
    }
  };
  const auto earlier =
      std::find_if(std::make_reverse_iterator(committing), history.rend(), has_committed);
  if (earlier != history.rend()) {
    check_order(*earlier, *committing);
  }
  const auto later = std::find_if(std::next(committing), history.end(), has_committed);
  if (later != history.end()) {
    check_order(*committing, *later);
  }
}

void AuthorityChecker::handle_report(const SimulatedSwitch& sender,
                                     const proto::SwitchMessage& message) {
  for (const proto::AttachmentStatus& status : message.attachments()) {
    const Epoch previous =
        std::exchange(neighbor_epochs_[{sender.get_incarnation(), status.attachment_id()}],
                      status.neighbor_epoch());
    if (status.neighbor_epoch() < previous && !status.removed()) {
      cluster_.environment.report_violation(
          "P3: the forwarding entry of attachment {} went back from epoch {} to epoch {}",
          status.attachment_id(), previous, status.neighbor_epoch());
    }
  }
}

void AuthorityChecker::check_final_state() {
  for (const auto& controller : cluster_.controllers) {
    const proto::SliceList list = controller->get_reconciler().list_slices();
    for (const proto::SliceView& slice : list.slices()) {
      for (const proto::VSwitchView& view : slice.vswitches()) {
        for (const auto& host : cluster_.switches) {
          const Replica* replica = host->find_replica(view.id());
          const bool is_primary = replica != nullptr && replica->get_primary() != nullptr;
          if (is_primary != (host->name == view.primary()) ||
              (is_primary && replica->get_state().get_epoch() != view.epoch())) {
            cluster_.environment.report_violation(
                "P3: {} locates vswitch {} on {} in epoch {}, which {} contradicts",
                controller->name, view.id(), view.primary(), view.epoch(), host->name);
          }
        }
      }
    }
  }
}

}  // namespace zinnia::simulation
