// The state of a load balancer in a bucket transfer.
#include "function/load_balancer/load_balancer.h"

namespace zinnia {

template <size_t kAddressSize>
EntryScope BalancedFlows<kAddressSize>::get_entry_scope(const uint8_t* bytes,
                                                        const EntrySteering& steering) const {
  return steering.get_address_scope(get_steering_address(load<Key>(bytes)));
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::append_entry_context(const uint8_t* bytes,
                                                       ByteVector& output) const {
  context_.mac_addresses.append_addresses(load<Entry>(bytes).value.mac_index, output);
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::import_entry(uint8_t* bytes, Bytes context,
                                               const ImportTime& time) {
  auto entry = load<Entry>(bytes);
  Value& value = entry.value;
  value.mac_index = context.size() == sizeof(ClientMacAddresses::AddressPair)
                        ? context_.mac_addresses.record_addresses(context)
                        : 0;
  if (value.count_deadline != 0) {
    value.count_deadline = time.shift_deadline(value.count_deadline);
  }
  store(bytes, entry);
  count_entry(bytes, 1);
}

template <size_t kAddressSize>
void BalancedFlows<kAddressSize>::count_entry(const uint8_t* bytes, int change) {
  if (const Value value = load<Entry>(bytes).value;
      value.is_from_client != 0 && value.count_deadline != 0) {
    context_.pool.count_flows(value.backend_id, value.count_deadline, change, 0);
  }
}

template <size_t kAddressSize>
EntryScope BalancedFlows<kAddressSize>::get_hold_scope(const uint8_t* bytes,
                                                       const EntrySteering& steering) const {
  const auto key = load<Key>(bytes);
  return key.get_protocol() == 0 ? kCommonScope : steering.get_address_scope(key.destination);
}

template <size_t kAddressSize>
bool BalancedFlows<kAddressSize>::import_hold(const uint8_t* bytes) const {
  const auto hold = load<typename PortHolds::Entry>(bytes);
  const auto own = port_holds_.find_stored_entry(hold.key);
  return hold.key.get_protocol() != 0 || !own || own->deadline < hold.deadline;
}

EntryScope LoadBalancer::get_entry_scope(uint8_t table_index, const uint8_t* entry,
                                         const EntrySteering& steering) const {
  switch (table_index) {
    case kBalancerIpv4Flows:
      return ipv4_flows_.get_entry_scope(entry, steering);
    case kBalancerIpv6Flows:
      return ipv6_flows_.get_entry_scope(entry, steering);
    case kBalancerIpv4PortHolds:
      return ipv4_flows_.get_hold_scope(entry, steering);
    case kBalancerIpv6PortHolds:
      return ipv6_flows_.get_hold_scope(entry, steering);
    case kBalancerAffinities:
      return ClientAffinity::get_entry_scope(entry, context_.pool, steering);
    case kBalancerIdentifications:
      return context_.identifications.get_entry_scope(entry);
    case kBalancerBackends:
    case kBalancerFormerBackends:
    case TcpTracker::kTableIndex:
      return kCommonScope;
    default:
      return kShardScope;
  }
}

void LoadBalancer::append_entry_context(uint8_t table_index, const uint8_t* entry,
                                        ByteVector& output) const {
  if (table_index == kBalancerIpv4Flows) {
    ipv4_flows_.append_entry_context(entry, output);
  } else if (table_index == kBalancerIpv6Flows) {
    ipv6_flows_.append_entry_context(entry, output);
  } else if (table_index == kBalancerBackends) {
    context_.pool.append_check_time(load<BackendPool::Records::Entry>(entry), output);
  }
}

bool LoadBalancer::import_entry(uint8_t table_index, uint8_t* entry, Bytes context,
                                const ImportTime& time) {
  if (table_index == kBalancerIpv4Flows) {
    ipv4_flows_.import_entry(entry, context, time);
  } else if (table_index == kBalancerIpv6Flows) {
    ipv6_flows_.import_entry(entry, context, time);
  } else if (table_index == kBalancerBackends) {
    context_.pool.import_record(load<BackendPool::Records::Entry>(entry), context, time);
    return false;
  } else if (table_index == kBalancerFormerBackends) {
    context_.pool.get_former_backends().import_entry(entry);
    return false;
  } else if (table_index == kBalancerIpv4PortHolds) {
    return ipv4_flows_.import_hold(entry);
  } else if (table_index == kBalancerIpv6PortHolds) {
    return ipv6_flows_.import_hold(entry);
  }
  return table_index != TcpTracker::kTableIndex || context_.tcp_tracker.has_capacity();
}

void LoadBalancer::release_entry(uint8_t table_index, const uint8_t* entry) {
  if (table_index == kBalancerIpv4Flows) {
    ipv4_flows_.count_entry(entry, -1);
  } else if (table_index == kBalancerIpv6Flows) {
    ipv6_flows_.count_entry(entry, -1);
  }
}

void LoadBalancer::handle_cut_over() {
  // A sweep in progress has skipped their flows.
  sweep_cursors_ = {};
  context_.pool.handle_cut_over();
  context_.port_claim.discard_claim();
}

}  // namespace zinnia
