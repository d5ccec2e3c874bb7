#pragma once

#include <memory>
#include <string>
#include <vector>

#include "config/json_message.h"
#include "lab/lab.h"
#include "lab/workload.h"
#include "system/program_test_base.h"

namespace zinnia::lab {

inline constexpr uint64_t kFlowCount = 2000;

// Values of `vswitches` for start_cluster(). Each has its primary on s1 and backups on s2 and s3.
extern const std::string kFirewall;
extern const std::string kFirewallWithMeter;
// Three vswitches, `filter`, `count` and `recount`. The second has its primary on s2.
extern const std::string kChain;

// A cluster of switches s1 to s5, a switch `small` with room for 100 flows, gateways gw1 and gw2,
// and the slice `acme` with kFlowCount open flows. With the default failure timeout, a busy
// machine causes elections at any time.
class ClusterTest : public ProgramTest {
 protected:
  void TearDown() override;

  // A cluster with `route_address` runs without TLS, so that the route can read control messages.
  absl::Status start_cluster(const std::string& vswitches, const AddressRouter& route_address = {});
  // The same for a whole scenario in YAML.
  absl::Status start_scenario(const std::string& text, const AddressRouter& route_address = {});
  ProgramResult run_cli(std::vector<std::string> arguments);

  // Runs the CLI with `-o json`, expects success and parses its output.
  template <typename Message>
  Message query_cli(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"-o", "json"});
    const ProgramResult result = run_cli(std::move(arguments));
    EXPECT_EQ(result.exit_code, 0) << result.error;
    Message message;
    EXPECT_EQ(parse_json_message(result.output, message), absl::OkStatus()) << result.output;
    return message;
  }

  proto::SliceView read_slice() { return query_cli<proto::SliceView>({"get", "slice", "acme"}); }
  // Starts a move of `acme` without waiting for it, and returns the operation's ID.
  absl::StatusOr<uint64_t> start_move(const std::string& target, uint64_t copy_bytes_per_s);
  // Waits until the operation's first move is in `state`.
  absl::Status wait_for_move_state(uint64_t operation_id, proto::MoveView::State state);
  // Waits until the vswitches of `acme` have these primaries. After a wrong suspicion, the planned
  // primary takes over again by itself.
  absl::Status wait_for_primaries(const std::vector<std::string>& expected);
  // Waits until `count` more packets have arrived.
  absl::Status wait_for_deliveries(uint64_t count, Duration timeout = 120s);
  // Waits until the slice's flow count has reached the controllers.
  absl::Status wait_for_load_report();
  // Ends the traffic and expects no violation, with each of `meter_count` meters exact.
  void expect_clean_traffic(uint64_t meter_count);

  // Parts of the scenario, in YAML, for start_cluster().
  std::string topology_options;
  std::string traffic_options;
  // Between the clocks of consecutive machines.
  int clock_offset_s = 0;

  std::unique_ptr<Lab> lab;
  std::unique_ptr<Workload> workload;
};

}  // namespace zinnia::lab
