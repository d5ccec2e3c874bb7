#pragma once

#include "function/common/connection_filter.h"
#include "function/firewall/classifier.h"
#include "function/firewall/rule_counters.h"
#include "function/function.h"
#include "packet/icmp_rate_limiter.h"

namespace zinnia {

// A stateful firewall. Rules decide the first packet of a flow, and its entry decides the others,
// so a change of rules affects new flows only.
class Firewall final : public Function {
 public:
  Firewall(StateStore& store, uint64_t id);

  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  void use_compiled(const std::any& compiled) override;
  bool edits_frames() const override { return false; }
  void process_batch(PacketBatch& batch) override;
  bool list_hot_memory(WorkingSet& set) const override;
  void run_timer(PacketBatch& batch) override;
  Time get_next_timer() const override {
    return rule_counters_.is_current() ? kNever : next_counter_update_;
  }
  IdleTimeouts list_timeouts() const override { return index_timeouts(filter_.list_timeouts()); }
  std::optional<uint64_t> find_timeout_id(uint8_t table_index,
                                          const uint8_t* entry) const override {
    return ConnectionFilter::find_timeout_index(table_index, entry);
  }
  void share_values(SharedValues& values, Time clock) override {
    filter_.get_limiter().share_limits(values, filter_.get_flow_count(), clock);
  }
  EntryScope get_entry_scope(uint8_t table_index, const uint8_t* entry,
                             const EntrySteering& steering) const override {
    return table_index == TcpTracker::kTableIndex ? kCommonScope
                                                  : get_flow_scope(table_index, entry, steering);
  }
  bool import_entry(uint8_t table_index, uint8_t* /*entry*/, Bytes /*context*/,
                    const ImportTime& /*time*/) override {
    return filter_.has_room_in(table_index);
  }
  Slot take_unsharded_state(Slot cursor, ResidueSink emit) override {
    return rule_counters_.take_counts(cursor, emit);
  }
  void add_residue(Bytes record, const ImportTime& /*time*/) override {
    rule_counters_.import_count(record, *classifier_);
  }
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  proto::DropReason apply_rules(PacketBatch& batch, const Packet& packet);

  ConnectionFilter filter_;
  RuleCounters rule_counters_;
  Time next_counter_update_{};
  // Limits the answers of reject rules, RSTs included.
  IcmpRateLimiter reply_limiter_;
  const Classifier* classifier_ = nullptr;
};

}  // namespace zinnia
