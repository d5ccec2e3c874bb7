#pragma once

#include <span>
#include <vector>

#include "function/firewall/classifier.h"
#include "function/sharding/table_owner.h"
#include "state/table.h"

namespace zinnia {

// Removes the counters that RuleCounters::read_counts() has added to `statistics`.
void remove_rule_counters(proto::FunctionStatistics& statistics);

// Replicated counts of the packets that each rule decided. A count follows its rule's name, or the
// content of a rule without one, through changes of the configuration.
class RuleCounters {
 public:
  RuleCounters(StateStore& store, uint64_t function_id)
      : table_(store, {function_id, kFirstAuxiliaryTableIndex}) {}

  // Counts reach the table in write_counts(), which follows each batch.
  void add_packet(uint32_t rule_index) {
    if (pending_counts_.empty() || pending_counts_.back().rule_index != rule_index) {
      pending_counts_.push_back({0, rule_index});
    }
    ++pending_counts_.back().packet_count;
  }
  bool has_pending_counts() const { return !pending_counts_.empty(); }
  void write_counts(std::span<const Rule> rules);
  void read_counts(std::span<const Rule> rules, proto::FunctionStatistics& statistics) const;

  // After a change of rules, the primary calls update_entries() until is_current().
  void invalidate_entries() { update_cursor_ = 0; }
  bool is_current() const { return update_cursor_ == kNoSlot || table_.get_entry_count() == 0; }
  // Erases the counts of removed rules and renumbers the others, in a bounded step.
  void update_entries(const Classifier& classifier);

  // See TableOwner::take_unsharded_state().
  Slot take_counts(Slot cursor, TableOwner::ResidueSink emit);
  void import_count(Bytes record, const Classifier& classifier);

  void list_hot_memory(WorkingSet& set) const { set.add_members(table_, update_cursor_); }

 private:
  struct [[gnu::packed]] Count {
    uint64_t packet_count;
    uint32_t rule_index;
  };

  void add_count(uint64_t identity, const Count& count);

  // The key is Rule::identity.
  Table<uint64_t, Count> table_;
  std::vector<Count> pending_counts_;
  Slot update_cursor_ = kNoSlot;
};

}  // namespace zinnia
