#pragma once

#include <array>

#include "function/common/connection.h"
#include "function/common/flow_table.h"
#include "function/firewall/classifier.h"
#include "function/firewall/rule_counters.h"
#include "function/function.h"
#include "packet/icmp_rate_limiter.h"

namespace zinnia {

// A stateful firewall. Rules decide the first packet of a flow, and its entry decides the others,
// so a change of rules affects new flows only.
class Firewall final : public Function {
 public:
  Firewall(StateStore& store, uint64_t id) : flows_(store, id), rule_counters_(store, id) {}

  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  bool is_prepared() const override { return classifier_.is_built(); }
  void run_preparation_step() override { classifier_.run_build_step(); }
  bool edits_frames() const override { return false; }
  void process_batch(PacketBatch& batch) override;
  void run_timer(PacketBatch& batch) override;
  Time get_next_timer() const override {
    return rule_counters_.is_current() ? kNever : next_counter_update_;
  }
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  enum TimeoutKind : uint8_t {
    kTcpOpening,
    kTcpEstablished,
    kTcpClosing,
    kTcpReset,
    kUdp,
    kUdpStream,
    kIcmp,
    kOther,
    kTimeoutKindCount,
  };

  // True if the packet is admitted and changes nothing.
  bool is_steady(const PacketView& view, Side side, const TrackedConnection& connection,
                 Tick deadline) const;
  // The slow path, which handles every IP packet.
  template <typename Lookup>
  [[gnu::noinline, gnu::flatten]] void process_packet(PacketBatch& batch, Packet& packet,
                                                      Lookup lookup);

  // Each of these returns DROP_REASON_UNSPECIFIED to forward the packet. `view` is the packet's
  // specialized view.
  template <typename Lookup>
  proto::DropReason filter_packet(PacketBatch& batch, const Packet& packet, const PacketView& view,
                                  Lookup& lookup);
  template <typename Lookup>
  proto::DropReason update_flow(PacketBatch& batch, const Packet& packet, const PacketView& view,
                                Lookup& lookup);
  template <typename Lookup>
  proto::DropReason open_flow(PacketBatch& batch, const Packet& packet, const PacketView& view,
                              Lookup& lookup);
  // For ICMP other than an echo request, without a flow of its own.
  proto::DropReason filter_icmp(const PacketBatch& batch, const Packet& packet);
  proto::DropReason apply_rules(PacketBatch& batch, const Packet& packet);

  const DeadlineRange& get_deadlines(const PacketView& view, ConnectionState state) const;

  FlowTable<TrackedConnection> flows_;
  RuleCounters rule_counters_;
  Time next_counter_update_{};
  // Limits the answers of reject rules, RSTs included.
  IcmpRateLimiter reply_limiter_;
  bool midstream_pickup_ = false;
  bool has_liberal_window_ = false;
  std::array<Duration, kTimeoutKindCount> timeouts_{};
  // The ranges for the current batch's clock. The first are for TCP and UDP, by ConnectionState.
  std::array<DeadlineRange, 8> state_deadlines_;
  DeadlineRange icmp_deadlines_;
  DeadlineRange other_deadlines_;
  // Counts this replica's time as primary only.
  uint64_t created_flow_count_ = 0;
  // Last, because it is large and only new flows read it.
  Classifier classifier_;
};

}  // namespace zinnia
