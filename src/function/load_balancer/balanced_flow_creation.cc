// The creation of the flows of BalancedFlows.
#include "function/load_balancer/balanced_flows.h"
#include "function/verdict.h"

namespace zinnia {
namespace {

// Translated source ports end where those of health checks begin.
constexpr PortRange kSourcePorts{1024, 61439};
constexpr uint32_t kSourcePortAttemptCount = 64;

}  // namespace

template <size_t kAddressSize>
auto BalancedFlows<kAddressSize>::open_flow(PacketBatch& batch, Packet& packet, const Key& key,
                                            const BackendPool::Service& service)
    -> std::optional<Value> {
  const uint32_t hash = key.compute_hash(service.settings.id);
  const BackendSettings* backend =
      context_.affinity.find_backend(service, key.source, context_.pool, context_.expiry_tick);
  if (backend == nullptr) {
    backend = context_.pool.select_backend(service, hash, context_.now);
  }
  if (backend == nullptr) {
    context_.icmp_sender.refuse_port(batch, packet);
    batch.drop_packet(packet, proto::DROP_REASON_NO_BACKEND);
    return std::nullopt;
  }
  const std::optional<Key> partner = allocate_partner(key, backend->address, hash);
  Value value{.backend_id = backend->id, .is_from_client = 1};
  value.set_partner(partner.value_or(Key{}));
  if (key.get_protocol() == kProtocolTcp) {
    value.mac_index = context_.mac_addresses.record_addresses(packet.view.get_frame());
  }
  if (const proto::DropReason reason =
          partner ? insert_flow(packet.view, key, value, batch) : proto::DROP_REASON_TABLE_FULL) {
    batch.drop_packet(packet, reason);
    return std::nullopt;
  }
  context_.affinity.record_backend(service.settings, key.source, *backend, context_.pool,
                                   key.get_side() == context_.backend_side, batch.get_clock());
  context_.pool.count_packet(context_.pool.find_record(backend->id, context_.now),
                             packet.view.get_frame().size());
  return value;
}

template <size_t kAddressSize>
auto BalancedFlows<kAddressSize>::open_direct_flow(PacketBatch& batch, Packet& packet,
                                                   const Key& key) -> std::optional<Value> {
  if (may_reply_to_replaced_port(key)) {
    batch.drop_packet(packet, proto::DROP_REASON_NO_STATE);
    return std::nullopt;
  }
  const PacketView& view = packet.view;
  const bool is_from_client = key.get_side() != context_.backend_side;
  std::optional<Key> partner = key.make_reply(get_opposite_side(key.get_side()));
  const Key backend_key = is_from_client ? *partner : key;
  const SocketAddress backend(backend_key.source, backend_key.get_source_port());
  // The receiver would attribute the unchanged packet to another flow, possibly of a removed
  // backend.
  const bool has_conflict = find_flow(*partner) || has_port_hold(*partner);
  if (has_conflict) {
    partner = is_from_client ? allocate_partner(key, backend, key.compute_hash(0)) : std::nullopt;
  } else if (!context_.pool.is_backend_endpoint(backend, key.get_protocol()) ||
             BackendPool::is_check_handshake(view)) {
    // A handshake that only resembles a health check opens its flow with the third segment.
    return std::nullopt;
  }
  // A connection may be older than the backend's configuration, so it needs no SYN.
  const bool can_open =
      key.get_protocol() != kProtocolTcp || (are_tcp_flags_valid(view.get_tcp_flags()) &&
                                             (view.get_tcp_flags() & (kTcpFin | kTcpRst)) == 0);
  proto::DropReason reason = proto::DROP_REASON_NO_STATE;
  if (partner && can_open && view.has_valid_transport_checksum()) {
    Value value{.is_from_client = static_cast<uint8_t>(is_from_client), .is_direct = 1};
    value.set_partner(*partner);
    reason = insert_flow(view, key, value, batch);
    if (reason == kForward) {
      return value;
    }
  }
  if (has_conflict) {
    batch.drop_packet(packet, reason);
  }
  return std::nullopt;
}

template <size_t kAddressSize>
proto::DropReason BalancedFlows<kAddressSize>::insert_flow(const PacketView& view, const Key& key,
                                                           Value value, const PacketBatch& batch) {
  if (const proto::DropReason reason = context_.limiter.admit_flow(
          [&] { return get_flow_count() + other_flow_count_; }, batch)) {
    return reason;
  }
  value.connection = key.get_protocol() == kProtocolTcp
                         ? start_tcp_connection(view, value.get_sender())
                         : TrackedConnection{.originator = kClient};
  // write_flow() sets the deadlines.
  const Tick deadline = context_.now + 1;
  const Key partner = value.get_reverse_key();
  const Reference entry = table_.insert_entry(key, table_.compute_hash(key), value, deadline);
  if (!entry || !table_.insert_entry(partner, table_.compute_hash(partner), value, deadline)) {
    if (entry) {
      table_.erase_entry(entry);
    }
    return proto::DROP_REASON_TABLE_FULL;
  }
  write_flow(entry, value, /*is_new=*/true);
  ++context_.created_flow_count;
  return kForward;
}

template <size_t kAddressSize>
auto BalancedFlows<kAddressSize>::allocate_partner(const Key& key, const SocketAddress& backend,
                                                   uint32_t hash) -> std::optional<Key> {
  // A client among the backends appears as the service address, or the replies would bypass the
  // load balancer.
  const bool is_hairpin = key.get_side() == context_.backend_side;
  Key partner{load<IpAddress>(backend.bytes.data()), is_hairpin ? key.destination : key.source,
              key.transport};
  const PortRange ports =
      !is_hairpin && key.get_protocol() == kProtocolUdp ? kUdpConflictPorts : kSourcePorts;
  for (uint32_t attempt = 0; attempt < kSourcePortAttemptCount; ++attempt) {
    // The client keeps its port unless it reaches the same backend in another flow.
    const uint16_t port =
        attempt == 0 && !is_hairpin
            ? key.get_source_port()
            : ports.first + (hash + attempt * 7919) % (ports.last - ports.first + 1);
    partner.set_ports(backend.port, port, context_.backend_side);
    // The last attempts accept a held port, or the holds of a busy address would refuse its flows.
    if (partner != key && !find_flow(partner) &&
        (attempt >= kSourcePortAttemptCount / 2 || !has_port_hold(partner))) {
      return partner;
    }
  }
  return std::nullopt;
}

template auto BalancedFlows<4>::open_flow(PacketBatch&, Packet&, const Key&,
                                          const BackendPool::Service&) -> std::optional<Value>;
template auto BalancedFlows<4>::open_direct_flow(PacketBatch&, Packet&, const Key&)
    -> std::optional<Value>;
template auto BalancedFlows<16>::open_flow(PacketBatch&, Packet&, const Key&,
                                           const BackendPool::Service&) -> std::optional<Value>;
template auto BalancedFlows<16>::open_direct_flow(PacketBatch&, Packet&, const Key&)
    -> std::optional<Value>;

}  // namespace zinnia
