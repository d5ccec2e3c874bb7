// Machine losses in a consolidated site, and the spread that follows.
#include <gmock/gmock.h>

#include "system/fault_test_base.h"

namespace zinnia::lab::standby_test {
namespace {

class StandbyTest : public FaultTest {
 protected:
  // Kills the primary, and waits until the vswitch has a primary and two backups without it.
  absl::Status replace_primary() {
    const std::string primary = read_vswitch().primary();
    get_cluster().kill_node(primary);
    return wait_for_vswitch([&](const proto::VSwitchView& view) {
      return view.health() == proto::HEALTH_PROTECTED && view.primary() != primary &&
             view.backups_size() == 2 && std::ranges::count(view.backups(), primary) == 0;
    });
  }
  proto::OperationView consolidate_site() {
    EXPECT_EQ(wait_for_load_report(), absl::OkStatus());
    EXPECT_EQ(run_cli({"consolidate"}).exit_code, 0);
    return lab->get_api().list_operations().value().operations(0);
  }
};

TEST_F(StandbyTest, TwoLossesInTurnUseARunningStandbySwitch) {
  ASSERT_OK(start_traffic());
  ASSERT_THAT(consolidate_site().standby_switches(), ::testing::Contains("s5"));
  ASSERT_OK(replace_primary());
  ASSERT_OK(replace_primary());
  EXPECT_FALSE(query_cli<proto::SwitchView>({"get", "switch", "s5"}).standby());
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(StandbyTest, OneLossIsRepairedWithEveryStandbySwitchStopped) {
  ASSERT_OK(start_traffic());
  const proto::OperationView consolidation = consolidate_site();
  for (const std::string& name : consolidation.standby_switches()) {
    get_cluster().kill_node(name);
  }
  ASSERT_OK(replace_primary());
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(StandbyTest, TheCliSpreadsDeletesASwitchAndShowsVersions) {
  ASSERT_OK(start_cluster(kChain));
  consolidate_site();
  get_cluster().kill_node("small");
  ASSERT_OK(lab->wait_until([&] {
    return query_cli<proto::SwitchView>({"get", "switch", "small"}).connected()
               ? absl::UnavailableError("switch small is connected")
               : absl::OkStatus();
  }));
  EXPECT_THAT(run_cli({"spread"}).output, ::testing::HasSubstr("until they are started: small"));
  const auto activated = query_cli<proto::SwitchView>({"get", "switch", "s5"});
  EXPECT_GT(activated.primaries_size() + activated.backups_size(), 0);
  EXPECT_THAT(run_cli({"delete", "switch", "small", "s1"}).error,
              ::testing::HasSubstr("s1 is connected"));
  EXPECT_EQ(run_cli({"delete", "switch", "small"}).output, "switch/small deleted\n");
  EXPECT_EQ(run_cli({"--version"}).output, "zinnia " + activated.version() + "\n");
  EXPECT_THAT(query_cli<proto::ClusterStatus>({"status"}).controllers(),
              ::testing::Each(::testing::Property(&proto::ClusterStatus::Controller::version,
                                                  activated.version())));
}

}  // namespace
}  // namespace zinnia::lab::standby_test
