#pragma once

#include "base/bytes.h"

namespace zinnia {

inline constexpr size_t kMaxControlFrameSize = 128;
// By how much control frames may exceed an attachment's burst, and its queue's limit.
inline constexpr size_t kMaxExcessControlFrames = 1024;
inline constexpr size_t kMaxExcessControlBytes = kMaxExcessControlFrames * kMaxControlFrameSize;
// Their priority covers this fraction of the admitted traffic. Beyond it they compete with data.
inline constexpr size_t kControlShareDivisor = 5;

// True for ARP, its IPv6 equivalents, and the replies to health checks. The loss of a few of them
// would stop other traffic.
bool is_control_frame(Bytes frame);

// True for an IP packet with the DSCP CS5 or a higher one, such as EF.
bool has_priority_dscp(Bytes frame);

}  // namespace zinnia
