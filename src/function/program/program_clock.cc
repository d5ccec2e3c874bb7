#include "function/program/program_clock.h"

namespace zinnia {
namespace {

// As on a host that has run for a while, a zeroed time in a new entry is long ago.
constexpr Duration kInitialUptime = 24h;

}  // namespace

Time ProgramClock::read_time(const BatchTime& time, std::optional<Bucket> bucket) {
  const auto latest = entries_.find_stored_entry(kLatestTimeKey);
  uint64_t result = std::max(std::min(time.arrival.latest, time.clock), Time{}).count();
  if (latest && latest->value.nanoseconds >= result) {
    result = latest->value.nanoseconds;
  } else {
    entries_.write_entry(latest, kLatestTimeKey, {result, 0}, kNoDeadline);
  }
  if (bucket.has_value()) {
    if (const auto offset = entries_.find_stored_entry(*bucket)) {
      result += offset->value.nanoseconds;
    } else {
      entries_.write_entry(offset, *bucket, {}, kNoDeadline);
    }
  }
  return Time(result + kInitialUptime.count());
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
