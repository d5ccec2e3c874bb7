#pragma once

#include <optional>

#include "function/packet_batch.h"
#include "packet/rewrite.h"
#include "state/table.h"

namespace zinnia {

// Replaces the IPv4 identification of datagrams that leave from an address that many hosts share,
// so that their receiver does not join the fragments of two senders (RFC 6864, section 5.3.1).
//
// Each source, destination and protocol maps to one of kCounterCount replicated counters. A value
// repeats only after 65,536 datagrams of that counter, or kLifetime without any.
class IdentificationAllocator {
 public:
  // A path is unlikely to fragment a smaller packet. Those keep their identification, by which some
  // traceroute programs match ICMP errors to their probes.
  static constexpr size_t kMaxUnchangedSize = 576;
  static constexpr uint32_t kCounterCount = 4096;
  static constexpr Duration kLifetime = 120s;

  // `id` has an auxiliary table index.
  IdentificationAllocator(StateStore& store, TableId id) : counters_(store, id) {}

  // Shards that send from one address divide its identifications. `finder` returns the own shard's
  // index for such a source address.
  using ShardFinder = std::function<std::optional<uint32_t>(uint32_t source)>;
  void set_shard_finder(ShardFinder finder) { find_shard_ = std::move(finder); }

  // Call this for an IPv4 packet after the translation of its addresses.
  void update_packet(PacketBatch& batch, const Packet& packet) {
    // The frame's size is the cheaper test, and decides for small packets.
    if (packet.max_fragment_size != 0 ||
        (packet.view.get_frame().size() > kMaxUnchangedSize &&
         get_ip_packet_size(packet.view) > kMaxUnchangedSize && can_router_fragment(packet.view))) {
      batch.report_edit(packet);
      replace_identification(packet.view, batch.get_clock());
    }
  }

 private:
  struct [[gnu::packed]] Counter {
    // Selects the permutation that makes the next value unpredictable.
    uint64_t secret;
    uint32_t datagram_count;
  };

  void replace_identification(const PacketView& view, Time clock);

  Table<uint64_t, Counter> counters_;
  ShardFinder find_shard_ = [](uint32_t) { return std::nullopt; };
};

}  // namespace zinnia
