#pragma once

#include <set>
#include <vector>

#include "switch/netlink.h"

namespace zinnia {

// The datagrams that an earlier process of the gateway may have left in the kernel. No socket
// counts them, so this follows every queue of the network namespace that is not empty at the
// construction. All methods block.
class OrphanedOutput {
 public:
  OrphanedOutput();

  // Returns whether each of those queues has been empty since.
  bool poll_queues();

 private:
  // A neighbor's resolution, whose end empties its queue.
  struct Resolution {
    NetlinkMessage<ndmsg> neighbor;
    // It falls when the next resolution begins.
    uint32_t age_ticks = 0;
  };

  bool has_ended(Resolution& resolution) const;

  NetlinkPointer<nl_sock> netlink_ = open_netlink();
  std::vector<Resolution> resolutions_;
  // Those whose qdisc has a backlog. Absent until the neighbors have passed their queues on.
  std::optional<std::set<int>> interface_indexes_;
};

}  // namespace zinnia
