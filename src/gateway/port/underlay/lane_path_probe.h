#pragma once

#include "gateway/port/underlay/anycast_address.h"
#include "gateway/port/underlay/next_hop.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// Examines what one gateway's machine knows of a VXLAN lane's path to its remote endpoint. It sends
// no echo request, because the reply to an anycast address may reach any gateway.
class LanePathProbe {
 public:
  // `on_result` follows each probe. `address` must outlive the object.
  LanePathProbe(const VxlanConfig& config, const AnycastAddress& address,
                AttachmentContext& context, std::function<void()> on_result)
      : config_(config), address_(address), context_(context), on_result_(std::move(on_result)) {}
  LanePathProbe(const LanePathProbe&) = delete;
  LanePathProbe& operator=(const LanePathProbe&) = delete;

  // Starts a probe, unless one runs or has ended within `min_interval`. The address must be local.
  // `full_size` is that of the outer IP packet for `vxlan.mtu`.
  void start_probe(size_t full_size, Duration min_interval);
  // A datagram of send_ingress_probe() has arrived.
  void finish_ingress_probe();
  void add_state(PortState& state) const;

 private:
  struct Result {
    Time start_time;
    bool has_lost_bgp_session = false;
    NextHopState next_hop;
    // An earlier probe has passed the firewall in one direction, which this one has not tested.
    bool skips_firewall = false;
    bool passes_egress = false;
    bool has_sent_ingress_probe = false;
    std::optional<EchoReply> hairpin_reply;
  };

  // The findings other than the firewall's, whose change may let a waiting lane start.
  struct Conditions {
    bool operator==(const Conditions&) const = default;

    bool is_reachable = false;
    bool bypasses_uplinks = false;
    bool awaits_bgp_session = false;
    uint32_t mtu = 0;
    std::optional<EchoReply> hairpin_reply;
  };

  Conditions get_conditions() const;
  void handle_result(const Result& result);

  const VxlanConfig config_;
  const AnycastAddress& address_;
  AttachmentContext& context_;
  std::function<void()> on_result_;
  // An earlier result of another lane may precede the maintenance of this gateway.
  const Time creation_time_ = read_clock();
  // kNever while a probe runs.
  Time end_time_ = Time::min();
  // Of the last probe, and of the first in a series that has found no next hop.
  Time start_time_ = Time::min();
  Time failure_time_ = kNever;
  // The same for a route that bypasses AnycastAddress::get_uplinks().
  Time bypass_time_ = kNever;
  // Of the last route that had no lost BGP session.
  int interface_index_ = 0;
  uint32_t mtu_ = 0;
  // The firewall is tested until it has passed a datagram in each direction, and again after each
  // change of the conditions.
  Conditions firewall_conditions_;
  bool passes_egress_ = false;
  bool passes_ingress_ = false;
  int firewall_probe_count_ = 0;
  std::optional<EchoReply> hairpin_reply_ = EchoReply::kNone;
  // Expires with this object.
  std::shared_ptr<LanePathProbe*> handle_ = std::make_shared<LanePathProbe*>(this);
};

}  // namespace zinnia
