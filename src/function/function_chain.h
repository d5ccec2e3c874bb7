#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "function/chain_scratch.h"
#include "function/function.h"
#include "function/reassembler.h"
#include "shard/steering.h"

namespace zinnia {

// Passes batches, and the packets that functions originate, through functions in order. Functions
// see whole datagrams: fragments are reassembled before the first and made again after the last.
class FunctionChain {
 public:
  // The results of a call are valid until the next call of any chain with this `scratch`.
  FunctionChain(StateStore& store, DropCounters& drops, ChainScratch& scratch)
      : drops_(drops),
        batch_(scratch.batch),
        reversed_batches_(scratch.reversed_batches),
        outputs_(scratch.outputs),
        reassembler_(store, drops) {}

  Reassembler& get_reassembler() { return reassembler_; }

  // Called after each function with its index, the batch's packets, and the packets that it
  // originated in and against the batch's direction.
  using Packets = std::span<const Packet>;
  using StepObserver = std::function<void(size_t, Packets, Packets, Packets)>;
  void set_step_observer(StepObserver observer) { step_observer_ = std::move(observer); }

  // A side without a port has kNoPort.
  void configure(const std::vector<Function*>& functions, uint32_t inside_port,
                 uint32_t outside_port);
  // Follows configure(). `shard` may be null. Both arguments outlive their use.
  void use_shard(Shard* shard, const proto::VSwitchConfig& config);

  // See Pipeline.
  std::span<const PipelineOutput> process_frames(uint32_t port,
                                                 std::span<const MutableBytes> frames,
                                                 const BatchTime& time) {
    run_functions(port, frames, time);
    return collect_outputs();
  }
  std::optional<uint32_t> run_functions(uint32_t port, std::span<const MutableBytes> frames,
                                        const BatchTime& time);
  std::span<const PipelineOutput> collect_outputs();
  bool edits_frames() const { return edits_frames_; }
  std::span<const FrameEdit> get_reported_edits() const {
    return reports_edits_ ? std::span(batch_.edits_).subspan(1) : std::span<const FrameEdit>();
  }
  std::span<const PipelineOutput> run_timers(const BatchTime& time);
  // The earliest of the functions and the reassembler.
  Time get_next_timer() const {
    Time next = reassembler_.get_next_expiry();
    for (const Function* function : functions_) {
      next = std::min(next, function->get_next_timer());
    }
    return next;
  }

  void list_hot_memory(WorkingSet& set) const;

 private:
  using ReversedBatch = ChainScratch::ReversedBatch;

  void begin_call(const BatchTime& time, bool is_from_timer);
  // Replaces `packet`, a fragment, with its datagram. Returns false if that is not complete yet.
  bool reassemble_packet(Packet& packet, uint32_t port);
  void append_fragments(const Packet& packet, uint32_t port);
  // A step is a function's position, counted from the side from which the batch came.
  void run_steps(size_t first_step, int reversal_count);
  // Converts a step to a function's index, or the reverse.
  size_t convert_step(size_t step, Side side) const {
    return side == Side::kInside ? step : functions_.size() - 1 - step;
  }
  std::optional<uint32_t> find_common_port(std::span<const MutableBytes> frames) const;
  uint32_t get_output_port(const Packet& packet) const;
  void append_outputs();
  void finish_step(size_t step, int reversal_count);
  void run_reversed_batches();

  // The remaining functions are for shards. This one returns the bucket with the entries that the
  // functions from `first_step` on have for `view`.
  Bucket find_bucket(const PacketView& view, Side side, size_t first_step) const;
  // Counts a drop and returns false if a sender should have passed `view` to another shard.
  bool check_steering(const PacketView& view);
  // Drops or relays the batch's packets whose buckets other shards own.
  void select_own_input();
  // Moves such packets to the sibling port. The batch is at `position`.
  void relay_foreign_packets(const ReversedBatch& position);
  void process_sibling_records(std::span<const MutableBytes> records);
  void add_sibling_packet(MutableBytes record, uint16_t order);

  absl::InlinedVector<Function*, 2> functions_;
  // Indexed by Side.
  std::array<uint32_t, 2> side_ports_{kNoPort, kNoPort};
  bool edits_frames_ = false;
  bool reports_edits_ = false;
  uint32_t sibling_port_ = kNoPort;
  Shard* shard_ = nullptr;
  DropCounters& drops_;
  PacketBatch& batch_;
  std::vector<ReversedBatch>& reversed_batches_;
  std::vector<PipelineOutput>& outputs_;
  StepObserver step_observer_;
  Reassembler reassembler_;
  const proto::VSwitchConfig* config_ = nullptr;
  // Of the function that has_bucket_addresses(), or the function count.
  size_t translator_index_ = 0;
};

}  // namespace zinnia
