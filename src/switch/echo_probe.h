#pragma once

#include <optional>

#include "switch/file_descriptor.h"

namespace zinnia {

// Pings a remote endpoint from a floating address. The underlay routes the reply like the tenant's
// packets, whichever gateway has sent the request. Never blocks, and needs CAP_NET_RAW.
class EchoProbe {
 public:
  // The machine must have `local_ip`.
  EchoProbe(uint32_t local_ip, uint32_t remote_ip);

  // Reads the replies to earlier requests, and sends another request if there are none.
  void poll_remote();
  // False only while requests from the machine's own address get replies. Absent if neither does.
  std::optional<bool> has_reply() const { return has_reply_; }

 private:
  FileDescriptor socket_;
  // Has the machine's own address.
  FileDescriptor control_socket_;
  std::optional<bool> has_reply_;
};

}  // namespace zinnia
