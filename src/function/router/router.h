#pragma once

#include <array>
#include <vector>

#include "function/common/icmp_sender.h"
#include "function/function.h"
#include "function/router/route_table.h"

namespace zinnia {

// A longest-prefix router between the ports of its vswitch. It has no tables: its routes are part
// of the configuration.
class Router final : public Function {
 public:
  struct Routes {
    RangeLookup<uint32_t> ipv4;
    RangeLookup<absl::uint128> ipv6;
  };

  void use_compiled(const std::any& compiled) override {
    routes_ = std::any_cast<Routes>(&compiled);
  }
  void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) override;
  void process_batch(PacketBatch& batch) override;
  bool describe_entry(uint8_t /*table_index*/, const uint8_t* /*entry*/,
                      proto::Flow& /*flow*/) const override {
    return false;
  }
  void read_statistics(proto::FunctionStatistics& statistics) const override;

 private:
  struct Port {
    // An index into VSwitchConfig.ports, or kNoPort if the port has no link.
    uint32_t vswitch_port = kNoPort;
    uint16_t mtu = 0;
    bool is_inside = false;
  };
  // The source of ICMP errors for IPv4 and for IPv6. Empty if the router has no such address.
  using ErrorSources = std::array<ByteVector, 2>;

  void route_packets(PacketBatch& batch, std::span<Packet> packets);
  void forward_packet(PacketBatch& batch, Packet& packet, const Port& port);
  void deliver_locally(PacketBatch& batch, Packet& packet);
  void reject_packet(PacketBatch& batch, Packet& packet, proto::DropReason reason, IcmpError error,
                     uint32_t mtu = 0);

  const Routes* routes_ = nullptr;
  // Indexed by RouteTarget.
  std::vector<Port> ports_;
  // Indexed like VSwitchConfig.ports.
  std::vector<ErrorSources> error_sources_;
  uint32_t inside_port_ = kNoPort;
  IcmpSender icmp_sender_;
  // Counts this replica's time as primary only.
  uint64_t echo_reply_count_ = 0;
};

}  // namespace zinnia
