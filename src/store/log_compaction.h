#pragma once

#include "store/member_context.h"

namespace zinnia::kv {

// etcd bounds its Raft log by entries, in memory and on disk, whatever their size. So whenever a
// log segment is full, the leader appends entries without effect until every member discards it.
// Call it periodically with the running member's directory. Each call takes about a second at most.
void pad_log(MemberContext& context, const std::filesystem::path& directory);

}  // namespace zinnia::kv
