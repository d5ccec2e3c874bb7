#pragma once

#include "base/time.h"

namespace zinnia {

// A gateway frees a capture this long after its last request, and a client retries for as long. It
// outlasts the client's timeouts at several silent controllers.
inline constexpr Duration kCaptureIdleTimeout = 120s;

}  // namespace zinnia
