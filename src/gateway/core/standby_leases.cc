#include "gateway/core/standby_leases.h"

#include "gateway/core/attachment_lease.h"

namespace zinnia {
namespace {

// Returns the lease's duration.
Duration send_lease(const SliceContext& slice, const proto::GatewayMessage& request,
                    bool can_take_over) {
  const EndpointId id = request.location().endpoint_id();
  const Duration duration = kGatewayLeaseTime + 2 * slice.estimate_rtt(Address{request.origin()});
  proto::GatewayMessage reply;
  *reply.mutable_standby_lease_reply() = request.standby_lease_request();
  reply.mutable_standby_lease_reply()->set_duration_us(duration / 1us);
  reply.mutable_standby_lease_reply()->set_can_take_over(can_take_over);
  send_gateway_message(slice, id, get_reply_route(request, id), reply);
  return duration;
}

}  // namespace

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
  if (standbys.empty()) {
    return std::ranges::any_of(expiries_, [&](const auto& entry) { return now < entry.second; });
  }
  return std::ranges::all_of(standbys, [&](Address standby) {
    const auto expiry = expiries_.find(standby);
    return expiry != expiries_.end() && now < expiry->second;
  });
}

Time StandbyLeases::request_leases(const proto::AttachmentUpdate& update, Time now) {
  if (now >= next_request_time_) {
    next_request_time_ = now + kMaxRetryInterval;
    proto::GatewayMessage request;
    request.mutable_standby_lease_request()->set_requested_at_ns(now.count());
    const std::vector<Address> standbys = list_standbys(update);
    if (standbys.empty()) {
      send_to_members(slice_, attachment_id_, update.port().peer_id(), request);
    }
    for (const Address standby : standbys) {
      send_gateway_message(slice_, attachment_id_, {attachment_id_, standby}, request);
    }
  }
  return next_request_time_;
}

void StandbyLeases::handle_reply(const proto::GatewayMessage& message, Time now) {
  const Address origin{message.origin()};
  expiries_[origin] = compute_lease_expiry(message.standby_lease_reply(), now);
  if (message.standby_lease_reply().can_take_over()) {
    successor_expiry_ = expiries_[origin];
    successors_.insert(origin);
  } else {
    successors_.erase(origin);
  }
}

std::vector<Address> StandbyLeases::list_successors(Time now) const {
  std::vector<Address> standbys;
  std::ranges::copy_if(successors_, std::back_inserter(standbys), [&](Address standby) {
    return now < expiries_.at(standby) + kLocationCheckInterval;
  });
  return standbys;
}

void StandbyLeases::handle_request(const proto::GatewayMessage& message, bool can_take_over,
                                   Time now) {
  const Address origin{message.origin()};
  if (now < refusal_end_ || origin != slice_.forwarding.get_location(attachment_id_).address) {
    return;
  }
  granted_end_ = std::max(granted_end_, now + send_lease(slice_, message, can_take_over));
}

void grant_lease_without_standby(const SliceContext& slice, const proto::ReplicaSet& replica_set,
                                 const proto::GatewayMessage& request) {
  const EndpointId id = request.location().endpoint_id();
  const Address origin{request.origin()};
  if (replica_set.members_size() <= 2 && slice.forwarding.get_location(id).address == origin &&
      slice.forwarding.list_members(id) == std::vector{origin}) {
    send_lease(slice, request, false);
  }
}

}  // namespace zinnia
