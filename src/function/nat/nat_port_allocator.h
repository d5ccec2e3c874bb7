#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "function/nat/nat_settings.h"
#include "state/table.h"

namespace zinnia {

// Replicated bitmaps of the outside ports that are mapped or held. A search reads at most 128
// bitmaps per address, however full the address is.
class NatPortAllocator {
 public:
  NatPortAllocator(StateStore& store, uint64_t function_id, const NatSettings& settings);

  struct Request {
    NatEndpoint inside;
    // Without it, the port is of one of a few consecutive addresses from a random one in the pool.
    std::optional<uint32_t> address;
  };

  // Changes every candidate. The clock cannot serve for that, because a trace repeats its inputs at
  // a later time and needs the same ports.
  void start_batch(Time clock) {
    ++batch_count_;
    // The clock starts at an empty restart.
    state_loss_age_ = std::min(store_.get_state_loss_age(clock), clock);
  }
  // Takes a random free port that no static mapping reserves.
  std::optional<NatEndpoint> allocate_port(const Request& request);
  // The endpoint that allocate_port() takes if it is free. It is a keyed hash of `request`, so that
  // the entries of a batch's new mappings can be loaded ahead.
  NatEndpoint get_candidate(const Request& request, uint32_t address_offset = 0) const;
  // Starts loading the bitmaps of at most kMaxProbeCount `candidates`.
  void prefetch_blocks(std::span<const NatEndpoint> candidates);
  // Returns false if `outside` is used or reserved, or if the table is full.
  bool take_port(NatEndpoint outside);
  void free_port(NatEndpoint outside);
  // After a state loss, any other free port may have an unknown mapping.
  std::optional<PortRange> get_usable_ports(uint8_t protocol) const;

 private:
  // A block without used ports has no entry.
  struct [[gnu::packed]] Block {
    PortBitmap used_bits;
    uint32_t used_count;
  };

  bool is_in_recovery_period(uint8_t protocol) const;
  // Zero unless the lost mappings of `protocol` can be in both alternating ranges.
  uint32_t get_repeat_count(uint8_t protocol) const;
  // The ports to allocate first: part of the usable ones, or recovery ports above them.
  std::optional<PortRange> get_preferred_ports(uint8_t protocol) const;
  // A random one of `ports` that is not in `excluded_ports`, which are some of them.
  uint16_t draw_other_port(PortRange ports, PortRange excluded_ports);
  // The pool addresses that `subscriber` may use.
  uint32_t count_addresses(uint32_t subscriber) const;
  std::optional<NatEndpoint> allocate_from_candidate(NatEndpoint candidate, PortRange ports);
  std::optional<NatEndpoint> allocate_in_block(NatEndpoint first, PortRange ports);
  // A keyed hash of `nonce`, whose size is a multiple of 8, scaled to [0, bound).
  uint32_t draw_below(uint32_t bound, Bytes nonce) const;

  const StateStore& store_;
  const NatSettings& settings_;
  // The key is the block's first endpoint.
  Table<NatEndpoint, Block> blocks_;
  // Each replica has its own secret, since only the chosen port affects later packets.
  KeyHasher random_hasher_;
  // The same on every replica, so that a traced address still applies after a move.
  KeyHasher address_hasher_;
  uint64_t draw_count_ = 0;
  uint64_t batch_count_ = 0;
  Duration state_loss_age_ = kNever;
};

}  // namespace zinnia
