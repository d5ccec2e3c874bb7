#include "reconciler/moves/slow_copies.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "reconciler/moves/move_machine.h"
#include "reconciler/state/operation_records.h"

namespace zinnia::reconciler {
namespace {

// The progress of a copy comes with the load reports, once a second.
constexpr Duration kMinObservedCopyTime = 3s;
constexpr size_t kMinCommittedPeerCount = 3;
constexpr double kMaxTailShare = 0.25;
// A copy restarts if its remainder would take this multiple of a whole new one, plus a new plan.
constexpr double kMinSlowdown = 2;
constexpr double kReplanDurationS = 1;

// The sites of a move's source and target. All moves within a site have the same, empty route.
std::pair<std::string, std::string> get_copy_route(const ClusterState& state,
                                                   const proto::MoveView& move) {
  std::pair route(state.get_identity(move.source()).site(),
                  state.get_identity(move.target()).site());
  return route.first == route.second ? decltype(route)() : route;
}

// How long the copy of `entry_count` entries would take by the median of the `peers` that are
// nearest in size.
std::optional<double> predict_copy_duration_s(std::vector<const proto::MoveView*> peers,
                                              double entry_count) {
  if (peers.size() < kMinCommittedPeerCount) {
    return std::nullopt;
  }
  const auto get_size_ratio = [&](const proto::MoveView* peer) {
    return entry_count / static_cast<double>(peer->entries_copied());
  };
  std::ranges::sort(peers, {}, [&](const proto::MoveView* peer) {
    return std::max(get_size_ratio(peer), 1 / get_size_ratio(peer));
  });
  peers.resize(std::max(kMinCommittedPeerCount, peers.size() / 4));
  std::vector<double> durations_s;
  durations_s.reserve(peers.size());
  for (const proto::MoveView* peer : peers) {
    durations_s.push_back((peer->armed_at_s() - peer->started_at_s()) *
                          std::max(get_size_ratio(peer), 1.0));
  }
  std::ranges::sort(durations_s);
  return durations_s[durations_s.size() / 2];
}

// Returns an empty string unless the copy of `move`, which has run for `elapsed_s`, should restart.
std::string describe_slow_copy(const ClusterState& state, const proto::OperationRecord& operation,
                               const proto::MoveRecord& move, double elapsed_s) {
  const proto::Placement& placement = state.store.find_vswitch(move.vswitch_id())->placement();
  const auto entry_count = static_cast<double>(state.get_demand(placement).flows);
  if (entry_count == 0 || is_copy_complete(state, placement)) {
    return "";
  }
  std::vector<const proto::MoveView*> peers;
  for (const uint64_t id : state.store.list_move_ids(operation)) {
    const proto::MoveRecord& other = *state.store.find_move(id);
    if (other.vswitch_id() == move.vswitch_id() &&
        other.view().detail().starts_with(kSlowCopyDetailPrefix)) {
      return "";
    }
    if (other.view().state() == proto::MoveView::STATE_COMMITTED &&
        other.view().entries_copied() != 0 &&
        get_copy_route(state, other.view()) == get_copy_route(state, move.view())) {
      peers.push_back(&other.view());
    }
  }
  const double progress = static_cast<double>(state.count_copied_entries(placement, true)) /
                          (entry_count * placement.learners_size());
  const std::optional<double> duration_s = predict_copy_duration_s(std::move(peers), entry_count);
  return duration_s &&
                 elapsed_s * (1 - progress) >
                     progress * (kMinSlowdown * *duration_s + kReplanDurationS) &&
                 elapsed_s > *duration_s
             ? fmt::format("{}: {:.0f}% after {:.1f} s, where similar ones took {:.1f} s",
                           kSlowCopyDetailPrefix, 100 * progress, elapsed_s, *duration_s)
             : "";
}

}  // namespace

void abort_slow_copies(Step& step, const proto::OperationRecord& operation,
                       CopyStartTimes& start_times) {
  const auto& active_ids =
      step.store.get_indexes().active_moves_by_operation.get_values(operation.view().id());
  // Before that, the committed moves are the fast ones instead of the typical ones.
  const bool is_at_tail =
      count_pending_moves(step.store, operation) == 0 &&
      static_cast<double>(active_ids.size()) <= kMaxTailShare * operation.plan_size();
  for (const uint64_t id : active_ids) {
    const proto::MoveRecord& move = *step.store.find_move(id);
    const proto::VSwitchRecord* vswitch = step.store.find_vswitch(move.vswitch_id());
    if (vswitch == nullptr || move.view().state() != proto::MoveView::STATE_COPYING ||
        vswitch->placement().phase() != proto::Placement::PHASE_COPYING ||
        is_fenced(vswitch->placement()) || vswitch->move_ids().empty() ||
        vswitch->move_ids(0) != id) {
      continue;
    }
    const Time start = start_times.try_emplace(id, step.now).first->second;
    if (!is_at_tail || !step.has_elapsed(start, kMinObservedCopyTime)) {
      continue;
    }
    const std::string detail = describe_slow_copy(
        step.state, operation, move, std::chrono::duration<double>(step.now - start).count());
    if (!detail.empty()) {
      VSwitchTimers timers;
      interrupt_move(VSwitchStep(step, *vswitch, timers), detail);
    }
  }
}

}  // namespace zinnia::reconciler
