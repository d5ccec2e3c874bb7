#pragma once

#include "base/drop_counters.h"

namespace zinnia {

// The result of a check that returns a drop reason, if the packet passes.
inline constexpr proto::DropReason kForward = proto::DROP_REASON_UNSPECIFIED;

}  // namespace zinnia
