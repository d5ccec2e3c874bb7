#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "planner/fleet.h"

namespace zinnia {

// The CPU time that a backup spends on a packet's log record, relative to the primary's packet.
inline constexpr double kBackupCpuShare = 0.25;

struct Resources {
  uint64_t flows = 0;
  // Charged to the primary only.
  uint64_t packets_per_s = 0;
  uint64_t memory_bytes = 0;
  // A share of the packet thread.
  double cpu = 0;

  Resources& operator+=(const Resources& other);
  Resources& operator-=(const Resources& other);
  bool operator==(const Resources&) const = default;
  // Sets each field to the maximum of itself and that of `other`.
  void raise_to(const Resources& other);
};

// Returns what a backup of a vswitch with `demand` consumes.
Resources get_backup_demand(Resources demand);
planner::Load convert_usage(const Resources& usage);
// A zero field of `capacity` is unlimited, and the CPU capacity is always 1.
planner::Load convert_capacity(const Resources& capacity);

struct BackupPeer {
  size_t backup_count = 0;
  // The backups that win an election between equal logs.
  size_t successor_count = 0;

  bool operator==(const BackupPeer&) const = default;
};

// How recently copies of the vswitch being placed have failed near a switch. A position is zero
// without a failure, and highest for the most recent one.
struct FailureRank {
  int machine_position = 0;
  int switch_position = 0;
  bool is_site_suspected = false;

  auto operator<=>(const FailureRank&) const = default;
};

// A switch that can host the vswitch being placed.
struct Candidate {
  std::string name;
  std::string site;
  std::string machine;
  // Unique within the site. May be empty.
  std::string rack;
  // From the primary's site; infinite if unknown.
  double rtt_ms = 0;
  // A zero field is unlimited.
  Resources capacity;
  // Includes reservations of moves in progress, and excludes the vswitch being placed.
  Resources usage;
  size_t primary_count = 0;
  size_t replica_count = 0;
  // Already holds a complete copy, so choosing it copies nothing and needs no room for state.
  bool holds_replica = false;
  // Has no effect on validity. Among holders of a replica, the current primary is chosen last.
  bool is_primary = false;
  // Chosen only if no other switch at its distance has headroom.
  bool is_standby = false;
  // Outweighs every other preference among backups.
  FailureRank failure_rank;
  // Its machine keeps stalling, or another switch there does not answer. It is chosen last among
  // those at its distance.
  bool is_machine_suspected = false;
  // The switches that hold the backups of its primaries.
  std::map<std::string, BackupPeer> backup_peers;
};

struct PlacementRequest {
  Resources demand;
  // Empty lets the planner choose.
  std::string primary;
  // If not empty, the site of a primary that the planner chooses.
  std::string site;
  // The primaries of the vswitch's other shards. A chosen primary avoids them and their machines.
  std::vector<std::string> sibling_primaries;
  // The replicas of a linked vswitch, primary first. They are preferred while they have headroom.
  std::vector<std::string> chain_replicas;
  // Always part of the result. The planner adds others up to `backup_count`.
  std::vector<std::string> required_backups;
  size_t backup_count = 2;
  // Keeps the backups that the planner chooses outside the primary's site.
  bool site_diversity = false;
  // Switches that would exceed it are chosen last. CPU load never prevents a placement, because a
  // missing backup is worse than a delay.
  planner::Load max_utilization = planner::Fleet().max_utilization;
};

// Returns switch names on distinct machines, and if possible racks: the primary, then at least one
// backup. The result has fewer than `request.backup_count` backups if too few candidates qualify.
// Every switch that `request` names must be in `candidates`.
absl::StatusOr<std::vector<std::string>> plan_placement(const PlacementRequest& request,
                                                        std::span<const Candidate> candidates);

}  // namespace zinnia
