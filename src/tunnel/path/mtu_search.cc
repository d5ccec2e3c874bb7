#include "tunnel/path/mtu_search.h"

#include <algorithm>

#include "tunnel/wire.h"

namespace zinnia {
namespace {

// MAX_PROBES of RFC 8899.
constexpr int kMaxLossCount = 3;
// A search ends when it could gain less than this.
constexpr size_t kSizeResolution = 8;
constexpr Duration kSearchInterval = 10s;
// Many paths may share one congested link, whose losses their validations must not sustain.
constexpr Duration kValidationIntervalPerByte = 30us;

}  // namespace

MtuSearch::MtuSearch(size_t max_size)
    : max_size_(std::max(max_size, kMinDatagramSize)),
      size_(kMinDatagramSize),
      failed_size_(max_size_ + 1),
      probe_size_(max_size_) {}

size_t MtuSearch::start_probe() {
  next_validation_time_ = Time::min();
  if (probe_size_ > size_) {
    next_search_time_ = Time::min();
  }
  return probe_size_;
}

void MtuSearch::handle_probe_delivery(Time now) {
  if (probe_size_ == size_) {
    failed_size_ = size_ + 1;
  }
  size_ = probe_size_;
  choose_probe(now);
}

void MtuSearch::handle_probe_loss(Time now) {
  if (++loss_count_ < kMaxLossCount) {
    return;
  }
  if (probe_size_ == size_ && size_ > kMinDatagramSize) {
    restart_search();
    return;
  }
  failed_size_ = probe_size_;
  choose_probe(now);
}

void MtuSearch::handle_datagram_loss() {
  if (next_validation_time_ != Time::min() && next_validation_time_ < next_search_time_ &&
      size_ > kMinDatagramSize) {
    probe_size_ = size_;
    probe_time_ = next_validation_time_;
  }
}

void MtuSearch::choose_probe(Time now) {
  loss_count_ = 0;
  if (failed_size_ - size_ > kSizeResolution) {
    probe_size_ = (size_ + failed_size_) / 2;
    return;
  }
  if (size_ == max_size_) {
    next_search_time_ = kNever;
  } else if (next_search_time_ == Time::min()) {
    next_search_time_ = now + kSearchInterval;
  }
  failed_size_ = max_size_ + 1;
  probe_size_ = max_size_;
  probe_time_ = next_search_time_;
  next_validation_time_ = now + kValidationIntervalPerByte * static_cast<int64_t>(size_);
}

}  // namespace zinnia
