#pragma once

#include <map>

#include "function/function.h"
#include "function/program/invocation.h"

namespace zinnia {

// Runs a tenant's XDP program, with replicated tables as its maps. See journal/tenant-programs.md.
class ProgramFunction final : public Function {
 public:
  ProgramFunction(StateStore& store, uint64_t id)
      : store_(store), environment_{.limiter{store, id}, .clock{store, id}} {}

  // Drops the tables of the program in `former` that `config` lacks.
  static void drop_removed_tables(const proto::VSwitchConfig& former,
                                  const proto::VSwitchConfig& config, StateStore& store);

  void use_compiled(const std::any& compiled) override;
  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  void list_table_owners(TableOwners& owners) override;
  void record_notes(std::vector<std::string>* notes) override { environment_.notes = notes; }
  void process_batch(PacketBatch& batch) override;
  void share_values(SharedValues& values, Time clock) override {
    environment_.limiter.share_limits(values, environment_.count_flows(), clock);
  }
  EntryScope get_entry_scope(uint8_t /*table_index*/, const uint8_t* entry,
                             const EntrySteering& /*steering*/) const override {
    return ProgramClock::get_entry_scope(entry);
  }
  bool import_entry(uint8_t /*table_index*/, uint8_t* entry, Bytes /*context*/,
                    const ImportTime& time) override {
    ProgramClock::import_entry(entry, time);
    return true;
  }
  bool describe_entry(uint8_t /*table_index*/, const uint8_t* /*entry*/,
                      proto::Flow& /*flow*/) const override {
    return false;
  }
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  // A kind of trap, and Sandbox::trap_index.
  using TrapSite = std::pair<bpf::Trap, uint32_t>;

  bool has_large_table() const;
  void process_packet(Invocation& invocation, PacketBatch& batch, Packet& packet);
  void count_trap(const bpf::Sandbox& sandbox);
  std::string describe_trap(const TrapSite& site) const;

  StateStore& store_;
  ProgramEnvironment environment_;
  uint32_t packet_budget_ = 0;
  // What remains for the packets that other functions return or originate at `budget_clock_`. One
  // input can cause many of those.
  int64_t returned_budget_ = 0;
  Time budget_clock_ = Time::min();
  // These count this replica's time as primary only.
  uint64_t instruction_count_ = 0;
  uint64_t interpreted_packet_count_ = 0;
  uint64_t trap_count_ = 0;
  // Since the last update.
  std::map<TrapSite, uint64_t> site_trap_counts_;
};

}  // namespace zinnia
