#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "reconciler/state/hashed_ordered_map.h"
#include "reconciler/state/records.h"

namespace zinnia::reconciler {

// Null stands for an absent record.
using RecordPointer = std::shared_ptr<const proto::StoreRecord>;

struct RecordChange {
  std::string key;
  RecordPointer before;
  RecordPointer after;
};

// A multimap from `Key` to a sorted set. Ordered containers keep the core deterministic.
template <typename Key, typename Value>
class Index {
 public:
  void update(const Key& key, const Value& value, bool present) {
    std::set<Value>& values = entries_[key];
    if (present) {
      values.insert(value);
    } else if (values.erase(value); values.empty()) {
      entries_.erase(key);
    }
  }
  const std::set<Value>& get_values(const Key& key) const {
    static const std::set<Value> empty;
    const std::set<Value>* values = find_value(entries_, key);
    return values != nullptr ? *values : empty;
  }
  const std::map<Key, std::set<Value>>& get_entries() const { return entries_; }

 private:
  std::map<Key, std::set<Value>> entries_;
};

struct StoreIndexes {
  // Every member that a placement names.
  Index<IncarnationId, EndpointId> vswitches_by_incarnation;
  Index<uint64_t, EndpointId> vswitches_by_address;
  SliceSize total_slice_size;
  // The slices with a contract.
  std::set<std::string> contract_slice_names;
  std::set<SliceId> contract_slice_ids;
  size_t vswitch_count = 0;
  size_t confirmed_vswitch_count = 0;
  // Standbys included.
  Index<std::string, EndpointId> attachments_by_gateway;
  Index<std::string, EndpointId> attachments_by_active_gateway;
  // See list_claim_index_keys().
  Index<std::string, EndpointId> attachments_by_claim_key;
  // The same for the key of each ReservationRecord, with the index of the entry.
  Index<std::string, std::pair<std::string, int>> reservations_by_claim_key;
  Index<std::string, std::string> reservations_by_slice;
  std::set<EndpointId> movable_attachment_ids;
  Index<std::string, std::string> gateways_by_site;
  // Without gateways.
  Index<std::string, std::string> switches_by_site;
  // The sum of the hashes of all gateways' names.
  uint64_t gateway_name_hash = 0;
  // The site and name of each switch, gateways included.
  Index<uint64_t, std::pair<std::string, std::string>> sites_by_address;
  Index<uint64_t, std::string> operation_keys_by_id;
  std::set<uint64_t> running_planned_operation_ids;
  // The unfinished operations whose committed moves may still be reversed.
  std::set<uint64_t> reversible_operation_ids;
  // Creation time and ID of each move, and the IDs of the unfinished ones.
  Index<uint64_t, std::pair<double, uint64_t>> moves_by_operation;
  Index<uint64_t, uint64_t> active_moves_by_operation;
  size_t move_count = 0;
  // The vswitches that have a pending replica set.
  std::set<EndpointId> moving_vswitch_ids;
  // Creation time and key of each finished operation and finished automatic move.
  std::set<std::pair<double, std::string>> history;
  // The sequence number and key of each receipt.
  Index<bool, std::pair<uint64_t, std::string>> receipts_by_retry;
};

// This replica's copy of the store. It runs ahead of the watch by the replica's own transactions.
class StoreCache {
 public:
  explicit StoreCache(uint32_t generation = 0, uint32_t lossless_rebuild_count = 0,
                      int64_t former_revision = 0)
      : generation_(generation),
        lossless_rebuild_count_(lossless_rebuild_count),
        former_revision_(former_revision) {}

  // Stores `record` unless the cache holds `key` at `revision` or later. Returns whether it did.
  bool update_record(const std::string& key, RecordPointer record, int64_t revision);
  // Declares that the watch has delivered everything up to `revision`.
  void set_watch_revision(int64_t revision);
  int64_t get_watch_revision() const { return watch_revision_; }
  int64_t get_latest_revision() const { return std::max(watch_revision_, latest_update_revision_); }
  // The last revision of the former generation that the store holds. Zero if unknown.
  int64_t get_former_revision() const { return former_revision_; }
  uint32_t get_generation() const { return generation_; }
  // The generation of the last restore or lossy rebuild; zero if there was none.
  uint32_t get_first_generation() const {
    return generation_ - std::min(generation_, lossless_rebuild_count_);
  }
  // Whether an ID, epoch or version is not from an earlier generation.
  bool is_current(uint64_t value) const { return value >> 32 >= generation_; }
  // Whether only rebuilds that lose no write have followed the generation of `value`.
  bool is_lossless_since(uint64_t value) const {
    return (value >> 32) + lossless_rebuild_count_ >= generation_;
  }
  // Returns the next ID, epoch or version after `value`, prefixed with the store's generation.
  uint64_t get_successor(uint64_t value) const;

  // Returns the next link generation. A restored `value` may be below one that switches have used.
  uint32_t get_next_link_generation(uint32_t value) const {
    return std::max(value, generation_) + 1;
  }

  // Zero if `key` is absent.
  int64_t get_mod_revision(const std::string& key) const;
  RecordPointer find_record(const std::string& key) const;
  std::vector<const proto::StoreRecord*> list_records(std::string_view prefix) const;
  // Returns the first record of `prefix` after `key`, or null, and advances `key` to it.
  RecordPointer find_next_record(std::string_view prefix, std::string& key) const;
  const StoreIndexes& get_indexes() const { return indexes_; }
  // The number of records that were looked up or listed. See TurnBudget.
  uint64_t get_read_count() const { return read_count_; }
  // Counts a copy of `byte_count` encoded bytes of a record as the reads that take as long.
  void count_copy(size_t byte_count) const { read_count_ += byte_count / 64; }

  // Each returns null if the record is absent. Pointers are valid until the next update.
  const proto::SwitchRecord* find_switch(const std::string& name) const;
  const proto::SliceRecord* find_slice(const std::string& name) const;
  const proto::VSwitchRecord* find_vswitch(EndpointId id) const;
  const proto::AttachmentRecord* find_attachment(EndpointId id) const;
  const proto::OperationRecord* find_operation(uint64_t id) const;
  const proto::MoveRecord* find_move(uint64_t id) const;

  // Empty if absent.
  const proto::FleetRecord& get_fleet() const;
  const proto::MetaRecord& get_meta() const;
  // Below kMinFeatureLevel only in a store that OldStoreUpgrade has yet to raise.
  FeatureLevel get_feature_level() const { return feature_level_.value_or(kMinFeatureLevel); }
  // The moves that the store holds of `operation`, oldest first.
  std::vector<uint64_t> list_move_ids(const proto::OperationRecord& operation) const;

  // A slice and its vswitches are written together, so these always exist.
  const proto::SliceRecord& get_slice_of(const proto::VSwitchRecord& vswitch) const;
  const proto::VSwitchConfig& get_config(const proto::VSwitchRecord& vswitch) const;
  // Returns SLICE/VSWITCH.
  std::string get_full_name(const proto::VSwitchRecord& vswitch) const;

 private:
  struct Entry {
    RecordPointer record;
    int64_t revision = 0;
  };

  void update_indexes(const std::string& key, const proto::StoreRecord& record, bool present);

  uint32_t generation_;
  uint32_t lossless_rebuild_count_;
  int64_t former_revision_;
  // Absent in a store without a meta record.
  std::optional<FeatureLevel> feature_level_;
  int64_t watch_revision_ = 0;
  int64_t latest_update_revision_ = 0;
  HashedOrderedMap<Entry> entries_;
  // A deleted key keeps its entry until the watch passes the deletion, so that an earlier event
  // cannot bring the record back.
  std::multimap<int64_t, std::string> tombstones_;
  StoreIndexes indexes_;
  mutable uint64_t read_count_ = 0;
};

// Whether the placement was written in the store's present generation.
bool is_confirmed(const StoreCache& store, const proto::Placement& placement);

}  // namespace zinnia::reconciler
