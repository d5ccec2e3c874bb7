#pragma once

#include <functional>

#include "function/packet_batch.h"
#include "function/sharding/shard.h"
#include "function/sharding/table_owner.h"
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

  // In a shard, each bucket has its own part of the counters. `is_shared_source` selects the source
  // addresses that several buckets use, whose identifications the shards divide instead.
  using SourceFilter = std::function<bool(uint32_t source)>;
  void use_shard(const Shard* shard, SourceFilter is_shared_source = nullptr) {
    shard_ = shard;
    is_shared_source_ = std::move(is_shared_source);
  }
  EntryScope get_entry_scope(const uint8_t* entry) const;

  // Call this for an IPv4 packet after the translation of its addresses. The address at
  // `steering_end` determines its bucket.
  void update_packet(PacketBatch& batch, const Packet& packet, PacketEnd steering_end) {
    // The frame's size is the cheaper test, and decides for small packets.
    if (packet.max_fragment_size != 0 ||
        (packet.view.get_frame().size() > kMaxUnchangedSize &&
         get_ip_packet_size(packet.view) > kMaxUnchangedSize && can_router_fragment(packet.view))) {
      batch.report_edit(packet);
      replace_identification(packet.view, steering_end, batch.get_clock());
    }
  }

 private:
  struct [[gnu::packed]] Counter {
    // Selects the permutation that makes the next value unpredictable.
    uint64_t secret;
    uint32_t datagram_count;
  };

  void replace_identification(const PacketView& view, PacketEnd steering_end, Time clock);

  Table<uint64_t, Counter> counters_;
  const Shard* shard_ = nullptr;
  SourceFilter is_shared_source_;
};

}  // namespace zinnia
