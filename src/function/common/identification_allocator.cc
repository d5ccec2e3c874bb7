#include "function/common/identification_allocator.h"

#include <array>
#include <utility>

#include "function/common/mix_hash.h"
#include "shard/steering.h"

namespace zinnia {
namespace {

// A Feistel network on the low `bit_count` bits, which is a bijection for every `hasher`.
uint16_t permute_value(uint16_t value, int bit_count, const KeyHasher& hasher) {
  const uint8_t mask = (1 << bit_count / 2) - 1;
  uint8_t high = value >> bit_count / 2 & mask;
  uint8_t low = value & mask;
  for (uint64_t round = 0; round < 6; ++round) {
    const uint64_t input = round << 8 | low;
    high = std::exchange(
        low, high ^ (hasher.compute_hash(view_object(input).data(), sizeof(input)) & mask));
  }
  return high << bit_count / 2 | low;
}

}  // namespace

EntryScope IdentificationAllocator::get_entry_scope(const uint8_t* entry) const {
  const auto key = load<uint64_t>(entry);
  return key < kCounterCount
             ? EntryScope{static_cast<uint16_t>(key % shard_->get_steering().get_bucket_count())}
             : kShardScope;
}

void IdentificationAllocator::replace_identification(const PacketView& view, PacketEnd steering_end,
                                                     Time clock) {
  // The table's own hash differs between replicas.
  const uint32_t tuple_hash =
      mix_hash(load<uint64_t>(view.get_source_address()), view.get_protocol());
  uint64_t key = tuple_hash % kCounterCount;
  std::optional<uint32_t> shard_index;
  if (shard_ != nullptr && is_shared_source_ &&
      is_shared_source_(load_be32(view.get_source_address()))) {
    shard_index = shard_->get_index();
    key += kCounterCount;
  } else if (shard_ != nullptr) {
    const Steering& steering = shard_->get_steering();
    const uint32_t bucket_count = steering.get_bucket_count();
    key = key % (kCounterCount / bucket_count) * bucket_count +
          steering.get_address_bucket(load_be32(steering_end == PacketEnd::kSource
                                                    ? view.get_source_address()
                                                    : view.get_destination_address()));
  }
  const auto entry = counters_.find_entry(key, counters_.compute_hash(key), get_tick(clock));
  Counter counter{};
  if (entry) {
    counter = entry->value;
  } else {
    // The table's hash has a secret seed, and no entry has these keys.
    const uint64_t nonce = uint64_t{get_tick(clock) + 1} << 32 | key;
    counter.secret = uint64_t{counters_.compute_hash(nonce)} << 32 | counters_.compute_hash(~nonce);
  }
  const int bit_count = shard_index ? 16 - std::countr_zero(kMaxShardCount) : 16;
  set_identification(view, shard_index.value_or(0) << bit_count |
                               permute_value(counter.datagram_count, bit_count,
                                             KeyHasher(counter.secret ^ tuple_hash)));
  ++counter.datagram_count;
  counters_.write_entry(entry, key, counter, get_tick(clock + kLifetime) + 1);
}

}  // namespace zinnia
