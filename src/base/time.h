#pragma once

#include <chrono>

namespace zinnia {

using Duration = std::chrono::nanoseconds;

// A reading of a monotonic clock with an arbitrary origin. Protocol cores receive it as an
// argument.
using Time = std::chrono::nanoseconds;

// The deadline of something that has no timer running.
inline constexpr Time kNever = Time::max();

using namespace std::chrono_literals;

}  // namespace zinnia
