#include "function/program/program_clock.h"

namespace zinnia {
namespace {

// As on a host that has run for a while, a zeroed time in a new entry is long ago.
constexpr Duration kInitialUptime = 24h;

}  // namespace

Time ProgramClock::read_time(const BatchTime& time, std::optional<Bucket> bucket) {
  const uint64_t key = bucket.value_or(kMaxBucketCount);
  const auto entry = entries_.find_stored_entry(key);
  Value value = entry ? entry->value : Value{static_cast<uint64_t>(kInitialUptime.count())};
  const uint64_t arrival_ns =
      std::max(std::min(time.arrival.latest, time.clock), Time{}).count() + value.offset_ns;
  if (arrival_ns > value.latest_ns) {
    value.latest_ns = arrival_ns;
    entries_.write_entry(entry, key, value, kNoDeadline);
  }
  return Time(uint64_t{value.latest_ns});
}

EntryScope ProgramClock::get_entry_scope(const uint8_t* entry) {
  const auto key = load<uint64_t>(entry);
  return key < kMaxBucketCount ? EntryScope{static_cast<uint16_t>(key)} : kShardScope;
}

void ProgramClock::import_entry(uint8_t* entry, const ImportTime& time) {
  uint8_t* offset = entry + sizeof(uint64_t);
  store(offset, load<uint64_t>(offset) - time.offset.count());
}

}  // namespace zinnia
