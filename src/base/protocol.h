#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace zinnia {

// Channels, stream attachments and control connections all carry records: a 4-byte big-endian
// length, then that many bytes.
inline constexpr size_t kRecordHeaderSize = 4;

// Limits on the size of a tenant's Ethernet frame.
inline constexpr size_t kMinPacketSize = 14;
inline constexpr size_t kMaxPacketSize = 9234;

// The highest value of SliceLimits.fragment_bytes.
inline constexpr uint64_t kMaxFragmentBytes = uint64_t{1} << 30;

using SliceId = uint64_t;
using LinkId = uint64_t;
// A vswitch or an attachment.
using EndpointId = uint64_t;
using ReplicaId = uint64_t;
using Epoch = uint64_t;
using Incarnation = std::array<uint8_t, 16>;

}  // namespace zinnia
