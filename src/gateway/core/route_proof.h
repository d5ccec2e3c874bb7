#pragma once

#include <memory>
#include <span>
#include <vector>

#include "link/capacity_check.h"

namespace zinnia {

// The ingress of one shard that a change of a gateway's route would add to one path.
struct IngressDemand {
  // The lane that reports it.
  SliceContext* slice = nullptr;
  EndpointId lane_id = 0;
  PathEnds path;
  uint64_t bytes_per_s = 0;
  // False if the path is lossy or its primary is unavailable, so that any proof would fail.
  bool is_provable = false;
  // The shard's ingress that the path has already.
  uint64_t present_bytes_per_s = 0;
};

// The capacity proof for a planned change of an anycast route, which moves the ingress of all the
// group's attachments at once.
class RouteProof {
 public:
  using NarrowPath = std::optional<proto::ReplicaStatus::NarrowPath>;

  // Returns whether all paths carry their demands. The caller repeats it at least every 50 ms, and
  // ends the proof with empty `demands`.
  bool prove_demands(std::span<const IngressDemand> demands, Time now);
  // Precedes the destruction of that lane's SliceContext.
  void remove_lane(EndpointId lane_id);
  // The result of the last proof, if that has failed.
  const NarrowPath& get_narrow_path() const { return narrow_path_; }

 private:
  struct Check {
    EndpointId lane_id = 0;
    std::unique_ptr<CapacityCheck> check;
  };

  // The paths that may share a link.
  struct Sum {
    // The path that proves it, with its own demand.
    IngressDemand measured;
    // The demands of all paths, and the present traffic of the others.
    uint64_t bytes_per_s = 0;
    // The ends of the other provable paths, from the most traffic down.
    std::vector<Address> parallel_peers;
  };

  std::vector<Sum> sum_demands(std::span<const IngressDemand> demands) const;

  std::map<PathEnds, Check> checks_;
  NarrowPath narrow_path_;
  Time next_proof_time_ = Time::min();
  Time checks_expiry_ = Time::min();
};

}  // namespace zinnia
