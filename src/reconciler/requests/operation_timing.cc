#include "reconciler/requests/operation_timing.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/sort_by_key.h"

namespace zinnia::reconciler {
namespace {

constexpr size_t kLastMoveCount = 3;
constexpr std::array kMovePhaseNames{"started", "copied", "committed"};
// A copy with this multiple of the median entry count is slow because of its size.
constexpr double kLargeCopyRatio = 2;

struct TimedMove {
  const proto::MoveView* view = nullptr;
  // When it passed each phase, since the operation's creation.
  std::array<double, kMovePhaseNames.size()> times_s{};

  double get_duration_s(size_t phase) const {
    return times_s.at(phase) - (phase == 0 ? 0 : times_s.at(phase - 1));
  }
};

// The least value that `share` of the moves do not exceed.
double compute_move_quantile(const std::vector<TimedMove>& moves, double share,
                             const std::function<double(const TimedMove&)>& get_value) {
  std::vector<double> values;
  std::ranges::transform(moves, std::back_inserter(values), get_value);
  std::ranges::sort(values);
  return values[static_cast<size_t>(std::ceil(share * static_cast<double>(values.size()))) - 1];
}

std::string describe_new_switches(const proto::MoveView& move) {
  std::vector<std::string> names{move.target()};
  names.insert(names.end(), move.backups().begin(), move.backups().end());
  std::erase_if(names, [&](const std::string& name) {
    return name == move.source() || std::ranges::count(move.former_backups(), name) != 0;
  });
  return names.empty() ? move.target() : fmt::to_string(fmt::join(names, ", "));
}

std::string describe_lateness(const TimedMove& move, const std::vector<TimedMove>& moves) {
  std::array<double, kMovePhaseNames.size()> medians_s{};
  size_t worst_phase = 0;
  for (size_t phase = 0; phase < medians_s.size(); ++phase) {
    medians_s.at(phase) = compute_move_quantile(
        moves, 0.5, [&](const TimedMove& other) { return other.get_duration_s(phase); });
    if (move.get_duration_s(phase) - medians_s.at(phase) >
        move.get_duration_s(worst_phase) - medians_s.at(worst_phase)) {
      worst_phase = phase;
    }
  }
  const std::string duration = fmt::format(
      "{:.2f} s (median {:.2f} s)", move.get_duration_s(worst_phase), medians_s.at(worst_phase));
  if (worst_phase == 0) {
    return fmt::format("waited {} for bandwidth, capacity, a neighbor or a new plan", duration);
  }
  if (worst_phase == 2) {
    return fmt::format("took {} to prove its paths and hand off to {}", duration,
                       move.view->target());
  }
  const double median_count = compute_move_quantile(moves, 0.5, [](const TimedMove& other) {
    return static_cast<double>(other.view->entries_copied());
  });
  return fmt::format(
      "{}: {} entries (median {}) to {} took {}",
      static_cast<double>(move.view->entries_copied()) > kLargeCopyRatio * median_count
          ? "large copy"
          : "slow copy",
      move.view->entries_copied(), median_count, describe_new_switches(*move.view), duration);
}

}  // namespace

void add_operation_timing(proto::OperationView& operation) {
  std::vector<TimedMove> moves;
  for (const proto::MoveView& view : operation.moves()) {
    if (view.state() != proto::MoveView::STATE_COMMITTED || view.started_at_s() == 0) {
      continue;
    }
    TimedMove move{&view, {view.started_at_s(), view.armed_at_s(), view.finished_at_s()}};
    // The controllers' clocks may differ.
    double earliest_s = 0;
    for (double& time_s : move.times_s) {
      earliest_s = time_s = std::max(time_s - operation.created_at_s(), earliest_s);
    }
    moves.push_back(move);
  }
  if (moves.size() < 2) {
    return;
  }
  proto::OperationTiming& timing = *operation.mutable_timing();
  for (size_t index = 0; index < kMovePhaseNames.size(); ++index) {
    const auto get_time_s = [&](const TimedMove& move) { return move.times_s.at(index); };
    proto::OperationTiming::Phase& phase = *timing.add_phases();
    phase.set_name(kMovePhaseNames.at(index));
    phase.set_half_s(compute_move_quantile(moves, 0.5, get_time_s));
    phase.set_p90_s(compute_move_quantile(moves, 0.9, get_time_s));
    phase.set_last_s(compute_move_quantile(moves, 1, get_time_s));
  }
  sort_by_key(moves, [](const TimedMove& move) { return -move.times_s.back(); });
  for (size_t index = 0; index < std::min(kLastMoveCount, moves.size() / 2); ++index) {
    const TimedMove& move = moves[index];
    proto::OperationTiming::LastMove& last = *timing.add_last_moves();
    last.set_id(move.view->id());
    last.set_name(fmt::format("{}/{}", move.view->slice(), move.view->vswitch()));
    last.set_committed_s(move.times_s.back());
    last.set_cause(describe_lateness(move, moves));
  }
}

}  // namespace zinnia::reconciler
