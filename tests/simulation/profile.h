#pragma once

#include <array>
#include <string>
#include <vector>

#include "simulation/random.h"

namespace zinnia::simulation {

enum class FaultKind {
  kSwitchCrash,
  kSwitchPause,
  kSwitchIsolation,
  kPathCut,
  kSitePartition,
  kLossBurst,
  kBlockedEgress,
  kPacketThreadStall,
  // The kinds from here on leave the data plane alone.
  kControllerCrash,
  kControllerPause,
  kMinorityPartition,
  kMajorityLoss,
  kWatchDelay,
  kControlDelay,
  kDisconnection,
  kStaleSuspicion,
};
inline constexpr std::array kFaultNames = {
    "switch_crash",     "switch_pause",     "switch_isolation",   "path_cut",
    "site_partition",   "loss_burst",       "blocked_egress",     "packet_thread_stall",
    "controller_crash", "controller_pause", "minority_partition", "majority_loss",
    "watch_delay",      "control_delay",    "disconnection",      "stale_suspicion"};

inline constexpr size_t kGatewayCount = 2;
inline constexpr size_t kControllerCount = 3;

// The parameters of one run. Each seed enables its own subset of the faults, because a mix of all
// of them would hide the defects that need one fault to repeat undisturbed.
struct Profile {
  // Without the gateways.
  size_t switch_count = 0;
  size_t site_count = 0;
  size_t slice_count = 0;
  size_t datagram_size = 0;
  uint64_t max_copied_bytes_per_s = 0;
  size_t max_flow_count = 0;
  // One-way delay between sites.
  Duration wan_delay{};
  Duration jitter{};
  Duration store_delay{};
  // The limit of a control connection's retransmission backoff, by which reports outlast a cut.
  Duration max_control_backoff{};
  Duration packet_interval{};
  double loss_probability = 0;
  double duplication_probability = 0;
  // Of a datagram that arrives up to 200 ms late.
  double long_delay_probability = 0;
  double unknown_result_probability = 0;
  double cancel_probability = 0;

  std::vector<FaultKind> fault_kinds;
  size_t max_concurrent_faults = 0;
  Duration fault_interval{};
  Duration max_fault_duration{};
  // Of a fault against a participant, after each step of a move or a recovery.
  double targeted_fault_probability = 0;

  bool has_data_plane_faults() const;
  std::string format_summary() const;
};

Profile draw_profile(Random& random);

}  // namespace zinnia::simulation
