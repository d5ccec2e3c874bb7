#pragma once

#include <string>
#include <vector>

#include "store/member_context.h"
#include "store/member_exclusion.h"
#include "store/space_recovery.h"

namespace zinnia::kv {

// Whether a voter that has reported `needs_restart` for `wait_duration` stops now.
bool is_restart_due(const ClusterView& view, Duration wait_duration);

// The periodic work of a voter: it compares its keys with the other voters', frees space after a
// NOSPACE alarm, and notices changed certificate authorities, which etcd reads only at its start.
class MemberMaintenance {
 public:
  // `directory` is that of the running etcd. The others are deleted once the member is verified.
  MemberMaintenance(MemberContext& context, std::filesystem::path directory)
      : context_(context), directory_(std::move(directory)) {}

  // Call it while the member has a quorum. After an error, the member must stop and join again.
  absl::Status run_due_tasks();

  // For the operator: the problems of this member and of its peers.
  std::vector<std::string> list_problems() const;

 private:
  absl::Status compare_contents(const ClusterView& view);

  MemberContext& context_;
  std::filesystem::path directory_;
  MemberExclusion exclusion_{context_};
  SpaceRecovery space_recovery_{context_};
  Time next_run_time_{};
  Time next_comparison_time_{};
  Time trust_change_time_{};
  int failed_comparison_count_ = 0;
  std::string comparison_problem_;
  std::vector<MemberReport> peers_;
};

}  // namespace zinnia::kv
