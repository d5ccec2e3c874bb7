#pragma once

#include <tuple>
#include <vector>

#include "base/time.h"
#include "gateway/port/underlay/netlink.h"

namespace zinnia {

// The datagrams that an earlier process of the gateway may have left in the kernel. No socket
// counts them, so this follows every queue of the network namespace that is not empty at the
// construction. All methods block.
class OrphanedOutput {
 public:
  OrphanedOutput();

  // Returns whether each of those queues has sent or dropped what it held.
  bool poll_queues();

 private:
  // A neighbor's resolution, whose end empties its queue.
  struct Resolution {
    NetlinkMessage<ndmsg> neighbor;
    // It falls when the next resolution begins.
    uint32_t age_ticks = 0;
  };

  struct Backlog {
    uint64_t sent_byte_count = 0;
    uint64_t queued_byte_count = 0;
    bool is_fifo = false;
  };
  // By the interface index, parent and handle of the qdisc.
  using Backlogs = std::map<std::tuple<int, uint32_t, uint32_t>, Backlog>;

  Backlogs read_backlogs() const;
  bool has_ended(Resolution& resolution) const;

  NetlinkPointer<nl_sock> netlink_ = open_netlink();
  std::vector<Resolution> resolutions_;
  // Absent until the neighbors have passed their queues on.
  std::optional<Backlogs> initial_backlogs_;
  Time backlog_time_{};
};

}  // namespace zinnia
