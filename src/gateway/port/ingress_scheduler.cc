#include "gateway/port/ingress_scheduler.h"

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <numbers>
#include <utility>

namespace zinnia {
namespace {

// Holds a few periods of the slowest polled port.
constexpr Duration kRateWindow = 20ms;
// An overload lengthens the periods, which must not delay committed packets.
constexpr Duration kMaxCommittedPeriod = 800us;
// About 250 us, because a large read counts as several. See Scheduler::run_tasks().
constexpr size_t kMaxReadsPerBatch = 128;

// Slice IDs are often an arithmetic progression.
uint32_t hash_slice_id(SliceId slice_id) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t product = slice_id * kMultiplier;
  return ((product ^ (product >> 32)) * kMultiplier) >> 32;
}

}  // namespace

IngressScheduler::Source::Source(IngressScheduler& scheduler, SliceId slice_id, Handlers handlers)
    : scheduler_(scheduler),
      slice_hash_(hash_slice_id(slice_id)),
      handlers_(std::move(handlers)),
      task_(scheduler.reads_, Priority::kForeground, std::bind_front(&Source::run_read, this),
            &account_) {
  scheduler_.sources_.push_back(this);
}

IngressScheduler::Source::~Source() { std::erase(scheduler_.sources_, this); }

Time IngressScheduler::Source::run_read(Time /*now*/) {
  if (is_polled()) {
    handlers_.read_input();
  }
  return kNever;
}

void IngressScheduler::Source::update_account() {
  const proto::Commitment commitment = handlers_.get_commitment();
  account_.set_committed_rate(0, commitment.packets_per_s());
  account_.set_weight(commitment.weight());
}

Duration IngressScheduler::Source::compute_period(Duration window) const {
  using Nanoseconds = std::chrono::duration<double, std::nano>;
  const IngressPolicy& policy = scheduler_.policy_;
  if (policy.delay_per_read == Duration{} || frame_count_ == 0) {
    return {};
  }
  const Nanoseconds frame_interval = Nanoseconds(window) / frame_count_;
  const Nanoseconds best_period(
      std::sqrt(2 * Nanoseconds(policy.delay_per_read).count() * frame_interval.count()));
  const Duration max_period = account_.has_commitment() ? kMaxCommittedPeriod : kMaxPeriod;
  // The factor selects the nearest power of two.
  const Nanoseconds limit = std::min({best_period * std::numbers::sqrt2, Nanoseconds(max_period),
                                      Nanoseconds(window) * kMaxBytesPerPeriod / byte_count_});
  const auto tick_count = std::max<uint64_t>(1, static_cast<uint64_t>(limit / policy.tick));
  const Duration period = policy.tick * static_cast<int64_t>(std::bit_floor(tick_count));
  // A client that awaits each reply sends one frame per period, and gains nothing from a wait.
  return period > frame_interval ? period : Duration{};
}

void IngressScheduler::Source::record_read(size_t frame_count, size_t byte_count,
                                           bool has_remaining_input) {
  const Time now = scheduler_.now_;
  frame_count_ += frame_count;
  byte_count_ += byte_count;
  read_time_ = now;
  has_remaining_input_ = has_remaining_input;
  account_.add_cost(frame_count, byte_count);
  const bool was_polled = is_polled();
  if (const Duration window = now - window_start_;
      window >= kRateWindow || (was_polled && byte_count > 2 * kMaxBytesPerPeriod)) {
    update_account();
    period_ = compute_period(window);
    window_start_ = now;
    frame_count_ = byte_count_ = 0;
  }
  if (is_polled()) {
    has_remaining_input ? task_.wake() : task_.set_deadline(scheduler_.get_next_read_time(*this));
  } else if (was_polled) {
    stop_polling();
  }
  if (is_polled() != was_polled) {
    handlers_.update_watch();
  }
}

void IngressScheduler::Source::stop_polling() {
  period_ = {};
  task_.set_deadline(kNever);
}

Time IngressScheduler::get_next_read_time(const Source& source) const {
  const Duration offset = policy_.tick * source.slice_hash_;
  return now_ + source.period_ - (unix_time_ + offset) % source.period_;
}

void IngressScheduler::poll_sources(const IngressPolicy& policy, Time now, Duration unix_time) {
  policy_ = policy;
  now_ = now;
  unix_time_ = unix_time;
  reads_.run_tasks(Priority::kForeground, now, kMaxReadsPerBatch);
}

Time IngressScheduler::find_oldest_read_time() const {
  Time time = kNever;
  if (reads_.count_queued_items(Priority::kForeground) != 0) {
    for (const Source* source : sources_) {
      // The backlog of a flood is no reason to doubt the arrival times of other ports.
      if (source->task_.is_queued() && !source->has_remaining_input_) {
        time = std::min(time, source->read_time_);
      }
    }
  }
  return time;
}

}  // namespace zinnia
