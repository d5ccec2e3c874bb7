#pragma once

#include <map>
#include <set>

#include "base/gateway_timeouts.h"
#include "link/gateway_message.h"

namespace zinnia {

// Lets an active gateway keep its floating address while the vswitch grants no lease. Each standby
// promises to accept no takeover for a short time, unless a primary is searching for a successor.
//
// Without a standby, a replica of a vswitch with one backup confirms that there is none.
//
// The gateway's list of standbys may be outdated, so these leases never permit egress.
class StandbyLeases {
 public:
  StandbyLeases(const SliceContext& slice, EndpointId attachment_id)
      : slice_(slice), attachment_id_(attachment_id) {}

  // For the active gateway, whose standbys are the other members of `update`.

  // Whether each standby, or without one a replica, has granted a lease.
  bool are_valid(const proto::AttachmentUpdate& update, Time now) const;
  // Returns the next deadline.
  Time request_leases(const proto::AttachmentUpdate& update, Time now);
  void handle_reply(const proto::GatewayMessage& message, Time now);
  // Whether a standby that can take over has granted a lease.
  bool has_successor(Time now) const { return now < successor_expiry_; }
  // The standbys whose latest reply is recent and says that they can take over.
  std::vector<Address> list_successors(Time now) const;

  // For a standby.

  void handle_request(const proto::GatewayMessage& message, bool can_take_over, Time now);
  void handle_search(Time now) { refusal_end_ = now + kDisputedTakeoverDelay; }
  bool allows_takeover(Time now) const { return now >= granted_end_; }

 private:
  std::vector<Address> list_standbys(const proto::AttachmentUpdate& update) const;

  const SliceContext& slice_;
  EndpointId attachment_id_;
  std::map<Address, Time> expiries_;
  std::set<Address> successors_;
  Time successor_expiry_ = Time::min();
  Time next_request_time_ = Time::min();
  Time refusal_end_ = Time::min();
  Time granted_end_ = Time::min();
};

// For a replica of the attachment's vswitch. Only a set without a spare member grants the lease,
// because a larger one loses its majority mainly in a partition, beyond which a standby may start.
void grant_lease_without_standby(const SliceContext& slice, const proto::ReplicaSet& replica_set,
                                 const proto::GatewayMessage& request);

}  // namespace zinnia
