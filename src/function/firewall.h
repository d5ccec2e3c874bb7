#pragma once

#include <array>
#include <string>
#include <vector>

#include "function/classifier.h"
#include "function/connection.h"
#include "function/flow_table.h"
#include "function/function.h"

namespace zinnia {

// A stateful firewall. Rules decide the first packet of a flow, and its entry decides the others,
// so a change of rules affects new flows only.
class Firewall final : public Function {
 public:
  Firewall(StateStore& store, uint64_t id) : flows_(store, id) {}

  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  void process_batch(PacketBatch& batch) override;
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

  // Each of these returns DROP_REASON_UNSPECIFIED to forward the packet.
  template <typename Lookup>
  proto::DropReason filter_packet(const PacketView& view, Side side, Lookup& lookup);
  template <typename Lookup>
  proto::DropReason open_flow(const PacketView& view, Side side, Lookup& lookup);

  const DeadlineRange& get_deadlines(const PacketView& view, ConnectionState state) const;

  FlowTable<TrackedConnection> flows_;
  // The serialized settings, to keep the classifier when they are unchanged.
  std::string settings_;
  Classifier classifier_;
  std::vector<bool> rule_allows_;
  bool midstream_pickup_ = false;
  std::array<Duration, kTimeoutKindCount> timeouts_{};
  // The ranges for the current batch's clock.
  std::array<DeadlineRange, kTimeoutKindCount> deadlines_;
  // Counts this replica's time as primary only.
  uint64_t created_flow_count_ = 0;
};

}  // namespace zinnia
