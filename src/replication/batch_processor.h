#pragma once

#include <map>

#include "replication/arrival_tracker.h"
#include "replication/guarded_pipeline.h"
#include "replication/literal_policy.h"
#include "replication/output_edit.h"
#include "replication/output_retention.h"
#include "replication/program_throttle.h"
#include "replication/sibling_reporter.h"

namespace zinnia {

class TransferAgent;

// The packet path of a primary: passes input through the pipeline into the output queues, and
// appends the record that describes it.
//
// A vswitch with up to two ports takes input only while every link of the opposite port has room,
// so backlogs wait at the ingress. With more ports, one blocked port must not stop the others, so
// each link has a queue that drops what overflows. Packets that turn back, or pass between shards,
// use that queue too and are logged literally, which avoids cycles of waits and of pins.
class BatchProcessor {
 public:
  BatchProcessor(const VSwitchContext& context, ReplicaLog& log, LinkSet& links,
                 OutputRetention& retention)
      : context_(context),
        log_(log),
        links_(links),
        retention_(retention),
        pipeline_(context, log.get_state()) {}

  // Processes a bounded amount of input, timers and unsettled outputs into at most one record.
  // Returns when there is more to do without new input or room.
  Time process_turn(Time now);

  // The last turn left input unread for lack of room, and there is room now.
  bool is_unblocked() const { return is_blocked() && has_regained_capacity(); }
  bool is_blocked() const { return is_blocked_[0] || is_blocked_[1]; }
  // For Scheduler::check_work(). True only if a turn would read a packet or run a timer.
  bool has_due_work(Time now) const;

  // While the input is held, a turn reads no link.
  bool is_input_held() const { return is_input_held_; }
  void set_input_held(bool is_held) { is_input_held_ = is_held; }
  // Null unless this shard is the source or the target of a bucket transfer.
  void set_transfer(TransferAgent* transfer) { transfer_ = transfer; }

  bool uses_literal_policy() const { return links_.get_port_count() > 2; }
  ArrivalTracker& get_arrivals() { return arrivals_; }

  // A turn reads no further batch from a port whose literals exceed `byte_count`. A record commits
  // only as a whole, so it must not occupy a narrow path for long. See also LiteralPolicy.
  void limit_literals(uint64_t byte_count, bool has_unsent_log) {
    max_port_literal_bytes_ = byte_count;
    has_unsent_log_ = has_unsent_log;
  }

  void list_hot_memory(WorkingSet& set) const;

 private:
  // The batch whose records an output may be one of.
  struct Input {
    uint32_t port = UINT32_MAX;
    uint32_t link_index = 0;
    uint64_t offset = 0;
    Bytes records;
    // Null if the outputs are logged literally.
    EditWriter* edit = nullptr;
    // Of the outputs, on the local clock.
    TimeInterval arrival;
  };
  struct LinkOutput {
    // Null if the link may overflow, so that each packet is offered alone.
    LinkSender* sender;
    // Null if the records are logged literally.
    EditWriter* edit;
    uint64_t begin;
    uint32_t link_index;
    uint32_t link_serial;
  };

  bool has_capacity_for(uint32_t input_port) const {
    return links_.get_port_count() != 2 || links_.has_capacity(1 - input_port);
  }
  bool has_regained_capacity() const;
  bool has_backpressure(uint32_t input_port, uint32_t output_index) const {
    return links_.get_port_count() == 2 && (input_port ^ links_.get_port(output_index)) == 1 &&
           !links_[output_index]->is_suspected();
  }
  // A link is freed in order, so the pins of routers on a ring would wait for each other.
  bool may_close_ring(const Input& input, uint32_t output_index) const {
    return links_.closes_cycle(input.link_index) && links_.closes_cycle(output_index);
  }
  // The packets for such a link would pin their input for long.
  bool is_blocked(const LinkSender& sender) const {
    return !sender.has_capacity() && !(uses_literal_policy() && is_congested(sender));
  }
  // For queuing outputs.
  LinkSender& select_sender(uint32_t link_index) {
    links_.get_changed_links().insert(link_index);
    return links_[link_index]->get_sender();
  }
  bool has_congested_output() const;
  // Whether the next batch from that link has no edit.
  bool is_batch_literal(uint32_t link_index, Time now) const;
  // Notes whether the turn has used up its time or its output.
  void update_turn_budget();
  // Returns the clock of the next timer. With `is_paused` it only asks for watermarks.
  Time run_timers(Time oldest_arrival, bool is_paused, Time now);
  // Returns when the transfer has more to do.
  Time finish_transfer_turn(UndoLog::Mark mark, bool has_more_input, Time now);
  // Charges the slice for a turn that began with `former_traffic` and at `former_position`.
  void charge_slice(const TrafficCounts& former_traffic, uint64_t former_position) const;
  // Both return true if a budget has left input unread. `link_count` links share that of a port.
  bool process_links(Time now);
  bool process_link(uint32_t link_index, size_t link_count, Time now);
  // process_links() for a vswitch with a program, within SliceLimits.program_cpu. Returns when it
  // has more to do.
  Time process_throttled_links(Time now);
  // These may shorten `batch`. They return false if it stays in the input.
  bool process_batch(uint32_t link_index, uint32_t port, RecordBatch& batch, Time now);
  bool process_sibling_batch(uint32_t link_index, RecordBatch& batch, Time now);
  bool process_forwarded_frames(uint32_t link_index, LinkId port_link_id, RecordBatch& batch,
                                Time now);
  void queue_outputs(std::span<const Pipeline::Output> outputs, const Input& input, Time now);
  // `records` are `record_count` consecutive records of the input.
  void queue_run(uint32_t port, Bytes records, size_t record_count, const Input& input, Time now);
  void steer_run(uint32_t port, Bytes records, const Input& input, Time now);
  // A run's records for one link are queued by one call of the first, any of the second and one of
  // the third.
  LinkOutput open_output(uint32_t link_index, size_t max_byte_count, const Input& input);
  void append_output(const LinkOutput& output, Bytes records, size_t record_count,
                     const Input& input);
  void close_output(const LinkOutput& output, const Input& input, Time now);
  void queue_literal(uint32_t port, Bytes frame, const Input& input);
  void queue_link_literal(uint32_t link_index, Bytes frame, const Input& input);
  void queue_sibling_packet(Bytes record, const Input& input);
  // For the other end of the transfer. It is never dropped.
  void queue_transfer_record(Bytes record, const TimeInterval& arrival);
  // Passes `forwarded_`, which came from `port`, to the transfer's target.
  void forward_packets(uint32_t port, const TimeInterval& arrival);
  void exchange_shared_values(Time now);
  // Precedes each output. Without `edit`, a new time record is logged literally.
  void queue_time_record(uint32_t link_index, const TimeInterval& arrival, EditWriter* edit) {
    if (const Link& link = *links_[link_index]; !link.is_peer_gateway() &&
                                                arrival != link.get_sender().get_last_arrival() &&
                                                link.needs_time_records()) {
      append_time_record(link_index, arrival, edit);
    }
  }
  void append_time_record(uint32_t link_index, const TimeInterval& arrival, EditWriter* edit);
  // Runs a bounded step. Returns true once the link's port has no waiting fragment.
  bool answer_recall(uint32_t link_index);
  void add_literal(uint32_t link_index, uint64_t begin);
  void append_record(Time now);

  const VSwitchContext& context_;
  ReplicaLog& log_;
  LinkSet& links_;
  OutputRetention& retention_;
  TrafficCounts& traffic_ = log_.get_state().get_processed_traffic();
  std::vector<LiteralHeader> literals_;
  // Only for a shard.
  std::unique_ptr<SiblingReporter> reporter_;
  TransferAgent* transfer_ = nullptr;
  // The guard's time at the start of the turn and after its last batch.
  Duration initial_guarded_time_{};
  Duration guarded_time_{};
  // The guard's time that ends the turn.
  Duration guarded_time_limit_{};
  // The value of the output counter that ends the turn.
  uint64_t output_byte_limit_ = 0;
  uint64_t max_port_literal_bytes_ = UINT64_MAX;
  uint64_t link_literal_bytes_ = 0;
  // The next turn starts at this link, so that a turn which ends early starves none.
  uint32_t first_link_index_ = 0;
  bool is_turn_exhausted_ = false;
  // The turn appends a record even if nothing has changed.
  bool must_log_clock_ = false;
  bool has_unsent_log_ = false;
  std::array<bool, 2> is_blocked_{};
  bool is_input_held_ = false;
  ArrivalTracker arrivals_{context_, log_, links_};
  GuardedPipeline pipeline_;
  // The packets of the current batch whose bucket has left this shard.
  std::vector<MutableBytes> forwarded_;
  // Only for more than two ports.
  LiteralPolicy literal_policy_;
  ProgramThrottle throttle_;
  // By link serial, for the unfinished recalls. A successor repeats their scans.
  std::map<uint32_t, Slot> recall_cursors_;
};

}  // namespace zinnia
