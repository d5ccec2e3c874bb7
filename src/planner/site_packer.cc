#include "planner/site_packer.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/sort_by_key.h"
#include "planner/machine_loss.h"

namespace zinnia::planner {
namespace {

// The search takes the best exchange among this many bins, and looks further only if it has none.
constexpr size_t kTargetSampleSize = 32;
// Absorbs the rounding errors of repeated additions and subtractions.
constexpr double kEpsilon = 1e-9;
// How strongly an exchange is penalized for each replica that would otherwise not have moved.
constexpr double kDisplacementPenalty = 8;
// A machine that receives its even share of a site's copies counts as this much more utilized.
constexpr double kCopyCostWeight = 2;

}  // namespace

SitePacker::SitePacker(const Fleet& fleet, Assignment& assignment, const std::vector<Load>& limits,
                       std::vector<Replica> replicas, const Load& scale)
    : fleet_(fleet),
      assignment_(assignment),
      limits_(limits),
      replicas_(std::move(replicas)),
      scale_(scale) {
  for (const Replica& replica : replicas_) {
    mean_copy_bytes_ += replica.copy_bytes / static_cast<double>(replicas_.size());
  }
  sort_by_key(replicas_, [&](const Replica& replica) {
    return std::pair(-compute_utilization(replica.load, scale_), -replica.copy_bytes);
  });
}

bool SitePacker::pack_replicas(std::span<const Index> hosts) {
  bins_.clear();
  for (const Index host : hosts) {
    bins_.push_back({host});
  }
  bool is_packed = place_replicas();
  // An exchange may move part of an overload to a bin that has been visited.
  for (bool has_overload = true; is_packed && has_overload;) {
    has_overload = false;
    for (Bin& bin : bins_) {
      if (is_packed && compute_overload(bin.host, assignment_.get_usage(bin.host)) > kEpsilon) {
        has_overload = true;
        is_packed = remove_overload(bin);
      }
    }
  }
  if (!is_packed) {
    restore_origins();
  }
  return is_packed;
}

void SitePacker::restore_origins() {
  for (const Replica& replica : replicas_) {
    assignment_.set_replica(replica.vswitch, replica.replica_index, replica.origin);
  }
}

bool SitePacker::place_replicas() {
  std::map<Index, Bin*> bins_by_host;
  for (Bin& bin : bins_) {
    bins_by_host[bin.host] = &bin;
  }
  std::vector<const Replica*> displaced;
  for (const Replica& replica : replicas_) {
    if (const auto entry = bins_by_host.find(replica.origin); entry != bins_by_host.end()) {
      entry->second->replicas.push_back(&replica);
    } else {
      assignment_.set_replica(replica.vswitch, replica.replica_index, kNoIndex);
      displaced.push_back(&replica);
    }
  }
  std::vector<Index> hosts;
  std::ranges::transform(bins_, std::back_inserter(hosts), &Bin::host);
  double bytes_per_machine = 1;
  for (const Replica* replica : displaced) {
    bytes_per_machine += replica->copy_bytes;
  }
  bytes_per_machine /= static_cast<double>(count_machines(fleet_, hosts));
  for (const Replica* replica : displaced) {
    Bin* best = nullptr;
    // The replica count spreads vswitches that have no load.
    std::tuple<bool, double, size_t> best_rank{true, kInfinity, 0};
    for (Bin& bin : bins_) {
      const double bytes = assignment_.count_network_bytes(replica->vswitch, bin.host);
      // The rise of the sum of the machines' squared incoming bytes, from 0 to about 1.
      const double copy_cost =
          bytes * (assignment_.get_incoming_bytes(bin.host) + bytes / 2) /
          (std::max(replica->copy_bytes, mean_copy_bytes_ + 1) * bytes_per_machine);
      const std::tuple rank(
          std::ranges::count(fleet_.vswitches[replica->vswitch].avoided_switches, bin.host) != 0,
          compute_utilization(assignment_.get_usage(bin.host) + replica->load, limits_[bin.host]) +
              kCopyCostWeight * copy_cost,
          bin.replicas.size());
      if (rank < best_rank &&
          assignment_.is_machine_free(replica->vswitch, replica->replica_index, bin.host) &&
          assignment_.preserves_racks(replica->vswitch, replica->replica_index, bin.host)) {
        best = &bin;
        best_rank = rank;
      }
    }
    if (best == nullptr) {
      return false;
    }
    add_replica(*best, *replica);
  }
  return true;
}

// Every exchange lowers the total overload by more than kEpsilon, so the search ends.
bool SitePacker::remove_overload(Bin& bin) {
  while (compute_overload(bin.host, assignment_.get_usage(bin.host)) > kEpsilon) {
    Exchange best;
    for (size_t count = 0;
         count < bins_.size() && (count < kTargetSampleSize || best.outgoing == nullptr); ++count) {
      Bin& target = bins_[next_target_index_++ % bins_.size()];
      if (&target != &bin) {
        find_exchange(bin, target, best);
      }
    }
    if (best.outgoing == nullptr) {
      return false;
    }
    std::erase(bin.replicas, best.outgoing);
    add_replica(*best.target, *best.outgoing);
    if (best.incoming != nullptr) {
      std::erase(best.target->replicas, best.incoming);
      add_replica(bin, *best.incoming);
    }
  }
  return true;
}

void SitePacker::find_exchange(const Bin& source, Bin& target, Exchange& best) const {
  const Load& source_usage = assignment_.get_usage(source.host);
  const Load& target_usage = assignment_.get_usage(target.host);
  const double source_overload = compute_overload(source.host, source_usage);
  const double overload = source_overload + compute_overload(target.host, target_usage);
  const auto evaluate_exchange = [&](const Replica& outgoing, const Replica* incoming) {
    const Load change = incoming != nullptr ? outgoing.load - incoming->load : outgoing.load;
    const double gain = overload - compute_overload(source.host, source_usage - change) -
                        compute_overload(target.host, target_usage + change);
    const double score = gain / (1 + kDisplacementPenalty * (weigh_displacement(&outgoing, source) +
                                                             weigh_displacement(incoming, target)));
    if (gain > kEpsilon && score > best.score &&
        assignment_.preserves_racks(outgoing.vswitch, outgoing.replica_index, target.host) &&
        (incoming == nullptr || incoming->vswitch == outgoing.vswitch ||
         (assignment_.is_machine_free(incoming->vswitch, incoming->replica_index, source.host) &&
          assignment_.preserves_racks(incoming->vswitch, incoming->replica_index, source.host)))) {
      best = {score, &outgoing, &target, incoming};
    }
  };
  for (const Replica* outgoing : source.replicas) {
    if (best.score >= overload - kEpsilon && best.outgoing != nullptr) {
      return;
    }
    const bool is_free =
        assignment_.is_machine_free(outgoing->vswitch, outgoing->replica_index, target.host);
    if (is_free) {
      evaluate_exchange(*outgoing, nullptr);
    }
    // Two replicas of one vswitch can always exchange their switches, which is a promotion.
    for (const Replica* incoming : target.replicas) {
      if (is_free || incoming->vswitch == outgoing->vswitch) {
        evaluate_exchange(*outgoing, incoming);
      }
    }
  }
}

// Zero unless `replica` would stay in `bin` without a copy, and then 1 for one of the mean size.
double SitePacker::weigh_displacement(const Replica* replica, const Bin& bin) const {
  return replica != nullptr && replica->origin == bin.host
             ? (1 + (replica->copy_bytes + 1) / (mean_copy_bytes_ + 1)) / 2
             : 0;
}

void SitePacker::add_replica(Bin& bin, const Replica& replica) {
  bin.replicas.push_back(&replica);
  assignment_.set_replica(replica.vswitch, replica.replica_index, bin.host);
}

double SitePacker::compute_overload(Index host, const Load& usage) const {
  double overload = 0;
  for (const Resource resource : kResources) {
    if (usage[resource] > limits_[host][resource]) {
      // Another switch of the site may have no limit, which makes the scale infinite.
      overload += (usage[resource] - limits_[host][resource]) /
                  (scale_[resource] != kInfinity ? scale_[resource] : limits_[host][resource]);
    }
  }
  return overload;
}

}  // namespace zinnia::planner
