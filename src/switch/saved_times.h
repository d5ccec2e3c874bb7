#pragma once

#include "base/time.h"
#include "zinnia/restart.pb.h"

namespace zinnia {

// The format has its times on CLOCK_MONOTONIC. Converts them to a clock that is `offset` ahead.
void shift_saved_times(proto::SavedGateway& saved, Duration offset);

}  // namespace zinnia
