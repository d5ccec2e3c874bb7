#pragma once

#include <array>
#include <optional>

#include "function/common/idle_history.h"
#include "function/common/settings.h"
#include "function/function.h"
#include "function/sharding/shared_values.h"
#include "state/batch_lookup.h"

namespace zinnia {

std::optional<FunctionError> validate_policer(const proto::PolicerSpec& spec);

// Drops the packets that exceed a packet rate or a bit rate. The buckets are replicated, so a move
// or a failover grants no extra burst.
//
// Merged input is not in order of arrival, but a bucket's time cannot go back. An overtaken packet
// is charged twice instead: to a secondary bucket that is not ahead of it, which limits its burst,
// and to the main bucket's IdleHistory, which limits the rate of all packets together.
class Policer final : public Function {
 public:
  Policer(StateStore& store, uint64_t id)
      : id_(id), buckets_(store, {id, 0}), histories_(store, {id, 1}) {}

  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  void use_shard(Shard* shard) override { is_in_shard_ = shard != nullptr; }
  bool edits_frames() const override { return false; }
  void process_batch(PacketBatch& batch) override;
  void share_values(SharedValues& values, Time clock) override;
  EntryScope get_entry_scope(uint8_t table_index, const uint8_t* entry,
                             const EntrySteering& steering) const override;
  bool import_entry(uint8_t table_index, uint8_t* entry, Bytes context,
                    const ImportTime& time) override;
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  // Usage is counted in billionths of a packet or a bit, so a rate per second drains a whole number
  // of units per nanosecond.
  struct Limit {
    // Less than `total_rate` while other shards use that too.
    uint64_t rate = 0;
    uint64_t burst_units = 0;
    uint64_t total_rate = rate;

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

    // The key of another entry that belongs to this main bucket.
    Key make_related(uint64_t entry_number) const {
      return {subscriber, scope | entry_number << 32};
    }
  };
  // A full bucket needs no entry, so an entry expires once its usage has drained.
  struct [[gnu::packed]] Bucket {
    int64_t updated_ns;
    uint64_t packet_units;
    uint64_t bit_units;
    // Of the last charged frame, which may exceed the burst.
    uint32_t frame_size;
  };
  using Reference = Table<Key, Bucket>::Reference;
  struct History {
    IdleHistory::Encoding encoding;
    uint32_t reserved;
  };
  // Feature level 2 stored a history in `buckets_`. Its next write moves it.
  using Level2History = std::array<Bucket, 2>;

  static Key make_shared_key(Side side) { return {0, static_cast<uint64_t>(side)}; }
  Key make_key(const PacketView& view, Side side) const;
  // `entry` is the result of a lookup of `key`.
  proto::DropReason police_packet(const PacketBatch& batch, const Packet& packet, Key key,
                                  Reference entry);
  // Charges `bucket` at the earliest time within `arrival` at which `packet` conforms. Returns
  // false, and changes nothing, if there is none.
  bool charge_bucket(Bucket& bucket, const PacketBatch& batch, const Packet& packet,
                     const TimeInterval& arrival) const;
  // Removes the usage that only a former, larger burst has allowed.
  void clamp_usage(Bucket& bucket, Side side) const;
  Duration compute_drain_time(const Bucket& bucket, Side side) const;
  // The key of the first secondary bucket of `key` that has not overtaken `arrival`. Without
  // `may_create`, the bucket must exist.
  std::optional<Key> select_secondary_key(const Key& key, const TimeInterval& arrival,
                                          bool may_create) const;
  // A packet that a paused gateway has read late has a range of arrival times. Returns the key of
  // that range's secondary bucket if the main bucket's `updated_time` has overtaken part of it.
  std::optional<Key> select_range_key(const Key& key, const TimeInterval& arrival,
                                      Time updated_time, bool may_create) const;
  IdleHistory read_history(const Key& key) const;
  void write_history(const Key& key, const IdleHistory& history, Tick deadline);

  uint64_t id_;
  Table<Key, Bucket> buckets_;
  // By the key of the main bucket.
  Table<Key, History> histories_;
  // Further subscribers share one bucket. Indexed by BatchTime::may_be_merged.
  std::array<uint64_t, 2> max_bucket_counts_{};
  // Indexed by Side.
  std::array<Limit, 2> packet_limits_;
  std::array<Limit, 2> bit_limits_;
  bool is_per_subscriber_ = false;
  bool is_in_shard_ = false;
  // Indexed by Side.
  std::array<SharedRate, 2> shared_packet_rates_;
  std::array<SharedRate, 2> shared_bit_rates_;
};

}  // namespace zinnia
