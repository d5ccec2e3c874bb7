#pragma once

// A commit waits for the last gap of the log, and then for its acknowledgement. Under heavy random
// loss, single repairs and acknowledgements need tens of round trips, so each is sent in copies.

#include <algorithm>

#include "tunnel/path/path.h"

namespace zinnia {

// Zero unless the loss of either direction persists without a queue. Path::get_random_loss_ratio()
// needs timely acknowledgements, so it misses a loss that takes those too.
inline double estimate_persistent_loss_ratio(const Path& path) {
  // Until the path has a mean.
  constexpr double kInitialLossRatio = 0.7;
  constexpr double kMaxLossRatio = 0.85;
  return path.get_random_loss_start() == kNever
             ? 0
             : std::min(path.get_mean_loss_ratio().value_or(kInitialLossRatio), kMaxLossRatio);
}

// `loss_ratio` is below 1.
inline int count_copies(double loss_ratio) {
  // RandomLossEstimator exceeds this only in the first seconds of loss.
  constexpr double kMinCopiedLossRatio = 0.3;
  // The mean number of copies that arrive. Under 5% of the messages then lose all of them.
  constexpr double kArrivingCopyCount = 3;
  return loss_ratio > kMinCopiedLossRatio ? static_cast<int>(kArrivingCopyCount / (1 - loss_ratio))
                                          : 1;
}

}  // namespace zinnia
