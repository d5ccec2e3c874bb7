#pragma once

#include "base/drop_counters.h"

namespace zinnia {

// The result of a check that returns a drop reason, if the packet passes.
inline constexpr proto::DropReason kForward = proto::DROP_REASON_UNSPECIFIED;

// True if a packet was dropped because no entry or port was free for its flow.
inline bool is_resource_refusal(proto::DropReason reason) {
  return reason == proto::DROP_REASON_NAT_QUOTA ||
         reason == proto::DROP_REASON_NAT_PORTS_EXHAUSTED ||
         reason == proto::DROP_REASON_TABLE_FULL || reason == proto::DROP_REASON_MEMORY_LIMIT;
}

}  // namespace zinnia
