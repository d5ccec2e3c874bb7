#pragma once

#include <list>

#include "link/link_group.h"
#include "link/range_fetch.h"
#include "replication/output_edit.h"
#include "replication/replica_log.h"
#include "replication/vswitch_context.h"

namespace zinnia {

// How long a transfer from `holder` may be silent.
inline Duration compute_holder_timeout(const SliceContext& slice, Address holder) {
  return 3 * slice.estimate_rtt(holder) + kDefaultFailureTimeout;
}

// Fills the holes in a new primary's output queues. It asks the other replicas, one of which has
// normally produced those outputs, and also rebuilds them from the log's edits and the input that
// the senders retain. One machine's loss never defeats both.
//
// After a second fault a sender may be silent for any time, and a link with holes waits until it
// returns or its link is reset. A router normally has none (see LiteralPolicy).
class OutputRecovery {
 public:
  // Asks `holders` from `start_time` on, and the senders from `rebuild_time` on, which each
  // delivery of a holder postpones.
  OutputRecovery(const VSwitchContext& context, ReplicaLog& log, const LinkSet& links,
                 std::vector<Address> holders, Time start_time, Time rebuild_time);

  // Every hole is filled, freed by its receiver, or abandoned.
  bool is_finished() const;
  // No hole has been filled for a while, so nothing should wait for the others.
  bool is_stalled() const { return rebuild_time_ == kNever && stall_ >= kDeferralTimeout; }
  bool needs_holders() const { return stall_ < kGapTimeout; }
  // Stops asking the holders that are not in `holders`.
  void retain_holders(std::span<const Address> holders);

  // The edits that would fill a hole.
  std::vector<OutputEdit> list_edits() const;
  // The lowest offset that the link's sender may still have to supply, or UINT64_MAX.
  uint64_t get_needed_input(uint32_t link_serial) const;

  // Notes which outputs the neighbor needs first, and returns RangeSource::wait_hop_count.
  uint64_t handle_neighbor_request(const RangeHeader& request);
  // A holder has supplied a hole that could not be rebuilt, and that the log may have passed over.
  bool has_late_outputs() const { return has_late_outputs_; }

  // Returns the next deadline.
  Time run(Time now);

 private:
  struct Input {
    bool may_arrive() const { return is_location_stale || !client->is_exhausted(); }

    std::shared_ptr<SparseQueue> queue;
    std::unique_ptr<RangeClient> client;
    // Those that would fill a hole, in stream order.
    std::list<OutputEdit> edits;
    // The log has accepted a later view of the sender than the one that `client` asks.
    bool is_location_stale = false;
    RetryTimer query_timer;
    // The input cursor of its link at the last run.
    uint64_t cursor = 0;
  };

  struct Output {
    // By holder.
    std::map<Address, RangeClient> clients;
    // For how long no holder has supplied anything.
    Duration wait{};
    // For how long no hole has been filled.
    Duration stall{};
    // RangeHeader::urgent_offset in the receiver's latest request.
    uint64_t requested_offset = 0;
  };

  bool has_open_holes(size_t index) const;
  // A `link_serial` of zero stands for every link.
  bool fills_hole(const OutputEdit& edit, uint32_t link_serial) const;
  // The outputs from here on are those that the receiver, or one further on, lacks. The receiver
  // has those below `peer_offset`.
  uint64_t get_urgent_offset(size_t index, uint64_t peer_offset) const;
  // Whether a receiver lacks one of the outputs of `edit`.
  bool is_urgent(const OutputEdit& edit) const;
  void collect_edits();
  void rebuild_batch(const OutputEdit& edit, const SparseQueue& input);
  Time query_sender_location(Input& input, LinkId link_id, Address sender, Time now);
  Time rebuild_outputs(Time now);
  // The lowest wait_hop_count of the inputs that may still fill a hole of the link. Returns nullopt
  // if there is no such input.
  std::optional<uint64_t> find_input_hop_count(uint32_t link_serial) const;
  Time fetch_outputs(size_t index, Duration elapsed, Time now);

  const VSwitchContext& context_;
  ReplicaLog& log_;
  const LinkSet& links_;
  std::vector<Address> holders_;
  LogPrefix prefix_;
  Time start_time_;
  // kNever once the edits are collected.
  Time rebuild_time_;
  Time last_run_time_;
  // For how long no hole of any link has been filled.
  Duration stall_{};
  bool has_late_outputs_ = false;
  // Both by link serial.
  std::map<uint32_t, Input> inputs_;
  std::map<uint32_t, Output> outputs_;
};

}  // namespace zinnia
