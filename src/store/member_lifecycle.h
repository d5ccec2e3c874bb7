#pragma once

#include <optional>

#include "store/member_context.h"

namespace zinnia::kv {

// Runs one etcd identity after another until the context is stopped. Each attempt waits, then
// creates or joins a cluster, then votes until etcd exits or the quorum is gone for good.
// `backup` is restored only if no earlier attempt became a voter.
void run_lifecycle(MemberContext& context, std::optional<Snapshot> backup);

}  // namespace zinnia::kv
