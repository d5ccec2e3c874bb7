#include "gateway/port/underlay/qdisc_drop_counter.h"

#include <netlink/route/qdisc.h>

#include <utility>

#include "gateway/port/underlay/netlink.h"

namespace zinnia {

uint64_t QdiscDropCounter::poll_count(EventLoop& worker) {
  if (!is_updating_.exchange(true)) {
    worker.post_task([this] {
      update_count();
      is_updating_ = false;
    });
  }
  return total_count_;
}

void QdiscDropCounter::update_count() {
  Counts counts;
  visit_objects<rtnl_tc>(open_netlink().get(), rtnl_qdisc_alloc_cache, [&](rtnl_tc* qdisc) {
    if (rtnl_tc_get_parent(qdisc) == TC_H_ROOT) {
      counts[{rtnl_tc_get_ifindex(qdisc), rtnl_tc_get_handle(qdisc)}] =
          rtnl_tc_get_stat(qdisc, RTNL_TC_DROPS);
    }
  });
  // The dump has failed. The next one must not count the earlier drops again.
  if (counts.empty()) {
    return;
  }
  Counts former_counts = std::exchange(last_counts_, counts).value_or(counts);
  for (const auto& [key, count] : counts) {
    // A lower count is that of a new qdisc with the same handle.
    total_count_ += count >= former_counts[key] ? count - former_counts[key] : count;
  }
}

}  // namespace zinnia
