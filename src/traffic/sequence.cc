#include "traffic/sequence.h"

#include <algorithm>

#include "traffic/frame.h"

namespace zinnia::traffic {

void SendLog::write_record(proto::SenderRecord& record) const {
  record.set_sent(sent_count_);
  for (const Run& run : runs_) {
    record.add_run_intervals(run.interval);
    record.add_run_lengths(run.length);
  }
}

uint64_t SequenceTracker::restore_sequence(uint32_t tag_sequence, Time send_time) {
  constexpr uint64_t kModulus = uint64_t{1} << kSequenceBits;
  // Send times follow sequence order only roughly, since replies overtake a generator's backlog.
  constexpr Duration kLongGap = 1s;
  const bool is_ahead = send_time > newest_send_time_ + kLongGap;
  newest_send_time_ = std::max(newest_send_time_, send_time);
  const uint64_t lowest = is_ahead ? end_ : end_ - std::min(end_, kModulus / 2);
  return lowest + (tag_sequence - lowest) % kModulus;
}

SequenceTracker::Arrival SequenceTracker::fill_gap(uint64_t sequence) {
  const auto gap = gaps_.upper_bound(sequence);
  if (gap == gaps_.end() || sequence < gap->second) {
    return Arrival::kDuplicate;
  }
  if (gap->second < sequence) {
    gaps_.emplace_hint(gap, sequence, gap->second);
  }
  gap->second = sequence + 1;
  if (gap->second == gap->first) {
    gaps_.erase(gap);
  }
  return Arrival::kLate;
}

void SequenceTracker::write_record(proto::ReceiverRecord& record) const {
  record.set_sequence_end(end_);
  for (const auto& [end, begin] : gaps_) {
    record.add_gap_begins(begin);
    record.add_gap_ends(end);
  }
}

}  // namespace zinnia::traffic
