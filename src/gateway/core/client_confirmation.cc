#include "gateway/core/client_confirmation.h"

namespace zinnia {

bool ClientConfirmation::set_client(uint64_t client_serial, Time now) {
  if (std::exchange(client_serial_, client_serial) == client_serial) {
    return false;
  }
  if (client_serial == 0) {
    min_generation_ = 0;
  } else {
    require_reply(now);
  }
  return true;
}

void ClientConfirmation::require_reply(Time request_id) {
  request_id_ = request_id;
  min_generation_ = kUnconfirmed;
  retry_ = {};
}

// The generations of a vswitch that has lost its state may be lower than its earlier ones.
void ClientConfirmation::handle_reply(const proto::GatewayMessage::Confirmation& reply) {
  if (Time{reply.connected_at_ns()} == request_id_) {
    min_generation_ = std::min(min_generation_, reply.generation());
  }
}

Time ClientConfirmation::run(const SliceContext& slice, EndpointId attachment_id,
                             EndpointId vswitch_id, std::optional<uint32_t> generation, Time now) {
  if (allows_generation(generation.value_or(kUnconfirmed - 1))) {
    return kNever;
  }
  if (retry_.is_due(now)) {
    retry_.record_attempt(now);
    proto::GatewayMessage request;
    request.mutable_confirmation_request()->set_connected_at_ns(request_id_.count());
    send_to_members(slice, attachment_id, vswitch_id, request);
  }
  return retry_.get_deadline();
}

}  // namespace zinnia
