#pragma once

#include <array>
#include <vector>

#include "function/function.h"
#include "function/load_balancer/backend_pool.h"
#include "function/load_balancer/balanced_flows.h"

namespace zinnia {

// An L4 load balancer. It translates the destination of each flow for a service to a backend, and
// the source of the replies back to the service. Other packets pass unchanged.
class LoadBalancer final : public Function {
 public:
  LoadBalancer(StateStore& store, uint64_t id)
      : store_(store),
        context_(store, id),
        ipv4_flows_(context_, store, {id, kBalancerIpv4Flows}, {id, kBalancerIpv4PortHolds}),
        ipv6_flows_(context_, store, {id, kBalancerIpv6Flows}, {id, kBalancerIpv6PortHolds}) {}

  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  void use_compiled(const std::any& compiled) override {
    context_.pool.set_services(std::any_cast<const BackendPool::CompiledServices&>(compiled));
  }
  void use_shard(Shard* shard) override {
    context_.pool.use_shard(shard);
    context_.identifications.use_shard(shard);
  }
  void use_port_ledger(const PortLedger& ledger) override {
    context_.port_claim.use_ledger(ledger);
  }
  const proto::PortClaim* find_port_claim() const override {
    return context_.port_claim.find_claim();
  }
  std::any save_for_successor() const override;
  void inherit_from_predecessor(const std::any& saved) override;
  IdleTimeouts list_timeouts() const override;
  std::optional<uint64_t> find_timeout_id(uint8_t table_index, const uint8_t* entry) const override;
  void share_values(SharedValues& values, Time clock) override;
  EntryScope get_entry_scope(uint8_t table_index, const uint8_t* entry,
                             const EntrySteering& steering) const override;
  void append_entry_context(uint8_t table_index, const uint8_t* entry,
                            ByteVector& output) const override;
  bool import_entry(uint8_t table_index, uint8_t* entry, Bytes context,
                    const ImportTime& time) override;
  void release_entry(uint8_t table_index, const uint8_t* entry) override;
  Slot take_unsharded_state(Slot cursor, ResidueSink emit) override {
    return context_.pool.take_counters(cursor, emit);
  }
  void add_residue(Bytes record, const ImportTime& /*time*/) override {
    context_.pool.add_counters(record);
  }
  void handle_cut_over() override;
  bool reports_edits() const override { return true; }
  void process_batch(PacketBatch& batch) override;
  void run_timer(PacketBatch& batch) override;
  Time get_next_timer() const override;
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  // A load balancer that the update which added this one has removed.
  struct Predecessor {
    bool has_port_holds;
    Duration udp_timeout;
    // The UDP backends, also the former ones.
    std::vector<SocketAddress> backends;
  };

  // Below kPortClaimLevel, holds all ports that a lost state or a predecessor may have replaced.
  void check_port_holds(Time clock);
  Time get_next_claim_step() const;
  void run_claim_step(Time clock);
  Time get_next_sweep_step() const;
  void run_sweep_step(PacketBatch& batch);

  const StateStore& store_;
  // A successor checks the records again.
  bool has_checked_port_holds_ = false;
  BalancerContext context_;
  BalancedFlows<4> ipv4_flows_;
  BalancedFlows<16> ipv6_flows_;

  // The scan for the flows of ended backends. The backends' records say that it is due, so a new
  // primary repeats it from the start.
  std::vector<uint64_t> swept_backends_;
  std::array<Slot, 2> sweep_cursors_{};
  Time next_sweep_step_{};
  // The scan of the port holds, for the claim.
  std::array<Slot, 2> hold_cursors_{kNoSlot, kNoSlot};
  Time next_hold_scan_step_ = kNever;
  // Until check_port_holds().
  std::vector<Predecessor> predecessors_;
};

}  // namespace zinnia
