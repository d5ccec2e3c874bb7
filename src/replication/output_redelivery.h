#pragma once

#include <list>

#include "replication/output_retention.h"

namespace zinnia {

// Appends the outputs that a router has skipped to their link again, when the sender of their input
// returns. That sender's later packets wait for them. A redelivery starts only at feature level 2.
//
// Only the receiver knows whether a former primary has delivered them, so it must report the skip.
// Their edits are then logged with kRedeliveryOffset, which passes them to later primaries.
class OutputRedelivery {
 public:
  OutputRedelivery(const VSwitchContext& context, ReplicaLog& log, const LinkSet& links,
                   OutputRetention& retention)
      : context_(context), log_(log), links_(links), retention_(retention) {}

  // Takes the edits that a predecessor has logged. Call it before appending a record.
  void load_edits();
  // `edits` are of one input link and ascending. Their runs are in the holes of one output link,
  // which its sender is abandoning. No later packet of that input may be outside those holes.
  void add_edits(std::vector<OutputEdit> edits);
  // Applies the retention and the wait of the input to the present ports.
  void hold_inputs();

  void handle_report(const SkipReport& report);
  // Queries the receivers and fetches the input. Returns the next deadline.
  Time run(Time now);
  // Appends one record with edits or with outputs, if either is due. Returns whether it has.
  bool append_record(Time now);

  bool is_empty() const { return groups_.empty(); }
  // For a new learner.
  void restart_logging();
  // Every follower could continue the redelivery of the reported skips.
  bool is_logged() const;

 private:
  // The skipped outputs of one input link on one output link.
  struct Group {
    bool has_input() const { return input != nullptr && input->get_holes().empty(); }

    uint32_t input_serial = 0;
    uint32_t output_serial = 0;
    // Input from here on would overtake them.
    uint64_t input_cursor = 0;
    std::vector<OutputEdit> edits;
    // Until the report: all abandoned holes of the output link.
    std::vector<ByteRange> holes;
    RetryTimer query_timer;
    // After the report.
    std::unique_ptr<DeferredEdits> logged_edits;
    std::shared_ptr<SparseQueue> input;
    std::unique_ptr<RangeClient> client;
    // For how long later input has waited without progress of `client`.
    Duration input_wait{};
    bool is_lost = false;
  };

  // Returns null if the link has been removed or reset.
  Link* find_port(uint32_t serial) const;
  void start_fetch(Group& group);
  Time run_group(Group& group, Duration elapsed, Time now);
  void append_outputs(const Group& group, Time now);

  const VSwitchContext& context_;
  ReplicaLog& log_;
  const LinkSet& links_;
  OutputRetention& retention_;
  std::list<Group> groups_;
  Time last_run_time_{};
  bool was_logged_ = true;
};

}  // namespace zinnia
