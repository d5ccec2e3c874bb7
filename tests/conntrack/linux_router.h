#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>

#include "base/bytes.h"
#include "io/file_descriptor.h"
#include "packet/side.h"

namespace zinnia {

// Linux's connection tracking as a strict firewall between two TUN devices. 10.0.0.0/8 is inside,
// and may open flows to 192.0.2.0/24.
class LinuxRouter {
 public:
  // Moves the calling thread to a new network namespace. Returns nullopt without CAP_SYS_ADMIN.
  static std::optional<LinuxRouter> create_router();

  // Returns whether the IPv4 packet in the Ethernet `frame` from `side` reaches the other side.
  bool forward_frame(Side side, Bytes frame);
  // The source addresses of the TCP entries that have more than 300 s left.
  static std::set<std::string> list_lasting_clients();

 private:
  // Indexed by Side.
  std::array<FileDescriptor, 2> devices_;
};

}  // namespace zinnia
