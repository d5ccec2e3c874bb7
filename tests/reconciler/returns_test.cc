// Displaced replicas return once, and together with their attachments.

#include "reconciler/sites_fixture.h"

namespace zinnia::testing::returns_test {
namespace {

using ReturnsTest = SitesTest;

// OPS-533
TEST_F(ReturnsTest, ASliceThatWasCreatedInAnEvacuationReturnsWhole) {
  start_site("core");
  start_site("west");
  set_rtt("core", "west", 20);
  expect_success("drain { of { site: 'core' } to_sites: 'west' }");
  proto::SliceSpec spec = make_movable_spec({"gw-core", "gw-west"});
  spec.set_max_rtt_ms(8);
  create_slice(spec);
  ASSERT_THAT(read_members(), Each(StartsWith("west")));
  ASSERT_THAT(read_gateways(), Each("gw-west"));
  expect_success("uncordon { site: 'core' }");
  expect_success("rebalance {}");
  EXPECT_THAT(read_members(), Each(StartsWith("core")));
  EXPECT_THAT(read_gateways(), Each("gw-core"));
}

// MOV-1244
TEST_F(ReturnsTest, ADrainInTheOtherSiteGivesSuchASliceNoHomeThere) {
  start_site("core");
  start_site("west", 4);
  set_rtt("core", "west", 20);
  expect_success("drain { of { site: 'core' } to_sites: 'west' }");
  create_slice(make_movable_spec({"gw-core", "gw-west"}, "core"));
  const std::string backup = read_members().back();
  expect_success(fmt::format("drain {{ of {{ name: '{}' }} }}", backup));
  expect_success(fmt::format("uncordon {{ name: '{}' }}", backup));
  expect_success("uncordon { site: 'core' }");
  for (int index = 0; index < 2; ++index) {
    expect_success("rebalance {}");
    EXPECT_THAT(read_members(), Each(StartsWith("core")));
    run_for(3s);
  }
}

// MOV-1245
TEST_F(ReturnsTest, ASliceWithLanesThatWasCreatedInAnEvacuationReturns) {
  start_site("core");
  start_site("west");
  set_rtt("core", "west", 20);
  expect_success("drain { of { site: 'core' } to_sites: 'west' }");
  proto::SliceSpec spec = make_movable_spec({"gw-core", "gw-west"});
  for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
    attachment.set_all_active(true);
  }
  create_slice(spec);
  ASSERT_THAT(read_members(), Each(StartsWith("west")));
  expect_success("uncordon { site: 'core' }");
  expect_success("rebalance {}");
  EXPECT_THAT(read_members(), Each(StartsWith("core")));
}

// OPS-525
TEST_F(ReturnsTest, ASpreadUnderVaryingLoadMovesEachVSwitchOnce) {
  constexpr int kVSwitchCount = 12;
  create_slice(make_spec(kVSwitchCount));
  expect_success("configure { auto_return: false }");
  expect_success("drain { of { name: 's1' } }");
  expect_success("uncordon { name: 's1' }");
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  const auto vary_load = [&] {
    for (auto& [name, fake] : switches) {
      fake.primary_cpu = 0.005 * static_cast<double>(1 + random() % 4);
      fake.primary_packets_per_s = 1000 * (1 + random() % 4);
    }
    run_for(1s);
  };
  for (int second = 0; second < 5; ++second) {
    vary_load();
  }
  const uint64_t id = start_operation(parse_request("spread {}"));
  for (int second = 0; second < 100 && get_core().is_operation_running(id); ++second) {
    vary_load();
  }
  const OperationView spread = *get_core().get_operation(id);
  EXPECT_EQ(spread.state(), OperationView::STATE_SUCCEEDED) << spread.detail();
  EXPECT_GT(spread.started_move_count(), 0);
  EXPECT_LE(spread.started_move_count(), kVSwitchCount);
}

}  // namespace
}  // namespace zinnia::testing::returns_test
