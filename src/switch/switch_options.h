#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "tls/identity.h"
#include "transport/host_port.h"

namespace zinnia {

// The command line of zinnia-switch, whose --help describes each field.
struct SwitchOptions {
  std::string name;
  std::string site;
  std::string machine;
  Address listen_address;
  // Zero means the address to which the tunnel socket is bound.
  Address advertised_address;
  std::vector<HostPort> controllers;
  TlsFlags tls;
  bool is_gateway = false;
  size_t mtu = 1400;
  uint32_t failure_timeout_ms = 30;
  uint32_t poll_us = 250;
  uint64_t capacity_flows = 20'000'000;
  uint64_t capacity_packets_per_s = 4'000'000;
  uint64_t capacity_memory_bytes = uint64_t{4} << 30;
};

}  // namespace zinnia
