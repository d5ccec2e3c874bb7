#include "traffic/sequence.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "traffic/frame.h"

namespace zinnia::traffic {
namespace {

constexpr uint64_t kWordBits = 64;
constexpr uint64_t kMaxWordCount = 4096;
constexpr uint64_t kBlockSize = uint64_t{1} << 20;

void append_gap(uint64_t begin, uint64_t end, std::map<uint64_t, uint64_t>& gaps) {
  if (!gaps.empty() && gaps.rbegin()->first == begin) {
    begin = gaps.extract(std::prev(gaps.end())).mapped();
  }
  gaps.emplace_hint(gaps.end(), end, begin);
}

void append_word(uint64_t index, uint64_t word, std::map<uint64_t, uint64_t>& gaps) {
  while (word != 0) {
    const int first_bit = std::countr_zero(word);
    const uint64_t begin = index * kWordBits + first_bit;
    append_gap(begin, begin + std::countr_one(word >> first_bit), gaps);
    // The carry clears the lowest run of set bits.
    word &= word + (uint64_t{1} << first_bit);
  }
}

}  // namespace

void SendLog::write_record(proto::SenderRecord& record) const {
  record.set_sent(sent_count_);
  for (const Run& run : runs_) {
    record.add_run_intervals(run.interval);
    record.add_run_lengths(run.length);
  }
}

uint64_t SequenceTracker::restore_sequence(uint32_t tag_sequence, Time send_time,
                                           Time arrival_time) {
  constexpr uint64_t kModulus = uint64_t{1} << kSequenceBits;
  // Send times follow sequence order only roughly, since replies overtake a generator's backlog.
  constexpr Duration kLongGap = 1s;
  // Such a reply can still be overtaken through another shard or lane.
  const bool is_ahead = send_time > std::max(newest_send_time_ + kLongGap, last_arrival_time_);
  last_arrival_time_ = arrival_time;
  newest_send_time_ = std::max(newest_send_time_, send_time);
  const uint64_t lowest = is_ahead ? end_ : end_ - std::min(end_, kModulus / 2);
  const uint64_t nearest = lowest + (tag_sequence - lowest) % kModulus;
  // A stalled shard or lane delivers packets that more than half the modulus have overtaken.
  uint64_t sequence = nearest;
  for (uint64_t later = nearest; later >= kModulus; later -= kModulus) {
    const uint64_t block_index = (later - kModulus / 2) / kBlockSize;
    if (block_index >= block_send_times_.size() || send_time >= block_send_times_[block_index]) {
      break;
    }
    sequence = is_missing(later - kModulus) ? later - kModulus : sequence;
  }
  if (sequence / kBlockSize >= block_send_times_.size()) {
    block_send_times_.resize(sequence / kBlockSize + 1, send_time);
  }
  return sequence;
}

bool SequenceTracker::is_missing(uint64_t sequence) const {
  if (const uint64_t index = sequence / kWordBits - first_word_index_;
      index < missing_words_.size()) {
    return (missing_words_[index] >> sequence % kWordBits & 1) != 0;
  }
  const auto gap = gaps_.upper_bound(sequence);
  return gap != gaps_.end() && sequence >= gap->second;
}

void SequenceTracker::add_gap(uint64_t end) {
  const uint64_t end_index = (end - 1) / kWordBits + 1;
  const uint64_t first_index = end_index - std::min(end_index, kMaxWordCount);
  for (; !missing_words_.empty() && first_word_index_ < first_index; missing_words_.pop_front()) {
    append_word(first_word_index_++, missing_words_.front(), gaps_);
  }
  uint64_t begin = std::max(end_, first_index * kWordBits);
  if (end_ < begin) {
    append_gap(end_, begin, gaps_);
  }
  if (missing_words_.empty()) {
    first_word_index_ = begin / kWordBits;
  }
  missing_words_.resize(end_index - first_word_index_);
  while (begin < end) {
    const uint64_t count = std::min(end - begin, kWordBits - begin % kWordBits);
    missing_words_[begin / kWordBits - first_word_index_] |= UINT64_MAX >> (kWordBits - count)
                                                                               << begin % kWordBits;
    begin += count;
  }
}

SequenceTracker::Arrival SequenceTracker::fill_gap(uint64_t sequence) {
  if (!is_missing(sequence)) {
    return Arrival::kDuplicate;
  }
  if (const uint64_t index = sequence / kWordBits - first_word_index_;
      index < missing_words_.size()) {
    missing_words_[index] &= ~(uint64_t{1} << sequence % kWordBits);
    return Arrival::kLate;
  }
  const auto gap = gaps_.upper_bound(sequence);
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
  std::map<uint64_t, uint64_t> gaps = gaps_;
  for (size_t index = 0; index < missing_words_.size(); ++index) {
    append_word(first_word_index_ + index, missing_words_[index], gaps);
  }
  for (const auto& [end, begin] : gaps) {
    record.add_gap_begins(begin);
    record.add_gap_ends(end);
  }
}

}  // namespace zinnia::traffic
