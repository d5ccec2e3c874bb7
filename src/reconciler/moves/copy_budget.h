#pragma once

// What a move costs in time and bandwidth, and which moves fit beside each other. See
// journal/move-admission.md.

#include "reconciler/moves/snapshot_sources.h"

namespace zinnia::reconciler {

// Something that has a limit on its snapshots.
struct CopyResource {
  enum class Kind : uint8_t { kSwitch, kMachine, kLink };

  Kind kind = Kind::kSwitch;
  // Of a link: SOURCE_SITE/TARGET_SITE.
  std::string name;

  auto operator<=>(const CopyResource&) const = default;
};

struct MoveCost {
  // Of all its snapshots together.
  uint64_t byte_count = 0;
  // Cap on each snapshot.
  uint64_t copy_bytes_per_s = 0;
  // Its round trips, and its copies at the cap.
  double min_duration_s = 0;
  // What passes each resource.
  std::map<CopyResource, double> bytes_by_resource;
  // Between its primary and its most distant learner.
  double rtt_s = 0;
};

// For a move of `placement` with `learners`. `requested_bytes_per_s` lowers the cap unless it is 0.
MoveCost compute_move_cost(const ClusterState& state, const proto::PlannerSettings& settings,
                           const proto::Placement& placement, const Learners& learners,
                           uint64_t requested_bytes_per_s);
// The same for a move to `switch_names` that has not started.
MoveCost predict_move_cost(const ClusterState& state, const proto::PlannerSettings& settings,
                           const proto::VSwitchRecord& vswitch,
                           std::span<const std::string> switch_names,
                           uint64_t requested_bytes_per_s);

// The time in which all `costs` finish: that of the longest move, or of the busiest resource.
double estimate_duration_s(const proto::PlannerSettings& settings, std::span<const MoveCost> costs);

// Each move reserves its bytes divided by its least duration. One that mostly waits for round trips
// therefore reserves little, and the mean rate of a resource stays within its limit.
class CopyBudget {
 public:
  explicit CopyBudget(const proto::PlannerSettings& settings) : settings_(settings) {}

  const proto::PlannerSettings& get_settings() const { return settings_; }
  // A resource without reservations admits any move. One that refuses a move refuses all later ones
  // too, so that small moves cannot starve a large one.
  bool admit_move(const MoveCost& cost);
  void reserve_bandwidth(const MoveCost& cost);
  // For a move that has started. It reserves nothing once it is armed.
  void reserve_bandwidth(const ClusterState& state, const proto::Placement& placement);

 private:
  const proto::PlannerSettings& settings_;
  std::map<CopyResource, double> reserved_bytes_per_s_;
};

}  // namespace zinnia::reconciler
