#pragma once

#include "replication/replica_state.h"

namespace zinnia {

// Runs a primary's functions so that a packet which crashes one ends at this switch. After a
// contained fault the call is undone, and its packets are retried one at a time. After any other,
// the other replicas are told which input to drop, and the process ends.
class GuardedPipeline {
 public:
  using Outputs = std::span<const Pipeline::Output>;
  struct BatchResult {
    // See Pipeline::run_functions(). With a port, `outputs` is empty. `needs_outputs` rules that
    // out.
    std::optional<uint32_t> common_port;
    Outputs outputs;
  };

  GuardedPipeline(const VSwitchContext& context, ReplicaState& state)
      : context_(context), state_(state) {}

  // The packet limit of a batch that starts at `offset` in the input of `link_index`.
  size_t get_batch_limit(uint32_t link_index, uint64_t offset) const {
    return has_faulty_input() && is_faulty_input(link_index, offset)
               ? 1
               : state_.get_pipeline().get_batch_limit();
  }

  // `original` is a copy of `batch.bytes`, or empty if the functions edit nothing. Returns nullopt
  // if the packets must be offered again. `port` is not the link's for forwarded frames.
  std::optional<BatchResult> process_batch(uint32_t link_index, uint32_t port, uint64_t offset,
                                           const RecordBatch& batch, Bytes original,
                                           const BatchTime& time, bool needs_outputs);

  // See Pipeline. Returns nullopt after a fault.
  std::optional<ByteVector> share_values(Time clock, bool is_complete);

  Outputs run_timers(const BatchTime& time);
  Time get_next_timer(const BatchTime& time) const {
    return std::max(state_.get_pipeline().get_next_timer(time), timer_retry_time_);
  }

  // A lower bound of that for any watermark. Until then no entry awaits the watermark either.
  Time get_earliest_timer(Time clock) const {
    BatchTime time(clock);
    time.watermark = kNever;
    return get_next_timer(time);
  }

  uint64_t get_fault_count() const { return fault_count_; }

  void list_hot_memory(WorkingSet& set) const {
    set.add_members(retry_ends_, fault_count_);
    // Its total comes first.
    set.add_range(&former_drops_, 1);
    state_.get_pipeline().list_hot_memory(set);
  }

 private:
  static constexpr uint32_t kNoLink = UINT32_MAX;

  bool has_faulty_input() const {
    return !retry_ends_.empty() || !context_.slice.quarantines.empty();
  }
  LinkStreamId get_input_id(uint32_t link_index) const {
    return link_index == kNoLink ? LinkStreamId{}
                                 : state_.get_links()[link_index].end.get_input_id();
  }
  // Whether a packet from `offset` on has caused a fault.
  bool is_faulty_input(uint32_t link_index, uint64_t offset) const;
  bool is_quarantined(uint32_t link_index, uint64_t offset) const;
  // Returns false, with the tables and counters as before, if `call` has faulted. It processes
  // `range` of the link's input, or for timers nothing of kNoLink.
  bool run_or_undo(uint32_t link_index, const ByteRange& range, absl::FunctionRef<void()> call);
  void send_quarantine(const Quarantine& input) const;

  const VSwitchContext& context_;
  ReplicaState& state_;
  // For each input stream, the end of its latest batch with a contained fault.
  std::map<LinkStreamId, uint64_t> retry_ends_;
  Time timer_retry_time_ = Time::min();
  uint64_t fault_count_ = 0;
  DropCounters former_drops_;
};

}  // namespace zinnia
