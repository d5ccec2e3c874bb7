#include "traffic/sequence.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "traffic/frame.h"

namespace zinnia::traffic {
namespace {

constexpr uint64_t kWordBits = 64;
constexpr uint64_t kMaxWordCount = 4096;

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
  return lowest + (tag_sequence - lowest) % kModulus;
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
  if (const uint64_t index = sequence / kWordBits - first_word_index_;
      index < missing_words_.size()) {
    const uint64_t bit = uint64_t{1} << sequence % kWordBits;
    uint64_t& word = missing_words_[index];
    return (std::exchange(word, word & ~bit) & bit) != 0 ? Arrival::kLate : Arrival::kDuplicate;
  }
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
