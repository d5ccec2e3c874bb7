// The holds of the client ports that BalancedFlows has replaced.
#include "function/load_balancer/balanced_flows.h"

namespace zinnia {
namespace {

// For each IP version.
constexpr size_t kMaxPortHoldCount = 65536;
constexpr size_t kHoldsPerScanStep = 512;

}  // namespace

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::hold_replaced_port(const Entry& entry) {
  const Key partner = entry.value.get_reverse_key();
  const bool is_from_client = entry.value.is_from_client != 0;
  const Key& request_key = is_from_client ? entry.key : partner;
  const Key& reply_key = is_from_client ? partner : entry.key;
  if (reply_key.get_destination_port() == request_key.get_source_port() ||
      reply_key.get_protocol() != kProtocolUdp || reply_key.destination != request_key.source)
      [[likely]] {
    return;
  }
  const bool has_capacity =
      port_holds_.get_entry_count() < kMaxPortHoldCount || port_holds_.find_stored_entry(reply_key);
  const Key range_key =
      store_.get_feature_level() >= kPortClaimLevel ? reply_key.make_backend_hold() : Key{};
  write_port_hold(has_capacity ? reply_key : range_key, get_tick_time(entry.deadline));
  context_.port_claim.add_backend(SocketAddress(reply_key.source, reply_key.get_source_port()));
}

template <size_t kAddressSize>
Slot BalancedFlows<kAddressSize>::scan_port_holds(Slot cursor) const {
  return port_holds_.scan_entries(cursor, kHoldsPerScanStep, [&](const auto& hold) {
    const Key key = hold.key;
    for (const SocketAddress& backend :
         key == Key{} ? context_.pool.list_udp_backends()
                      : std::vector{SocketAddress(key.source, key.get_source_port())}) {
      context_.port_claim.add_backend(backend);
    }
  });
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::write_port_hold(const Key& key, Time flow_end) {
  const auto hold = port_holds_.find_stored_entry(key);
  const Time end = flow_end + kReplacedPortHold;
  if (!hold || hold->deadline <= get_tick(end)) {
    port_holds_.write_entry(hold, key, 0, get_tick(end + kPortHoldSlack));
  }
}

template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::has_port_hold(const Key& key) const {
  if (port_holds_.get_entry_count() == 0) {
    return false;
  }
  const auto hold = port_holds_.find_stored_entry(key);
  return hold && port_holds_.get_extended_deadline(*hold.entry) > context_.expiry_tick;
}

template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::may_reply_to_replaced_port(const Key& key) const {
  if (key.get_side() != context_.backend_side || key.get_protocol() != kProtocolUdp) {
    return false;
  }
  if (has_port_hold(key)) {
    return true;
  }
  const SocketAddress sender(key.source, key.get_source_port());
  return key.get_destination_port() >= kUdpConflictPorts.first &&
         key.get_destination_port() <= kUdpConflictPorts.last &&
         (context_.port_claim.is_quarantined(sender) || has_port_hold(key.make_backend_hold()) ||
          (has_port_hold(Key{}) &&
           (context_.pool.is_backend_endpoint(sender, kProtocolUdp) ||
            context_.pool.get_former_backends().contains_backend(sender, context_.expiry_tick))));
}

template void BalancedFlows<4>::hold_replaced_port(const Entry&);
template void BalancedFlows<16>::hold_replaced_port(const Entry&);
template Slot BalancedFlows<4>::scan_port_holds(Slot) const;
template Slot BalancedFlows<16>::scan_port_holds(Slot) const;
template void BalancedFlows<4>::write_port_hold(const Key&, Time);
template void BalancedFlows<16>::write_port_hold(const Key&, Time);
template bool BalancedFlows<4>::has_port_hold(const Key&) const;
template bool BalancedFlows<16>::has_port_hold(const Key&) const;
template bool BalancedFlows<4>::may_reply_to_replaced_port(const Key&) const;
template bool BalancedFlows<16>::may_reply_to_replaced_port(const Key&) const;

}  // namespace zinnia
