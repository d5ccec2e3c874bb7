#pragma once

#include <span>
#include <vector>

#include "function/nat/nat_settings.h"
#include "function/port_ledger.h"
#include "state/state_store.h"

namespace zinnia {

// The ports from which a NAT allocates. It *opens* them in tiers, and the next tier only if an
// address has no free port in the open ones, so that its claim stays near what it uses. A successor
// opens its tiers from the other end, and so meets a tier that no controller has heard of last.
//
// The addresses with the same last byte share one *list* of open ports for each protocol. The lists
// are not replicated: a new primary opens as many tiers as it needs.
class NatOpenPorts {
 public:
  static constexpr uint32_t kGroupCount = 256;
  static constexpr uint32_t kListCount = kGroupCount * kNatProtocols.size();

  // Each of its ranges is within one block of kPortsPerBlock.
  using Segments = std::span<const PortRange>;

  NatOpenPorts(const StateStore& store, const NatSettings& settings)
      : store_(store), settings_(settings) {}

  static uint32_t get_list_index(uint32_t address, uint8_t protocol) {
    static_assert(kNatProtocols[0] == kProtocolTcp && kNatProtocols[1] == kProtocolUdp);
    const uint32_t protocol_index = protocol == kProtocolTcp ? 0 : protocol == kProtocolUdp ? 1 : 2;
    return protocol_index * kGroupCount + address % kGroupCount;
  }

  // Whether reset_lists() must precede the next use of a list.
  bool is_outdated(Time clock) const {
    return clock >= valid_until_ || store_.get_state_loss_count() != state_loss_count_;
  }
  Time get_expiry() const { return valid_until_; }
  void mark_outdated() { valid_until_ = Time::min(); }
  // Opens only the first tier of the ports that no quarantine of `ledger` has.
  void reset_lists(const PortLedger& ledger, Time clock);

  // In the order of their opening. Empty if the list has no usable port.
  Segments get_open_segments(uint32_t list_index) const {
    const List list = lists_[list_index];
    const Plan& plan = plans_[list.plan_index];
    return {plan.segments.data(), plan.tier_ends[list.tier_count]};
  }
  // The last of those, which the newest tier has added.
  Segments get_newest_segments(uint32_t list_index) const;
  // The one that has `port`, which is open.
  PortRange find_segment(uint32_t list_index, uint16_t port) const;
  // Returns false if all tiers are open.
  bool open_tier(uint32_t list_index);
  bool has_opened_further_tiers() const { return has_opened_further_tiers_; }

  // The mean of a pool address's usable ports, open or not, for the protocol that has the fewest.
  double get_usable_port_count() const;
  // Adds the open ports and their direction.
  void add_to_claim(proto::PortClaim& claim) const;

  void list_hot_memory(WorkingSet& set) const { set.add_members(valid_until_, state_loss_count_); }

 private:
  // The usable ports of some lists.
  struct Plan {
    std::vector<PortRange> segments;
    // For each number of open tiers, that of the open segments.
    std::vector<uint32_t> tier_ends;
    uint32_t port_count = 0;
  };
  struct List {
    uint16_t plan_index = 0;
    uint8_t tier_count = 1;
  };
  using QuarantinedPorts = std::vector<const proto::PortClaim::Ports*>;

  // Adds to `assumed_claim_`.
  void assume_lost_ports(uint8_t protocol, uint32_t loss_count);
  // By list. It also selects the direction.
  std::vector<QuarantinedPorts> list_quarantined_ports(const PortLedger& ledger);
  Plan make_plan(std::optional<PortRange> allowed_ports,
                 const QuarantinedPorts& quarantined_ports) const;

  const StateStore& store_;
  const NatSettings& settings_;
  Time valid_until_ = Time::min();
  uint32_t state_loss_count_ = 0;
  std::vector<List> lists_;
  std::vector<Plan> plans_;
  // What a predecessor probably used, if no quarantine tells, as after a loss below
  // kPortClaimLevel. It counts as quarantined, and is part of the claim.
  proto::PortClaim assumed_claim_;
  bool is_descending_ = false;
  bool has_opened_further_tiers_ = false;
};

}  // namespace zinnia
