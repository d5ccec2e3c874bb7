#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <tuple>

#include "base/time.h"

struct nl_sock;

namespace zinnia {

// The frames that a gateway writes to a TAP device enter its machine's IP stack, with source
// addresses of the tenant's choice. A VXLAN datagram from an interface that may carry such frames
// is therefore accepted only if the machine routes from `listen_ip` to its source through that
// interface.
class ArrivalFilter {
 public:
  ArrivalFilter();

  // `interface_index` is zero for a datagram that arrived before its socket had IP_PKTINFO.
  bool accepts_datagram(uint32_t source_ip, uint32_t listen_ip, int interface_index, Time now);

 private:
  std::shared_ptr<nl_sock> netlink_;
  // By source, listen address and interface.
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, int>, bool> verdicts_;
  Time verdicts_expiry_ = Time::min();
  // Whether each interface may carry a TAP device's frames. This lookup can wait for a lock.
  absl::flat_hash_map<int, bool> tenant_interfaces_;
  Time interfaces_expiry_ = Time::min();
};

}  // namespace zinnia
