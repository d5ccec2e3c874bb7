#pragma once

#include <array>
#include <optional>

#include "function/nat_settings.h"
#include "state/table.h"

namespace zinnia {

// Replicated bitmaps of the outside ports that are mapped or held. A search reads at most 128
// bitmaps per address, however full the address is.
class NatPortAllocator {
 public:
  NatPortAllocator(StateStore& store, uint64_t function_id, const NatSettings& settings);

  // Takes a random free port of `address` that no static mapping reserves.
  std::optional<NatEndpoint> allocate_port(uint32_t address, uint8_t protocol);
  // Like allocate_port(), for one of a few consecutive addresses from a random one in the pool.
  std::optional<NatEndpoint> allocate_address_and_port(uint8_t protocol);
  void free_port(NatEndpoint outside);

 private:
  static constexpr uint32_t kPortsPerBlock = 512;
  static constexpr uint32_t kWordsPerBlock = kPortsPerBlock / 64;

  // A block without used ports has no entry.
  struct [[gnu::packed]] Block {
    std::array<uint64_t, kWordsPerBlock> used_bits;
    uint32_t used_count;
  };

  std::optional<NatEndpoint> allocate_in_block(NatEndpoint first);
  uint32_t draw_below(uint32_t bound);

  const NatSettings& settings_;
  // The key is the block's first endpoint.
  Table<NatEndpoint, Block> blocks_;
  // Each replica has its own secret, since only the chosen port affects later packets.
  KeyHasher random_hasher_;
  uint64_t draw_count_ = 0;
};

}  // namespace zinnia
