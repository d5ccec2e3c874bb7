#pragma once

#include "base/gateway_timeouts.h"
#include "link/gateway_message.h"

namespace zinnia {

Time compute_lease_expiry(const proto::GatewayMessage::Lease& reply, Time now);

// An active gateway's lease from the vswitch's primary, which starts no takeover before it expires.
// Requests and replies also carry the location. Only a floating address needs the lease without
// interruption: a stream client itself ignores a deposed gateway.
class AttachmentLease {
 public:
  bool is_valid(Time now) const { return now < expiry_; }

  void handle_reply(const proto::GatewayMessage::Lease& lease, Time now);

  // Returns the next deadline.
  Time run(const SliceContext& slice, EndpointId attachment_id, EndpointId vswitch_id,
           bool needs_renewals, Time now);

 private:
  Time expiry_ = Time::min();
  Time next_request_time_ = Time::min();
  // Of the latest reply, queueing included.
  Duration round_trip_{};
  uint32_t unanswered_count_ = 0;
};

}  // namespace zinnia
