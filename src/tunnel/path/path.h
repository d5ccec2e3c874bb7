#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "base/inline_queue.h"
#include "base/saved_state.h"
#include "runtime/cpu_contention.h"
#include "runtime/rate_meter.h"
#include "tunnel/congestion/background_control.h"
#include "tunnel/congestion/interactive_control.h"
#include "tunnel/congestion/rtt_estimator.h"
#include "tunnel/congestion/send_budget.h"
#include "tunnel/path/loss_locator.h"
#include "tunnel/path/loss_meter.h"
#include "tunnel/path/mtu_search.h"
#include "tunnel/wire.h"

namespace zinnia {

// Numbers and acknowledges the datagrams between this switch and one address, and measures the
// round-trip time and the loss from them. Its streams share one congestion
// control for logs and packets, and one for snapshots. Numbers continue across the peer's restarts.
class Path {
 public:
  // The longest wait for a datagram that can carry an acknowledgement.
  static constexpr Duration kMaxAckDelay = 1ms;

  Path(const Incarnation& local_incarnation, size_t max_datagram_size);
  Path(const Path&) = delete;
  Path& operator=(const Path&) = delete;

  // `task` is woken when an acknowledgement is requested or arrives, and calls wake_streams().
  void set_task(Scheduler* scheduler, Task* task) {
    scheduler_ = scheduler;
    task_ = task;
  }
  // True for this switch's own address, which has no datagrams, loss or congestion.
  bool is_local() const { return task_ == nullptr; }

  // Returns the number of a new datagram.
  uint64_t add_datagram(Time now) {
    if (sent_datagrams_.size() == kMaxTrackedCount) [[unlikely]] {
      report_delivery(remove_datagrams(kMaxTrackedCount - 1), {.arrived_share = 0}, now);
    }
    sent_datagrams_.push_back({now, sent_byte_counts_});
    return ++sent_number_;
  }
  // The latest datagrams exceed kMinDatagramSize, so their loss may show a lower MTU.
  void mark_large_datagrams() { last_large_number_ = sent_number_; }
  // Makes the peer acknowledge the latest datagram, which has not left yet.
  void request_ack(AckRequest request, Time now) {
    // The first sample of the round-trip time must not include a delay.
    next_request_ = rtt_.has_sample() ? std::max(next_request_, request) : AckRequest::kImmediate;
    OutstandingRequest& outstanding =
        request == AckRequest::kDeferred ? deferred_request_ : prompt_request_;
    if (std::exchange(outstanding.number, sent_number_) <= acked_number_) {
      outstanding.sent_at = now;
      if (task_ != nullptr) {
        task_->wake();
      }
    }
  }
  // Sets `ack` and `ack_request` for datagrams that leave now.
  void complete_header(DatagramHeader& header, Time now);

  // Takes the header of an authentic datagram that is no replay.
  void handle_header(const DatagramHeader& header, const Incarnation& sender, Time now);

  // The following datagrams take another route, to which the former one's MTU and loss do not
  // apply.
  void handle_route_change(Time now);
  // Replaces all earlier samples.
  void reset_rtt(Duration rtt, Time now);

  // Whether `ack` covers a datagram for the first time, which a replayed one cannot.
  bool is_new_ack(const PathAck& ack) const;
  // When an acknowledgement must leave in a datagram of its own.
  Time get_ack_deadline() const { return ack_deadline_; }
  // Since when a requested acknowledgement could have arrived, or kNever if none is outstanding.
  Time get_overdue_time() const;
  // When an acknowledgement last covered a new datagram.
  Time get_last_ack_time() const { return last_ack_time_; }
  uint64_t get_sent_number() const { return sent_number_; }
  // The highest number that asked for an acknowledgement.
  uint64_t get_requested_number() const {
    return std::max(prompt_request_.number, deferred_request_.number);
  }
  uint64_t get_acked_number() const { return acked_number_; }
  // Of the process that has acknowledged the highest number. A delayed datagram cannot change it.
  const std::optional<Incarnation>& get_incarnation() const { return incarnation_; }

  SendBudget& get_budget(TrafficClass traffic_class) {
    return budgets_[get_budget_index(traffic_class)];
  }
  // The part of the window for logs and packets that a measured delivery rate has justified.
  uint64_t get_validated_window() const { return interactive_control_.get_validated_window(); }
  // The rate at which logs and packets have arrived in the 50 to 100 ms before update_rate().
  uint64_t get_bytes_per_s() const { return rate_.get_bytes_per_s(); }
  void update_rate(Time now) { rate_.add_sample(delivered_bytes_, 50ms, now); }
  // Has a window only if congestion limits packets. On a short path only a backlog shows that,
  // because a busy host reduces the window too.
  Bottleneck find_bottleneck(bool has_backlog) const;
  // A stream arrives from a path that probably has the same bottleneck. This path's window may be
  // outdated, or never have been tested.
  void inherit_bottleneck(const Bottleneck& bottleneck);
  // The former sender of a stream had `byte_count` bytes in flight to the same peer.
  void inherit_flight(uint64_t byte_count);
  // Counts stream bytes in the latest datagram, and requests its acknowledgement.
  void add_stream_bytes(TrafficClass traffic_class, size_t byte_count, Time now) {
    if (is_local()) {
      return;
    }
    sent_byte_counts_[get_budget_index(traffic_class)] += byte_count;
    get_budget(traffic_class).add_bytes_in_flight(byte_count);
    // A snapshot's window has no room for a delay.
    const AckRequest request =
        is_clean_ && is_cpu_contended() ? AckRequest::kDeferred : AckRequest::kDelayed;
    request_ack(traffic_class == TrafficClass::kSnapshot ? AckRequest::kImmediate : request, now);
  }
  // Counts bytes that were sent within a CommittedRate, and take no part of a window.
  void count_committed_bytes(uint64_t byte_count) { delivered_bytes_ += byte_count; }
  // False for a while after a lasting overflow, which shows less capacity than was committed.
  bool allows_committed_bytes(Time now) const {
    return !is_local() && now >= committed_resume_time_;
  }
  Duration get_local_stall() const { return interactive_control_.get_local_stall(); }
  // Queues the task `task_id` in the SendBudget.
  std::shared_ptr<SendBudget::Waiter> add_waiter(TrafficClass traffic_class, TaskId task_id);
  // Wakes the waiting streams that may send. Returns the next deadline.
  Time wake_streams(Time now);
  TaskId get_running_task_id() const {
    return is_local() ? kNoTask : scheduler_->get_running_task_id();
  }

  // True if the path is short and has lost nothing for a while. A late acknowledgement of a stream
  // is then probably not lost.
  bool is_clean() const { return is_clean_; }
  bool is_cpu_contended() const { return !is_local() && scheduler_->is_cpu_contended(); }
  // Changes whenever is_clean() turns false.
  uint64_t get_clean_period() const { return clean_period_; }
  // Wakes the task `task_id` at the end of the current clean period.
  void notify_on_loss(TaskId task_id) { loss_listener_ids_.insert(task_id); }
  // Any datagram in flight may be lost.
  void handle_outage(Time now);
  LossLocator& get_loss_locator() { return loss_locator_; }
  Time get_last_loss_time() const { return last_loss_time_; }

  const RttEstimator& get_rtt() const { return rtt_; }
  MtuSearch& get_mtu_search() { return mtu_search_; }
  // See InteractiveControl.
  void set_host_stalls(Duration local_stall, Duration peer_stall) {
    interactive_control_.set_host_stalls(local_stall, peer_stall);
    background_control_.set_host_stall(local_stall + peer_stall);
  }
  void expect_rate(double bytes_per_s) { interactive_control_.expect_rate(bytes_per_s); }
  double get_random_loss_ratio() const { return interactive_control_.get_random_loss_ratio(); }
  bool is_degraded() const { return send_loss_.is_lossy() || receive_loss_.is_lossy(); }
  // See LossMeter.
  Time get_random_loss_start() const {
    return std::min(send_loss_.get_random_loss_start(), receive_loss_.get_random_loss_start());
  }
  bool is_random_loss_suspected() const {
    return send_loss_.is_random_loss_suspected() || receive_loss_.is_random_loss_suspected();
  }
  // Of the lossier direction.
  std::optional<double> get_mean_loss_ratio() const {
    return std::max(send_loss_.get_mean_ratio(), receive_loss_.get_mean_ratio());
  }
  bool needs_loss_samples() const {
    return send_loss_.needs_samples() || receive_loss_.needs_samples();
  }
  // See LossMeter.
  bool has_low_loss() const { return send_loss_.has_low_loss() && receive_loss_.has_low_loss(); }
  void start_loss_measurement() {
    send_loss_.start_measurement();
    receive_loss_.start_measurement();
  }

  // For a restart in place.
  void save_state(proto::SavedPath& saved) const;
  void restore_state(const proto::SavedPath& saved);

 private:
  // Bounds the memory for a peer that never answers. It exceeds the largest window.
  static constexpr size_t kMaxTrackedCount = 1 << 17;

  // Stream bytes, indexed like `budgets_`. They wrap around.
  using ByteCounts = std::array<uint32_t, 2>;

  struct SentDatagram {
    Time sent_at;
    // In `sent_datagrams_`, those of all earlier datagrams.
    ByteCounts byte_counts{};
  };

  struct OutstandingRequest {
    // The highest number that asked for an acknowledgement, and when the oldest such one left.
    uint64_t number = 0;
    Time sent_at{};
  };

  static size_t get_budget_index(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kSnapshot ? 1 : 0;
  }
  // Removes all but `remaining_count` datagrams from flight. Returns their sum, with the last time.
  SentDatagram remove_datagrams(size_t remaining_count);
  void report_delivery(const SentDatagram& sum, Delivery delivery, Time now);

  void inherit_rate(double bytes_per_s);
  void end_clean_period(Time now);
  void record_arrival(const DatagramHeader& header, const Incarnation& sender, Time now);
  void handle_ack(const DatagramHeader& header, const Incarnation& sender, Time now);

  Scheduler* scheduler_ = nullptr;
  Task* task_ = nullptr;
  RttEstimator rtt_;
  InteractiveControl interactive_control_{rtt_};
  BackgroundControl background_control_{rtt_};
  std::array<SendBudget, 2> budgets_{SendBudget(interactive_control_),
                                     SendBudget(background_control_)};
  uint64_t delivered_bytes_ = 0;
  RateMeter rate_;
  MtuSearch mtu_search_;
  LossMeter send_loss_;
  LossMeter receive_loss_;
  // Since when `send_loss_` is lossy because of a queue.
  Time overflow_start_time_ = kNever;
  Time committed_resume_time_ = Time::min();

  bool is_clean_ = false;
  uint64_t clean_period_ = 1;
  Time last_loss_time_ = Time::min();
  absl::btree_set<TaskId> loss_listener_ids_;
  LossLocator loss_locator_;

  // The latest unacknowledged datagrams, up to `sent_number_`.
  InlineQueue<SentDatagram, 1> sent_datagrams_;
  ByteCounts sent_byte_counts_{};
  uint64_t sent_number_ = 0;
  uint64_t acked_number_ = 0;
  uint64_t last_large_number_ = 0;
  OutstandingRequest prompt_request_;
  OutstandingRequest deferred_request_;
  AckRequest next_request_ = AckRequest::kNone;
  Time last_ack_time_ = Time::min();
  uint32_t acked_missing_count_ = 0;
  uint32_t local_incarnation_hash_;
  std::optional<Incarnation> incarnation_;

  PathAck next_ack_{};
  Time highest_arrival_time_{};
  uint32_t unacked_count_ = 0;
  Time ack_deadline_ = kNever;
};

}  // namespace zinnia
