#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "tls/identity.h"
#include "transport/host_port.h"
#include "tunnel/path/path_timeouts.h"

namespace zinnia {

// The command line of zinnia-switch, whose --help describes each field.
struct SwitchOptions {
  // All of it, with the program, for a restart in place.
  std::vector<std::string> arguments;
  std::string name;
  std::string site;
  std::string machine;
  std::string rack;
  Address listen_address;
  // Zero means the address to which the tunnel socket is bound.
  Address advertised_address;
  std::vector<HostPort> controllers;
  TlsFlags tls;
  bool is_gateway = false;
  // Empty for a gateway that keeps no GatewayRecord.
  std::string data_directory;
  size_t mtu = 1500;
  uint32_t tunnel_dscp = 0;
  std::optional<uint32_t> vxlan_dscp;
  uint32_t failure_timeout_ms = kDefaultFailureTimeout / 1ms;
  uint32_t stop_timeout_s = 80;
  uint32_t poll_us = 250;
  uint32_t batch_interval_us = 300;
  // Keeps the switch's other threads from preempting the packet thread, which otherwise stalls for
  // 1 to 4 ms at a time. Unset by default, because only the operator knows which CPU is free. Set
  // it wherever a switch can have a core. See journal/packet-thread-stalls.md.
  std::optional<int> packet_cpu;
  // Keeps the p99 delay of 3.5 Gbit/s under 0.5 ms, and makes one TCP connection a quarter faster.
  // Unset by default, because it costs a second polling core. Set it where the packet thread is
  // over half busy with large packets. See journal/send-coalescing.md.
  std::optional<int> send_cpu;
  uint64_t capacity_flows = 20'000'000;
  uint64_t capacity_packets_per_s = 4'000'000;
  uint64_t capacity_memory_bytes = uint64_t{4} << 30;
};

}  // namespace zinnia
