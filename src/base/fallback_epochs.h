#pragma once

// The epochs that a seal reserves for the replicas' vote (replication/seal_vote.h).

#include "base/protocol.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// Whether the replicas may resume from the seal in `placement` without a controller.
inline bool allows_fallback(const proto::Placement& placement) {
  return placement.fallback_epoch() > placement.seal_epoch();
}

// The epoch in which the pending set resumes, where the current set would use `fallback_epoch`.
constexpr Epoch get_pending_fallback_epoch(Epoch fallback_epoch) { return fallback_epoch + 1; }

}  // namespace zinnia
