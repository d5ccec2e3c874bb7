#include <gmock/gmock.h>

#include "system/cluster_test_base.h"

namespace zinnia::lab::contract_test {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

class ContractTest : public ClusterTest {
 protected:
  // Applies `acme` with this commitment of its first attachment. Zero removes the contract.
  ProgramResult apply_commitment(uint64_t packets_per_s) {
    proto::SliceSpec spec = read_slice().spec();
    spec.mutable_attachments(0)->clear_contract();
    if (packets_per_s != 0) {
      spec.mutable_attachments(0)->mutable_contract()->set_committed_packets_per_s(packets_per_s);
    }
    return run_cli({"apply", "-f", write_file("acme.yaml", format_json_message(spec))});
  }
  uint64_t read_committed(const std::string& name) {
    const auto list = query_cli<proto::CapacityList>({"get", "capacity"});
    const auto view = std::ranges::find(list.resources(), name, &proto::CapacityView::name);
    return view != list.resources().end() ? view->committed() : 0;
  }
};

TEST_F(ContractTest, IsAddedMovedAndRemovedUnderTraffic) {
  // The primary must stay where it is placed.
  topology_options = "failure_timeout_ms: 600000";
  ASSERT_OK(start_cluster(kFirewallWithMeter));
  workload->start_traffic();
  const ProgramResult refusal = apply_commitment(200'000);
  EXPECT_NE(refusal.exit_code, 0);
  EXPECT_THAT(refusal.error, HasSubstr("gateway gw1 needs 400000 committed packets/s"));
  EXPECT_EQ(read_committed("gw1"), 0);

  const ProgramResult admission = apply_commitment(100);
  ASSERT_EQ(admission.exit_code, 0) << admission.error;
  EXPECT_EQ(read_committed("s1"), 200);
  ASSERT_OK(wait_for_deliveries(200));
  const ProgramResult move = run_cli({"move", "acme", "--to", "s4"});
  ASSERT_EQ(move.exit_code, 0) << move.error;
  EXPECT_THAT(run_cli({"get", "capacity"}).output,
              ::testing::AllOf(HasSubstr("switch    s4"), Not(HasSubstr("ContractAtRisk"))));
  EXPECT_EQ(read_committed("s4"), 200);

  ASSERT_EQ(apply_commitment(0).exit_code, 0);
  EXPECT_EQ(read_committed("s4"), 0);
  ASSERT_OK(wait_for_deliveries(200));
  expect_clean_traffic(1);
}

}  // namespace
}  // namespace zinnia::lab::contract_test
