#include "gateway/route_proof.h"

#include "base/lane_timeouts.h"

namespace zinnia {

// The change adds no traffic at a primary. A gateway's paths to the primaries at one distance share
// a link, which each of them may fit alone, so one of them proves their sum.
std::vector<IngressDemand> RouteProof::sum_demands(std::span<const IngressDemand> demands) const {
  std::vector<IngressDemand> remaining(demands.begin(), demands.end());
  std::vector<IngressDemand> sums;
  while (!remaining.empty()) {
    // Varying rates must not change the path of a running proof.
    IngressDemand sum = std::ranges::max(remaining, {}, [&](const IngressDemand& demand) {
      return std::tuple(demand.is_provable, checks_.contains(demand.path), demand.bytes_per_s);
    });
    if (!sum.is_provable) {
      break;
    }
    sum.bytes_per_s = 0;
    std::erase_if(remaining, [&](const IngressDemand& other) {
      const bool is_shared =
          other.path.first == sum.path.first &&
          !is_much_closer(sum.slice->local, sum.path.second, other.path.second) &&
          !is_much_closer(sum.slice->local, other.path.second, sum.path.second);
      if (is_shared) {
        // The prover adds the present traffic of its own path.
        sum.bytes_per_s +=
            other.bytes_per_s + (other.path != sum.path ? other.present_bytes_per_s : 0);
      }
      return is_shared;
    });
    sums.push_back(sum);
  }
  return sums;
}

void RouteProof::remove_lane(EndpointId lane_id) {
  std::erase_if(checks_, [&](const auto& entry) { return entry.second.lane_id == lane_id; });
}

bool RouteProof::prove_demands(std::span<const IngressDemand> demands, Time now) {
  if (demands.empty()) {
    *this = {};
    return true;
  }
  if (now < next_proof_time_) {
    return false;
  }
  const std::vector<IngressDemand> sums = sum_demands(demands);
  // A failover, in which no path is provable, does not end a refusal.
  bool is_proven = !sums.empty() || !narrow_path_.has_value();
  for (const IngressDemand& sum : sums) {
    Check& entry = checks_[sum.path];
    if (entry.check == nullptr) {
      entry = {sum.lane_id, std::make_unique<CapacityCheck>(*sum.slice, sum.lane_id)};
    }
    entry.check->ask_switches({{sum.path, sum.bytes_per_s}}, now);
    is_proven &= entry.check->is_proven();
    if (entry.check->get_narrow_path().has_value()) {
      narrow_path_ = entry.check->get_narrow_path();
      next_proof_time_ = now + kProofRetryInterval;
      checks_.clear();
      return false;
    }
  }
  if (is_proven) {
    narrow_path_.reset();
  }
  return is_proven;
}

}  // namespace zinnia
