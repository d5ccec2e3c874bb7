#pragma once

#include <optional>
#include <string>

#include "function/forwarding_fixture.h"

namespace zinnia {

inline constexpr uint8_t kTcpSynAck = kTcpSyn | kTcpAck;
inline constexpr uint8_t kTcpRstAck = kTcpRst | kTcpAck;

struct TestSegment {
  uint8_t flags = kTcpAck;
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
  size_t payload_size = 0;
  std::optional<uint8_t> window_scale;
  uint16_t window = 65535;
};

// Returns `segment` with the IPv4 addresses and the ports of `spec`.
inline ByteVector build_tcp_frame(FrameSpec spec, const TestSegment& segment) {
  spec.protocol = kProtocolTcp;
  spec.flags = segment.flags;
  spec.payload_size = 4 + segment.payload_size;
  ByteVector frame = build_frame(spec);
  store_be32(&frame[38], segment.sequence);
  store_be32(&frame[42], segment.acknowledgement);
  frame[46] = 0x60;
  store_be16(&frame[48], segment.window);
  store_be16(&frame[50], 0);
  store_be32(&frame[54], segment.window_scale ? 0x01030300 | *segment.window_scale : 0);
  store_be16(&frame[50], compute_reference_checksum(Bytes(frame).subspan(26),
                                                    kProtocolTcp + frame.size() - 34));
  return frame;
}

// Each passes the connections of the default FrameSpec from the inside.
struct TcpFunction {
  const char* name;
  const char* config;

  friend std::ostream& operator<<(std::ostream& output, const TcpFunction& function) {
    return output << function.name;
  }
};
inline constexpr TcpFunction kTcpFirewall{"Firewall",
                                          "firewall {rules {action: ACTION_ALLOW from: 'inside'}}"};
inline constexpr TcpFunction kTcpNat{"Nat", "nat {pool: '203.0.113.1'}"};
inline constexpr TcpFunction kTcpLoadBalancer{
    "LoadBalancer",
    "load_balancer {backend_port: 'outside' services {protocol: 'tcp' address: '192.0.2.1' port: "
    "80 backends {address: '192.0.2.2'}}}"};

// One client port and one server, with a function between them.
class TcpPath {
 public:
  explicit TcpPath(const TcpFunction& function) {
    EXPECT_EQ(vswitch.configure(std::string("functions {id: 1 ") + function.config + "}"),
              absl::OkStatus());
  }

  // These return whether the segment reaches the other endpoint.
  bool send_from_client(const TestSegment& segment) {
    const auto outputs = process_frame(vswitch, kInside, build_tcp_frame({}, segment));
    if (outputs.empty() || outputs[0].first != kOutside) {
      return false;
    }
    const ByteVector& frame = outputs[0].second;
    reply_.source = format_address(&frame[30]);
    reply_.destination = format_address(&frame[26]);
    reply_.destination_port = load_be16(&frame[34]);
    return true;
  }
  bool send_from_server(const TestSegment& segment) {
    const auto outputs = process_frame(vswitch, kOutside, build_tcp_frame(reply_, segment));
    return !outputs.empty() && outputs[0].first == kInside;
  }

  // Empty if the function has no entry.
  std::string get_state() const {
    const auto flows = vswitch.read_flows();
    return flows.empty() ? "" : flows[0].state();
  }

  TestVSwitch vswitch;

 private:
  static std::string format_address(const uint8_t* address) {
    std::array<char, INET_ADDRSTRLEN> text{};
    return inet_ntop(AF_INET, address, text.data(), text.size());
  }

  FrameSpec reply_ = FrameSpec{}.make_reply();
};

}  // namespace zinnia
