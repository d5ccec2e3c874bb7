#pragma once

#include "link/slice_context.h"
#include "zinnia/gateway.pb.h"

namespace zinnia {

struct GatewayRoute {
  EndpointId to_endpoint = 0;
  Address destination;
  Address relay;
};

// Fills in the route, and the location of `attachment_id` from the forwarding table.
void send_gateway_message(const SliceContext& slice, EndpointId attachment_id,
                          const GatewayRoute& route, proto::GatewayMessage message);

// Sends to the vswitch's primary and its other members, of which one may have replaced it.
void send_to_members(const SliceContext& slice, EndpointId attachment_id, EndpointId vswitch_id,
                     const proto::GatewayMessage& message);

inline GatewayRoute get_reply_route(const proto::GatewayMessage& request, EndpointId to_endpoint) {
  return {to_endpoint, Address{request.origin()}, Address{request.relay()}};
}

inline View get_attachment_view(const proto::GatewayMessage& message) {
  return {message.location().epoch(), message.location().term()};
}

}  // namespace zinnia
