#pragma once

// The planner's input and output. Everything is named by its index.

#include <array>
#include <cstdint>
#include <functional>
#include <limits>
#include <span>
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

// The share of each capacity beyond which a switch is overloaded, and the same without a CPU limit.
inline constexpr Load kFullUtilization{{1, 1, 1, 0.95}};
inline constexpr Load kOverloadUtilization{{1, 1, 1, kInfinity}};

// A switch's primaries prefer to share this many backup switches, because each peer costs
// datagrams. Fewer would concentrate its load after a failover. See journal/backup-peers.md.
inline constexpr size_t kPreferredPeerCount = 4;

struct Switch {
  Index site = 0;
  Index machine = 0;
  // kNoIndex if its machine shares a rack with no other.
  Index rack = kNoIndex;
  Load capacity{{kInfinity, kInfinity, kInfinity, 1}};
  // Measured load that the replicas' loads do not explain. May be negative.
  Load background{};
  // Connected, and not suspected of having failed.
  bool is_available = true;
  // Takes no new replica and no new primary role. Set for every gateway.
  bool is_cordoned = false;
  // Takes a replica only if no other switch of its site has headroom for it.
  bool is_standby = false;
  // Is on standby, or has left it by a restart since the last spread.
  bool was_vacated = false;
  // Its machine keeps stalling. Takes a replica only if no other switch of its site can.
  bool is_stalling = false;

  bool accepts_replicas() const { return is_available && !is_cordoned; }
  bool is_in_service() const { return accepts_replicas() && !is_standby; }
};

// A vswitch or an attachment.
struct Endpoint {
  bool is_attachment = false;
  Index index = 0;

  auto operator<=>(const Endpoint&) const = default;
};

struct VSwitch {
  // The primary's switch, then the backups'.
  std::vector<Index> replicas;
  Load primary_load{};
  Load backup_load{};
  // Must stay as it is, for example during a move. Its load still counts.
  bool is_pinned = false;
  // Has just been rebalanced, and moves again only to end an overload.
  bool is_in_cooldown = false;
  // Keeps the backups outside the primary's site.
  bool site_diversity = false;
  // If set, the only site to which the primary may move.
  Index required_site = kNoIndex;
  // The primary returns to `required_site` even without a home.
  bool is_displaced_from_site = false;
  Index slice = kNoIndex;
  // The other end of each link.
  std::vector<Endpoint> neighbors;
  // Switches to which a move has failed, once per failure. An evacuation and a consolidation use
  // them last, and a spread never.
  std::vector<Index> avoided_switches;
  // If not empty, `replicas` before a drain or a repair. kNoIndex stands for no preference.
  std::vector<Index> home;
  // Of a shard: the other shards of its vswitch.
  std::vector<Index> siblings;
  // The linked vswitches whose switches it prefers. See chains.h.
  std::vector<Index> chain;
  // An operator has chosen the switch of its primary, so plan_primary_balance() keeps it there.
  bool has_requested_primary = false;
  // For the SliceFilter. A merged chain has several.
  std::vector<uint64_t> ids;

  const Load& get_load(size_t replica_index) const {
    return replica_index == 0 ? primary_load : backup_load;
  }
  // What one copy of its state transfers.
  double get_copy_bytes() const { return backup_load[kMemory]; }
};

struct Attachment {
  // The active gateway, or that of each lane.
  std::vector<Index> gateways;
  // The gateways to which it can move now. Empty with lanes.
  std::vector<Index> targets;
  // That of lanes is in Switch::background.
  Load load{};
  // Where it started, or where a request or a rebalance last put it.
  Index home = kNoIndex;
  // As in VSwitch.
  bool is_in_cooldown = false;
  Index slice = 0;
  std::vector<Endpoint> neighbors;
  // For the SliceFilter.
  uint64_t id = 0;
};

struct Slice {
  // The bound on the RTT between each primary and each gateway.
  double max_rtt_ms = kInfinity;
  std::vector<Index> vswitches;
  std::vector<Index> attachments;
};

struct EndpointPlacement {
  uint64_t id = 0;
  // The replicas, or the gateways.
  std::span<const Index> switches;
};

// Returns whether a slice may have these placements. It remembers those that it accepts, so each
// plan needs its own copy.
using SliceFilter = std::function<bool(Index slice, std::span<const EndpointPlacement>)>;

struct Fleet {
  std::vector<Switch> switches;
  std::vector<VSwitch> vswitches;
  std::vector<Attachment> attachments;
  std::vector<Slice> slices;
  // A square matrix over all sites; kInfinity where unknown.
  std::vector<std::vector<double>> site_rtts_ms;
  // The usable share of each capacity. The rest is headroom for failover.
  Load max_utilization{{0.8, 0.8, 0.8, 0.7}};
  // Restricts evacuations and returns. May be empty.
  SliceFilter slice_filter;

  // Whether the vswitch is not pinned and all its switches are available.
  bool can_move(Index vswitch) const;
};

struct Move {
  Index vswitch = 0;
  // The new primary's switch, then the new backups'.
  std::vector<Index> replicas;
};

struct AttachmentMove {
  Index attachment = 0;
  Index target = 0;
};

// The round trip over the WAN, on the path of a slice to which a plan adds most.
struct DelayChange {
  Index slice = 0;
  double rtt_ms = 0;
  double planned_rtt_ms = 0;
};

struct Plan {
  // At most one per vswitch, in the order in which they should start.
  std::vector<Move> moves;
  std::vector<AttachmentMove> attachment_moves;
  // For each slice in which a primary or an attachment changes its site.
  std::vector<DelayChange> delay_changes;
  // The vswitches that have a majority in one rack afterwards.
  std::vector<Index> rack_majority_vswitches;
  // Of a consolidation: the switches that it puts on standby, and those that it takes off standby.
  std::vector<Index> vacated_switches;
  std::vector<Index> activated_switches;
  // Of an evacuation: the vswitches for which no valid replica set exists.
  std::vector<Index> unplaced_vswitches;
  // The same for the attachments that have targets, but none in a valid site.
  std::vector<Index> unplaced_attachments;
  // Of a rebalance: the switches that stay above the threshold.
  std::vector<Index> remaining_hotspots;
  // Of a rebalance or a spread: the endpoints that move towards their home, sorted.
  std::vector<Index> returned_vswitches;
  std::vector<Index> returned_attachments;
  // The same for the vswitches whose backups move out of a shared rack.
  std::vector<Index> separated_vswitches;
  // Of an evacuation or a consolidation: per site, a machine whose loss would overload a switch.
  std::vector<Index> critical_machines;
};

// Orders vswitches by the share of a switch that their moving replica uses, because small ones fit
// into what is left. `is_vacated` tells whether a switch loses its primaries.
void sort_largest_first(const Fleet& fleet, std::vector<Index>& vswitches,
                        const std::function<bool(Index)>& is_vacated);
// The highest ratio of `usage` to `capacity` among the resources.
double compute_utilization(const Load& usage, const Load& capacity);
bool exceeds_limit(const Load& usage, const Load& capacity, const Load& max_utilization);

// Estimates each unknown entry as the length of the shortest path.
void complete_site_rtts(std::vector<std::vector<double>>& site_rtts_ms);

}  // namespace zinnia::planner
