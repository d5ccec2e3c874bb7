#include "node/standby_leases.h"

#include "node/attachment_lease.h"

namespace zinnia {

std::vector<Address> StandbyLeases::list_standbys(const proto::AttachmentUpdate& update) const {
  std::vector<Address> standbys;
  for (const proto::Member& member : update.members()) {
    if (const Address address{member.address()}; address != slice_.local.address) {
      standbys.push_back(address);
    }
  }
  return standbys;
}

bool StandbyLeases::are_valid(const proto::AttachmentUpdate& update, Time now) const {
  const std::vector<Address> standbys = list_standbys(update);
  return !standbys.empty() && std::ranges::all_of(standbys, [&](Address standby) {
    const auto expiry = expiries_.find(standby);
    return expiry != expiries_.end() && now < expiry->second;
  });
}

Time StandbyLeases::request_leases(const proto::AttachmentUpdate& update, Time now) {
  if (now >= next_request_time_) {
    next_request_time_ = now + kMaxRetryInterval;
    proto::GatewayMessage request;
    request.mutable_standby_lease_request()->set_requested_at_ns(now.count());
    for (const Address standby : list_standbys(update)) {
      send_gateway_message(slice_, attachment_id_, {attachment_id_, standby}, request);
    }
  }
  return next_request_time_;
}

void StandbyLeases::handle_reply(const proto::GatewayMessage& message, Time now) {
  expiries_[Address{message.origin()}] = compute_lease_expiry(message.standby_lease_reply(), now);
}

void StandbyLeases::handle_request(const proto::GatewayMessage& message, Time now) {
  const Address origin{message.origin()};
  if (now < refusal_end_ || origin != slice_.forwarding.get_location(attachment_id_).address) {
    return;
  }
  const Duration duration = kGatewayLeaseTime + 2 * slice_.estimate_rtt(origin);
  granted_end_ = std::max(granted_end_, now + duration);
  proto::GatewayMessage reply;
  *reply.mutable_standby_lease_reply() = message.standby_lease_request();
  reply.mutable_standby_lease_reply()->set_duration_us(duration / 1us);
  send_gateway_message(slice_, attachment_id_, get_reply_route(message, attachment_id_), reply);
}

}  // namespace zinnia
