#pragma once

#include <functional>
#include <vector>

#include "base/protocol.h"
#include "runtime/scheduler.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// How long the frames of a gateway's busy ports wait for a read. Each read becomes a log record at
// each vswitch of its slice, and that costs as much as ten packets.
struct IngressPolicy {
  // The sum of the delays that the frames of one read may accumulate. With zero, no port is polled.
  Duration delay_per_read{};
  // The least period. All periods are this times a power of two.
  Duration tick{};
};

// Polls the busy ports of a gateway, each with its own period: `sqrt(2 * delay_per_read / rate)`.
// That gives the least mean delay for a given number of reads. A port whose period would hold at
// most one frame reports its input through the Poller instead. See journal/ingress-periods.md.
//
// Reads happen at multiples of the period in Unix time, offset by a hash of the slice. With
// synchronized clocks, a vswitch therefore gets the input of all its gateways at once.
//
// A batch reads a bounded amount. When more is due, a SliceAccount for each port selects the next.
class IngressScheduler {
 public:
  // Below the time from which a PauseDetector assumes that input has waited.
  static constexpr Duration kMaxPeriod = 4800us;
  // A period holds at most this much, so that it fills no socket buffer, ring or link.
  static constexpr size_t kMaxBytesPerPeriod = size_t{64} * 1024;

  // The input of one port. The scheduler must outlive it.
  class Source {
   public:
    struct Handlers {
      // Reads the port, which may be empty, and calls record_read().
      std::function<void()> read_input;
      // is_polled() has changed, so the port must stop or resume watching for input.
      std::function<void()> update_watch;
      // Is called whenever the port measures its rate.
      std::function<proto::Commitment()> get_commitment = [] { return proto::Commitment(); };
    };

    Source(IngressScheduler& scheduler, SliceId slice_id, Handlers handlers);
    Source(const Source&) = delete;
    Source& operator=(const Source&) = delete;
    ~Source();

    bool is_polled() const { return period_ != Duration{}; }
    // Follows each read. With `has_remaining_input`, a polled port is due again at once.
    void record_read(size_t frame_count, size_t byte_count, bool has_remaining_input);
    // For a port that has lost its descriptor. Calls no handler.
    void stop_polling();

   private:
    friend class IngressScheduler;

    // Zero if the port is not to be polled.
    Duration compute_period(Duration window) const;
    void update_account();
    Time run_read(Time now);

    IngressScheduler& scheduler_;
    uint32_t slice_hash_;
    Duration period_{};
    // The input since `window_start_` gives the rate.
    Time window_start_{};
    size_t frame_count_ = 0;
    size_t byte_count_ = 0;
    // Both describe the last read.
    Time read_time_{};
    bool has_remaining_input_ = false;
    Handlers handlers_;
    SliceAccount account_;
    Task task_;
  };

  // Starts a batch of the packet thread, and reads ports that are due, each once. A change of
  // `policy` reaches a port when it next measures its rate.
  void poll_sources(const IngressPolicy& policy, Time now, Duration unix_time);
  // When the next port is due, or kNever.
  Time get_deadline() { return reads_.get_next_deadline(now_); }
  // The earliest last read of the due ports that the batch has left, or kNever if it has left none.
  Time find_oldest_read_time() const;

 private:
  // The first read of `source` after the start of this batch.
  Time get_next_read_time(const Source& source) const;

  IngressPolicy policy_;
  Time now_{};
  Duration unix_time_{};
  Scheduler reads_;
  std::vector<const Source*> sources_;
};

}  // namespace zinnia
