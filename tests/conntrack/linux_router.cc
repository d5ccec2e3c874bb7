#include "conntrack/linux_router.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace zinnia {
namespace {

constexpr const char* kSetupCommands = R"(set -e
nft 'table ip filter { chain forward { type filter hook forward priority 0; policy drop;
  ct state established accept; iifname "inside" ct state new accept; }; }'
cd /proc/sys/net
echo 1 > ipv4/ip_forward
echo 0 > netfilter/nf_conntrack_tcp_loose
for device in inside outside; do
  ip link set $device addrgenmode none
  tc qdisc replace dev $device root noqueue
  ip link set $device up
done
ip route add 10.0.0.0/8 dev inside
ip route add 192.0.2.0/24 dev outside)";

FileDescriptor create_tun_device(std::string_view name) {
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  std::ranges::copy(name, request.ifr_name);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  EXPECT_EQ(ioctl(device.get_value(), TUNSETIFF, &request), 0) << "TUNSETIFF for " << name;
  return device;
}

}  // namespace

std::optional<LinuxRouter> LinuxRouter::create_router() {
  if (unshare(CLONE_NEWNET) != 0) {
    return std::nullopt;
  }
  LinuxRouter router;
  router.devices_[static_cast<size_t>(Side::kInside)] = create_tun_device("inside");
  router.devices_[static_cast<size_t>(Side::kOutside)] = create_tun_device("outside");
  EXPECT_EQ(std::system(kSetupCommands), 0);  // NOLINT(concurrency-mt-unsafe,cert-env33-c)
  return router;
}

// The kernel forwards a packet within the write.
bool LinuxRouter::forward_frame(Side side, Bytes frame) {
  const Bytes packet = frame.subspan(14);
  EXPECT_EQ(write(devices_[static_cast<size_t>(side)].get_value(), packet.data(), packet.size()),
            packet.size());
  std::array<uint8_t, 2048> output{};
  return read(devices_[static_cast<size_t>(get_opposite_side(side))].get_value(), output.data(),
              output.size()) > 0;
}

std::set<std::string> LinuxRouter::list_lasting_clients() {
  std::set<std::string> clients;
  std::ifstream entries("/proc/thread-self/net/nf_conntrack");
  EXPECT_TRUE(entries.is_open());
  for (std::string line; std::getline(entries, line);) {
    // "ipv4 2 tcp 6 431999 ESTABLISHED src=10.0.0.1 ..."
    std::istringstream fields(line);
    std::string field;
    int remaining_s = 0;
    fields >> field >> field >> field >> field >> remaining_s >> field >> field;
    if (remaining_s > 300) {
      clients.insert(field.substr(field.find('=') + 1));
    }
  }
  return clients;
}

}  // namespace zinnia
