#include "function/sharding/shared_values.h"

#include <cmath>
#include <numeric>

#include "function/reassembler.h"

namespace zinnia {
namespace {

// A demand is published in these parts of the rate.
constexpr double kDemandUnitCount = 4096;
constexpr uint64_t kDemandTolerance = 16;
// It is averaged over the time in which the rate admits this many uses, within bounds.
constexpr double kAveragedUseCount = 32;
constexpr double kMinAveragingSeconds = 0.1;
constexpr double kMaxAveragingSeconds = 10;
// Bounds the time for which a past overload keeps a share.
constexpr double kMaxDemand = 2;

}  // namespace

SharedValues::SharedValues(StateStore& store, uint32_t shard_index)
    : rows_(store, {Reassembler::kTableOwnerId, kFirstAuxiliaryTableIndex + 2}),
      shard_index_(shard_index) {}

void SharedValues::set_owners(std::span<const uint8_t> owners,
                              std::optional<uint32_t> source_index) {
  has_buckets_.reset();
  for (const uint8_t owner : owners) {
    has_buckets_.set(std::min<uint32_t>(owner, kMaxShardCount));
  }
  source_index_ = source_index;
  source_values_.clear();
  for (Slot cursor = source_index ? 0 : kNoSlot; cursor != kNoSlot;) {
    cursor = rows_.scan_entries(cursor, rows_.get_entry_count() + 1, [&](const auto& entry) {
      source_values_[entry.key] = get_stored_values(entry.key)[source_index.value_or(0)];
    });
  }
  for (auto& [key, count] : own_counts_) {
    count.gain.reset();
  }
}

void SharedValues::start_publishing() {
  needs_update_ = false;
  for (auto& [key, own] : own_values_) {
    own.current = 0;
  }
}

void SharedValues::publish_value(const SharedValueKey& key, uint64_t value, uint64_t tolerance) {
  if (value != 0) {
    OwnValue& own = own_values_[key];
    own.current = value;
    own.tolerance = tolerance;
  }
}

ByteVector SharedValues::take_report(bool is_complete) {
  ByteVector record;
  append_object(record, SiblingReportHeader{.shard_index = static_cast<uint8_t>(shard_index_),
                                            .is_complete = static_cast<uint8_t>(is_complete)});
  for (auto& [key, own] : own_values_) {
    const auto [low, high] = std::minmax(own.current, own.reported);
    if (is_complete || high - low > (own.current == 0 ? 0 : own.tolerance)) {
      append_object(record, SiblingReportEntry{key, own.current});
      own.reported = own.current;
    }
  }
  std::erase_if(own_values_, [](const auto& entry) { return entry.second.current == 0; });
  if (!is_complete && record.size() == sizeof(SiblingReportHeader)) {
    record.clear();
  }
  return record;
}

bool SharedValues::apply_report(Bytes record) {
  ByteReader reader(record);
  const auto header = reader.read_object<SiblingReportHeader>();
  if (reader.has_failed() || header.shard_index >= kMaxShardCount ||
      header.shard_index == shard_index_ ||
      reader.get_remaining().size() % sizeof(SiblingReportEntry) != 0) {
    return false;
  }
  if (source_index_ == header.shard_index) {
    source_index_.reset();
  }
  std::map<SharedValueKey, uint64_t> changes;
  for (Slot cursor = header.is_complete != 0 ? 0 : kNoSlot; cursor != kNoSlot;) {
    cursor = rows_.scan_entries(cursor, rows_.get_entry_count() + 1,
                                [&](const auto& entry) { changes[entry.key] = 0; });
  }
  while (!reader.is_empty()) {
    const auto entry = reader.read_object<SiblingReportEntry>();
    changes[entry.key] = entry.value;
  }
  for (const auto& [key, value] : changes) {
    write_sibling_value(key, header.shard_index, value);
  }
  return true;
}

void SharedValues::write_sibling_value(const SharedValueKey& key, uint32_t shard_index,
                                       uint64_t value) {
  SiblingValues values = get_stored_values(key);
  if (std::exchange(values[shard_index], value) == value) {
    return;
  }
  const auto row = rows_.find_stored_entry(key);
  if (values == SiblingValues{}) {
    rows_.erase_entry(row);
  } else {
    rows_.write_entry(row, key, {std::bit_cast<decltype(Row::value_bytes)>(values), 0},
                      kNoDeadline);
  }
}

SharedValues::SiblingValues SharedValues::get_sibling_values(const SharedValueKey& key) const {
  SiblingValues values = get_stored_values(key);
  for (uint32_t index = 0; index < kMaxShardCount; ++index) {
    values[index] = has_buckets_[index] ? values[index] : 0;
  }
  return values;
}

SharedValues::SiblingValues SharedValues::get_stored_values(const SharedValueKey& key) const {
  const auto row = rows_.find_stored_entry(key);
  return row ? std::bit_cast<SiblingValues>(row->value.value_bytes) : SiblingValues{};
}

uint64_t SharedValues::sum_sibling_values(const SharedValueKey& key) const {
  const SiblingValues values = get_sibling_values(key);
  return std::reduce(values.begin(), values.end());
}

uint64_t SharedValues::share_count(const SharedValueKey& key, uint64_t count, uint64_t limit) {
  OwnCount& own = own_counts_[key];
  own.gain = own.gain.value_or(count - std::min(count, own.latest));
  own.latest = count;
  uint64_t sibling_count = sum_sibling_values(key);
  // Both this shard and the source's last report count these.
  uint64_t duplicate_count = 0;
  if (source_index_.has_value() && source_values_[key] == get_stored_values(key)[*source_index_]) {
    duplicate_count = std::min({*own.gain, count, source_values_[key]});
    sibling_count -= has_buckets_[*source_index_] ? duplicate_count : 0;
  }
  // The unreported changes of all shards together stay below half of the remainder.
  publish_value(key, count - duplicate_count,
                (limit - std::min(limit, count + sibling_count)) / 2 / kMaxShardCount);
  return sibling_count;
}

double SharedRate::share_rate(SharedValues& values, const SharedValueKey& key, double rate,
                              double typical_amount, Time clock) {
  const double averaging_seconds = std::clamp(kAveragedUseCount * typical_amount / rate,
                                              kMinAveragingSeconds, kMaxAveragingSeconds);
  const std::chrono::duration<double> elapsed =
      std::max(clock - std::exchange(update_time_, clock), 1ns);
  const double sample = static_cast<double>(std::exchange(new_demand_, 0)) / rate / elapsed.count();
  const double weight = -std::expm1(-elapsed.count() / averaging_seconds);
  demand_ = std::min(kMaxDemand, std::lerp(demand_, sample, weight));
  const auto demand_units = static_cast<uint64_t>(std::min(demand_, 1.0) * kDemandUnitCount);
  values.publish_value(key, demand_units, kDemandTolerance);
  if (demand_units != 0) {
    values.request_update();
  }
  SharedValues::SiblingValues demands = values.get_sibling_values(key);
  std::ranges::sort(demands);
  double remaining_units = kDemandUnitCount;
  // The first is this shard's zero. It competes with an unlimited demand.
  for (uint32_t index = 1; index < kMaxShardCount; ++index) {
    remaining_units -= std::min(static_cast<double>(demands[index]),
                                remaining_units / (kMaxShardCount - index + 1));
  }
  return rate * remaining_units / kDemandUnitCount;
}

}  // namespace zinnia
