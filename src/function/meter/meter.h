#pragma once

#include "function/common/flow_table.h"
#include "function/function.h"

namespace zinnia {

// Counts the packets and bytes of each IP flow exactly. It drops a packet that it cannot count.
class Meter final : public Function {
 public:
  Meter(StateStore& store, uint64_t id) : flows_(store, {id, 0}) {}

  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  bool edits_frames() const override { return false; }
  void process_batch(PacketBatch& batch) override;
  IdleTimeouts list_timeouts() const override { return {{0, idle_timeout_}}; }
  std::optional<uint64_t> find_timeout_id(uint8_t /*table_index*/,
                                          const uint8_t* /*entry*/) const override {
    return 0;
  }
  void use_shard(Shard* shard) override { shard_ = shard; }
  void share_values(SharedValues& values, Time clock) override {
    flows_.get_limiter().share_limits(values, flows_.get_flow_count(), clock);
  }
  EntryScope get_entry_scope(uint8_t table_index, const uint8_t* entry,
                             const EntrySteering& steering) const override;
  Slot take_unsharded_state(Slot cursor, ResidueSink emit) override;
  void add_residue(Bytes record, const ImportTime& time) override;
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  // Packed, so that the deadline follows without padding.
  struct [[gnu::packed]] Counters {
    uint64_t packet_count = 0;
    uint64_t byte_count = 0;
    Side originator = Side::kInside;
    std::array<uint8_t, 3> reserved{};

    void add_counts(const Counters& other) {
      packet_count += other.packet_count;
      byte_count += other.byte_count;
    }
  };

  // Marks a key that may count ICMP errors, if this shard has the bucket of its addresses.
  template <size_t kAddressSize>
  FlowKey<kAddressSize> select_key(FlowKey<kAddressSize> key) const;
  // If the marked `key` also has an unmarked entry, replaces both with one that has `counters` and
  // that entry's counts, and returns true.
  template <size_t kAddressSize>
  bool merge_unmarked_entry(const FlowKey<kAddressSize>& key, Counters counters, Tick deadline,
                            Tick now);
  // Adds the counts of the flow's other entry in this shard. Returns false if that one lists both.
  template <size_t kAddressSize>
  bool add_other_entry(const uint8_t* entry, Counters& counters) const;

  template <size_t kAddressSize>
  Slot take_icmp_flows(Slot cursor, ResidueSink emit);
  // Does nothing if `record` is of the other IP version.
  template <size_t kAddressSize>
  void add_icmp_flow(Bytes record, const ImportTime& time);

  const Shard* shard_ = nullptr;
  FlowTable<Counters> flows_;
  Duration idle_timeout_{};
  // Counts this replica's time as primary only.
  uint64_t created_flow_count_ = 0;
};

}  // namespace zinnia
