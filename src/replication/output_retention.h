#pragma once

#include <absl/status/status.h>

#include "replication/deferred_edits.h"

namespace zinnia {

// How much of the log a waiting output may pin.
inline constexpr uint64_t kMaxPinnedLog = uint64_t{32} << 20;

// Keeps every output of a primary recoverable by its successor.
//
// An output that the log holds as an edit *pins* its input at the sender, until the next hop has
// freed the output. The ingress therefore retains a packet until it has left the slice, and any
// number of primaries on its route can fail together. Where a pin is not enough, the output is
// *unsettled*: a learner lacks its edit, or its input's gateway was lost, or it has pinned
// too much for too long. An unsettled output that its receiver does not free soon is logged
// literally.
class OutputRetention {
 public:
  OutputRetention(const ReplicaLog& log, const LinkSet& links) : log_(log), links_(links) {}

  // Starts again for a new term, as if every edit needed all input. The routers of a ring
  // would then wait for each other, so pins that last are replaced by those of the edits.
  void reset_pins(Time now);
  // Follows an addition, removal or reset of links, and keeps the pins of the others. `new_indexes`
  // has the index of each former link, or kRemoved.
  static constexpr uint32_t kRemoved = UINT32_MAX;
  void update_links(std::span<const uint32_t> new_indexes, Time now);

  // The next record describes outputs up to `output_end` as edits of the input from `input_offset`.
  void add_pin(uint32_t input_index, uint64_t input_offset, uint32_t output_index,
               uint64_t output_end, Time now);

  // Unsettles all outputs, also those that are logged literally, which a new learner lacks.
  void clear_literals(Time now);
  // Unsettles all outputs, because some of their input may be gone.
  void unprotect_outputs(Time now) {
    require_literals(now);
    has_unprotected_outputs_ = true;
  }
  // Unsettles the outputs that pin input of the link `input_index`.
  void unsettle_input(size_t input_index, Time now) { unsettle_pins(inputs_[input_index], now); }
  // The same, because some of that input may be gone.
  void handle_input_loss(size_t input_index, Time now) {
    unprotect_pins(inputs_[input_index], now);
  }

  // Until reset_pins(), the holes count as settled once their `edits` are logged again.
  void defer_holes(std::vector<OutputEdit> edits, Time now);
  bool has_deferred_holes() const { return deferred_ != nullptr; }
  // The deferred holes pin the input of `input_index` from `offset` on.
  void set_deferred_input(size_t input_index, uint64_t offset) {
    deferred_input_offsets_[input_index] = offset;
  }
  // See DeferredEdits.
  bool select_edits(ByteVector& edits) {
    return deferred_ != nullptr && deferred_->select_edits(edits);
  }

  // If false, select_literals() and select_edits() have nothing to do.
  bool has_log_work() const { return !is_settled() || scan_ != nullptr || deferred_ != nullptr; }

  bool is_settled() const { return unsettled_since_ == kNever; }
  bool is_input_pinned(size_t input_index) const { return !inputs_[input_index].empty(); }
  bool has_unprotected_outputs() const { return has_unprotected_outputs_; }
  uint64_t count_unsettled_bytes() const;
  uint64_t get_edit_floor() const {
    return std::min(pinned_position_,
                    deferred_ != nullptr ? deferred_->get_first_position() : log_.get_position());
  }

  // Releases the pins of secured outputs, and tells the receivers what their senders may free. Call
  // it when a receiver has freed outputs.
  void release_pins();
  // The same, and notes when all outputs are settled. Call it after each event while they are not,
  // or while holes are deferred.
  void update_settlement();
  // Whether to call unsettle_excessive_pins().
  bool has_old_pins(Time now) const {
    return oldest_pin_time_ <= now - kFreeingTimeout && now >= next_excess_check_;
  }
  // Returns true if it has unsettled the outputs of a pin that holds too much for too long.
  bool unsettle_excessive_pins(Time now);
  // For Scheduler::check_work().
  absl::Status check_pins() const;

  // Starts the next round of literals once every follower has the log of the last. A backup that
  // they left far behind could not take over the commits when the other fails.
  void pace_literals(uint64_t slowest_position);
  // Adds a bounded part of the unsettled outputs to the next record's `literals`. Returns when it
  // should be called again, unless a hole is filled before.
  Time select_literals(std::vector<LiteralHeader>& literals, Time now);

  // While outputs are unsettled: a record has been appended, or has committed.
  void stage_literals();
  void commit_literals(uint64_t log_position);

  void list_hot_memory(WorkingSet& set) const {
    set.add_members(inputs_, scan_);
    set.add_storage(inputs_);
  }

 private:
  struct Pin {
    uint64_t input_offset;
    uint64_t log_position;
    uint64_t output_end;
    Time created_at;
    uint32_t output_index;
    // It stands for all edits of `output_index` before reset_pins().
    bool is_provisional = false;
  };
  using Pins = InlineQueue<Pin, 4>;

  struct Output {
    uint64_t unsettled_end = 0;
    // Every follower has the retained outputs below this offset, once the log commits.
    uint64_t literal_end = 0;
    CommitCursor committed_literal_end{0};
  };

  // The search of the log for the pins that replace the provisional ones.
  struct EditScan {
    uint64_t position;
    uint64_t end;
    Time start_time;
    // By input link.
    std::vector<std::vector<Pin>> pins;
  };

  void require_literals(Time now);
  void unsettle_pins(const Pins& pins, Time now);
  void unprotect_pins(const Pins& pins, Time now);
  // Unsettles the outputs with which the link `index` starts, unless the log holds them literally.
  void inherit_outputs(uint32_t index);
  // Reads a bounded part of the log. Returns when it should be called again.
  Time scan_edits(Time now);
  void add_scanned_pins(const OutputEdit& edit, uint64_t log_position, Time now);
  void replace_provisional_pins();
  // Call when `inputs_` has been replaced.
  void list_pinned_inputs();
  // Tells the link's receiver about its first pin, and includes that in the minima.
  void apply_first_pin(uint32_t input_index);
  bool is_secured(const Pin& pin) const;
  bool is_excessive(const Pin& pin, uint32_t input_index) const;
  bool is_link_settled(size_t index) const;

  const ReplicaLog& log_;
  const LinkSet& links_;
  // By link.
  std::vector<Pins> inputs_;
  IndexSet pinned_inputs_;
  // The minima of the inputs' first pins.
  uint64_t pinned_position_ = UINT64_MAX;
  Time oldest_pin_time_ = kNever;
  Time unsettled_since_ = kNever;
  // False while no Output has a `literal_end`, so that `outputs_` need not be read.
  bool has_literals_ = false;
  bool has_unprotected_outputs_ = false;
  std::unique_ptr<DeferredEdits> deferred_;
  std::unique_ptr<EditScan> scan_;
  // By link.
  std::vector<Output> outputs_;
  Time next_excess_check_ = Time::min();
  // By link, while `deferred_` exists.
  std::vector<uint64_t> deferred_input_offsets_;
  // The bytes of literals since the outputs were settled, and their limit in this round.
  uint64_t literal_bytes_ = 0;
  uint64_t max_literal_bytes_ = 0;
  // A follower above this position has the latest literals.
  uint64_t literal_position_ = 0;
};

}  // namespace zinnia
