// An invocation's helpers for maps, and its commit.
#include <fmt/format.h>

#include <cerrno>

#include "bpf/record_text.h"
#include "function/program/invocation.h"
#include "function/verdict.h"

namespace zinnia {
namespace {

// The flags of bpf_map_update_elem(). BPF_F_LOCK has no effect on one thread.
constexpr uint64_t kUpdateIfAbsent = 1;
constexpr uint64_t kUpdateIfPresent = 2;
constexpr uint64_t kUpdateWithLock = 4;
// For each further prefix length of an LPM trie.
constexpr uint32_t kPrefixProbeCost = 16;
// Half of what the slots of a table can address.
constexpr size_t kMaxProgramTableBytes = size_t{2} << 30;

}  // namespace

std::pair<ProgramTable*, const uint8_t*> Invocation::read_map_arguments(uint64_t handle,
                                                                        uint32_t key_address) {
  const uint64_t index = handle - bpf::kFirstTableHandle;
  const uint64_t mask = bpf::compute_below_mask(index, environment_->tables.size());
  if (mask == 0) [[unlikely]] {
    sandbox_.trap = bpf::Trap::kArgument;
    return {};
  }
  ProgramTable& table = environment_->tables[index & mask];
  return {&table, sandbox_.translate_address(key_address, table.get_key_size(), false)};
}

Transaction::Entry* Invocation::open_entry(ProgramTable& table, const uint8_t* key) {
  if (table.is_array() && load<uint32_t>(key) >= table.get_max_entry_count()) {
    return nullptr;
  }
  if (is_probing_ && table.get_storage()->get_entry_count() >= kMinPrefetchedEntryCount) {
    if (probed_table_ == nullptr || probed_table_ == &table) {
      probed_table_ = &table;
      table.encode_key(key, bucket_, probe_keys_[probe_count_++].data());
    }
    sandbox_.trap = bpf::Trap::kProbed;
    return nullptr;
  }
  Transaction::Entry* entry = transaction_.open_entry(table, key, bucket_, expiry_tick_);
  if (entry == nullptr) [[unlikely]] {
    sandbox_.trap = bpf::Trap::kEntryLimit;
  }
  return entry;
}

void Invocation::add_entry_note(std::string_view action, const ProgramTable& table,
                                const uint8_t* key, const uint8_t* value) {
  const bpf::TableDeclaration& declaration = table.get_settings().declaration;
  add_note(fmt::format(
      "{} {}[{}]: {}", action, declaration.name(),
      bpf::format_record(declaration.key(), {key, table.get_key_size()}),
      value == nullptr ? "absent"
                       : bpf::format_record(declaration.value(), {value, table.get_value_size()})));
}

uint32_t Invocation::look_up_constant(const ProgramTable& table, const uint8_t* key) {
  const ConstantTable& index = *table.get_settings().constant_table;
  if (!sandbox_.charge_budget((index.get_probe_count() - 1) * kPrefixProbeCost)) {
    return 0;
  }
  const uint32_t offset = index.find_value({key, table.get_key_size()});
  const bool is_found = offset != ConstantTable::kNoValue;
  if (records_notes()) [[unlikely]] {
    add_entry_note("read", table, key,
                   is_found ? &environment_->program->table_values[offset] : nullptr);
  }
  return is_found ? bpf::get_region_address(bpf::kSettingsRegion) + offset : 0;
}

int64_t Invocation::look_up_entry(uint64_t handle, uint64_t key_address) {
  const auto [table, key] = read_map_arguments(handle, key_address);
  if (key == nullptr) {
    return 0;
  }
  if (table->get_storage() == nullptr) {
    return look_up_constant(*table, key);
  }
  Transaction::Entry* entry = open_entry(*table, key);
  const bool exists = entry != nullptr && entry->exists;
  if (records_notes()) [[unlikely]] {
    add_entry_note("read", *table, key, exists ? entry->get_value() : nullptr);
  }
  if (!exists) {
    return 0;
  }
  const uint32_t region = bpf::kFirstValueRegion + transaction_.get_index(*entry);
  sandbox_.map_region(region, entry->get_value(), table->get_value_size(), true);
  return bpf::get_region_address(region);
}

proto::DropReason Invocation::admit_entry(ProgramTable& table) {
  int64_t pending_count = 0;
  int64_t pending_flow_count = 0;
  for (const Transaction::Entry& entry : transaction_.get_entries()) {
    const int change = entry.table->is_array() ? 0 : entry.get_count_change();
    pending_count += entry.table == &table ? change : 0;
    pending_flow_count += change;
  }
  RawTable& storage = *table.get_storage();
  const size_t max_count = std::min<size_t>(table.get_max_entry_count(),
                                            kMaxProgramTableBytes / storage.get_entry_size());
  while (std::cmp_greater_equal(static_cast<int64_t>(storage.get_own_entry_count()) + pending_count,
                                max_count)) {
    if (!storage.reclaim_entries()) {
      return proto::DROP_REASON_TABLE_FULL;
    }
  }
  const auto count_flows = [&]() -> size_t {
    return std::max<int64_t>(static_cast<int64_t>(environment_->count_flows()) + pending_flow_count,
                             0);
  };
  // The limiter reclaims only tables with the function's own ID.
  const auto is_at_limit = [&] {
    return environment_->max_flow_count != 0 && count_flows() >= environment_->max_flow_count;
  };
  bool needs_room = is_at_limit();
  for (ProgramTable& other : environment_->tables) {
    while (needs_room && other.get_storage() != nullptr && other.get_storage()->reclaim_entries()) {
      needs_room = is_at_limit();
    }
  }
  return environment_->limiter.admit_flow(count_flows, *batch_);
}

int64_t Invocation::update_entry(uint64_t handle, uint64_t key_address, uint64_t value_address,
                                 uint64_t flags) {
  const auto [table, key] = read_map_arguments(handle, key_address);
  const uint8_t* value =
      key == nullptr ? nullptr
                     : sandbox_.translate_address(value_address, table->get_value_size(), false);
  if (value == nullptr || table->get_storage() == nullptr) {
    return -EPERM;
  }
  const uint64_t condition = flags & ~kUpdateWithLock;
  if (condition > kUpdateIfPresent) {
    return -EINVAL;
  }
  Transaction::Entry* entry = open_entry(*table, key);
  if (entry == nullptr) {
    return -E2BIG;
  }
  if (condition == (entry->exists ? kUpdateIfAbsent : kUpdateIfPresent)) {
    return entry->exists ? -EEXIST : -ENOENT;
  }
  if (!entry->exists && !is_probing_) {
    if (const proto::DropReason reason = admit_entry(*table); reason != kForward) {
      if (records_notes()) [[unlikely]] {
        add_entry_note(get_drop_reason_name(reason) + " refuses", *table, key, value);
      }
      return -E2BIG;
    }
  }
  std::memmove(entry->get_value(), value, table->get_value_size());
  entry->exists = true;
  return 0;
}

int64_t Invocation::delete_entry(uint64_t handle, uint64_t key_address) {
  const auto [table, key] = read_map_arguments(handle, key_address);
  if (key == nullptr || table->get_storage() == nullptr) {
    return -EPERM;
  }
  if (table->is_array()) {
    return -EINVAL;
  }
  Transaction::Entry* entry = open_entry(*table, key);
  return entry != nullptr && std::exchange(entry->exists, false) ? 0 : -ENOENT;
}

proto::DropReason Invocation::commit_entries() {
  using Change = Transaction::Change;
  if (sandbox_.trap != bpf::Trap::kNone) [[unlikely]] {
    return proto::DROP_REASON_PROGRAM_TRAP;
  }
  // Each written byte costs one instruction, which bounds the log.
  if (!sandbox_.charge_budget(transaction_.find_changes())) [[unlikely]] {
    sandbox_.trap_index = kCommitIndex;
    return proto::DROP_REASON_PROGRAM_TRAP;
  }
  for (Transaction::Entry& entry : transaction_.get_entries()) {
    // The program cannot be told that a store to an array's value has failed.
    if (entry.change == Change::kInsertion && entry.table->is_array() &&
        entry.table->has_limited_entries()) [[unlikely]] {
      if (const proto::DropReason reason = admit_entry(*entry.table); reason != kForward) {
        return reason;
      }
      transaction_.find_changes();
    }
  }
  if (records_notes()) [[unlikely]] {
    for (Transaction::Entry& entry : transaction_.get_entries()) {
      if (entry.change != Change::kNone && entry.change != Change::kRefresh && records_notes()) {
        add_entry_note("write", *entry.table, entry.bytes.data(),
                       entry.exists ? entry.get_value() : nullptr);
      }
    }
  }
  transaction_.commit_changes();
  return kForward;
}

}  // namespace zinnia
