#pragma once

// The planner's input and output. Switches, machines, sites and vswitches are named by index.

#include <array>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

namespace zinnia::planner {

using Index = uint32_t;
inline constexpr Index kNoIndex = std::numeric_limits<Index>::max();
inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

// kCpu is the busy share of a switch's packet thread.
enum Resource : uint8_t { kFlows, kPackets, kMemory, kCpu };
inline constexpr std::array kResources{kFlows, kPackets, kMemory, kCpu};

struct Load : std::array<double, kResources.size()> {
  friend Load operator+(Load left, const Load& right) {
    for (const Resource resource : kResources) {
      left[resource] += right[resource];
    }
    return left;
  }
  friend Load operator-(Load left, const Load& right) {
    for (const Resource resource : kResources) {
      left[resource] -= right[resource];
    }
    return left;
  }
};

struct Switch {
  Index site = 0;
  Index machine = 0;
  Load capacity{{kInfinity, kInfinity, kInfinity, 1}};
  // Measured load that the replicas' loads do not explain. May be negative.
  Load background{};
  // Connected, and not suspected of having failed.
  bool is_available = true;
  // Takes no new replica and no new primary role.
  bool is_cordoned = false;

  bool accepts_replicas() const { return is_available && !is_cordoned; }
};

struct VSwitch {
  // The primary's switch, then the backups'.
  std::vector<Index> replicas;
  Load primary_load{};
  Load backup_load{};
  // Must stay as it is, for example during a move. Its load still counts.
  bool is_pinned = false;
  // Keeps the backups outside the primary's site.
  bool site_diversity = false;
  // If set, the only site to which the primary may move.
  Index required_site = kNoIndex;
  // The primary may move only to sites within `max_rtt_ms` of all `gateway_sites`.
  double max_rtt_ms = kInfinity;
  std::vector<Index> gateway_sites;
  // Switches to which a move has failed. An evacuation uses them last.
  std::vector<Index> avoided_switches;

  const Load& get_load(size_t replica_index) const {
    return replica_index == 0 ? primary_load : backup_load;
  }
};

struct Fleet {
  std::vector<Switch> switches;
  std::vector<VSwitch> vswitches;
  // A square matrix over all sites; kInfinity where unknown.
  std::vector<std::vector<double>> site_rtts_ms;
  // The usable share of each capacity. The rest is headroom for failover.
  Load max_utilization{{0.8, 0.8, 0.8, 0.7}};
};

struct Move {
  Index vswitch = 0;
  // The new primary's switch, then the new backups'.
  std::vector<Index> replicas;
};

struct Plan {
  // At most one per vswitch, in the order in which they should start.
  std::vector<Move> moves;
  // Of a consolidation: the switches that accept replicas and hold none afterwards.
  std::vector<Index> vacated_switches;
  // Of an evacuation: the vswitches, pinned ones excepted, for which no valid replica set exists.
  std::vector<Index> unplaced_vswitches;
  // Of a rebalance: the switches that stay above the threshold.
  std::vector<Index> remaining_hotspots;
};

// Replaces each entry with the length of the shortest path, which estimates unmeasured pairs.
void complete_site_rtts(std::vector<std::vector<double>>& site_rtts_ms);

}  // namespace zinnia::planner
