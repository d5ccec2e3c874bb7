#pragma once

#include <vector>

#include "store/member_context.h"

// Each function gives up with DEADLINE_EXCEEDED if its etcd neither serves nor writes for
// `stall_timeout`.
namespace zinnia::kv {

struct ExportResult {
  Snapshot snapshot;
  // As in ExportSummary.
  std::array<int, 2> etcd_version{};
};

// Returns the keys that result from applying this member's best log and then `tail`. The member's
// directory is not modified.
absl::StatusOr<ExportResult> export_entries(MemberContext& context, const LogTail& tail,
                                            Duration stall_timeout);

// Returns the version of an etcd with an empty directory, or zeros if the member cannot run one.
std::array<int, 2> probe_etcd_version(MemberContext& context, Duration stall_timeout);

// Starts the only voter of the report's cluster, writes `entries` to it and reads them back.
absl::StatusOr<RunningMember> create_cluster(MemberContext& context, std::vector<Entry> entries,
                                             Duration stall_timeout);

}  // namespace zinnia::kv
