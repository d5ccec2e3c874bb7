#include "function/common/identification_allocator.h"

#include <array>
#include <utility>

#include "function/common/mix_hash.h"

namespace zinnia {
namespace {

// A Feistel network, which is a bijection for every `hasher`.
uint16_t permute_value(uint16_t value, const KeyHasher& hasher) {
  uint8_t high = value >> 8;
  uint8_t low = value;
  for (uint64_t round = 0; round < 6; ++round) {
    const uint64_t input = round << 8 | low;
    high = std::exchange(low, high ^ hasher.compute_hash(view_object(input).data(), sizeof(input)));
  }
  return high << 8 | low;
}

}  // namespace

void IdentificationAllocator::replace_identification(const PacketView& view, Time clock) {
  // The table's own hash differs between replicas.
  const uint32_t tuple_hash =
      mix_hash(load<uint64_t>(view.get_source_address()), view.get_protocol());
  const uint64_t key = tuple_hash % kCounterCount;
  const auto entry = counters_.find_entry(key, counters_.compute_hash(key), get_tick(clock));
  Counter counter{};
  if (entry) {
    counter = entry->value;
  } else {
    // The table's hash has a secret seed, and no entry has these keys.
    const uint64_t nonce = uint64_t{get_tick(clock) + 1} << 32 | key;
    counter.secret = uint64_t{counters_.compute_hash(nonce)} << 32 | counters_.compute_hash(~nonce);
  }
  set_identification(view,
                     permute_value(counter.datagram_count, KeyHasher(counter.secret ^ tuple_hash)));
  ++counter.datagram_count;
  counters_.write_entry(entry, key, counter, get_tick(clock + kLifetime) + 1);
}

}  // namespace zinnia
