#include "gateway/port/underlay/anycast_address.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netlink/route/link.h>
#include <sys/ioctl.h>
#include <sys/timerfd.h>

#include "base/gateway_timeouts.h"
#include "gateway/port/underlay/bgp_session.h"
#include "gateway/port/underlay/interface_address.h"

namespace zinnia {
namespace {

constexpr char kDeviceName[] = "zinnia-anycast";

// Several renewals, and less than the address's lifetime.
constexpr Duration kMaxAnnouncementAge = 1s;

absl::Status make_device_error() {
  const char* advice = errno == EBUSY ? "a network namespace can have only one such gateway"
                                      : "the gateway needs /dev/net/tun and CAP_NET_ADMIN";
  const absl::Status cause = make_errno_status(kDeviceName);
  return absl::UnavailableError(
      fmt::format("cannot create the TUN device {}; {}", std::string(cause.message()), advice));
}

// Returns zero or a negative libnl error.
int set_link_up(nl_sock* netlink, int interface_index) {
  const NetlinkPointer<rtnl_link> link(rtnl_link_alloc(), rtnl_link_put);
  rtnl_link_set_ifindex(link.get(), interface_index);
  rtnl_link_set_flags(link.get(), IFF_UP);
  return rtnl_link_add(netlink, link.get(), 0);
}

}  // namespace

AnycastAddress::AnycastAddress(uint32_t ip_address, AttachmentContext& context, Handlers handlers,
                               const InheritedPort* inherited)
    : ip_address_(ip_address),
      context_(context),
      handlers_(std::move(handlers)),
      probe_timer_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {
  FileDescriptor& device = context.anycast_device;
  if (!device.is_open()) {
    device = inherited != nullptr
                 ? std::move(inherited->descriptors.at(inherited->saved.anycast_device()))
                 : FileDescriptor(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    // Linux releases a dead process's files from the highest number down, and the route ends with
    // this one. Each TAP device before it would take about 25 ms.
    if (FileDescriptor copy =
            device.is_open() ? duplicate_to_highest_number(device.get_value()) : FileDescriptor();
        copy.is_open()) {
      device = std::move(copy);
    }
  }
  if (absl::Status status =
          device.is_open() ? context.poller.watch_descriptor(probe_timer_, EPOLLIN, timer_handler_)
                           : make_device_error();
      !status.ok()) {
    status_ = std::move(status);
    return;
  }
  if (inherited != nullptr) {
    status_ = absl::OkStatus();
    bgp_session_ =
        inherited->saved.had_bgp_session() ? BgpSession::kEstablished : BgpSession::kNeverSeen;
    uplinks_ = {inherited->saved.uplink_indexes().begin(), inherited->saved.uplink_indexes().end()};
  }
  probe_bgp_session();
}

AnycastAddress::~AnycastAddress() {
  context_.poller.unwatch_descriptor(probe_timer_);
  request_mode(Mode::kAbsent);
}

absl::Status AnycastAddress::apply_mode(int device, uint32_t ip_address, Mode mode,
                                        Time request_time) {
  if (ifreq request{}; ioctl(device, TUNGETIFF, &request) != 0) {
    std::ranges::copy(kDeviceName, request.ifr_name);
    request.ifr_flags = static_cast<int16_t>(IFF_TUN | IFF_TUN_EXCL);
    if (ioctl(device, TUNSETIFF, &request) != 0) {
      return make_device_error();
    }
  }
  const NetlinkPointer<nl_sock> socket = open_netlink();
  nl_sock* netlink = socket.get();
  const auto device_index = static_cast<int>(if_nametoindex(kDeviceName));
  // After a pause of the process, the lanes may have been evicted. Otherwise a renewal follows.
  const auto announce_address = [&] {
    return read_clock() - request_time < kMaxAnnouncementAge
               ? add_interface_address(netlink, device_index, ip_address, {})
               : 0;
  };
  for (const int error :
       {promote_loopback_secondaries(netlink), set_link_up(netlink, device_index),
        mode == Mode::kAnnounced ? announce_address()
                                 : remove_interface_address(netlink, device_index, ip_address),
        mode == Mode::kAbsent ? remove_interface_address(netlink, kLoopbackIndex, ip_address)
                              : add_interface_address(netlink, kLoopbackIndex, ip_address,
                                                      {.has_lifetime = false})}) {
    if (error < 0) {
      return absl::UnavailableError(fmt::format("cannot change the addresses of lo and {}: {}",
                                                kDeviceName, nl_geterror(error)));
    }
  }
  return absl::OkStatus();
}

void AnycastAddress::request_mode(Mode mode) {
  request_slot_->time = read_clock();
  if (request_slot_->mode.exchange(mode).has_value()) {
    context_.run_overdue_address_tasks();
    return;
  }
  context_.post_address_task([device = context_.anycast_device.get_value(),
                              ip_address = ip_address_, slot = request_slot_,
                              &tasks = context_.tasks, handle = std::weak_ptr(handle_)] {
    const Time request_time = slot->time;
    tasks.post_task(
        [handle, result = apply_mode(device, ip_address, *slot->mode.exchange(std::nullopt),
                                     request_time)] {
          if (const auto address = handle.lock()) {
            (*address)->handle_result(result);
          }
        });
  });
}

void AnycastAddress::handle_result(const absl::Status& result) {
  if (!status_.ok()) {
    status_ = result;
    if (status_.ok()) {
      handlers_.on_probe_due();
    }
    handlers_.on_status_changed();
  } else if (std::exchange(has_request_error_, !result.ok()) == result.ok()) {
    handlers_.on_state_changed();
  }
}

void AnycastAddress::probe_bgp_session() {
  const itimerspec disarmed{};
  timerfd_settime(probe_timer_.get_value(), 0, &disarmed, nullptr);
  context_.get_probe_thread().post_task([&tasks = context_.tasks, handle = std::weak_ptr(handle_)] {
    tasks.post_task([handle, has_session = has_bgp_session(), uplinks = list_bgp_interfaces()] {
      if (const auto address = handle.lock()) {
        (*address)->handle_bgp_probe(has_session, uplinks);
      }
    });
  });
}

void AnycastAddress::handle_bgp_probe(bool has_session, const std::set<int>& uplinks) {
  uplinks_.insert(uplinks.begin(), uplinks.end());
  const itimerspec setting{.it_value = {.tv_nsec = kAddressRefreshInterval.count()}};
  timerfd_settime(probe_timer_.get_value(), 0, &setting, nullptr);
  if (has_session != (bgp_session_ == BgpSession::kEstablished)) {
    bgp_session_ = has_session ? BgpSession::kEstablished : BgpSession::kLost;
    handlers_.on_state_changed();
  }
  // The ports open after the first probe, so that their first report has its result.
  if (!status_.ok()) {
    request_mode(Mode::kLocal);
  } else {
    handlers_.on_probe_due();
  }
}

void AnycastAddress::add_state(PortState& state) const {
  state.lacks_bgp_session = bgp_session_ != BgpSession::kEstablished;
  state.lane_path.awaits_bgp_session = bgp_session_ == BgpSession::kNeverSeen;
  if (has_request_error_) {
    state.underlay_error = "the addresses of lo and zinnia-anycast cannot be changed";
  } else if (bgp_session_ == BgpSession::kLost) {
    state.underlay_error = "the last BGP session has ended";
  }
}

void AnycastAddress::save_state(proto::SavedPort& saved, DescriptorList& descriptors) const {
  saved.set_anycast_device(descriptors.add_descriptor(context_.anycast_device));
  saved.set_had_bgp_session(bgp_session_ != BgpSession::kNeverSeen);
  saved.mutable_uplink_indexes()->Assign(uplinks_.begin(), uplinks_.end());
}

}  // namespace zinnia
