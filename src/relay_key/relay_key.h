#pragma once

// The keys that authorize a tunnel at a relay. Controllers derive them, and switches use them.

#include <array>

#include "base/address.h"
#include "base/bytes.h"

namespace zinnia {

using RelayKey = std::array<uint8_t, 16>;

// Returns zeros if `bytes` is too short.
inline RelayKey read_relay_key(Bytes bytes) { return ByteReader(bytes).read_object<RelayKey>(); }

// The order of `first_end` and `second_end` does not matter.
RelayKey derive_relay_key(const RelayKey& relay_secret, Address first_end, Address second_end);
// SipHash-2-4, which needs no nonce.
uint64_t compute_relay_tag(const RelayKey& key, Bytes body);

}  // namespace zinnia
