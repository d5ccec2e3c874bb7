#include "gateway/port/underlay/floating_address.h"

#include <fmt/format.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/if_ether.h>
#include <netlink/route/link.h>

#include "base/gateway_timeouts.h"
#include "gateway/port/underlay/bgp_session.h"
#include "gateway/port/underlay/hairpin_probe.h"
#include "gateway/port/underlay/ingress_probe.h"
#include "gateway/port/underlay/interface_address.h"
#include "gateway/port/underlay/netlink.h"
#include "gateway/port/underlay/next_hop.h"
#include "gateway/port/underlay/route_lookup.h"

namespace zinnia {
namespace {

// A paused predecessor answers ARP requests until its address expires.
constexpr Duration kAnnouncementTime = 2 * kAddressLifetime;
// Lets a routing daemon make the source's route lose before it is withdrawn. A router that has
// never preferred the target's route would otherwise have none for a moment.
constexpr uint32_t kLowPreferenceMetric = 1;
// The kernel dates a neighbor's answer in clock ticks.
constexpr Duration kProofTimeTolerance = 100ms;
// The source of a move reports its firewall after this many lost probes.
constexpr int kMinLostProbeCount = 4;

bool attracts_traffic(PortMode mode) {
  return mode != PortMode::kStandby && mode != PortMode::kDraining;
}

bool is_monitored(PortMode mode) {
  return mode == PortMode::kActive || mode == PortMode::kActiveWithoutAnnouncement;
}

// Returns zero or a negative libnl error.
int set_address(nl_sock* netlink, int interface_index, uint32_t ip_address, PortMode mode,
                AddressOptions options) {
  const bool is_loopback = interface_index == kLoopbackIndex;
  if (is_loopback ? mode == PortMode::kStandby : !attracts_traffic(mode)) {
    return remove_interface_address(netlink, interface_index, ip_address);
  }
  return add_interface_address(netlink, interface_index, ip_address,
                               is_loopback ? AddressOptions{} : options);
}

int read_effective_setting(const std::string& interface, std::string_view name) {
  return std::max(read_ipv4_setting(fmt::format("conf/all/{}", name)),
                  read_ipv4_setting(fmt::format("conf/{}/{}", interface, name)));
}

// With the kernel's defaults, ARP messages of a draining gateway would attract the address again.
absl::Status check_arp_settings(const std::string& interface) {
  for (const auto& [name, expected] : {std::pair{"arp_ignore", 1}, {"arp_announce", 2}}) {
    if (const int effective = read_effective_setting(interface, name); effective != expected) {
      return absl::FailedPreconditionError(
          fmt::format("a floating address needs the sysctl net.ipv4.conf.{}.{}={}, but it is {}",
                      interface, name, expected, effective));
    }
  }
  return absl::OkStatus();
}

// Closing a packet socket waits for an RCU grace period, so the process keeps one.
const absl::StatusOr<FileDescriptor>& get_packet_socket() {
  static const auto descriptor = []() -> absl::StatusOr<FileDescriptor> {
    FileDescriptor opened(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!opened.is_open()) {
      return make_errno_status("gratuitous ARP needs CAP_NET_RAW");
    }
    return opened;
  }();
  return descriptor;
}

// Like the underlay, the socket may drop it.
void send_gratuitous_arp(rtnl_link* link, uint32_t ip_address) {
  ether_arp request{.ea_hdr = {htons(ARPHRD_ETHER), htons(ETH_P_IP), ETH_ALEN, sizeof(ip_address),
                               htons(ARPOP_REQUEST)}};
  std::memcpy(request.arp_sha, nl_addr_get_binary_addr(rtnl_link_get_addr(link)), ETH_ALEN);
  store_be32(request.arp_spa, ip_address);
  store_be32(request.arp_tpa, ip_address);
  const sockaddr_ll destination{.sll_family = AF_PACKET,
                                .sll_protocol = htons(ETH_P_ARP),
                                .sll_ifindex = rtnl_link_get_ifindex(link),
                                .sll_halen = ETH_ALEN,
                                .sll_addr = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff}};
  sendto(get_packet_socket()->get_value(), &request, sizeof(request), 0,
         reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
}

absl::Status make_netlink_status(const std::string& interface, int error) {
  return absl::UnavailableError(fmt::format("cannot change the addresses of interface {}: {}",
                                            interface, nl_geterror(error)));
}

// A snapshot of the floating interface, and the socket that has read it.
struct Interface {
  bool uses_arp() const {
    return rtnl_link_get_arptype(link.get()) == ARPHRD_ETHER &&
           (rtnl_link_get_flags(link.get()) & IFF_NOARP) == 0;
  }

  NetlinkPointer<nl_sock> netlink{nl_socket_alloc(), nl_socket_free};
  NetlinkPointer<rtnl_link> link{nullptr, rtnl_link_put};
};

// Blocks.
absl::StatusOr<Interface> read_interface(const std::string& name) {
  Interface interface;
  rtnl_link* found = nullptr;
  int error = nl_connect(interface.netlink.get(), NETLINK_ROUTE);
  error =
      error < 0 ? error : rtnl_link_get_kernel(interface.netlink.get(), 0, name.c_str(), &found);
  if (error < 0) {
    return make_netlink_status(name, error);
  }
  interface.link.reset(found);
  return interface;
}

// An interface without ARP carries no packets, so it needs no carrier.
absl::Status check_link_state(const Interface& interface) {
  rtnl_link* link = interface.link.get();
  if ((rtnl_link_get_flags(link) & IFF_UP) == 0 ||
      (interface.uses_arp() && rtnl_link_get_carrier(link) == 0)) {
    return absl::UnavailableError(
        fmt::format("floating_interface {} is down or has no carrier", rtnl_link_get_name(link)));
  }
  return absl::OkStatus();
}

LinkIdentity get_link_identity(const Interface& interface) {
  LinkIdentity identity;
  if (rtnl_link* link = interface.link.get(); interface.uses_arp()) {
    identity.interface_index = rtnl_link_get_ifindex(link);
    std::memcpy(identity.mac_address.data(), nl_addr_get_binary_addr(rtnl_link_get_addr(link)),
                ETH_ALEN);
    rtnl_link_get_carrier_changes(link, &identity.carrier_change_count);
  }
  return identity;
}

std::string_view find_underlay_error(const VxlanConfig& config, const Interface& interface) {
  if (!check_link_state(interface).ok()) {
    return "floating_interface is down or has no carrier";
  }
  // The values 4 to 7 are reserved.
  if (const int mode = interface.uses_arp()
                           ? read_effective_setting(config.floating_interface, "arp_ignore")
                           : 0;
      mode == 3 || mode == 8) {
    return "the sysctl arp_ignore of floating_interface hides the address; set it to 1";
  }
  return query_route(open_netlink().get(), config.remote, config.local.get_ip()).has_value()
             ? ""
             : "the gateway has no route to vxlan.remote";
}

// Blocks. Returns a DeadlineExceededError instead of taking a step once `is_outdated` holds.
absl::StatusOr<UnderlayState> apply_mode(const VxlanConfig& config, PortMode mode, uint32_t metric,
                                         bool should_announce,
                                         const std::function<bool()>& is_outdated) {
  const auto make_timeout = [] { return absl::DeadlineExceededError("the request is outdated"); };
  if (is_outdated()) {
    return make_timeout();
  }
  const absl::StatusOr<Interface> interface = read_interface(config.floating_interface);
  if (!interface.ok()) {
    return interface.status();
  }
  const uint32_t ip_address = config.local.get_ip();
  for (const int index : {kLoopbackIndex, rtnl_link_get_ifindex(interface->link.get())}) {
    if (is_outdated()) {
      return make_timeout();
    }
    if (const int error = set_address(interface->netlink.get(), index, ip_address, mode,
                                      {.metric = metric, .carries_packets = interface->uses_arp()});
        error < 0) {
      return make_netlink_status(config.floating_interface, error);
    }
  }
  absl::Status status = interface->uses_arp() ? get_packet_socket().status() : absl::OkStatus();
  if (status.ok() && interface->uses_arp() && should_announce && !is_outdated()) {
    send_gratuitous_arp(interface->link.get(), ip_address);
  }
  if (mode == PortMode::kStandby) {
    status.Update(interface->uses_arp() ? check_arp_settings(config.floating_interface)
                                        : absl::OkStatus());
    status.Update(check_link_state(*interface));
    if (const int error = promote_loopback_secondaries(interface->netlink.get()); error < 0) {
      status.Update(make_netlink_status("lo", error));
    }
  }
  if (!status.ok()) {
    return status;
  }
  return UnderlayState{interface->uses_arp(),
                       is_monitored(mode) ? find_underlay_error(config, *interface) : "",
                       get_link_identity(*interface)};
}

}  // namespace

FloatingAddress::FloatingAddress(const VxlanConfig& config, AttachmentContext& context,
                                 const AttachmentHandlers& handlers,
                                 const proto::SavedPort* inherited)
    : config_(config), context_(context), handlers_(handlers) {
  if (inherited != nullptr) {
    monitor_ =
        UnderlayMonitor(inherited->had_bgp_session(), inherited->had_echo_reply(), read_clock());
    flush_ = RemoteQueueFlush(inherited->flush());
    status_ = absl::OkStatus();
    return;
  }
  // Checks the privileges, and removes what a crashed process has left.
  set_mode(PortMode::kStandby, read_clock());
  flush_ = RemoteQueueFlush(read_clock());
}

bool FloatingAddress::RequestSlot::is_outdated(const Request& running) {
  const std::lock_guard lock(mutex);
  // A waiting renewal counts, or else slow netlink requests would let no renewal finish.
  const Request& latest = request.has_value() && request->mode == running.mode ? *request : running;
  return attracts_traffic(running.mode) && read_clock() >= latest.decision_time + kMaxGatewayStall;
}

bool FloatingAddress::is_local() const { return read_clock() < expiry_; }

std::function<void()> FloatingAddress::wrap_task(std::function<Completion()> task) const {
  return [task = std::move(task), &tasks = context_.tasks, handle = std::weak_ptr(handle_)] {
    tasks.post_task([handle, complete_task = task()] {
      if (const auto address = handle.lock()) {
        complete_task(**address);
      }
    });
  };
}

void FloatingAddress::set_mode(PortMode mode, Time decision_time) {
  decision_time_ = decision_time;
  flush_.handle_mode(mode, uses_arp_, decision_time);
  if (!is_monitored(mode)) {
    monitor_probe_.reset();
    remote_route_probe_.reset();
    next_hop_probe_.reset();
  }
  if (mode == PortMode::kStandby) {
    monitor_.clear_fault();
  }
  close_idle_move_probe();
  if (mode != PortMode::kDraining) {
    split_probe_.reset();
  } else if (is_monitored(mode_) && !uses_arp_ && move_probe_ != nullptr &&
             hairpin_probe_.reply > EchoReply::kNone) {
    split_probe_.emplace(hairpin_probe_.paths, config_.local.get_ip(), context_,
                         handlers_.on_egress_resumed);
  }
  // A router advertises a route before it has installed it. If the target's route won at once, the
  // next router would forward packets to one that still returns them.
  if (mode != mode_) {
    metric_time_ = decision_time + kRouteConvergenceTime;
  }
  const bool is_yielding =
      mode == PortMode::kActiveWithoutAnnouncement && decision_time >= metric_time_;
  metric_ = is_yielding || mode == PortMode::kBackup ? kLowPreferenceMetric : 0;
  if (std::exchange(mode_, mode) != mode || !is_local()) {
    announcement_end_ = decision_time + kAnnouncementTime;
    change_serial_ = request_serial_ + 1;
  }
  const bool should_announce = (mode == PortMode::kAnnouncing || mode == PortMode::kActive) &&
                               decision_time < announcement_end_;
  if (request_slot_
          ->exchange_request(
              Request{++request_serial_, mode, metric_, decision_time, should_announce})
          .has_value()) {
    context_.run_overdue_address_tasks();
    return;
  }
  context_.post_address_task(wrap_task([config = config_, slot = request_slot_] {
    const Request request = *slot->exchange_request(std::nullopt);
    const absl::StatusOr<UnderlayState> result =
        apply_mode(config, request.mode, request.metric, request.should_announce,
                   [&] { return slot->is_outdated(request); });
    return [request, result](FloatingAddress& address) { address.handle_result(request, result); };
  }));
}

EchoState FloatingAddress::ping_remote(EchoSender sender, size_t full_size) {
  if (move_probe_ == nullptr || move_probe_->get_sender() != sender) {
    // The probes overlap, because closing their EchoReplyMonitor would delay probe_path().
    move_probe_ = std::make_unique<EchoProbe>(config_, sender, context_);
    ingress_probe_ = {};
    hairpin_probe_ = {};
    next_hop_probe_.reset();
    if (!sender.is_target && !uses_arp_) {
      remote_route_probe_.emplace(config_, context_.poller, handlers_.on_egress_resumed);
    }
  }
  probe_ingress();
  probe_routers();
  EchoState state = move_probe_->poll_remote(full_size, read_clock());
  if (state.has_reply()) {
    monitor_.record_echo_reply(state.last_reply_time);
  }
  // The flag blocks a move at the target, and lifts that requirement at the source.
  state.is_egress_filtered |= !ingress_probe_.is_finished &&
                              (sender.is_target || ingress_probe_.sent_count > kMinLostProbeCount);
  // Without a result, the source requires the proof and the target lacks it.
  const EchoReply pending_reply = sender.is_target ? EchoReply::kNone : EchoReply::kFullSize;
  state.hairpin_reply = hairpin_probe_.has_result ? hairpin_probe_.reply : pending_reply;
  return state;
}

bool FloatingAddress::has_route_left() {
  if (!remote_route_probe_.has_value() || mode_ != PortMode::kActiveWithoutAnnouncement) {
    return true;
  }
  remote_route_probe_->start_probe();
  // The target's routers have installed its route, so the metric can form no loop.
  if (remote_route_probe_->is_split() && is_metric_pending()) {
    metric_time_ = Time::min();
    set_mode(mode_, decision_time_);
  }
  if (!remote_route_probe_.has_value() || remote_route_probe_->is_finished()) {
    return true;
  }
  if (remote_route_probe_->is_split() && !next_hop_probe_.has_value() &&
      hairpin_probe_.reply > EchoReply::kNone) {
    next_hop_probe_.emplace(hairpin_probe_.paths, config_.local.get_ip(), context_,
                            handlers_.on_egress_resumed);
  }
  // A next hop that splits the route has the target's, so the withdrawal need not wait for a metric
  // that its route-map may ignore.
  return next_hop_probe_.has_value() && next_hop_probe_->is_split();
}

void FloatingAddress::probe_routers() {
  if (read_clock() < hairpin_probe_.next_send_time) {
    return;
  }
  hairpin_probe_.next_send_time = kNever;
  context_.get_probe_thread().post_task(wrap_task([config = config_] {
    const NextHopState next_hop = probe_next_hop(config.remote, config.local.get_ip(), Time::min());
    // The pings test the MTU.
    const std::optional<EchoReply> reply =
        probe_hairpins(next_hop, config.remote, config.local.get_port(), 0, kEchoRequestInterval);
    return [reply, paths = list_hairpin_paths(next_hop, config.remote)](FloatingAddress& address) {
      address.hairpin_probe_ = {
          true, reply, paths,
          reply == EchoReply::kNone ? read_clock() + kEchoRequestInterval : kNever};
    };
  }));
}

void FloatingAddress::probe_ingress() {
  // Without the ARP settings that `status_` covers, a local address would attract traffic.
  if (ingress_probe_.is_finished || read_clock() < ingress_probe_.next_send_time || !status_.ok()) {
    return;
  }
  ingress_probe_.next_send_time = kNever;
  // Some firewalls drop packets for an address that is not local. A local one takes the packets
  // that this machine routes to the active gateway, so only a repeated probe has it, and only
  // briefly.
  const bool needs_address = mode_ == PortMode::kStandby && ingress_probe_.sent_count > 0;
  auto task = wrap_task([config = config_, needs_address] {
    const auto set_loopback_mode = [&](PortMode mode) {
      if (needs_address) {
        set_address(open_netlink().get(), kLoopbackIndex, config.local.get_ip(), mode, {});
      }
    };
    set_loopback_mode(PortMode::kDraining);
    const bool is_sent = send_ingress_probe(config);
    set_loopback_mode(PortMode::kStandby);
    return [is_sent](FloatingAddress& address) {
      IngressProbe& probe = address.ingress_probe_;
      probe.is_finished |= !is_sent;
      ++probe.sent_count;
      probe.next_send_time = read_clock() + kEchoRequestInterval;
    };
  });
  if (needs_address) {
    context_.post_address_task(std::move(task));
  } else {
    context_.get_probe_thread().post_task(std::move(task));
  }
}

void FloatingAddress::close_idle_move_probe() {
  if (move_probe_ != nullptr && read_clock() >= move_probe_->get_poll_time() + kAddressLifetime) {
    move_probe_.reset();
    remote_route_probe_.reset();
    next_hop_probe_.reset();
  }
}

void FloatingAddress::probe_path(Time min_proof_time) {
  close_idle_move_probe();
  lacks_bgp_session_ &= probe_end_time_ >= min_proof_time;
  if (std::exchange(is_probing_, true)) {
    return;
  }
  context_.get_probe_thread().post_task(wrap_task([config = config_, min_proof_time] {
    const Time start_time = read_clock();
    const NextHopState next_hop =
        probe_next_hop(config.remote, config.local.get_ip(), min_proof_time);
    const absl::StatusOr<Interface> interface = read_interface(config.floating_interface);
    const absl::Status status = interface.ok() ? check_link_state(*interface) : interface.status();
    // The settings may have changed since the port opened.
    const absl::Status arp_status = status.ok() && interface->uses_arp()
                                        ? check_arp_settings(config.floating_interface)
                                        : absl::OkStatus();
    const bool lacks_session = interface.ok() && !interface->uses_arp() && !has_bgp_session();
    return [start_time, next_hop, status, arp_status, lacks_session](FloatingAddress& address) {
      address.probe_start_time_ = start_time;
      address.probe_end_time_ = read_clock();
      address.lacks_bgp_session_ = lacks_session;
      if (status.ok() && !lacks_session && !address.uses_arp_) {
        address.monitor_.record_bgp_session();
      }
      address.underlay_mtu_ = next_hop.mtu;
      address.is_probing_ = false;
      // A slow probe dates the same answer earlier, which must not revoke a move's proof.
      address.proof_time_ = status.ok() && next_hop.proof_time.has_value()
                                ? std::max(address.proof_time_, next_hop.proof_time)
                                : std::nullopt;
      if (!status.ok() && address.mode_ < PortMode::kActive) {
        address.set_status(status);
      } else if (!arp_status.ok() && address.mode_ == PortMode::kStandby) {
        address.set_status(arp_status);
      }
    };
  }));
}

void FloatingAddress::probe_bgp_session() {
  if (read_clock() < next_session_probe_time_) {
    return;
  }
  next_session_probe_time_ = kNever;
  context_.get_probe_thread().post_task(
      wrap_task([config = config_, had_session = monitor_.had_bgp_session()] {
        const bool has_session = has_bgp_session();
        std::optional<Time> solicitation_time;
        std::optional<Time> proof_time;
        if (had_session && !has_session) {
          solicitation_time = read_clock() - kProofTimeTolerance;
          proof_time =
              probe_next_hop(config.remote, config.local.get_ip(), *solicitation_time).proof_time;
        }
        return [has_session, solicitation_time, proof_time](FloatingAddress& address) {
          const bool is_next_hop_unreachable =
              proof_time < std::exchange(address.solicitation_time_, solicitation_time);
          if (has_session) {
            address.monitor_.record_bgp_session();
          } else {
            address.monitor_.record_missing_bgp_session(is_next_hop_unreachable);
          }
          address.next_session_probe_time_ = read_clock() + kAddressRefreshInterval;
        };
      }));
}

void FloatingAddress::update_monitor(std::string_view link_error) {
  if (!uses_arp_) {
    probe_bgp_session();
  }
  observation_.link_error = link_error;
  observation_.replies = monitor_probe_.has_value() ? monitor_probe_->take_replies() : EchoState{};
  monitor_.update_state(std::exchange(observation_, {}), read_clock());
  if (!monitor_.needs_echo_request()) {
    monitor_probe_.reset();
  } else if (monitor_probe_.has_value()) {
    monitor_probe_->send_route_requests();
  } else {
    monitor_probe_.emplace(config_, EchoSender{}, context_).send_route_requests();
  }
  if (monitor_.get_fault().kind != UnderlayFault::Kind::kNone) {
    proof_time_.reset();
  }
}

void FloatingAddress::set_status(const absl::Status& status) {
  if (std::exchange(status_, status) != status) {
    handlers_.on_status_changed();
  }
}

void FloatingAddress::handle_result(const Request& request,
                                    const absl::StatusOr<UnderlayState>& result) {
  const absl::Status& status = result.status();
  // The node repeats the request if it still has the authority.
  if (absl::IsDeadlineExceeded(status)) {
    return;
  }
  applied_serial_ = request.serial;
  expiry_ = status.ok() && request.mode != PortMode::kStandby
                ? request.decision_time + kAddressLifetime - kAddressRefreshInterval
                : Time::min();
  if (result.ok()) {
    uses_arp_ = result->uses_arp;
    if (std::exchange(link_, result->link) != result->link) {
      announcement_end_ = read_clock() + kAnnouncementTime;
    }
    if (is_monitored(request.mode) && is_monitored(mode_)) {
      update_monitor(result->error);
    }
  }
  flush_.handle_renewal(uses_arp_, request.decision_time);
  if (status.ok() && request.should_announce) {
    flush_.record_announcement(read_clock());
  }
  set_status(status);
  handlers_.on_egress_resumed();
}

}  // namespace zinnia
