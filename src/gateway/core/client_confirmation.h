#pragma once

#include "base/gateway_timeouts.h"
#include "link/gateway_message.h"

namespace zinnia {

// A stream client cannot tell whether a start record on a new connection is from a deposed gateway.
// A gateway therefore serves a connection only in a generation that the vswitch has committed since
// the client connected, or in a later one. A standby asks too, so a move or takeover does not wait.
class ClientConfirmation {
 public:
  bool allows_generation(uint32_t generation) const { return generation >= min_generation_; }
  // Allows no generation until a reply to a request with `request_id`.
  void require_reply(Time request_id);

  // Takes PortState::client_serial, and returns whether it has changed.
  bool set_client(uint64_t client_serial, Time now);
  void handle_reply(const proto::GatewayMessage::Confirmation& reply);

  // `generation` is absent on a standby. Returns the next deadline.
  Time run(const SliceContext& slice, EndpointId attachment_id, EndpointId vswitch_id,
           std::optional<uint32_t> generation, Time now);

 private:
  static constexpr uint32_t kUnconfirmed = UINT32_MAX;

  uint64_t client_serial_ = 0;
  Time request_id_{};
  uint32_t min_generation_ = 0;
  RetryTimer retry_;
};

}  // namespace zinnia
