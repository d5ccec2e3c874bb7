#include "replication/transfer_pacer.h"

#include <algorithm>

namespace zinnia {
namespace {

// A turn has one step, so a source that keeps up with its input spends only its idle time. A long
// turn adds a step, of about 25 us, for this much time in the functions. A saturated source then
// soon finishes the transfer that relieves it, and stops paying for the copy of its changes.
constexpr Duration kFunctionTimePerStep = 125us;
// The time of a turn includes any preemption.
constexpr uint64_t kMaxStepCount = 10;
// The target applies the scan between its own packets, which wait for up to one window of it. The
// changes do not count, because those of a busy source alone would exceed it.
constexpr uint64_t kMinWindow = uint64_t{128} << 10;
constexpr uint64_t kMaxWindow = uint64_t{1} << 20;
// The window grows with the commit delay, so that distant replicas allow this rate. It takes under
// a tenth of the target's time, so a target that causes the delay itself is not overloaded.
constexpr uint64_t kMinBytesPerMicrosecond = 32;
// The notice of a full queue outlasts it by 1 s. The rest of the reserve takes an overload of up to
// half of the contracted rate for this long.
constexpr Duration kOverloadTimeout = 1500ms;

}  // namespace

uint64_t TransferPacer::count_steps(Duration function_time, bool has_full_queue) {
  if (has_full_queue && function_time >= kFunctionTimePerStep) {
    return 0;
  }
  return std::min<uint64_t>(1 + function_time / kFunctionTimePerStep, kMaxStepCount);
}

void TransferPacer::record_turn(bool is_saturated, bool has_full_queue, Time now) {
  has_kept_up_ |= !is_saturated;
  overload_start_ = is_saturated && has_full_queue ? std::min(overload_start_, now) : kNever;
  causes_overload_ = has_kept_up_ && overload_start_ <= now - kOverloadTimeout;
}

uint64_t TransferPacer::count_room() const {
  const uint64_t window =
      std::min(kMinWindow + commit_delay_ / 1us * kMinBytesPerMicrosecond, kMaxWindow);
  const uint64_t backlog =
      records_.empty() ? 0 : scanned_byte_count_ - records_.front().scanned_byte_count;
  return window - std::min(window, backlog);
}

void TransferPacer::record_scan(uint64_t byte_count, uint64_t link_offset, Time now) {
  if (byte_count != 0) {
    records_.push_back({link_offset, scanned_byte_count_, now});
    scanned_byte_count_ += byte_count;
  }
}

void TransferPacer::record_commit(uint64_t link_offset, Time now) {
  for (; !records_.empty() && records_.front().link_offset <= link_offset; records_.pop_front()) {
    commit_delay_ = now - records_.front().queued_at;
  }
}

}  // namespace zinnia
