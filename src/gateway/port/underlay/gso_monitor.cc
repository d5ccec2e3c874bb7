#include "gateway/port/underlay/gso_monitor.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netlink/route/qdisc.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include "base/clock.h"
#include "gateway/port/underlay/identification_probe.h"
#include "gateway/port/underlay/netlink.h"
#include "gateway/protocol/vxlan_batch.h"

namespace zinnia {
namespace {

constexpr auto kAtomicQdiscKinds = std::to_array<std::string_view>(
    {"bfifo",  "clsact",     "codel", "drr",     "ets", "fq",     "fq_codel",
     "fq_pie", "hfsc",       "htb",   "ingress", "mq",  "mqprio", "multiq",
     "pfifo",  "pfifo_fast", "pie",   "prio",    "red", "sfq"});
// Bounds one call of are_sends_atomic().
constexpr int kMaxNotificationCount = 64;
// The kernel reports no change of an interface's GSO limits.
constexpr Duration kCheckInterval = 5s;

// `words` are the request's header, and `body_size` the size of its result.
std::optional<ByteVector> query_ethtool(const FileDescriptor& socket, ifreq interface,
                                        std::initializer_list<uint32_t> words, size_t body_size) {
  ByteVector buffer;
  for (const uint32_t word : words) {
    append_object(buffer, word);
  }
  const size_t header_size = buffer.size();
  buffer.resize(header_size + body_size, 0);
  interface.ifr_data = reinterpret_cast<char*>(buffer.data());
  if (ioctl(socket.get_value(), SIOCETHTOOL, &interface) != 0) {
    return std::nullopt;
  }
  return ByteVector(buffer.data() + header_size, buffer.data() + buffer.size());
}

bool has_udp_segmentation(int interface_index) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq interface{};
  if_indextoname(interface_index, interface.ifr_name);
  const auto set_size = query_ethtool(
      socket, interface, {ETHTOOL_GSSET_INFO, 0, 1 << ETH_SS_FEATURES, 0}, sizeof(uint32_t));
  if (!set_size.has_value()) {
    return false;
  }
  const auto count = load<uint32_t>(set_size->data());
  const uint32_t block_count = (count + 31) / 32;
  using Block = ethtool_get_features_block;
  const auto names = query_ethtool(socket, interface, {ETHTOOL_GSTRINGS, ETH_SS_FEATURES, count},
                                   size_t{count} * ETH_GSTRING_LEN);
  const auto blocks = query_ethtool(socket, interface, {ETHTOOL_GFEATURES, block_count},
                                    block_count * sizeof(Block));
  for (size_t index = 0; names && blocks && index < count; ++index) {
    if (reinterpret_cast<const char*>(&(*names)[index * ETH_GSTRING_LEN]) ==
        std::string_view("tx-udp-segmentation")) {
      return (load<Block>(&(*blocks)[index / 32 * sizeof(Block)]).active >> index % 32 & 1) != 0;
    }
  }
  return false;
}

bool accepts_aggregates(int interface_index) {
  const auto link =
      query_kernel<ifinfomsg>(open_netlink().get(), RTM_GETLINK, {{.ifi_index = interface_index}});
  constexpr int kMaxHeaderSize = 256;
  return link.has_value() &&
         link->get_integer(IFLA_GSO_MAX_SEGS) >= int{VxlanBatch::kMaxAggregateFrameCount} &&
         link->get_integer(IFLA_GSO_MAX_SIZE) >=
             int{VxlanBatch::kMaxAggregateSize} + kMaxHeaderSize &&
         has_udp_segmentation(interface_index);
}

// Blocks. Returns an empty string if no interface can split an aggregate.
std::string describe_blocker() {
  size_t qdisc_count = 0;
  std::string blocker;
  visit_objects<rtnl_tc>(open_netlink().get(), rtnl_qdisc_alloc_cache, [&](rtnl_tc* qdisc) {
    ++qdisc_count;
    const std::string_view kind = rtnl_tc_get_kind(qdisc);
    const int interface_index = rtnl_tc_get_ifindex(qdisc);
    if (blocker.empty() && (kind == "noqueue" ? !accepts_aggregates(interface_index)
                                              : std::ranges::count(kAtomicQdiscKinds, kind) == 0)) {
      blocker =
          fmt::format("interface {} with qdisc {} may split aggregates", interface_index, kind);
    }
  });
  return qdisc_count > 0 ? blocker : "cannot list the qdiscs";
}

}  // namespace

void GsoMonitor::probe_identifications() {
  if (has_probed_identifications_) {
    return;
  }
  const std::optional<bool> result = probe_segment_identifications();
  has_probed_identifications_ = result.has_value();
  has_unique_identifications_ = result == true;
  if (result == false) {
    spdlog::info(
        "this kernel repeats the IPv4 identifications of aggregates, so VXLAN datagrams that a "
        "router may have to fragment are sent singly");
  }
}

bool GsoMonitor::are_sends_atomic(EventLoop& worker) {
  if (!socket_.is_open()) {
    FileDescriptor opened(
        socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
    const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
    if (bind(opened.get_value(), reinterpret_cast<const sockaddr*>(&groups), sizeof(groups)) != 0) {
      return false;
    }
    socket_ = std::move(opened);
  }
  // ENOBUFS stands for lost notifications.
  for (int count = 0; count < kMaxNotificationCount &&
                      (recv(socket_.get_value(), nullptr, 0, 0) >= 0 || errno == ENOBUFS);
       ++count) {
    ++change_count_;
  }
  const Time now = read_clock();
  if ((checked_count_ != change_count_ || now >= next_check_time_) &&
      !is_checking_.exchange(true)) {
    checked_count_ = change_count_;
    next_check_time_ = now + kCheckInterval;
    worker.post_task([this, count = change_count_] {
      probe_identifications();
      const std::string blocker = describe_blocker();
      approved_count_ = blocker.empty() ? count : 0;
      if (std::exchange(blocker_, blocker) != blocker && !blocker.empty()) {
        spdlog::info("sending single VXLAN datagrams: {}", blocker);
      }
      is_checking_ = false;
    });
  }
  return approved_count_ == change_count_;
}

}  // namespace zinnia
