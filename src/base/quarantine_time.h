#pragma once

#include "base/time.h"

namespace zinnia {

// By default, Linux holds packets for 3 s while their destination does not answer ARP.
inline constexpr Duration kVniQuarantineTime = 4s;

}  // namespace zinnia
