#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace zinnia {

// Bounds what the scan and the erasure of a bucket transfer take from the packets of its source
// and its target. See journal/bugs/MOV-101-transfer-overloads-its-source.md.
class TransferPacer {
 public:
  static constexpr size_t kEntriesPerStep = 1024;

  // For a turn that has spent `function_time` in the functions. See MoveNotifier for
  // `has_full_queue`, with which a long turn has no step.
  static uint64_t count_steps(Duration function_time, bool has_full_queue = false);

  // `is_saturated` is whether the turn has left input unread for lack of time.
  void record_turn(bool is_saturated, bool has_full_queue, Time now);
  // Whether a queue stays full although the scan yields, at an end that kept up with its input
  // earlier in the transfer. One that never did is overloaded anyway, and needs the split.
  bool causes_overload() const { return causes_overload_; }

  // The bytes that the scan may send before the target commits earlier ones.
  uint64_t count_room() const;
  // The scan has queued `byte_count` bytes, which end at `link_offset`.
  void record_scan(uint64_t byte_count, uint64_t link_offset, Time now);
  // The target has committed the link up to `link_offset`.
  void record_commit(uint64_t link_offset, Time now);
  uint64_t get_scanned_byte_count() const { return scanned_byte_count_; }

 private:
  struct ScanRecord {
    uint64_t link_offset;
    // Of all earlier ones.
    uint64_t scanned_byte_count;
    Time queued_at;
  };

  uint64_t scanned_byte_count_ = 0;
  // Those that the target has not committed.
  std::deque<ScanRecord> records_;
  // From the queuing of the last committed record to its acknowledgement.
  Duration commit_delay_{};
  bool has_kept_up_ = false;
  bool causes_overload_ = false;
  // Since when every turn has been saturated beside a full queue.
  Time overload_start_ = kNever;
};

}  // namespace zinnia
