#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <span>

#include "shard/sibling_record.h"
#include "state/table.h"

namespace zinnia {

// Numbers that each shard of a vswitch publishes to the others, such as its use of a limit. Those
// of the siblings are replicated, so a new primary has them at once.
class SharedValues {
 public:
  // By shard index. The own one is zero.
  using SiblingValues = std::array<uint64_t, kMaxShardCount>;

  SharedValues(StateStore& store, uint32_t shard_index);
  static void open_table(StateStore& store) { SharedValues(store, 0); }

  // The values of a shard without buckets count as zero, because it may end without a last report.
  // `source_index` is the shard from which this one has just gained buckets.
  void set_owners(std::span<const uint8_t> owners, std::optional<uint32_t> source_index);

  // A value that is not published again before the next take_report() becomes zero.
  void start_publishing();
  // The siblings may keep a value that differs from a positive `value` by up to `tolerance`.
  void publish_value(const SharedValueKey& key, uint64_t value, uint64_t tolerance = 0);
  // Declares that a published value changes even without packets or timers.
  void request_update() { needs_update_ = true; }
  bool needs_update() const { return needs_update_; }
  // Returns the record for all siblings, which is empty if it would tell them nothing.
  ByteVector take_report(bool is_complete);

  // Returns false if `record` is malformed.
  bool apply_report(Bytes record);
  SiblingValues get_sibling_values(const SharedValueKey& key) const;
  uint64_t sum_sibling_values(const SharedValueKey& key) const;

  // Publishes `count`, which counts toward `limit`, and returns the sum of the siblings' counts.
  // Far below the limit, few changes are reported.
  uint64_t share_count(const SharedValueKey& key, uint64_t count, uint64_t limit);

 private:
  struct Row {
    std::array<uint8_t, sizeof(SiblingValues)> value_bytes;
    uint32_t reserved;
  };
  struct OwnValue {
    uint64_t current = 0;
    uint64_t tolerance = 0;
    uint64_t reported = 0;
  };

  struct OwnCount {
    uint64_t latest = 0;
    // By how much the buckets from `source_index_` have raised it.
    std::optional<uint64_t> gain;
  };

  SiblingValues get_stored_values(const SharedValueKey& key) const;
  void write_sibling_value(const SharedValueKey& key, uint32_t shard_index, uint64_t value);

  Table<SharedValueKey, Row> rows_;
  uint32_t shard_index_;
  std::map<SharedValueKey, OwnValue> own_values_;
  bool needs_update_ = false;
  // By shard index. The last bit stands for unused buckets.
  std::bitset<kMaxShardCount + 1> has_buckets_;
  // Until its next report, that shard's counts include the entries that this one has gained.
  std::optional<uint32_t> source_index_;
  // Its values at the cut-over. Only a primary reads the next report, but on every replica a stored
  // value that differs shows that it has arrived.
  std::map<SharedValueKey, uint64_t> source_values_;
  std::map<SharedValueKey, OwnCount> own_counts_;
};

// Divides a rate between shards by max-min fairness: each may use what the others do not demand,
// and at least an equal part.
class SharedRate {
 public:
  // Call for admitted and refused use alike.
  void count_demand(uint64_t amount) { new_demand_ += amount; }
  // Publishes the demand, and returns this shard's part of `rate`, which is per second. One use has
  // about `typical_amount`.
  double share_rate(SharedValues& values, const SharedValueKey& key, double rate,
                    double typical_amount, Time clock);

 private:
  uint64_t new_demand_ = 0;
  // A moving average, as a fraction of the rate.
  double demand_ = 0;
  Time update_time_{};
};

}  // namespace zinnia
