#include <absl/strings/substitute.h>
#include <gmock/gmock.h>

#include "system/cluster_test_base.h"

namespace zinnia::lab::slice_test {
namespace {

using ::testing::HasSubstr;

class SliceTest : public ClusterTest {
 protected:
  // The action of the firewall's rule is on line 9.
  std::string format_slice(const std::string& name, const std::string& action) {
    return absl::Substitute(R"(name: $0
attachments:
  - {name: lan, gateway: gw1, stream: {listen: "$1"}}
  - {name: wan, gateway: gw2, stream: {listen: "$2"}}
vswitches:
  - name: edge
    functions:
      - firewall:
          rules: [{action: $3}]
links:
  - {from: lan, to: edge.inside}
  - {from: edge.outside, to: wan}
)",
                            name, lab->get_cluster().allocate_address(),
                            lab->get_cluster().allocate_address(), action);
  }

  int count_slices() { return query_cli<proto::SliceList>({"get", "slices"}).slices_size(); }
};

TEST_F(SliceTest, ABadFileNamesItsLineAndChangesNothing) {
  ASSERT_OK(start_cluster(kFirewallWithMeter));
  workload->start_traffic();
  const proto::SliceView before = read_slice();
  const ProgramResult bad_update =
      run_cli({"apply", "-f", write_file("acme.yaml", format_slice("acme", "alow"))});
  EXPECT_NE(bad_update.exit_code, 0);
  EXPECT_THAT(bad_update.error, HasSubstr("acme.yaml:9"));
  EXPECT_THAT(bad_update.error, HasSubstr("alow"));

  const std::string good_then_bad =
      format_slice("globex", "allow") + "---\n" + format_slice("initech", "alow");
  EXPECT_NE(run_cli({"apply", "-f", write_file("two.yaml", good_then_bad)}).exit_code, 0);

  EXPECT_EQ(count_slices(), 1);
  EXPECT_EQ(read_slice().generation(), before.generation());
  EXPECT_EQ(read_slice().spec().DebugString(), before.spec().DebugString());
  ASSERT_OK(wait_for_deliveries(200));
  expect_clean_traffic(1);
}

TEST_F(SliceTest, CreatingAndDeletingANeighborDisturbsNothing) {
  ASSERT_OK(start_cluster(kFirewallWithMeter));
  workload->start_traffic();
  const std::string path = write_file("globex.yaml", format_slice("globex", "allow"));
  // The second creation needs the attachments' ports to have been closed.
  for (int round = 0; round < 2; ++round) {
    const ProgramResult creation = run_cli({"apply", "-f", path});
    ASSERT_EQ(creation.exit_code, 0) << creation.error;
    ASSERT_OK(lab->wait_until_protected("globex"));
    EXPECT_EQ(count_slices(), 2);
    const ProgramResult deletion = run_cli({"delete", "slice", "globex"});
    ASSERT_EQ(deletion.exit_code, 0) << deletion.error;
    EXPECT_EQ(count_slices(), 1);
    const ProgramResult release = run_cli({"release", "globex"});
    ASSERT_EQ(release.exit_code, 0) << release.error;
  }
  ASSERT_OK(wait_for_deliveries(200));
  expect_clean_traffic(1);
}

TEST_F(SliceTest, TheCliShowsSwitchesAndFlows) {
  // The primary must stay on s1.
  topology_options = "failure_timeout_ms: 600000";
  ASSERT_OK(start_cluster(kFirewall));
  EXPECT_EQ(query_cli<proto::ClusterStatus>({"status"}).connected_switch_count(), 8);
  EXPECT_EQ(query_cli<proto::SwitchList>({"get", "switches"}).switches_size(), 8);
  EXPECT_THAT(query_cli<proto::SwitchView>({"get", "switch", "s1"}).primaries(),
              ::testing::ElementsAre("acme/edge"));
  EXPECT_EQ(query_cli<proto::FlowList>({"flows", "acme", "--limit", "10000"}).flows_size(),
            kFlowCount);
}

}  // namespace
}  // namespace zinnia::lab::slice_test
