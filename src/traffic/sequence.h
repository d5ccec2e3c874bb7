#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "base/time.h"
#include "zinnia/traffic.pb.h"

// Sequence numbers count the packets of a stream, not of a flow. Loss and duplication therefore
// need no per-flow state, and the loss of a flow's only or last packet is visible.
namespace zinnia::traffic {

inline constexpr uint32_t kResultsVersion = 1;
inline constexpr Duration kRunInterval = 100us;

// The sender's side: assigns sequence numbers and remembers their scheduled send times.
class SendLog {
 public:
  uint64_t assign_sequence(Time send_time) {
    const auto interval = static_cast<uint32_t>(send_time / kRunInterval);
    if (runs_.empty() || runs_.back().interval != interval) {
      runs_.push_back({interval, 0});
    }
    ++runs_.back().length;
    return sent_count_++;
  }
  uint64_t get_sent_count() const { return sent_count_; }

  void write_record(proto::SenderRecord& record) const;

 private:
  struct Run {
    uint32_t interval;
    uint32_t length;
  };

  uint64_t sent_count_ = 0;
  std::deque<Run> runs_;
};

// The receiver's side: the set of delivered sequence numbers, stored as its gaps.
class SequenceTracker {
 public:
  enum class Arrival : uint8_t { kNewest, kLate, kDuplicate };

  // The sequence number with the low bits `tag_sequence` that is nearest to the next one expected,
  // or else a missing one that fits `send_time`.
  // A packet sent long after all earlier arrivals is taken as ahead of them. After a gap of 16M
  // packets or more, the number of lost packets stays exact but their send times do not.
  uint64_t restore_sequence(uint32_t tag_sequence, Time send_time, Time arrival_time = {});

  Arrival record_arrival(uint64_t sequence) {
    if (sequence < end_) {
      return fill_gap(sequence);
    }
    if (sequence > end_) {
      add_gap(sequence);
    }
    end_ = sequence + 1;
    return Arrival::kNewest;
  }

  uint64_t get_sequence_end() const { return end_; }
  Time get_newest_send_time() const { return newest_send_time_; }
  void write_record(proto::ReceiverRecord& record) const;

 private:
  // From `end_`.
  void add_gap(uint64_t end);
  bool is_missing(uint64_t sequence) const;
  Arrival fill_gap(uint64_t sequence);

  uint64_t end_ = 0;
  Time newest_send_time_{};
  Time last_arrival_time_{};
  // For each block of sequence numbers, the send time of the first packet in or after it.
  std::vector<Time> block_send_times_;
  // Maps the end of each gap to its beginning.
  std::map<uint64_t, uint64_t> gaps_;
  // The recent gaps, which follow those, with one bit for each sequence number from 64 times
  // `first_word_index_` on. Lanes and shards open and fill one with nearly every packet.
  std::deque<uint64_t> missing_words_;
  uint64_t first_word_index_ = 0;
};

}  // namespace zinnia::traffic
