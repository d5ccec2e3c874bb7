#pragma once

#include <span>
#include <utility>

#include "base/bytes.h"
#include "shard/steering.h"

namespace zinnia {

class Function;

// The bucket of a table entry, or one of the two constants below. A transfer computes it twice for
// every entry of its source, so it fits in a register.
struct EntryScope {
  bool has_bucket() const { return bucket < kMaxBucketCount; }
  bool is_in(const BucketSet& buckets) const { return has_bucket() && buckets[bucket]; }

  uint16_t bucket;
  // That of a NAT's pool address, which must stay in the shard of the entry.
  uint16_t paired_bucket = bucket;
  // The IPv4 address that is paired with it.
  uint32_t subscriber = 0;
};

// The entry belongs to its shard, and never transfers.
inline constexpr EntryScope kShardScope{kMaxBucketCount};
// The packets of any bucket may need the entry. Each transfer copies it, and the source keeps it.
inline constexpr EntryScope kCommonScope{kMaxBucketCount + 1};

// Maps the addresses in one function's entries to the bucket of the packets that use them.
// Addresses in `Bytes` have 4 or 16 bytes, in network order.
class EntrySteering {
 public:
  // In pipeline order, with their IDs.
  using Functions = std::span<const std::pair<uint64_t, Function*>>;

  EntrySteering(const Steering& steering, Functions earlier_functions)
      : steering_(steering), earlier_functions_(earlier_functions) {}

  // For a function that requires steering by one address, such as a subscriber's.
  EntryScope get_address_scope(uint32_t address) const { return get_ipv4_scope(address, address); }
  EntryScope get_address_scope(Bytes address) const { return get_pair_scope(address, address); }
  EntryScope get_paired_scope(uint32_t subscriber, uint32_t pool_address) const {
    return {get_address_scope(subscriber).bucket,
            static_cast<uint16_t>(steering_.get_address_bucket(pool_address)), subscriber};
  }
  EntryScope get_pair_scope(Bytes inside, Bytes outside) const {
    return inside.size() == 4 ? get_ipv4_scope(load_be32(inside.data()), load_be32(outside.data()))
                              : get_ipv6_scope(inside, outside);
  }
  // The same, unless the inside end is a static mapping of an earlier NAT.
  EntryScope get_flow_scope(Bytes inside, Bytes outside, uint16_t inside_port,
                            uint8_t protocol) const {
    const EntryScope scope =
        inside.size() == 4 && !earlier_functions_.empty()
            ? find_static_scope(load_be32(inside.data()), inside_port, protocol)
            : kShardScope;
    return scope.has_bucket() ? scope : get_pair_scope(inside, outside);
  }

 private:
  EntryScope get_ipv4_scope(uint32_t inside, uint32_t outside) const {
    return {static_cast<uint16_t>(steering_.get_ipv4_bucket(inside, outside, Side::kInside))};
  }
  EntryScope get_ipv6_scope(Bytes inside, Bytes outside) const;
  // Returns kShardScope if there is no such mapping.
  EntryScope find_static_scope(uint32_t address, uint16_t port, uint8_t protocol) const;

  const Steering& steering_;
  Functions earlier_functions_;
};

}  // namespace zinnia
