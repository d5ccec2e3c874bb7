// A new SYN on an established connection of a draining backend opens a flow to another backend. It
// may be forged, so the connection is only suspended until the client acknowledges one of the two.
#include "function/load_balancer/balanced_flows.h"
#include "function/verdict.h"

namespace zinnia {

template <size_t kAddressSize>
auto BalancedFlows<kAddressSize>::toggle_suspension(Reference entry) -> Reference {
  const Entry former = *entry.entry;
  const Key key = former.key.toggle_suspension();
  if (const Reference occupant = find_flow(key)) {
    erase_flow(occupant);
  }
  table_.erase_entry(entry);
  if (const Reference partner = find_flow(former.value.get_reverse_key())) {
    Value value = partner->value;
    value.set_partner(key);
    table_.update_entry(partner, value, partner->deadline);
  }
  return table_.write_entry({}, key, former.value, former.deadline);
}

template <size_t kAddressSize>
auto BalancedFlows<kAddressSize>::select_connection(const PacketView& view, const Key& key,
                                                    Reference entry) -> Reference {
  if (view.get_protocol() != kProtocolTcp || (view.get_tcp_flags() & kTcpSyn) != 0 ||
      (entry && entry->value.connection.was_established != 0)) {
    return entry;
  }
  const Reference suspended = find_flow(key.toggle_suspension());
  if (!suspended || !are_tcp_flags_valid(view.get_tcp_flags()) ||
      !view.has_valid_transport_checksum()) {
    return entry;
  }
  if (entry) {
    TrackedConnection connection = entry->value.connection;
    if (track_tcp_segment(connection, view, kClient) == kForward &&
        connection.was_established != 0) {
      erase_flow(suspended);
      return entry;
    }
  }
  TrackedConnection connection = suspended->value.connection;
  return track_tcp_segment(connection, view, kClient) == kForward ? toggle_suspension(suspended)
                                                                  : entry;
}

template auto BalancedFlows<4>::toggle_suspension(Reference) -> Reference;
template auto BalancedFlows<4>::select_connection(const PacketView&, const Key&, Reference)
    -> Reference;
template auto BalancedFlows<16>::toggle_suspension(Reference) -> Reference;
template auto BalancedFlows<16>::select_connection(const PacketView&, const Key&, Reference)
    -> Reference;

}  // namespace zinnia
