#pragma once

// When a switch counts as stalling. It then loses its primaries, and its machine gets no new
// replicas. The ratios are its longest recent stall in least failure timeouts. See
// journal/stalling-machines.md.

namespace zinnia {

// One stall at most doubles the measure, so this takes four in a row, and an overloaded thread's
// batches are shorter.
inline constexpr double kMinStallingRatio = 8;
inline constexpr double kMaxSteadyRatio = 1;
// Its stalls must also exceed a peer's by this factor, because nothing is gained by moving away
// from contention that all switches share.
inline constexpr int kStallExcessFactor = 4;

}  // namespace zinnia
