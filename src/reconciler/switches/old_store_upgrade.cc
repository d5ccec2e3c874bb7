#include "reconciler/switches/old_store_upgrade.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/switches/upgrade.h"
#include "reconciler/timeouts.h"

namespace zinnia::reconciler {
namespace {

std::string find_old_process(const ClusterState& state,
                             const std::map<std::string, FeatureLevel>& controller_levels) {
  for (const auto& [name, max_level] : controller_levels) {
    if (max_level < kMaxFeatureLevel) {
      return "controller " + name;
    }
  }
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    if (session.reachable && session.identity.protocol_version() < kMinFeatureLevel) {
      return "switch " + session.identity.name();
    }
  }
  return "";
}

}  // namespace

void OldStoreUpgrade::run_step(Time now,
                               const std::map<std::string, FeatureLevel>& controller_levels) {
  Step step = committer_.create_step(now, 0);
  // A backup may precede the finalization.
  const bool was_finalized = std::ranges::any_of(
      state_.observations.get_sessions(),
      [&](const auto& entry) { return adopt_feature_level(step, entry.second.identity.name()); });
  old_process_ = was_finalized ? "" : find_old_process(state_, controller_levels);
  if (!old_process_.empty()) {
    old_process_seen_at_ = now;
  } else if (!was_finalized &&
             step.has_elapsed(std::max(state_.generation_loaded_at, old_process_seen_at_),
                              kReconnectTimeout)) {
    step.raise_feature_level(kMinFeatureLevel);
    step.events.push_back(
        fmt::format("feature level {} is active, because no process runs at level {}",
                    kMinFeatureLevel, state_.get_feature_level()));
  }
  if (step.has_writes()) {
    // The next step repeats a write that fails.
    committer_.submit_step(step, {.on_result = [](TransactionOutcome) {}, .on_retry = [] {}});
  }
}

absl::Status OldStoreUpgrade::check_processes() const {
  if (!is_pending() || old_process_.empty()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("this controller makes no decisions while {} runs an earlier release: {}",
                  old_process_, describe_unsupported_level(state_.get_feature_level())));
}

}  // namespace zinnia::reconciler
