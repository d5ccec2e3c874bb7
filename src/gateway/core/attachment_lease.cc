#include "gateway/core/attachment_lease.h"

namespace zinnia {

Time compute_lease_expiry(const proto::GatewayMessage::Lease& reply, Time now) {
  return std::min(Time{reply.requested_at_ns()}, now) + reply.duration_us() * 1us;
}

void AttachmentLease::handle_reply(const proto::GatewayMessage::Lease& lease, Time now) {
  if (lease.duration_us() != 0) {
    expiry_ = std::max(expiry_, compute_lease_expiry(lease, now));
    round_trip_ = now - std::clamp(Time{lease.requested_at_ns()}, now - kMaxGatewayLeaseTime, now);
    unanswered_count_ = 0;
  }
}

Time AttachmentLease::run(const SliceContext& slice, EndpointId attachment_id,
                          EndpointId vswitch_id, bool needs_renewals, Time now) {
  const Time due_time = next_request_time_ +
                        (!needs_renewals && unanswered_count_ == 0 ? kLocationCheckInterval : 0s);
  if (now < due_time) {
    return due_time;
  }
  const bool is_outage = ++unanswered_count_ * kLeaseRenewalInterval > kSuccessorTimeout;
  next_request_time_ = now + (is_outage ? kMaxRetryInterval : kLeaseRenewalInterval);
  proto::GatewayMessage request;
  request.mutable_lease_request()->set_requested_at_ns(now.count());
  request.mutable_lease_request()->set_duration_us(
      needs_renewals ? (kGatewayLeaseTime + 2 * round_trip_) / 1us : 0);
  if (expiry_ == Time::min() ||
      (unanswered_count_ > 1 && !is_valid(now + 2 * kLeaseRenewalInterval))) {
    send_to_members(slice, attachment_id, vswitch_id, request);
  } else {
    send_gateway_message(slice, attachment_id,
                         {vswitch_id, slice.forwarding.get_location(vswitch_id).address}, request);
  }
  return next_request_time_;
}

}  // namespace zinnia
