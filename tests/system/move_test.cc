#include <gmock/gmock.h>

#include "system/cluster_test_base.h"

namespace zinnia::lab::move_test {
namespace {

using ::testing::HasSubstr;

// A copy at this rate outlasts any test.
constexpr uint64_t kStalledCopyBytesPerS = 100;

class MoveTest : public ClusterTest {
 protected:
  void expect_committed_move(const std::string& name, const std::string& target, int move_count) {
    const auto operation = query_cli<proto::OperationView>({"move", name, "--to", target});
    EXPECT_EQ(operation.state(), proto::OperationView::STATE_SUCCEEDED) << operation.DebugString();
    EXPECT_EQ(operation.moves_size(), move_count);
    ASSERT_OK(wait_for_deliveries(200));
  }

  // The slice's generation, then each vswitch's configuration version.
  std::vector<uint64_t> read_config_versions() {
    EXPECT_EQ(lab->wait_until_protected("acme"), absl::OkStatus());
    const proto::SliceView slice = lab->get_api().get_slice("acme").value();
    std::vector<uint64_t> versions = {slice.generation()};
    for (const proto::VSwitchView& vswitch : slice.vswitches()) {
      versions.push_back(vswitch.config_version());
    }
    return versions;
  }
};

TEST_F(MoveTest, TheMeterIsExactAcrossMovesToNewFormerAndBackupSwitches) {
  ASSERT_OK(start_cluster(kFirewallWithMeter));
  workload->start_traffic();
  for (const char* target : {"s4", "s1", "s4", "s2", "s5"}) {
    expect_committed_move("acme/edge", target, 1);
    ASSERT_OK(wait_for_primaries({target}));
  }
  expect_clean_traffic(1);
}

TEST_F(MoveTest, MovingOneVSwitchOfASeriesChangesNoConfiguration) {
  ASSERT_OK(start_cluster(kChain));
  const std::vector<uint64_t> versions = read_config_versions();
  workload->start_traffic();
  expect_committed_move("acme/count", "s4", 1);
  expect_committed_move("acme/filter", "s4", 1);
  expect_committed_move("acme/count", "s5", 1);
  ASSERT_OK(wait_for_primaries({"s4", "s5", "s1"}));
  EXPECT_EQ(read_config_versions(), versions);
  expect_clean_traffic(2);
}

TEST_F(MoveTest, AWholeSliceMoves) {
  ASSERT_OK(start_cluster(kChain));
  workload->start_traffic();
  for (const char* target : {"s4", "s5"}) {
    expect_committed_move("acme", target, 3);
    ASSERT_OK(wait_for_primaries({target, target, target}));
  }
  expect_clean_traffic(2);
}

TEST_F(MoveTest, ACancelledMoveLeavesTheSliceInPlaceAndMovable) {
  ASSERT_OK(start_cluster(kFirewallWithMeter));
  workload->start_traffic();
  const auto id = start_move("s4", kStalledCopyBytesPerS);
  ASSERT_OK(id);
  ASSERT_OK(wait_for_move_state(*id, proto::MoveView::STATE_COPYING));
  ASSERT_OK(wait_for_deliveries(500));
  const ProgramResult result = run_cli({"cancel", std::to_string(*id)});
  EXPECT_EQ(result.exit_code, 0) << result.error;
  ASSERT_OK(wait_for_move_state(*id, proto::MoveView::STATE_CANCELLED));
  ASSERT_OK(wait_for_primaries({"s1"}));
  expect_committed_move("acme", "s4", 1);
  expect_clean_traffic(1);
}

TEST_F(MoveTest, AnUnknownFullOrGatewayTargetIsRefusedBeforeAnyCopy) {
  ASSERT_OK(start_cluster(kFirewall));
  ASSERT_OK(wait_for_load_report());
  for (const auto& [target, cause] :
       {std::pair{"s99", "s99"}, {"small", "flows"}, {"gw1", "gateway"}}) {
    const ProgramResult result = run_cli({"move", "acme", "--to", target});
    EXPECT_NE(result.exit_code, 0) << target;
    EXPECT_THAT(result.error, HasSubstr(target));
    EXPECT_THAT(result.error, HasSubstr(cause));
  }
  EXPECT_EQ(query_cli<proto::MoveList>({"get", "moves"}).moves_size(), 0);
  ASSERT_OK(wait_for_primaries({"s1"}));
}

}  // namespace
}  // namespace zinnia::lab::move_test
