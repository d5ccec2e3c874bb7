#pragma once

#include "replication/watermark_tracker.h"

namespace zinnia {

// Derives the times that a primary's functions use from the arrival times of its links, and passes
// those on from its input to its output. See BatchTime.
class ArrivalTracker {
 public:
  ArrivalTracker(const VSwitchContext& context, const ReplicaLog& log, const LinkSet& links)
      : context_(context), log_(log), links_(links) {}

  // Call before the first record of a term. No packet that is taken over arrived before the result.
  Time find_inherited_arrival(Time now) const;
  // Call with that result, once the links exist. `handoff` is null unless one starts the term.
  void start_term(Time inherited_arrival, const proto::Handoff* handoff, Time now);
  void fill_handoff(proto::Handoff& handoff, Time now);

  // Call before the batches of a turn, once the links have consumed their control records.
  void start_turn(Time now);
  // Call after them if input stays unread because its output has no room.
  void record_backpressure(Time now) { backpressure_begin_ = now; }
  // For the packets at the cursor of that link. The result is valid until the next call.
  const BatchTime& compute_batch_time(uint32_t link_index, Time now);
  // Call after the batches. Returns the argument for compute_timer_time().
  Time finish_batches(Time now);
  BatchTime compute_timer_time(Time oldest_arrival, Time now) const;
  // Call with that result. Queries the senders if entries await the watermark. Returns true if the
  // turn must append a record, because a successor's expiry clock starts at the last one.
  bool request_watermarks(const BatchTime& time, Time now);
  WatermarkTracker& get_watermarks() { return watermarks_; }
  // For the time records of the outputs of a batch from that link, on the local clock.
  TimeInterval get_output_arrival(uint32_t link_index, Time now) const {
    // Unlike a BatchTime, the record does not change between turns.
    const std::optional<TimeRecord>& record =
        links_[link_index]->get_receiver().get_times().get_record();
    return record.has_value() ? record->arrival : TimeInterval{now, now};
  }

  void list_hot_memory(WorkingSet& set) const {
    set.add_members(oldest_arrival_, expiry_hold_end_);
    watermarks_.list_hot_memory(set);
  }

 private:
  void inherit_input_records(Time inherited_arrival, const proto::Handoff* handoff, Time now);
  // No packet that is known to wait for this vswitch arrived before the result.
  Time find_oldest_arrival(Time now) const;
  // Converts `oldest_arrival` and `now` to the vswitch's clock.
  BatchTime build_time(Time oldest_arrival, Time now) const;

  const VSwitchContext& context_;
  const ReplicaLog& log_;
  const LinkSet& links_;
  // As of start_turn().
  Time oldest_arrival_{};
  // The part that the batches of a turn share is set by start_turn(). `turn_expiry_clock_` is the
  // expiry clock of a batch that has not waited.
  BatchTime batch_time_{Time{}};
  Time turn_expiry_clock_{};
  // Until `outage_end_`, senders may still supply packets that are as old as `outage_begin_`.
  Time outage_begin_{};
  Time outage_end_ = Time::min();
  // The same for the start of the term. It delays only timers.
  Time inherited_arrival_{};
  Time takeover_end_ = Time::min();
  bool is_handoff_ = false;
  bool is_sole_member_ = false;
  // The time of the previous turn, if it ended with backpressure.
  std::optional<Time> backpressure_begin_;
  // Backpressure can last indefinitely, so it advances this lower bound of the expiry clock.
  Time min_expiry_time_ = Time::min();
  // That bound is not replicated. After sustained backpressure, a primary assumes that its input
  // also waited for a blocked output until `first_term_begin_`.
  Time first_term_begin_ = Time::min();
  Duration backpressure_duration_{};
  // A recovery has dropped the packets that would have refreshed the entries since `copy_end_`.
  // Until `expiry_hold_end_`, entries expire as of that time, so that their flows can send again.
  Time copy_end_{};
  Time expiry_hold_end_ = Time::min();
  WatermarkTracker watermarks_{log_, links_};
};

}  // namespace zinnia
