#include "node/client_confirmation.h"

namespace zinnia {

bool ClientConfirmation::set_client(uint64_t client_serial, Time now) {
  if (std::exchange(client_serial_, client_serial) == client_serial) {
    return false;
  }
  connection_time_ = now;
  min_generation_ = kUnconfirmed;
  retry_ = {};
  return true;
}

// The generations of a vswitch that has lost its state may be lower than its earlier ones.
void ClientConfirmation::handle_reply(const proto::GatewayMessage::Confirmation& reply) {
  if (Time{reply.connected_at_ns()} == connection_time_) {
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
    request.mutable_confirmation_request()->set_connected_at_ns(connection_time_.count());
    send_to_members(slice, attachment_id, vswitch_id, request);
  }
  return retry_.get_deadline();
}

}  // namespace zinnia
