#pragma once

#include <map>
#include <optional>

#include "function/nat/nat_open_ports.h"
#include "state/table.h"

namespace zinnia {

// The used ports of one block. A block without any has no entry.
struct [[gnu::packed]] NatPortBlock {
  PortBitmap used_bits;
  uint32_t used_count;
};
// The key is the block's first endpoint.
using NatPortBlocks = Table<NatEndpoint, NatPortBlock>;

// Keeps the claim of a NAT's primary: the open ports, and the *closed* ports that are still in use.
// A scan finds those after each reset of the open ports. While the claim exceeds the first tier,
// resets repeat, so that it shrinks after a peak.
class NatPortClaim {
 public:
  NatPortClaim(uint64_t function_id, const NatSettings& settings, const NatPortBlocks& blocks,
               NatOpenPorts& open_ports)
      : function_id_(function_id), settings_(settings), blocks_(blocks), open_ports_(open_ports) {}

  // Discards the claim, since another primary or shard may have added mappings.
  void use_ledger(const PortLedger& ledger);
  void discard_claim() { use_ledger(*ledger_); }
  // Precedes each batch.
  void update_open_ports(Time clock) {
    if (open_ports_.is_outdated(clock)) [[unlikely]] {
      start_scan(clock);
    }
  }
  // Follows NatOpenPorts::open_tier().
  void handle_new_tier() { next_step_ = is_scanning_ ? next_step_ : Time::min(); }

  Time get_next_step() const { return next_step_; }
  void run_step(Time clock);
  const proto::PortClaim* find_claim() const { return claim_ ? &*claim_ : nullptr; }

  void list_hot_memory(WorkingSet& set) const { set.add_object(next_step_); }

 private:
  // By the first port of the block.
  using BitmapsByBlock = std::map<uint16_t, PortBitmap>;

  void start_scan(Time clock);
  void add_closed_ports(const NatPortBlocks::Entry& block);
  // Moves the first list of `closed_bitmaps_` to `closed_ports_`.
  void convert_first_list();
  void publish_claim();

  const uint64_t function_id_;
  const NatSettings& settings_;
  const NatPortBlocks& blocks_;
  NatOpenPorts& open_ports_;
  Time next_step_ = Time::min();
  const PortLedger* ledger_ = nullptr;
  bool is_scanning_ = false;
  Time scan_start_{};
  Slot cursor_ = kNoSlot;
  // By the index of the list.
  std::map<uint32_t, BitmapsByBlock> closed_bitmaps_;
  // The result of the scan. Its addresses cover those that have left the pool.
  proto::PortClaim closed_ports_;
  std::optional<proto::PortClaim> claim_;
};

}  // namespace zinnia
