#include "link/gateway_message.h"

namespace zinnia {

void send_gateway_message(const SliceContext& slice, EndpointId attachment_id,
                          const GatewayRoute& route, proto::GatewayMessage message) {
  if (route.destination == Address{} || route.destination == slice.local.address) {
    return;
  }
  const Location location = slice.forwarding.get_location(attachment_id);
  message.set_to_endpoint(route.to_endpoint);
  message.set_destination(route.destination.value);
  message.set_origin(slice.local.address.value);
  message.set_relay(route.relay.value);
  proto::ForwardingEntry& entry = *message.mutable_location();
  entry.set_endpoint_id(attachment_id);
  entry.set_epoch(location.view.epoch);
  entry.set_term(location.view.term);
  entry.set_generation(location.generation);
  entry.set_address(location.address.value);
  const SpecRevision revision = slice.forwarding.get_spec_revision(attachment_id);
  entry.set_spec_version(revision.version);
  entry.set_spec_digest(revision.digest);
  slice.get_writer(route.relay != Address{} ? route.relay : route.destination)
      .send_message(MessageType::kGateway, view_string(message.SerializeAsString()));
}

void send_to_members(const SliceContext& slice, EndpointId attachment_id, EndpointId vswitch_id,
                     const proto::GatewayMessage& message) {
  const Address primary = slice.forwarding.get_location(vswitch_id).address;
  send_gateway_message(slice, attachment_id, {vswitch_id, primary}, message);
  for (const Address member : slice.forwarding.list_members(vswitch_id)) {
    if (member != primary) {
      send_gateway_message(slice, attachment_id, {vswitch_id, member}, message);
    }
  }
}

}  // namespace zinnia
