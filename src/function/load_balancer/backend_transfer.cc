// The records of a BackendPool in a bucket transfer.
#include <algorithm>

#include "function/load_balancer/backend_pool.h"

namespace zinnia {
namespace {

constexpr size_t kRecordsPerResidueStep = 256;

}  // namespace

void BackendPool::append_check_time(const Records::Entry& entry, ByteVector& output) const {
  if (const auto sent = sent_checks_.find(entry.key);
      sent != sent_checks_.end() && sent->second.round == entry.value.check_round) {
    append_object(output, sent->second.clock.count());
  }
}

void BackendPool::import_record(const Records::Entry& entry, Bytes context,
                                const ImportTime& time) {
  synchronize_records(time.clock);
  const BackendRecord& source = entry.value;
  const Records::Reference record = records_.find_stored_entry(entry.key);
  BackendRecord value = record ? record->value : source;
  const Tick drain_deadline = time.shift_deadline(source.drain_deadline);
  if (!record) {
    // The backend was removed before this shard had any of its flows.
    value.packet_count = 0;
    value.byte_count = 0;
    value.is_removed = 1;
    value.drain_deadline = drain_deadline;
    value.is_awaiting_reply = 0;
  } else if (value.drain_deadline != kNoDeadline) {
    value.drain_deadline = std::min(value.drain_deadline, drain_deadline);
  }
  // The source keeps a removed backend only while it or a sibling has had flows.
  value.has_imported_flows |= source.has_had_flows() || source.is_removed != 0 ? 1 : 0;
  // The bucket of the service's address may be among the transferred ones, and with it the reply to
  // the pending check.
  if (const ServiceSettings* service = find_settings(value);
      service != nullptr && service->health_check && !sends_checks(*service)) {
    value.health = source.health;
    value.streak = source.streak;
    value.has_failed_last_check = source.has_failed_last_check;
    value.is_check_pending = source.is_check_pending;
    value.check_round = source.check_round;
    const Duration interval = service->health_check->interval;
    if (source.is_check_pending != 0 || context.size() == sizeof(int64_t)) {
      sent_checks_[entry.key] = {source.check_round,
                                 context.size() == sizeof(int64_t)
                                     ? time.shift_past_time(Time(load<int64_t>(context.data())))
                                     : time.clock};
    } else if (source.check_round == get_check_round(time.clock - time.offset, interval)) {
      value.check_round = get_check_round(time.clock, interval);
    }
  }
  if (!record || !std::ranges::equal(view_object(value), view_object(record->value))) {
    records_.write_entry(record, entry.key, value, kNoDeadline);
    next_check_ = time.clock;
  }
}

void BackendPool::update_records_after_cut_over() {
  for (const uint64_t id : find_records([](const auto&) { return true; })) {
    const Records::Reference record = records_.find_stored_entry(id);
    BackendRecord value = record->value;
    value.needs_sweep = value.has_ended_flows;
    // The reply may now reach another shard.
    value.is_awaiting_reply = 0;
    write_record(record, value);
  }
}

Slot BackendPool::take_counters(Slot cursor, TableOwner::ResidueSink emit) {
  std::vector<Records::Entry> entries;
  const Slot next = records_.scan_entries(cursor, kRecordsPerResidueStep,
                                          [&](const auto& entry) { entries.push_back(entry); });
  for (Records::Entry& entry : entries) {
    emit(view_object(entry));
    entry.value.packet_count = 0;
    entry.value.byte_count = 0;
    write_record(records_.find_stored_entry(entry.key), entry.value);
  }
  return next;
}

void BackendPool::add_counters(Bytes residue) {
  const auto entry = ByteReader(residue).read_object<Records::Entry>();
  if (const Records::Reference record = records_.find_stored_entry(entry.key)) {
    BackendRecord value = record->value;
    value.packet_count += entry.value.packet_count;
    value.byte_count += entry.value.byte_count;
    write_record(record, value);
  }
}

}  // namespace zinnia
