#pragma once

#include "system/cluster_test_base.h"

namespace zinnia::lab {

inline const std::vector<std::string> kControllers{"c1", "c2", "c3"};

// Stretches the copy of the firewall and the meter to about 2 s.
inline constexpr uint64_t kSlowCopyBytesPerS = 150'000;

// A ClusterTest with an emulated network and a steady rate of new flows. The
// switches' clocks differ by more than the flows' timeouts.
class FaultTest : public ClusterTest {
 protected:
  FaultTest();

  // Call before the start of a test that fails two members, whose outcome depends on which member
  // is the primary.
  void prevent_wrong_suspicions();
  // Starts a cluster with the firewall and the meter, and its traffic.
  absl::Status start_traffic(const AddressRouter& route_address = {});
  Cluster& get_cluster() { return lab->get_cluster(); }
  proto::VSwitchView read_vswitch();
  absl::Status wait_for_vswitch(absl::FunctionRef<bool(const proto::VSwitchView&)> condition);
  absl::StatusOr<proto::OperationView> wait_for_operation(uint64_t id);
  // Fails unless the move commits.
  absl::Status move_vswitch(const std::string& target, const std::string& vswitch = "");
  // Waits until packets that have yet to be sent arrive.
  absl::Status wait_for_traffic();
  // Ends the traffic. No flow state may be lost, and no packet duplicated or reordered. Returns the
  // number of lost packets.
  [[nodiscard]] uint64_t check_traffic();
};

}  // namespace zinnia::lab
