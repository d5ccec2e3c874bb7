#pragma once

#include <mutex>

#include "gateway/port/attachment_port.h"
#include "gateway/port/underlay/echo_probe.h"
#include "gateway/port/underlay/remote_queue_flush.h"
#include "gateway/port/underlay/remote_route_probe.h"
#include "gateway/port/underlay/split_route_probe.h"
#include "gateway/protocol/underlay_monitor.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// When this changes, the segment may have an outdated neighbor entry or port for the address.
struct LinkIdentity {
  bool operator==(const LinkIdentity&) const = default;

  int interface_index = 0;
  std::array<uint8_t, 6> mac_address{};
  uint32_t carrier_change_count = 0;
};

// What a change of a floating address has found.
struct UnderlayState {
  bool uses_arp = false;
  // A static string.
  std::string_view error;
  LinkIdentity link;
};

// An IP address that follows a VXLAN attachment between gateways.
//
// The address is on the loopback interface while the port receives, and on the floating interface
// while the underlay is to send here: there the kernel answers ARP requests for it, and a routing
// daemon sees a connected route. Both have a lifetime, so a paused or crashed gateway loses them.
class FloatingAddress {
 public:
  // `handlers` must outlive the object. An inherited address stays as it is until set_mode().
  FloatingAddress(const VxlanConfig& config, AttachmentContext& context,
                  const AttachmentHandlers& handlers, const proto::SavedPort* inherited);
  FloatingAddress(const FloatingAddress&) = delete;
  FloatingAddress& operator=(const FloatingAddress&) = delete;
  ~FloatingAddress() { set_mode(PortMode::kStandby, read_clock()); }

  // A worker thread applies it, and renews the lifetime. A mode that attracts traffic is skipped
  // once a takeover may have followed `decision_time`.
  void set_mode(PortMode mode, Time decision_time);
  // Updates get_proof_time(). Unless the gateway is active, the status also follows the interface.
  void probe_path(Time min_proof_time);
  // See Host::ping_remote() and EchoProbe::poll_remote(). The result's `is_egress_filtered` also
  // covers the input rules, which send_ingress_probe() tests.
  EchoState ping_remote(EchoSender sender, size_t full_size);
  // See PortHost::has_route_left().
  bool has_route_left();
  void record_ingress() { observation_.has_ingress = true; }
  void finish_ingress_probe() { ingress_probe_.is_finished = true; }
  void record_filtered_egress() { observation_.has_filtered_egress = true; }

  const absl::Status& get_status() const { return status_; }
  PortMode get_mode() const { return mode_; }
  bool is_settled() const {
    return applied_serial_ >= change_serial_ && (!split_probe_ || split_probe_->is_finished());
  }
  bool uses_arp() const { return uses_arp_; }
  const UnderlayMonitor& get_monitor() const { return monitor_; }
  // See PortState::path_proof_time.
  std::optional<Time> get_proof_time() const { return proof_time_; }
  // See PortState.
  bool lacks_bgp_session() const { return lacks_bgp_session_; }
  Time get_probe_time() const { return probe_start_time_; }
  uint32_t get_underlay_mtu() const { return underlay_mtu_; }
  bool is_metric_pending() const {
    return mode_ == PortMode::kActiveWithoutAnnouncement && !uses_arp_ && metric_ == 0;
  }
  const RemoteQueueFlush& get_flush() const { return flush_; }
  // Whether the machine can send from the address.
  bool is_local() const;

 private:
  struct Request {
    uint64_t serial = 0;
    PortMode mode = PortMode::kStandby;
    uint32_t metric = 0;
    Time decision_time{};
    bool should_announce = false;
  };
  // Holds the latest request until a worker thread takes it, so an address has one task at most.
  struct RequestSlot {
    std::optional<Request> exchange_request(std::optional<Request> replacement) {
      const std::lock_guard lock(mutex);
      return std::exchange(request, replacement);
    }
    // Whether a takeover may have followed the latest decision for the mode of `running`.
    bool is_outdated(const Request& running);

    std::mutex mutex;
    std::optional<Request> request;
  };
  // The test of the input rules in one move.
  struct IngressProbe {
    // A probe has arrived, or none can be sent.
    bool is_finished = false;
    int sent_count = 0;
    Time next_send_time = Time::min();
  };
  // The test of the routers in one move.
  struct HairpinProbe {
    bool has_result = false;
    std::optional<EchoReply> reply;
    std::vector<HairpinPath> paths;
    Time next_send_time = Time::min();
  };
  using Completion = std::function<void(FloatingAddress&)>;

  // The function runs `task`, and then its result on the packet thread if this object exists.
  std::function<void()> wrap_task(std::function<Completion()> task) const;
  void close_idle_move_probe();
  void probe_ingress();
  void probe_routers();
  // Reports to `monitor_`.
  void probe_bgp_session();
  // After a renewal in kActive or kActiveWithoutAnnouncement.
  void update_monitor(std::string_view link_error);
  void set_status(const absl::Status& status);
  void handle_result(const Request& request, const absl::StatusOr<UnderlayState>& result);

  VxlanConfig config_;
  AttachmentContext& context_;
  const AttachmentHandlers& handlers_;
  absl::Status status_ = absl::UnavailableError(kPortOpeningMessage);
  PortMode mode_ = PortMode::kStandby;
  bool uses_arp_ = true;
  LinkIdentity link_;
  UnderlayMonitor monitor_;
  // Since the last renewal.
  UnderlayMonitor::Observation observation_;
  // The next hop has been solicited after this time. Absent while a BGP session exists.
  std::optional<Time> solicitation_time_;
  Time next_session_probe_time_{};
  // Of the address on the floating interface, and when it rises in kActiveWithoutAnnouncement.
  uint32_t metric_ = 0;
  Time metric_time_{};
  // Of the latest set_mode().
  Time decision_time_{};
  RemoteQueueFlush flush_{proto::SavedPort::Flush()};
  // While `monitor_` needs echo requests, and during a move.
  std::optional<EchoProbe> monitor_probe_;
  std::unique_ptr<EchoProbe> move_probe_;
  IngressProbe ingress_probe_;
  HairpinProbe hairpin_probe_;
  // Until kDraining, at the source of a move in a routed underlay.
  std::optional<RemoteRouteProbe> remote_route_probe_;
  // Beside that probe, once it has found a split.
  std::optional<SplitRouteProbe> next_hop_probe_;
  // In kDraining, at the source of a move in a routed underlay.
  std::optional<SplitRouteProbe> split_probe_;
  Time announcement_end_{};
  Time expiry_ = Time::min();
  uint64_t request_serial_ = 0;
  // Of the last request that was more than a renewal.
  uint64_t change_serial_ = 0;
  uint64_t applied_serial_ = 0;
  std::shared_ptr<RequestSlot> request_slot_ = std::make_shared<RequestSlot>();
  bool is_probing_ = false;
  std::optional<Time> proof_time_;
  Time probe_start_time_{};
  Time probe_end_time_{};
  bool lacks_bgp_session_ = false;
  uint32_t underlay_mtu_ = 0;
  // Expires with this object.
  std::shared_ptr<FloatingAddress*> handle_ = std::make_shared<FloatingAddress*>(this);
};

}  // namespace zinnia
