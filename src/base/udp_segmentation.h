#pragma once

#include <cstddef>

namespace zinnia {

// The limits of one UDP_SEGMENT send.
inline constexpr size_t kMaxDatagramsPerSend = 64;
inline constexpr size_t kMaxBytesPerSend = 65000;

}  // namespace zinnia
