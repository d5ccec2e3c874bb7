// The holds of the client ports that BalancedFlows has replaced.
#include "base/state_loss_count.h"
#include "function/load_balancer/balanced_flows.h"

namespace zinnia {
namespace {

// For each IP version.
constexpr size_t kMaxPortHoldCount = 65536;

}  // namespace

Duration get_lost_holds_age(const StateStore& store, Time clock) {
  const auto count = StateLossCount::decode_count(store.get_state_loss_count());
  // The clock starts at an empty restart. A new shard gets the hold of all ports by its transfer.
  return count.total != 0 && !count.has_period_ended
             ? std::min(store.get_state_loss_age(clock), clock)
             : kNever;
}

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
  write_port_hold(has_capacity ? reply_key : Key{}, get_tick_time(entry.deadline));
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
  const bool may_have_lost_holds = get_lost_holds_age(store_, context_.clock) <
                                   context_.timeouts[BalancerContext::kUdp] + kReplacedPortHold;
  const bool may_lack_holds = may_have_lost_holds || has_port_hold(Key{});
  const SocketAddress sender(key.source, key.get_source_port());
  return has_port_hold(key) ||
         (may_lack_holds && key.get_destination_port() >= kUdpConflictPorts.first &&
          key.get_destination_port() <= kUdpConflictPorts.last &&
          (context_.pool.is_backend_endpoint(sender, kProtocolUdp) ||
           context_.pool.get_former_backends().contains_backend(sender, context_.expiry_tick)));
}

template void BalancedFlows<4>::hold_replaced_port(const Entry&);
template void BalancedFlows<16>::hold_replaced_port(const Entry&);
template void BalancedFlows<4>::write_port_hold(const Key&, Time);
template void BalancedFlows<16>::write_port_hold(const Key&, Time);
template bool BalancedFlows<4>::has_port_hold(const Key&) const;
template bool BalancedFlows<16>::has_port_hold(const Key&) const;
template bool BalancedFlows<4>::may_reply_to_replaced_port(const Key&) const;
template bool BalancedFlows<16>::may_reply_to_replaced_port(const Key&) const;

}  // namespace zinnia
