#pragma once

#include "replication/replica_log.h"

namespace zinnia {

// The *watermark* of a vswitch is the lowest of its inputs': no packet that it has yet to read
// arrived before it. A busy link's advances with its time records. The sender of any other link is
// queried, but only while entries await expiry, so an idle slice sends nothing. A sender that does
// not answer holds the watermark. All times are on the local clock.
class WatermarkTracker {
 public:
  WatermarkTracker(const ReplicaLog& log, const LinkSet& links) : log_(log), links_(links) {}

  // Call when a link has received a query or a report.
  void handle_message() { next_update_ = Time::min(); }
  // Call between batches. Reads the links' watermarks, and answers queries.
  void update_watermarks(Time now) {
    if (now >= next_update_) {
      read_watermarks(now);
      answer_queries(now);
    }
  }
  // Queries the senders whose watermark is old.
  void send_queries(Time now);

  Time get_watermark() const { return watermark_; }
  // The lowest of the inputs whose packets may leave by `port`.
  Time get_output_watermark(uint32_t port) const;

 private:
  bool closes_cycle(uint32_t port) const {
    return log_.get_state().get_config().ports(static_cast<int>(port)).closes_cycle();
  }
  void read_watermarks(Time now);
  void answer_queries(Time now);

  const ReplicaLog& log_;
  const LinkSet& links_;
  Time next_update_ = Time::min();
  Time next_query_ = Time::min();
  // Unlike `lowest_`, it does not decrease when a link is added.
  Time watermark_ = Time::min();
  // Watermarks on a cycle would wait for each other. An output therefore ignores the input of its
  // own port, and a port that closes a ring ignores all such ports.
  uint32_t lowest_port_ = 0;
  Time lowest_{};
  Time lowest_of_other_ports_{};
  Time lowest_outside_rings_{};
};

}  // namespace zinnia
