#pragma once

#include <cstdint>
#include <optional>

#include "io/file_descriptor.h"

namespace zinnia {

// Detects whether the datagrams of one UDP socket wait for the resolution of their next hop.
//
// The kernel queues a timestamp on the socket when a packet has passed the neighbor queue, before
// the packet enters the qdisc. With a resolved next hop, that happens during the send.
class NeighborQueueProbe {
 public:
  // The socket receives no datagrams afterwards, because they share a buffer with the timestamps.
  static void enable_timestamps(const FileDescriptor& socket);

  // Returns whether a further send has passed the neighbor queue since the last call. Discards ICMP
  // errors.
  bool read_timestamps(const FileDescriptor& socket);

 private:
  // Each stacked device repeats a send's timestamp, and possibly later.
  std::optional<uint32_t> last_send_id_;
};

}  // namespace zinnia
