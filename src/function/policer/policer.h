#pragma once

#include <array>
#include <optional>

#include "function/common/settings.h"
#include "function/function.h"
#include "state/batch_lookup.h"

namespace zinnia {

std::optional<FunctionError> validate_policer(const proto::PolicerSpec& spec);

// Drops the packets that exceed a packet rate or a bit rate. The buckets are replicated, so a move
// or a failover grants no extra burst.
class Policer final : public Function {
 public:
  Policer(StateStore& store, uint64_t id) : buckets_(store, {id, 0}) {}

  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  bool edits_frames() const override { return false; }
  void process_batch(PacketBatch& batch) override;
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  // Usage is counted in billionths of a packet or a bit, so a rate per second drains a whole number
  // of units per nanosecond.
  struct Limit {
    uint64_t rate = 0;
    uint64_t burst_units = 0;

    // How long `used_units` must drain until `cost_units` fit.
    Duration compute_wait(uint64_t used_units, uint64_t cost_units) const;
    Duration compute_drain_time(uint64_t used_units) const {
      return compute_wait(used_units, burst_units);
    }
  };
  struct Key {
    // An IPv4 address or the first half of an IPv6 address, or zero for all traffic together.
    uint64_t subscriber;
    // The side and the subscriber's network protocol.
    uint64_t scope;
  };
  // A full bucket needs no entry, so an entry expires once its usage has drained.
  struct [[gnu::packed]] Bucket {
    int64_t updated_ns;
    uint64_t packet_units;
    uint64_t bit_units;
    // See compute_arrival_offset().
    uint32_t arrival_offset_us;
  };

  static Key make_shared_key(Side side) { return {0, static_cast<uint64_t>(side)}; }
  Key make_key(const PacketView& view, Side side) const;
  // `entry` is the result of a lookup of `key`.
  proto::DropReason police_packet(const PacketBatch& batch, const Packet& packet, Key key,
                                  Table<Key, Bucket>::Reference entry);

  Table<Key, Bucket> buckets_;
  // Further subscribers share one bucket.
  uint64_t max_bucket_count_ = 0;
  // Indexed by Side.
  std::array<Limit, 2> packet_limits_;
  std::array<Limit, 2> bit_limits_;
  bool is_per_subscriber_ = false;
};

}  // namespace zinnia
