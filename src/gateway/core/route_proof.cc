#include "gateway/core/route_proof.h"

#include "base/lane_timeouts.h"

namespace zinnia {
namespace {

// After the last demands. On a busy gateway, the vote for a withdrawal can lapse for seconds.
constexpr Duration kCheckLifetime = 4s;

// Returns one demand for each path, from the most traffic down.
std::vector<IngressDemand> merge_demands(std::span<const IngressDemand> demands) {
  std::vector<IngressDemand> merged;
  for (IngressDemand demand : demands) {
    const auto known = std::ranges::find(merged, demand.path, &IngressDemand::path);
    if (known == merged.end()) {
      merged.push_back(demand);
      continue;
    }
    if (demand.is_provable && !known->is_provable) {
      std::swap(demand, *known);
    }
    known->bytes_per_s += demand.bytes_per_s;
    known->present_bytes_per_s += demand.present_bytes_per_s;
  }
  std::ranges::sort(merged, std::greater(), [](const IngressDemand& demand) {
    return std::pair(demand.bytes_per_s + demand.present_bytes_per_s, demand.path);
  });
  return merged;
}

}  // namespace

// The change adds no traffic at a primary. A gateway's paths to the primaries at one distance may
// share a link, which each of them may fit alone, so one of them proves their sum.
std::vector<RouteProof::Sum> RouteProof::sum_demands(std::span<const IngressDemand> demands) const {
  std::vector<IngressDemand> remaining = merge_demands(demands);
  std::vector<Sum> sums;
  while (!remaining.empty()) {
    // Varying rates must not change the path of a running proof.
    const IngressDemand measured =
        std::ranges::max(remaining, {}, [&](const IngressDemand& demand) {
          return std::tuple(demand.is_provable, checks_.contains(demand.path), demand.bytes_per_s);
        });
    if (!measured.is_provable) {
      break;
    }
    Sum& sum = sums.emplace_back(measured);
    const SwitchContext& local = measured.slice->local;
    std::erase_if(remaining, [&](const IngressDemand& other) {
      const auto [gateway, primary] = other.path;
      if (gateway != measured.path.first || is_much_closer(local, measured.path.second, primary) ||
          is_much_closer(local, primary, measured.path.second)) {
        return false;
      }
      sum.bytes_per_s += other.bytes_per_s;
      // The prover adds the present traffic of its own path.
      if (other.path != measured.path) {
        sum.bytes_per_s += other.present_bytes_per_s;
        if (other.is_provable && primary != gateway &&
            sum.parallel_peers.size() < kMaxParallelPeers) {
          sum.parallel_peers.push_back(primary);
        }
      }
      return true;
    });
  }
  return sums;
}

void RouteProof::remove_lane(EndpointId lane_id) {
  std::erase_if(checks_, [&](const auto& entry) { return entry.second.lane_id == lane_id; });
}

bool RouteProof::prove_demands(std::span<const IngressDemand> demands, Time now) {
  if (now >= checks_expiry_) {
    checks_.clear();
  }
  if (demands.empty()) {
    narrow_path_.reset();
    next_proof_time_ = Time::min();
    return true;
  }
  checks_expiry_ = now + kCheckLifetime;
  if (now < next_proof_time_) {
    return false;
  }
  const std::vector<Sum> sums = sum_demands(demands);
  // A failover, in which no path is provable, does not end a refusal.
  bool is_proven = !sums.empty() || !narrow_path_.has_value();
  for (const auto& [measured, bytes_per_s, parallel_peers] : sums) {
    Check& entry = checks_[measured.path];
    if (entry.check == nullptr) {
      entry = {measured.lane_id,
               std::make_unique<CapacityCheck>(*measured.slice, measured.lane_id)};
    }
    const bool is_parallel = entry.check->has_parallel_peers();
    // A path without a demand would count as proven.
    entry.check->ask_switches(
        {{measured.path, is_parallel ? std::max<uint64_t>(measured.bytes_per_s, 1) : bytes_per_s}},
        now);
    is_proven &= entry.check->is_proven();
    if (!entry.check->get_narrow_path().has_value()) {
      continue;
    }
    if (!is_parallel && !parallel_peers.empty()) {
      // The narrow link may be that primary's, which the sum would not cross.
      entry.check->set_parallel_peers(parallel_peers, bytes_per_s + measured.present_bytes_per_s);
    } else {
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
