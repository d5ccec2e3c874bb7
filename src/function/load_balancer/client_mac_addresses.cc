#include "function/load_balancer/client_mac_addresses.h"

#include <algorithm>

#include "function/common/identification_allocator.h"
#include "function/common/mix_hash.h"

namespace zinnia {
namespace {

constexpr uint32_t kAttemptCount = 16;

uint64_t make_key(uint8_t index) { return IdentificationAllocator::kCounterCount + index; }

}  // namespace

uint8_t ClientMacAddresses::record_addresses(Bytes frame) {
  const auto pair = load<AddressPair>(frame.data());
  if (pair == AddressPair{}) {
    return 0;
  }
  const uint32_t hash = mix_hash(load<uint64_t>(pair.data()), load<uint32_t>(&pair[8]));
  for (uint32_t attempt = 1;; ++attempt) {
    const uint8_t index = 1 + mix_hash(hash, attempt) % UINT8_MAX;
    const auto entry = pairs_.find_stored_entry(make_key(index));
    if (entry && entry->value == pair) {
      return index;
    }
    if (!entry || attempt == kAttemptCount) {
      pairs_.write_entry(entry, make_key(index), pair, kNoDeadline);
      return index;
    }
  }
}

void ClientMacAddresses::write_reply_addresses(uint8_t index, MutableBytes frame) const {
  if (const auto entry = pairs_.find_stored_entry(make_key(index))) {
    const AddressPair& pair = entry->value;
    std::ranges::rotate_copy(pair, pair.begin() + pair.size() / 2, frame.begin());
  }
}

}  // namespace zinnia
