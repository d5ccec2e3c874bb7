#pragma once

#include <vector>

#include "store/member_context.h"

namespace zinnia::kv {

// Returns the keys that result from applying the whole log in `directory`, which is not modified.
absl::StatusOr<std::vector<Entry>> export_entries(MemberContext& context,
                                                  const std::filesystem::path& directory);

// Starts the only voter of the report's cluster and writes `entries` to it.
absl::StatusOr<RunningMember> create_cluster(MemberContext& context,
                                             const std::vector<Entry>& entries);

}  // namespace zinnia::kv
