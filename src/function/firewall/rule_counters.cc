#include "function/firewall/rule_counters.h"

#include <fmt/format.h>

#include <algorithm>

namespace zinnia {
namespace {

constexpr size_t kMaxUpdatesPerStep = 8;
constexpr size_t kCountsPerResidueStep = 256;
// Each reply with statistics repeats the names.
constexpr size_t kMaxReportedNameSize = 128;

}  // namespace

void remove_rule_counters(proto::FunctionStatistics& statistics) {
  auto& counters = *statistics.mutable_counters();
  for (auto entry = counters.begin(); entry != counters.end();) {
    entry = entry->first.starts_with("rule") ? counters.erase(entry) : std::next(entry);
  }
}

inline void RuleCounters::add_count(uint64_t identity, const Count& count) {
  const uint32_t hash = table_.compute_hash(identity);
  if (const auto entry = table_.find_entry(identity, hash, 0)) {
    table_.update_entry(entry, {entry->value.packet_count + count.packet_count, count.rule_index},
                        kNoDeadline);
  } else {
    table_.insert_entry(identity, hash, count, kNoDeadline);
  }
}

void RuleCounters::write_counts(std::span<const Rule> rules) {
  for (const Count& count : pending_counts_) {
    add_count(rules[count.rule_index].identity, count);
  }
  pending_counts_.clear();
}

Slot RuleCounters::take_counts(Slot cursor, TableOwner::ResidueSink emit) {
  return table_.erase_entries_if(cursor, kCountsPerResidueStep, [&](const auto& entry) {
    emit(view_object(entry));
    return true;
  });
}

void RuleCounters::import_count(Bytes record, const Classifier& classifier) {
  const auto entry = ByteReader(record).read_object<TableEntry<uint64_t, Count>>();
  if (const std::optional<uint32_t> index = classifier.find_identity(entry.key)) {
    add_count(entry.key, {entry.value.packet_count, *index});
  }
}

void RuleCounters::read_counts(std::span<const Rule> rules,
                               proto::FunctionStatistics& statistics) const {
  for (Slot cursor = 0; cursor != kNoSlot;) {
    cursor = table_.scan_entries(cursor, rules.size() + 1, [&](const auto& entry) {
      const uint32_t index = entry.value.rule_index;
      if (index < rules.size() && rules[index].identity == entry.key) {
        const std::string& name = rules[index].name;
        (*statistics.mutable_counters())[name.empty() || name.size() > kMaxReportedNameSize
                                             ? fmt::format("rules[{}]", index)
                                             : fmt::format("rule:{}", name)] =
            entry.value.packet_count;
      }
    });
  }
}

void RuleCounters::update_entries(const Classifier& classifier) {
  std::vector<uint64_t> keys;
  update_cursor_ = table_.scan_entries(update_cursor_, kMaxUpdatesPerStep,
                                       [&](const auto& entry) { keys.push_back(entry.key); });
  for (const uint64_t key : keys) {
    const auto entry = table_.find_entry(key, table_.compute_hash(key), 0);
    const std::optional<uint32_t> index = classifier.find_identity(key);
    if (entry && !index.has_value()) {
      table_.erase_entry(entry);
    } else if (entry && index != entry->value.rule_index) {
      table_.update_entry(entry, {entry->value.packet_count, *index}, kNoDeadline);
    }
  }
}

}  // namespace zinnia
