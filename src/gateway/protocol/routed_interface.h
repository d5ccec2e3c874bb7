#pragma once

#include <utility>
#include <vector>

#include "base/drop_counters.h"
#include "gateway/protocol/address_announcer.h"
#include "gateway/protocol/neighbor_cache.h"
#include "packet/icmp_rate_limiter.h"

namespace zinnia {

// The gateway's interface on the tenant's Ethernet segment, for a routed attachment of any kind.
//
// To keep the order of frames, the caller writes get_output() to the tenant before each call of
// route_egress().
class RoutedInterface {
 public:
  RoutedInterface(RoutingConfig config, DropCounters& drops);
  RoutedInterface(const RoutedInterface&) = delete;
  RoutedInterface& operator=(const RoutedInterface&) = delete;

  // Keeps the neighbors and the queued frames.
  void set_config(RoutingConfig config) { config_ = std::move(config); }
  // An interface without addresses only holds the output that its port has not accepted yet.
  bool has_addresses() const { return !config_.addresses.empty(); }

  // `handler` gets each message whose sender is passed to NeighborCache::learn_address().
  using BindingHandler = std::function<void(const NeighborMessage&, bool may_create)>;
  void set_binding_handler(BindingHandler handler) { handle_binding_ = std::move(handler); }

  // Returns whether the tenant's `frame` enters the slice. Otherwise it is answered or counted.
  bool filter_ingress(Bytes frame, Time now);

  // Sets the MAC addresses in `records`. Frames that wait for a neighbor or are dropped are
  // removed, those above the MTU are fragmented, and the result is valid until the next call.
  Bytes route_egress(MutableBytes records, Time now);
  // The ICMP errors that route_egress() has originated, which the caller sends into the slice.
  std::vector<ByteVector> take_errors() { return std::exchange(errors_, {}); }

  // Makes run_timers() announce the own and the proxied addresses several times.
  void announce_addresses() { announcer_.start_rounds(); }

  void run_timers(Time now) {
    neighbors_.run_timers(now);
    announcer_.run_timers(now);
  }
  Time get_deadline() const {
    return std::min(neighbors_.get_deadline(), announcer_.get_deadline());
  }

  // Records for the tenant: neighbor messages, echo replies and frames that have waited. The caller
  // removes what it has written, and may append what it could not write.
  ByteVector& get_output() { return output_; }

  NeighborCache& get_neighbors() { return neighbors_; }

 private:
  bool is_own_address(const HostAddress& address) const;
  bool is_proxied(const HostAddress& address) const;
  const RoutingConfig::Route* find_first_address(bool is_ipv6) const;
  const RoutingConfig::Route* find_subnet(const HostAddress& address) const;
  std::optional<HostAddress> find_next_hop(const HostAddress& destination) const;
  // Returns `records` itself if every frame fits the MTU.
  MutableBytes enforce_mtu(MutableBytes records, Time now);
  void reject_packet(const PacketView& view, Time now);
  void handle_neighbor_message(const NeighborMessage& message, Time now);
  void send_request(const HostAddress& neighbor);
  void send_announcement(const HostAddress& address, const MacAddress& destination);
  void send_frame(Bytes frame);

  RoutingConfig config_;
  DropCounters& drops_;
  ByteVector output_;
  NeighborCache neighbors_;
  AddressAnnouncer announcer_;
  ByteVector fragmented_records_;
  std::vector<ByteVector> errors_;
  IcmpRateLimiter error_limiter_;
  BindingHandler handle_binding_;
};

}  // namespace zinnia
