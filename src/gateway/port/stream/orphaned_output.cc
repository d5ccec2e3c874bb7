#include "gateway/port/stream/orphaned_output.h"

#include <netlink/route/neighbour.h>
#include <netlink/route/qdisc.h>

#include <algorithm>
#include <array>
#include <utility>

#include "transport/event_loop.h"

namespace zinnia {
namespace {

// Covers the packets that a qdisc has dequeued and the device has not sent.
constexpr Duration kMinBusyQdiscWait = 5s;

// Only their sent bytes show that a backlog has left. Any other qdisc must be seen empty, because a
// queue's share of its output depends on traffic that no poll sees. A classful one keeps its
// packets in child qdiscs, which are followed separately.
constexpr auto kFifoKinds = std::to_array<std::string_view>(
    {"pfifo", "bfifo", "pfifo_head_drop", "codel", "pie", "red", "drr", "ets", "hfsc", "htb", "mq",
     "mqprio", "multiq", "prio", "qfq", "tbf"});

}  // namespace

OrphanedOutput::OrphanedOutput() {
  visit_objects<rtnl_neigh>(netlink_.get(), rtnl_neigh_alloc_cache, [&](rtnl_neigh* neighbor) {
    if (const nl_addr* address = rtnl_neigh_get_dst(neighbor);
        address != nullptr && rtnl_neigh_get_state(neighbor) == NUD_INCOMPLETE) {
      NetlinkMessage<ndmsg>& key = resolutions_.emplace_back().neighbor;
      key.header.ndm_family = rtnl_neigh_get_family(neighbor);
      key.header.ndm_ifindex = rtnl_neigh_get_ifindex(neighbor);
      append_bytes(key.attributes[NDA_DST], view_address(address));
    }
  });
}

bool OrphanedOutput::has_ended(Resolution& resolution) const {
  const auto entry = query_kernel(netlink_.get(), RTM_GETNEIGH, resolution.neighbor);
  if (!entry.has_value() || entry->header.ndm_state != NUD_INCOMPLETE) {
    return true;
  }
  const auto times = load<nda_cacheinfo>(entry->attributes.at(NDA_CACHEINFO).data());
  return std::exchange(resolution.age_ticks, times.ndm_updated) > times.ndm_updated;
}

OrphanedOutput::Backlogs OrphanedOutput::read_backlogs() const {
  // The invisible ones are the default queues of classes, which other classes can starve.
  const NetlinkMessage<tcmsg> request{{}, {{TCA_DUMP_INVISIBLE, {}}}};
  Backlogs backlogs;
  visit_objects<rtnl_tc>(netlink_.get(), make_cache_allocator("route/qdisc", RTM_GETQDISC, request),
                         [&](rtnl_tc* qdisc) {
                           if (rtnl_tc_get_stat(qdisc, RTNL_TC_QLEN) > 0) {
                             backlogs[{rtnl_tc_get_ifindex(qdisc), rtnl_tc_get_parent(qdisc),
                                       rtnl_tc_get_handle(qdisc)}] = {
                                 rtnl_tc_get_stat(qdisc, RTNL_TC_BYTES),
                                 rtnl_tc_get_stat(qdisc, RTNL_TC_BACKLOG),
                                 std::ranges::count(kFifoKinds, rtnl_tc_get_kind(qdisc)) != 0};
                           }
                         });
  return backlogs;
}

bool OrphanedOutput::poll_queues() {
  std::erase_if(resolutions_, [this](Resolution& resolution) { return has_ended(resolution); });
  if (!resolutions_.empty()) {
    return false;
  }
  const Backlogs backlogs = read_backlogs();
  if (!initial_backlogs_.has_value()) {
    initial_backlogs_ = backlogs;
    backlog_time_ = read_clock();
  }
  std::erase_if(*initial_backlogs_, [&](const auto& entry) {
    const auto& [key, initial] = entry;
    if (!backlogs.contains(key)) {
      return true;
    }
    const Backlog& current = backlogs.at(key);
    return initial.is_fifo && current.is_fifo &&
           read_clock() >= backlog_time_ + kMinBusyQdiscWait &&
           current.sent_byte_count - initial.sent_byte_count > initial.queued_byte_count;
  });
  return initial_backlogs_->empty();
}

}  // namespace zinnia
