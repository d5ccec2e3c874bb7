#pragma once

#include "replication/replica_log.h"

namespace zinnia {

// The *watermark* of a vswitch is the lowest of its inputs': no packet that it has yet to read
// arrived before it. A busy link's advances with its time records. The sender of any other link is
// queried, but only while entries await expiry, so an idle slice sends nothing. A sender that does
// not answer holds the watermark. All times are on the local clock.
//
// A *returning* input of an output is that of a sibling, or that of the same port if a function can
// send its packets back. Their watermarks may depend on the output's, so such a packet makes a
// passage, as on a cycle of links. See Watermarks.
class WatermarkTracker {
 public:
  WatermarkTracker(const ReplicaLog& log, const LinkSet& links) : log_(log), links_(links) {}

  // Call when a link has received a query or a report.
  void request_update() { next_update_ = Time::min(); }
  // Call when the links or the configuration may have changed.
  void handle_checkpoint() {
    has_new_checkpoint_ = true;
    request_update();
  }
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
  Time get_output_watermark(uint32_t port) const { return ports_[port].output_watermark; }

  void list_hot_memory(WorkingSet& set) const { set.add_members(next_update_, ports_); }

 private:
  // The complete watermark of an output covers the packets that return with fewer passages.
  static constexpr size_t kReturnPassageCount = 2;

  // Of one partial watermark of the inputs, or of the complete one.
  struct Minima {
    // An output ignores the input of its own port, or the ends of a link would wait for each other.
    Time get_lowest_except(uint32_t port) const {
      return port == lowest_port ? lowest_of_other_ports : lowest;
    }

    uint32_t lowest_port = 0;
    Time lowest{};
    Time lowest_of_other_ports{};
    // Of the ports that close no cycle.
    Time lowest_outside_rings{};
  };

  struct Port {
    Time output_watermark = Time::min();
    // By the passages before the return. They are kNever without returning inputs.
    std::array<Time, kReturnPassageCount> returning_watermarks{kNever, kNever};
    // The passages that the complete watermark of the output covers, or zero if the port closes no
    // cycle. A packet with more has left by one port twice, and so is in a routing loop.
    uint32_t max_cycle_hop_count = 0;
  };

  uint32_t get_max_cycle_hop_count(uint32_t port) const { return ports_[port].max_cycle_hop_count; }
  const Minima& get_minima(size_t cycle_hop_count) const {
    return cycle_hop_count < partial_.size() ? partial_[cycle_hop_count] : complete_;
  }
  // True if the input of `input_port` is a returning input of the output of `port`.
  bool is_returning(uint32_t input_port, uint32_t port) const;
  // The lowest of the returning inputs of `port`, for packets that leave with `cycle_hop_count`.
  Time get_returning_watermark(uint32_t port, size_t cycle_hop_count) const;
  void read_returning_watermarks(Time now);
  Time compute_output_watermark(uint32_t port) const;
  Watermarks get_output_watermarks(uint32_t port) const;
  Time compute_input_watermark(const LinkGroup& group, size_t cycle_hop_count, Time now) const;
  Minima compute_minima(size_t cycle_hop_count, Time now) const;
  void read_config();
  void read_watermarks(Time now);
  void answer_queries(Time now);

  const ReplicaLog& log_;
  const LinkSet& links_;
  Time next_update_ = Time::min();
  Time next_query_ = Time::min();
  // Unlike `complete_.lowest`, it does not decrease when a link is added.
  Time watermark_ = Time::min();
  // The last is the sibling port.
  absl::InlinedVector<Port, 3> ports_;
  // Whether a function can send a packet back by its input port.
  bool can_return_packets_ = false;
  bool has_new_checkpoint_ = true;
  // Of the configuration that `ports_` and `can_return_packets_` are from.
  std::optional<uint64_t> config_version_;
  // See Watermarks.
  Minima complete_;
  std::vector<Minima> partial_;
};

}  // namespace zinnia
