#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/feature_level.h"
#include "simulation/random.h"
#include "zinnia/slice.pb.h"

namespace zinnia::simulation {

enum class FaultKind {
  kSwitchCrash,
  kMachineCrash,
  kSwitchPause,
  kSwitchIsolation,
  kPathCut,
  kSitePartition,
  kLossBurst,
  kReducedMtu,
  kBlockedEgress,
  kSlowReader,
  // The kinds from here on leave the data plane alone.
  kControllerCrash,
  kControllerPause,
  kMinorityPartition,
  kMajorityLoss,
  kWatchDelay,
  kControlDelay,
  kDisconnection,
  kWrongSuspicion,
};
inline constexpr std::array kFaultNames = {
    "switch_crash",     "machine_crash",    "switch_pause",       "switch_isolation", "path_cut",
    "site_partition",   "loss_burst",       "reduced_mtu",        "blocked_egress",   "slow_reader",
    "controller_crash", "controller_pause", "minority_partition", "majority_loss",    "watch_delay",
    "control_delay",    "disconnection",    "wrong_suspicion"};

inline constexpr size_t kGatewayCount = 2;
inline constexpr size_t kControllerCount = 3;

struct ProcessLocation {
  size_t site = 0;
  size_t machine = 0;
};

// The parameters of one run. The defaults give a network and a store without faults.
struct Profile {
  // The gateways come first.
  std::vector<ProcessLocation> switch_locations;
  // Only a LaneSimulation has more.
  size_t gateway_count = kGatewayCount;
  std::array<ProcessLocation, kControllerCount> controller_locations;
  std::vector<proto::SliceSpec> slice_specs;
  // Spreads the flows of every slice over several hosts, so that they can take different routes.
  bool has_parallel_routes = false;
  // The operator splits and merges the vswitches of the last slice.
  bool has_transfers = false;
  // Switches receive configurations without Port.closes_cycle, as version 0.2.0 stored them.
  bool omits_cycle_flags = false;
  FeatureLevel initial_feature_level = kMaxFeatureLevel;

  // The largest UDP payload of a path, without and with a reduced MTU.
  size_t datagram_size = 1372;
  size_t reduced_datagram_size = 1272;
  // One-way delay between sites.
  Duration wan_delay = 1ms;
  Duration jitter = 20us;
  // From one site to another, and to each machine within a site. Zero sets no limit.
  uint64_t wan_bytes_per_s = 0;
  uint64_t lan_bytes_per_s = 0;
  // A bottleneck drops the datagrams that would wait for longer.
  Duration max_queueing_delay = 20ms;
  double loss_probability = 0;
  double burst_loss_probability = 0.8;
  double duplication_probability = 0;
  // Of a datagram that arrives up to 200 ms late.
  double long_delay_probability = 0;
  // The limit of a control connection's retransmission backoff, by which reports outlast a cut.
  Duration max_control_backoff = 200ms;
  Duration store_delay = 2ms;
  double unknown_result_probability = 0;

  size_t max_flow_count = 1000;
  Duration packet_interval = 10ms;
  // Of a period of 20,000 packets/s, after each step of a move or a failover.
  double busy_period_probability = 0;
  // Of the bursts of full-size packets that build a backlog. Zero disables them.
  size_t max_burst_packet_count = 0;
  Duration max_burst_interval = 1s;
  uint64_t slow_reader_bytes_per_s = 1'000'000;
  double cancel_probability = 0;

  std::vector<FaultKind> fault_kinds;
  size_t max_concurrent_faults = 0;
  // Otherwise a switch crashes only while every slice is protected, and never a gateway, so that no
  // fault window can hide a loss.
  bool allows_fault_windows = false;
  Duration fault_interval = 1s;
  Duration max_fault_duration = 1s;
  // Of a fault against a participant, after each step of a move or a failover.
  double targeted_fault_probability = 0;
  // Of the reset of each stream connection to a movable attachment, at each tick.
  double connection_reset_probability = 0;

  // Either all attachments have standbys or none has.
  bool has_standbys() const {
    const proto::AttachmentSpec& attachment = slice_specs[0].attachments(0);
    return !attachment.gateways().empty() && !attachment.all_active();
  }
  std::string format_summary() const;
};

std::string format_switch_name(size_t index);

// Each seed enables its own subset of the faults, because a mix of all of them would hide the
// defects that need one fault to repeat undisturbed.
Profile draw_profile(uint64_t seed);

}  // namespace zinnia::simulation
