#pragma once

#include "replication/guarded_pipeline.h"

namespace zinnia {

// Decides when a shard's primary exchanges its SharedValues, and which siblings get the report. A
// link is reliable, so a report has only changes, unless a sibling has missed one.
class SiblingReporter {
 public:
  using QueueReport = absl::FunctionRef<void(uint32_t link_index, Bytes report)>;

  SiblingReporter(const ReplicaState& state, const LinkSet& links, const LinkClosures& closures)
      : state_(state), links_(links), closures_(closures) {}

  // Call before the batches of each turn.
  void start_turn(GuardedPipeline& pipeline, QueueReport queue_report, Time now);
  // Call after them. Returns when another turn is due.
  Time finish_turn(uint64_t log_position);

 private:
  const ReplicaState& state_;
  const LinkSet& links_;
  const LinkClosures& closures_;
  Time next_exchange_ = Time::min();
  bool needs_exchange_ = false;
  // At the end of the last turn. Whatever changes a value appends a record.
  uint64_t log_position_ = 0;
  // The serials of the links that have had every report since a complete one.
  std::vector<uint32_t> informed_serials_;
};

}  // namespace zinnia
