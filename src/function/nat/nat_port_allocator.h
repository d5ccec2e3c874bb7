#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "function/nat/nat_port_claim.h"

namespace zinnia {

// Replicated bitmaps of the outside ports that are mapped or held. A search reads each segment
// of an address's open ports at most twice, however full the address is.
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
    claim_.update_open_ports(clock);
  }
  // Takes a random free, open port that no static mapping reserves.
  std::optional<NatEndpoint> allocate_port(const Request& request);
  // The endpoint that allocate_port() takes if it is free. It is a keyed hash of `request`, so that
  // the entries of a batch's new mappings can be loaded ahead.
  NatEndpoint get_candidate(const Request& request, uint32_t address_offset = 0) const;
  // Starts loading the bitmaps of at most kMaxProbeCount `candidates`.
  void prefetch_blocks(std::span<const NatEndpoint> candidates);
  // Returns false if `outside` is used or reserved, or if the table is full.
  bool take_port(NatEndpoint outside);
  void free_port(NatEndpoint outside);

  const NatOpenPorts& get_open_ports() const { return open_ports_; }
  NatPortClaim& get_claim() { return claim_; }
  const NatPortClaim& get_claim() const { return claim_; }

  // What start_batch() and the claim's timer read.
  void list_hot_memory(WorkingSet& set) const {
    set.add_object(batch_count_);
    open_ports_.list_hot_memory(set);
    claim_.list_hot_memory(set);
  }

 private:
  // The pool addresses that `subscriber` may use.
  uint32_t count_addresses(uint32_t subscriber) const;
  // Takes another port of the address of `candidate`, and opens further tiers if necessary.
  std::optional<NatEndpoint> allocate_beside(NatEndpoint candidate);
  // Both use the address and the protocol of `candidate`. The first starts at a random segment.
  std::optional<NatEndpoint> allocate_in_segments(NatEndpoint candidate,
                                                  NatOpenPorts::Segments segments);
  std::optional<NatEndpoint> allocate_in_segment(NatEndpoint candidate, PortRange segment);
  // A keyed hash of `nonce`, whose size is a multiple of 8, scaled to [0, bound).
  uint32_t draw_below(uint32_t bound, Bytes nonce) const;

  const NatSettings& settings_;
  NatPortBlocks blocks_;
  // Each replica has its own secret, since only the chosen port affects later packets.
  KeyHasher random_hasher_;
  // The same on every replica, so that a traced address still applies after a move.
  KeyHasher address_hasher_;
  uint64_t draw_count_ = 0;
  uint64_t batch_count_ = 0;
  NatOpenPorts open_ports_;
  NatPortClaim claim_;
};

}  // namespace zinnia
