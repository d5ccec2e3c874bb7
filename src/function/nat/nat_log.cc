#include "function/nat/nat_log.h"

#include <algorithm>
#include <ranges>

#include "function/common/protocol_names.h"
#include "packet/ip_address.h"

namespace zinnia {

void NatLog::append_record(Event event, NatEndpoint inside, NatEndpoint outside, Time clock,
                           uint32_t capacity) {
  const auto range_entry = range_.find_stored_entry(0);
  Range range = range_entry ? range_entry->value : Range{};
  const uint64_t page_number = range.end_position / kRecordsPerPage;
  const auto page_entry = pages_.find_stored_entry(page_number);
  Page page = page_entry ? page_entry->value : Page{};
  page.records[range.end_position % kRecordsPerPage] = {
      std::bit_cast<uint64_t>(inside), std::bit_cast<uint64_t>(outside), clock.count(), event};
  pages_.write_entry(page_entry, page_number, page, kNoDeadline);
  range.end_position += 1;
  // One page per record is enough to shrink the log after `capacity` was lowered.
  const uint32_t max_count = page_entry ? capacity : std::min(capacity, growth_limit_);
  if ((range.first_page + 1) * kRecordsPerPage + max_count <= range.end_position) {
    if (const auto oldest = pages_.find_stored_entry(uint64_t{range.first_page})) {
      pages_.erase_entry(oldest);
    }
    range.first_page += 1;
  }
  range_.write_entry(range_entry, 0, range, kNoDeadline);
}

void NatLog::read_records(uint64_t first_sequence, size_t limit, Time clock,
                          proto::MappingLogPage& page, Time end_clock) const {
  const auto range_entry = range_.find_stored_entry(0);
  Range range = range_entry ? range_entry->value : Range{};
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
    record.set_age_s(std::chrono::duration<double>(clock - Time(int64_t{stored.clock_ns})).count());
    record.set_protocol(get_protocol_name(inside.get_protocol()));
    record.set_inside_address(format_ip_address(inside.get_address_bytes()));
    record.set_inside_port(inside.get_port());
    record.set_outside_address(format_ip_address(outside.get_address_bytes()));
    record.set_outside_port(outside.get_port());
  }
}

}  // namespace zinnia
