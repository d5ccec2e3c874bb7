#pragma once

#include <string>

#include "store/member_context.h"

namespace zinnia::kv {

// Whether the waiting `view.self` defragments now. A member serves no request meanwhile, so they
// take turns: the followers in name order, then the leader.
bool is_defragmentation_due(const ClusterView& view, uint64_t leader_id);

// Ends a NOSPACE alarm: each voter discards its history and defragments, and then the alarm is
// cleared.
class SpaceRecovery {
 public:
  explicit SpaceRecovery(MemberContext& context) : context_(context) {
    context.get_report().defragmentation = Defragmentation::kNone;
  }

  void run_next_step();
  // Empty unless the last attempt failed.
  const std::string& get_problem() const { return problem_; }

 private:
  absl::Status defragment_database(const Json& etcd_status);
  absl::Status clear_alarms();
  void record_result(const absl::Status& status, Defragmentation next_state);

  MemberContext& context_;
  Time next_attempt_time_{};
  std::string problem_;
};

}  // namespace zinnia::kv
