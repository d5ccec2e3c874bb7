#include <absl/strings/match.h>

#include "cli/cli_fixture.h"
#include "cli/rollout/machine_job.h"

namespace zinnia::cli::rollout_test {
namespace {

constexpr char kPost[] = "POST /v1/operations";
constexpr char kSucceeded[] = R"({"id":"1","state":"STATE_SUCCEEDED"})";

class RolloutTest : public CliTest {
 protected:
  RolloutTest() {
    options_.command = "true";
    server_.add_reply("GET /v1/operations/1", kSucceeded);
    server_.add_reply("GET /v1/status", R"({"controller":"c1","quorum":true,"feature_level":4,
        "controllers":[{"name":"c1","reachable":true,"version":"0.3.1"}]})");
    server_.add_reply("GET /v1/events?cursor=&limit=1&wait_s=0.000", "{}");
    server_.add_reply("GET /v1/slices", "{}");
    server_.add_reply("GET /v1/switches", R"({"switches":[
        {"name":"s1","machine":"m1","site":"east","connected":true,"version":"0.3.1"}]})");
  }

  // Runs `job` until it ends or reaches the phase whose description is `last_phase`.
  static absl::Status run_job(MachineJob& job, const std::string& last_phase = "") {
    absl::Status status = job.run_step();
    while (absl::IsUnavailable(status) && status.message() != last_phase) {
      std::this_thread::sleep_for(1ms);
      status = job.run_step();
    }
    return status;
  }
  // Counts the requests whose body, without white space, contains `text`.
  int count_requests(const std::string& text) const {
    int count = 0;
    for (size_t index = 0; index < server_.get_routes().size(); ++index) {
      std::string body = server_.get_request_body(index);
      std::erase_if(body, [](char character) { return character == ' ' || character == '\n'; });
      count += absl::StrContains(body, text) ? 1 : 0;
    }
    return count;
  }

  RolloutOptions options_;
  ApiClient client_{{.endpoints = {server_.get_endpoint()}}};
  std::ostringstream notes_;
  Console console_{notes_, notes_, false};
  RolloutContext context_{options_, client_, console_};
};

// OPS-510
TEST_F(RolloutTest, LiftsOnlyItsOwnCordon) {
  server_.add_reply(kPost, kSucceeded);
  for (const NameSet& switches : {NameSet{"s1", "s2"}, NameSet{"s1"}}) {
    MachineJob job(context_, {.name = "m1", .switches = switches}, {.switches = {"s1"}});
    ASSERT_EQ(run_job(job), absl::OkStatus());
  }
  EXPECT_EQ(count_requests(R"("uncordon":{"machine":"m1")"), 2);
  EXPECT_EQ(count_requests(R"("keeps_switch_cordons":true)"), 2);
  EXPECT_EQ(count_requests(R"("cordon":)"), 0);
}

TEST_F(RolloutTest, KeepsAnEarlierCordonOfTheMachine) {
  server_.add_reply(kPost, kSucceeded);
  MachineJob job(context_, {.name = "m1", .switches = {"s1"}}, {{"s1"}, /*includes_machine=*/true});
  ASSERT_EQ(run_job(job), absl::OkStatus());
  EXPECT_EQ(count_requests(R"("uncordon":)"), 0);
}

// OPS-512
TEST_F(RolloutTest, WaitsForARestartInPlace) {
  server_.add_reply(kPost, kSucceeded);
  options_.restarts_gateways_in_place = true;
  proto::SwitchView& view = *context_.switches.add_switches();
  view.set_name("gw1");
  view.set_connected(true);
  view.set_execution_id(1);
  MachineJob job(context_, {.name = "m1", .gateways = {"gw1"}}, {});
  const std::string phase = "waiting for its processes";
  ASSERT_EQ(run_job(job, phase), absl::UnavailableError(phase));
  EXPECT_THAT(job.run_step().ToString(), testing::HasSubstr("gw1 has not restarted"));
  // As while the gateway reconnects.
  view.clear_execution_id();
  EXPECT_THAT(job.run_step().ToString(), testing::HasSubstr("gw1 has not restarted"));
  view.set_execution_id(3);
  EXPECT_EQ(run_job(job), absl::OkStatus());
}

class OldClusterRolloutTest : public CliTest {};

TEST_F(OldClusterRolloutTest, IsRefusedBeforeAnyWrite) {
  server_.add_reply("GET /v1/status", R"({"controller":"c1","quorum":true,"feature_level":3})");
  EXPECT_NE(run_cli("rollout --exec true --all"), kExitSuccess);
  EXPECT_THAT(error_output_, testing::ContainsRegex("feature level 3.*0.3.1.*upgrade finalize"));
  EXPECT_THAT(server_.get_routes(), testing::Each("GET /v1/status"));
}

// OPS-940
TEST(InventoryTest, AcceptsAStoppedControllerOfAnExternalStoreForEachSilentEndpoint) {
  RolloutOptions options;
  options.controller_machines = {"c1=m1", "c2=m2", "c3=m3"};
  proto::ClusterStatus status;
  status.add_controllers()->set_name("c2");
  status.add_controllers()->set_name("c3");
  EXPECT_TRUE(absl::IsNotFound(Inventory::build_inventory(options, status, {}, 1).status()));
  status.set_has_external_store(true);
  EXPECT_TRUE(absl::IsNotFound(Inventory::build_inventory(options, status, {}, 0).status()));
  const absl::StatusOr<Inventory> inventory = Inventory::build_inventory(options, status, {}, 1);
  ASSERT_EQ(inventory.status(), absl::OkStatus());
  EXPECT_EQ(inventory->check_store_majority(inventory->get_machine("m1"), {"c2", "c3"}),
            absl::OkStatus());
  EXPECT_TRUE(absl::IsUnavailable(
      inventory->check_store_majority(inventory->get_machine("m2"), {"c2", "c3"})));
}

// OPS-514
TEST_F(RolloutTest, ResumesWithoutADeletedMachine) {
  server_.add_reply(kPost, kSucceeded);
  server_.add_reply("GET /v1/operations?limit=4294967295", R"({"operations":[
      {"request":{"idempotency_key":"rollout/plan/run/1/failed/m2"}}]})");
  const std::string command = "rollout --exec true --dry-run --machine m1,m2,m3 --exclude m2";
  EXPECT_EQ(run_cli(command + ",m3"), kExitSuccess) << error_output_;
  EXPECT_NE(run_cli(command), kExitSuccess);
  EXPECT_THAT(error_output_, testing::HasSubstr(R"(unknown name "m3")"));
}

}  // namespace
}  // namespace zinnia::cli::rollout_test
