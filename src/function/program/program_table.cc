#include "function/program/program_table.h"

#include <fmt/format.h>

#include "bpf/record_text.h"

namespace zinnia {
namespace {

constexpr size_t kCounterEntriesPerStep = 64;

size_t round_up_to_word(size_t size) { return (size + 7) / 8 * 8; }

}  // namespace

ProgramTable::ProgramTable(StateStore& store, uint64_t id, const ProgramTableSettings& settings)
    : id_(id),
      settings_(settings),
      key_size_(settings.declaration.key().size()),
      value_size_(settings.declaration.value().size()),
      max_entry_count_(settings.declaration.max_entries()),
      is_array_(bpf::is_array(settings.declaration)) {
  if (settings.constant_table) {
    return;
  }
  has_buckets_ = settings.shard_key != proto::ProgramSpec::SHARD_KEY_UNSPECIFIED;
  const size_t key_size = round_up_to_word(key_size_ + (has_buckets_ ? 1 : 0));
  const size_t entry_size = key_size + round_up_to_word(settings.value_capacity + sizeof(Tick));
  storage_ = &store.open_table({id, 0}, key_size, entry_size);
  // A controller gives a table with other sizes another ID.
  ZINNIA_CHECK(storage_->get_key_size() == key_size && storage_->get_entry_size() == entry_size);
}

IdleTimeouts ProgramTable::list_timeouts() const {
  return storage_ == nullptr || settings_.idle_timeout == Duration{}
             ? IdleTimeouts()
             : IdleTimeouts{{0, settings_.idle_timeout}};
}

Slot ProgramTable::take_unsharded_state(Slot cursor, ResidueSink emit) {
  if (!has_counters()) {
    return kNoSlot;
  }
  std::vector<uint64_t> keys;
  cursor = storage_->scan_entries(cursor, kCounterEntriesPerStep, [&](Slot, const uint8_t* entry) {
    emit({entry, storage_->get_entry_size()});
    keys.push_back(load<uint64_t>(entry));
  });
  for (const uint64_t key : keys) {
    storage_->erase_key(view_object(key).data());
  }
  return cursor;
}

void ProgramTable::add_residue(Bytes record, const ImportTime& /*time*/) {
  if (!has_counters() || record.size() != storage_->get_entry_size()) {
    return;
  }
  ByteVector entry(record.begin(), record.end());
  if (const Slot slot = storage_->find_slot(entry.data()); slot != kNoSlot) {
    const Bytes own_value = get_value(storage_->get_storage().slots.get_entry(slot));
    for (const bpf::Layout::Field& field : settings_.declaration.value().fields()) {
      // check_program_sharding() admits only little-endian integers.
      const uint64_t sum =
          bpf::read_integer(field, own_value) + bpf::read_integer(field, get_value(record.data()));
      std::memcpy(&entry[storage_->get_key_size() + field.offset()], &sum, field.size());
    }
  }
  storage_->write_entry(entry.data());
}

bool ProgramTable::describe_entry(uint8_t /*table_index*/, const uint8_t* entry,
                                  proto::Flow& flow) const {
  flow.set_table(settings_.declaration.name());
  flow.set_key(entry, key_size_);
  flow.set_value(get_value(entry).data(), value_size_);
  return true;
}

void ProgramTable::read_statistics(proto::FunctionStatistics& statistics) const {
  if (storage_ == nullptr) {
    return;
  }
  statistics.set_flow_count(statistics.flow_count() +
                            (has_limited_entries() ? storage_->get_own_entry_count() : 0));
  statistics.set_state_bytes(statistics.state_bytes() + storage_->get_storage().get_memory_bytes());
}

void ProgramTable::read_counters(size_t& field_count, proto::FunctionStatistics& statistics) const {
  const auto& fields = settings_.declaration.value().fields();
  if (!has_counters() || fields.empty()) {
    return;
  }
  for (uint64_t index = 0; index < max_entry_count_ && field_count > 0; ++index) {
    const Slot slot = storage_->find_slot(view_object(index).data());
    const Bytes value = get_value(slot == kNoSlot ? kZeroEntry.data()
                                                  : storage_->get_storage().slots.get_entry(slot));
    for (auto field = fields.begin(); field != fields.end() && field_count > 0;
         ++field, --field_count) {
      // An overlay has only the entries that a traced packet has used.
      if (field->format() == bpf::Layout::Field::FORMAT_UNSIGNED &&
          (slot != kNoSlot || !storage_->has_base())) {
        (*statistics.mutable_counters())[fmt::format(
            "{}{}{}{}", settings_.declaration.name(),
            max_entry_count_ == 1 ? "" : fmt::format("[{}]", index),
            field->name().empty() ? "" : ".", field->name())] = bpf::read_integer(*field, value);
      }
    }
  }
}

}  // namespace zinnia
