#include "function/nat/nat_log.h"

#include <algorithm>
#include <ranges>

#include "function/common/protocol_names.h"
#include "packet/ip_address.h"

namespace zinnia {
namespace {

constexpr uint64_t kTakenKey = 1;
constexpr uint64_t kRecordsPerResidueStep = 512;

}  // namespace

NatLog::Range NatLog::get_range(uint64_t key) const {
  const auto entry = range_.find_stored_entry(key);
  return entry ? entry->value : Range{};
}

void NatLog::append_record(Event event, NatEndpoint inside, NatEndpoint outside, Time clock,
                           uint32_t capacity) {
  write_record(
      {std::bit_cast<uint64_t>(inside), std::bit_cast<uint64_t>(outside), clock.count(), event},
      capacity);
}

void NatLog::write_record(const Record& record, uint32_t capacity) {
  const auto range_entry = range_.find_stored_entry(0);
  Range range = range_entry ? range_entry->value : Range{};
  const uint64_t page_number = range.end_position / kRecordsPerPage;
  const auto page_entry = pages_.find_stored_entry(page_number);
  Page page = page_entry ? page_entry->value : Page{};
  page.records[range.end_position % kRecordsPerPage] = record;
  pages_.write_entry(page_entry, page_number, page, kNoDeadline);
  range.end_position += 1;
  // One page per record is enough to shrink the log after `capacity` was lowered.
  const uint64_t merged_count = origins_.get_entry_count();
  uint64_t max_count = capacity + std::min(merged_count, uint64_t{capacity} * (kMaxShardCount - 1));
  if (!page_entry || merged_count != 0) {
    // An Origin takes at most the memory of two records.
    max_count = std::min(max_count,
                         growth_limit_ - std::min<uint64_t>(2 * merged_count, growth_limit_ - 1));
  }
  if ((range.first_page + 1) * kRecordsPerPage + max_count <= range.end_position) {
    erase_first_page(range);
  }
  range_.write_entry(range_entry, 0, range, kNoDeadline);
}

void NatLog::erase_first_page(Range& range) {
  if (const auto oldest = pages_.find_stored_entry(uint64_t{range.first_page})) {
    pages_.erase_entry(oldest);
  }
  for (uint64_t index = 0; index < kRecordsPerPage && origins_.get_entry_count() != 0; ++index) {
    if (const auto origin =
            origins_.find_stored_entry(range.first_page * kRecordsPerPage + index)) {
      origins_.erase_entry(origin);
    }
  }
  range.first_page += 1;
}

bool NatLog::take_records(uint32_t shard_index, TableOwner::ResidueSink emit) {
  const Range range = get_range();
  const uint64_t begin =
      std::max(range.first_page * kRecordsPerPage, uint64_t{get_range(kTakenKey).end_position});
  const uint64_t end = std::min(begin + kRecordsPerResidueStep, uint64_t{range.end_position});
  for (uint64_t position = begin; position < end; ++position) {
    if (const auto page = pages_.find_stored_entry(position / kRecordsPerPage)) {
      const Record record = page->value.records[position % kRecordsPerPage];
      const auto origin = origins_.find_stored_entry(position);
      emit(view_object(MergedRecord{
          record, origin ? origin->value : Origin{record.clock_ns, position + 1, shard_index}}));
    }
  }
  range_.write_entry(range_.find_stored_entry(kTakenKey), kTakenKey, {.end_position = end},
                     kNoDeadline);
  return end == range.end_position;
}

void NatLog::import_record(Bytes residue, const ImportTime& time, uint32_t capacity) {
  if (residue.size() != sizeof(MergedRecord)) {
    return;
  }
  auto [record, origin] = load<MergedRecord>(residue.data());
  record.clock_ns = time.clock.count();
  origin.event_clock_ns = time.shift_past_time(Time(int64_t{origin.event_clock_ns})).count();
  // First, so that write_record() counts it.
  const uint64_t position = get_range().end_position;
  origins_.write_entry(origins_.find_stored_entry(position), position, origin, kNoDeadline);
  write_record(record, capacity);
}

void NatLog::read_records(uint64_t first_sequence, size_t limit, Time clock,
                          proto::MappingLogPage& page, Time end_clock) const {
  Range range = get_range();
  const auto positions =
      std::views::iota(range.first_page * kRecordsPerPage, uint64_t{range.end_position});
  range.end_position -=
      positions.end() - std::ranges::partition_point(positions, [&](uint64_t position) {
        const auto entry = pages_.find_stored_entry(position / kRecordsPerPage);
        return !entry ||
               entry->value.records[position % kRecordsPerPage].clock_ns < end_clock.count();
      });
  page.set_oldest_sequence(range.first_page * kRecordsPerPage + 1);
  page.set_end_sequence(range.end_position + 1);
  const uint64_t begin = std::max(first_sequence, page.oldest_sequence()) - 1;
  for (uint64_t position = begin; position < range.end_position && position - begin < limit;
       ++position) {
    const auto entry = pages_.find_stored_entry(position / kRecordsPerPage);
    if (!entry) {
      break;
    }
    const Record stored = entry->value.records[position % kRecordsPerPage];
    const auto inside = std::bit_cast<NatEndpoint>(uint64_t{stored.inside_bits});
    const auto outside = std::bit_cast<NatEndpoint>(uint64_t{stored.outside_bits});
    proto::MappingRecord& record = *page.add_records();
    record.set_sequence(position + 1);
    record.set_event(stored.event == Event::kCreated ? "created" : "released");
    Time event_clock(int64_t{stored.clock_ns});
    if (const auto origin = origins_.find_stored_entry(position)) {
      event_clock = Time(int64_t{origin->value.event_clock_ns});
      record.set_former_shard_index(origin->value.shard_index);
      record.set_former_sequence(origin->value.sequence);
    }
    record.set_age_s(std::chrono::duration<double>(clock - event_clock).count());
    record.set_protocol(get_protocol_name(inside.get_protocol()));
    record.set_vlan_id(inside.get_vlan_id());
    record.set_inside_address(format_ip_address(inside.get_address_bytes()));
    record.set_inside_port(inside.get_port());
    record.set_outside_address(format_ip_address(outside.get_address_bytes()));
    record.set_outside_port(outside.get_port());
  }
}

}  // namespace zinnia
