#include "switch/orphaned_output.h"

#include <netlink/route/neighbour.h>
#include <netlink/route/qdisc.h>

#include <utility>

namespace zinnia {

OrphanedOutput::OrphanedOutput() {
  visit_objects<rtnl_neigh>(netlink_.get(), rtnl_neigh_alloc_cache, [&](rtnl_neigh* neighbor) {
    if (const nl_addr* address = rtnl_neigh_get_dst(neighbor);
        address != nullptr && rtnl_neigh_get_state(neighbor) == NUD_INCOMPLETE) {
      NetlinkMessage<ndmsg>& key = resolutions_.emplace_back().neighbor;
      key.header.ndm_family = rtnl_neigh_get_family(neighbor);
      key.header.ndm_ifindex = rtnl_neigh_get_ifindex(neighbor);
      append_bytes(
          key.attributes[NDA_DST],
          Bytes(static_cast<uint8_t*>(nl_addr_get_binary_addr(address)), nl_addr_get_len(address)));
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

bool OrphanedOutput::poll_queues() {
  std::erase_if(resolutions_, [this](Resolution& resolution) { return has_ended(resolution); });
  if (!resolutions_.empty()) {
    return false;
  }
  std::set<int> remaining;
  visit_objects<rtnl_tc>(netlink_.get(), rtnl_qdisc_alloc_cache, [&](rtnl_tc* qdisc) {
    const int index = rtnl_tc_get_ifindex(qdisc);
    if (rtnl_tc_get_stat(qdisc, RTNL_TC_QLEN) > 0 &&
        (!interface_indexes_.has_value() || interface_indexes_->contains(index))) {
      remaining.insert(index);
    }
  });
  return interface_indexes_.emplace(std::move(remaining)).empty();
}

}  // namespace zinnia
