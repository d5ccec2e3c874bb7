#pragma once

#include "replication/replica_state.h"

namespace zinnia {

// A new primary's view of the primary that it replaced in a recovery. One that still answers this
// switch may hold committed outputs, but reach neither their receivers nor a controller. It is
// therefore told of its successor, through which it then sends them.
class DeposedPrimary {
 public:
  // No primary was deposed.
  DeposedPrimary() = default;
  DeposedPrimary(const VSwitchContext& context, const proto::Member& member, Time now);

  ReplicaId get_id() const { return id_; }
  bool is_responsive() const { return is_responsive_; }

  // Repeats the redirect for as long as receivers wait. Returns the time of the next call.
  Time transmit(const VSwitchContext& context, Time now);

 private:
  ReplicaId id_ = 0;
  Address address_{};
  bool is_responsive_ = false;
  Time next_redirect_time_ = kNever;
  Time last_redirect_time_{};
};

}  // namespace zinnia
