#pragma once

#include <deque>
#include <optional>

#include "link/loss_meter.h"
#include "link/mtu_search.h"
#include "link/rtt_estimator.h"
#include "link/scheduler.h"
#include "link/wire.h"

namespace zinnia {

// Numbers and acknowledges the datagrams between this switch and one address, and measures the
// round-trip time and the loss from them. Numbers continue across the peer's restarts.
class Path {
 public:
  // The longest wait for a datagram that can carry an acknowledgement.
  static constexpr Duration kMaxAckDelay = 1ms;

  explicit Path(size_t max_datagram_size) : mtu_search_(max_datagram_size) {}

  // `task` is woken when an acknowledgement is requested or arrives.
  void set_task(Task* task) { task_ = task; }

  // Returns the number of a new datagram.
  uint64_t add_datagram(Time now);
  // Makes the peer acknowledge the latest datagram, which has not left yet.
  void request_ack(AckRequest request, Time now);
  // Sets `ack` and `ack_request` for datagrams that leave now.
  void complete_header(DatagramHeader& header, Time now);

  // Takes the header of an authentic datagram that is no replay.
  void handle_header(const DatagramHeader& header, Time now);

  // When an acknowledgement must leave in a datagram of its own.
  Time get_ack_deadline() const { return ack_deadline_; }
  // Since when a requested acknowledgement could have arrived, or kNever if none is outstanding.
  Time get_overdue_time() const;
  // When an acknowledgement last covered a new datagram.
  Time get_last_ack_time() const { return last_ack_time_; }
  uint64_t get_sent_number() const { return sent_number_; }
  uint64_t get_acked_number() const { return acked_number_; }
  // Of the process that has acknowledged the highest number. A delayed datagram cannot change it.
  const std::optional<Incarnation>& get_incarnation() const { return incarnation_; }

  const RttEstimator& get_rtt() const { return rtt_; }
  MtuSearch& get_mtu_search() { return mtu_search_; }
  bool is_degraded() const { return send_loss_.is_lossy() || receive_loss_.is_lossy(); }
  bool needs_loss_samples() const {
    return send_loss_.needs_samples() || receive_loss_.needs_samples();
  }

 private:
  struct SentDatagram {
    Time sent_at;
  };

  void record_arrival(const DatagramHeader& header, Time now);
  void handle_ack(const DatagramHeader& header, Time now);

  Task* task_ = nullptr;
  RttEstimator rtt_;
  MtuSearch mtu_search_;
  LossMeter send_loss_;
  LossMeter receive_loss_;

  // The latest unacknowledged datagrams, up to `sent_number_`.
  std::deque<SentDatagram> sent_datagrams_;
  uint64_t sent_number_ = 0;
  uint64_t acked_number_ = 0;
  // The highest number that asked for an acknowledgement, and when the oldest such one left.
  uint64_t requested_number_ = 0;
  Time request_time_{};
  AckRequest next_request_ = AckRequest::kNone;
  Time last_ack_time_ = Time::min();
  uint32_t acked_missing_count_ = 0;
  uint32_t local_incarnation_hash_ = 0;
  std::optional<Incarnation> incarnation_;

  PathAck next_ack_{};
  Time highest_arrival_time_{};
  uint32_t unacked_count_ = 0;
  Time ack_deadline_ = kNever;
};

}  // namespace zinnia
