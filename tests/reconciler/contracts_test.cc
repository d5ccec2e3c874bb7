#include "reconciler/sites_fixture.h"

namespace zinnia::testing::contracts_test {
namespace {

constexpr const char* kEvacuation = "drain { of { site: 'core' } to_sites: ['metro', 'west'] }";

class ContractsTest : public SitesTest {
 protected:
  ContractsTest() {
    for (const char* site : {"core", "metro", "west"}) {
      start_site(site);
    }
    set_rtt("east", "core", 4);
    set_rtt("east", "metro", 10);
    set_rtt("east", "west", 30);
    set_rtt("core", "metro", 12);
    set_rtt("core", "west", 6);
    set_rtt("metro", "west", 25);
    declare_link("east", "core", 100);
  }

  void declare_link(const std::string& from, const std::string& to, uint64_t mbit_per_s) {
    expect_success(
        fmt::format("configure {{ site_links {{ from: '{}' to: '{}' bits_per_s: {} }} }}", from, to,
                    mbit_per_s * 1'000'000));
  }
  // One vswitch in "core", between the fixed `lan` on gw1 in "east" and the movable `wan`.
  static proto::SliceSpec make_contract_spec(uint64_t mbit_per_s,
                                             const std::string& name = "acme") {
    proto::SliceSpec spec = make_movable_spec({"gw-core", "gw-west", "gw-metro"}, "core", 1, name);
    proto::AttachmentSpec& lan = *spec.mutable_attachments(0);
    lan.clear_gateways();
    lan.set_gateway("gw1");
    lan.mutable_contract()->set_committed_bits_per_s(mbit_per_s * 1'000'000);
    lan.mutable_contract()->set_committed_packets_per_s(1000);
    return spec;
  }
  // In "east", with primary s1. Each of its threads processes twice `packets_per_s`.
  static proto::SliceSpec make_local_spec(uint64_t packets_per_s, const std::string& name) {
    proto::SliceSpec spec = make_spec(1, name);
    spec.mutable_attachments(0)->mutable_contract()->set_committed_packets_per_s(packets_per_s);
    return spec;
  }
  // Raises only the gateways' capacity, because s1 to s5 declare the default one.
  void start_large_gateways() {
    expect_success("configure { committable_packets_per_s: 10000000 }");
    for (const char* name : {"s1", "s2", "s3", "s4", "s5"}) {
      FakeSwitch& host = start_switch(name);
      disconnect_switch(name);
      host.hello.mutable_capacity()->set_packets_per_s(400'000);
      connect_switch(name);
    }
    run_for(3s);
  }
  std::string apply_spec(const proto::SliceSpec& spec, size_t replica_index = 0) {
    return send_request(ApplySliceRequest{spec}, replica_index).status.ToString();
  }
  proto::CapacityView read_capacity(const std::string& name) {
    const proto::CapacityList list = complete_view(get_core().scan_capacity());
    const auto view = std::ranges::find(list.resources(), name, &proto::CapacityView::name);
    return view != list.resources().end() ? *view : proto::CapacityView();
  }
};

TEST_F(ContractsTest, ALinkTakesCommitmentsUpTo90PercentWithTheirOverhead) {
  create_slice(make_contract_spec(70));
  for (const char* name : {"east->core", "core->east"}) {
    EXPECT_EQ(read_capacity(name).committed(), 78'750'000);
    EXPECT_EQ(read_capacity(name).reservable(), 90'000'000);
  }
  EXPECT_THAT(apply_spec(make_contract_spec(11, "other")),
              HasSubstr("link core->east needs 91125000 committed bits/s, and may reserve 90000000 "
                        "of its capacity of 100000000"));
  EXPECT_FALSE(get_core().get_slice("other").ok());
  EXPECT_EQ(apply_spec(make_contract_spec(10, "other")), "OK");
  EXPECT_THAT(read_capacity("east->core").slices(), ElementsAre("acme", "other"));
  EXPECT_THAT(apply_spec(make_contract_spec(71)), HasSubstr("link core->east"));
  EXPECT_EQ(send_request(DeleteSliceRequest{"other"}).status, absl::OkStatus());
  EXPECT_EQ(apply_spec(make_contract_spec(80)), "OK");
}

TEST_F(ContractsTest, AnUndeclaredLinkTakesNoCommitment) {
  declare_link("core", "east", 0);
  EXPECT_THAT(apply_spec(make_contract_spec(1)),
              HasSubstr("is not declared in the setting `site_links`"));
  EXPECT_THAT(
      get_refusal("configure { site_links { from: 'core' to: 'mars' bits_per_s: 1000000 } }"),
      HasSubstr("mars"));
  EXPECT_THAT(get_refusal("configure { site_links { from: 'core' to: 'east' bits_per_s: 100 } }"),
              HasSubstr("bits_per_s must be from 100000"));
}

TEST_F(ContractsTest, SwitchesGetTheCommitmentAndThePeakButNotTheContract) {
  proto::SliceSpec spec = make_contract_spec(70);
  spec.mutable_attachments(0)->mutable_contract()->set_peak_bits_per_s(80'000'000);
  spec.mutable_attachments(0)->mutable_contract()->set_weight(3);
  create_slice(spec);
  const proto::AttachmentUpdate& update = switches["gw1"].attachments.begin()->second;
  const std::string expected = "bits_per_s: 70000000 packets_per_s: 1000 weight: 3";
  EXPECT_EQ(update.port().commitment().ShortDebugString(), expected);
  EXPECT_EQ(update.limits().bits_per_s(), 80'000'000);
  EXPECT_FALSE(update.spec().has_contract());
  const proto::VSwitchConfig& config = switches[read_members()[1]].configs.begin()->second;
  EXPECT_EQ(config.ports(1).commitment().ShortDebugString(), expected);
}

// These updates write no common record besides that of the contracts.
TEST_F(ContractsTest, ConcurrentRequestsToTwoControllersCannotBothTakeTheRest) {
  create_slice(make_contract_spec(10));
  create_slice(make_contract_spec(10, "other"));
  run_for(2s);
  replicas[1].core->handle_request(1'000'001, ApplySliceRequest{make_contract_spec(50, "other")},
                                   now);
  const std::string result = apply_spec(make_contract_spec(50));
  run_for(2s);
  EXPECT_EQ(read_capacity("east->core").committed(), 67'500'000) << result;
}

TEST_F(ContractsTest, AGatewayAndASwitchKeepHeadroom) {
  EXPECT_THAT(apply_spec(make_local_spec(160'001, "acme")),
              HasSubstr("gateway gw1 needs 320002 committed packets/s, and may reserve 320000"));
  start_large_gateways();
  EXPECT_THAT(apply_spec(make_local_spec(160'001, "acme")), HasSubstr("switch s1 needs 320002"));
  EXPECT_EQ(apply_spec(make_local_spec(160'000, "acme")), "OK");
}

TEST_F(ContractsTest, NewVSwitchesAvoidReservedSwitchesThatAreIdle) {
  start_large_gateways();
  std::set<std::string> primaries;
  for (int index = 0; index < 5; ++index) {
    proto::SliceSpec spec = make_local_spec(90'000, fmt::format("t{}", index));
    spec.mutable_vswitches(0)->clear_initial_switch();
    spec.mutable_vswitches(0)->clear_initial_backups();
    ASSERT_EQ(apply_spec(spec), "OK");
    primaries.insert(get_core().get_slice(spec.name())->vswitches(0).primary());
  }
  EXPECT_THAT(primaries, SizeIs(5));
}

TEST_F(ContractsTest, ADrainPlacesIdleSlicesByTheirCommitments) {
  start_large_gateways();
  create_slice(make_local_spec(75'000, "acme"));
  for (const char* host : {"s2", "s3", "s4"}) {
    proto::SliceSpec spec = make_local_spec(130'000, std::string("on-") + host);
    spec.mutable_vswitches(0)->set_initial_switch(host);
    spec.mutable_vswitches(0)->clear_initial_backups();
    ASSERT_EQ(apply_spec(spec), "OK");
  }
  run_for(2s);
  EXPECT_THAT(get_refusal("move { slice: 'acme' to: 's2' }"),
              HasSubstr("switch s2 needs 410000 committed packets/s"));
  const OperationView view = run_dry("drain { of { name: 's1' } }");
  const auto move = std::ranges::find(view.moves(), "acme", &proto::MoveView::slice);
  ASSERT_NE(move, view.moves().end()) << view.DebugString();
  EXPECT_EQ(move->target(), "s5");
}

TEST_F(ContractsTest, AMoveReservesBothEndsUntilItCommits) {
  create_slice(make_contract_spec(40));
  const std::string move = "move { slice: 'acme' vswitch: 'v0' to: 's4' }";
  set_copies_finish(false);
  const uint64_t id = start_operation(parse_request(move));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  EXPECT_EQ(read_capacity("east->core").committed(), 90'000'000);
  EXPECT_THAT(apply_spec(make_contract_spec(1, "other")), HasSubstr("link core->east"));
  set_copies_finish(true);
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  EXPECT_EQ(read_capacity("east->core").committed(), 45'000'000);
  EXPECT_EQ(read_capacity("s4").committed(), 2000);
}

TEST_F(ContractsTest, AQueuedMoveAbortsIfItsCapacityHasGone) {
  create_slice(make_contract_spec(40));
  set_copies_finish(false);
  start_operation(
      parse_request("move { slice: 'acme' vswitch: 'v0' to: 'core1' backups: ['core2', 's1'] }"));
  ASSERT_TRUE(wait_for_phase(proto::Placement::PHASE_COPYING));
  const uint64_t id =
      start_operation(parse_request("move { slice: 'acme' vswitch: 'v0' to: 's4' }"));
  declare_link("east", "core", 60);
  set_copies_finish(true);
  const OperationView view = wait_for_operation(id);
  EXPECT_EQ(view.state(), OperationView::STATE_FAILED);
  EXPECT_THAT(view.detail(), HasSubstr("the contracts of slice acme do not fit"));
}

TEST_F(ContractsTest, AnAttachmentMovesOnlyOverADeclaredLink) {
  create_slice(make_contract_spec(40));
  const std::string move = "move { slice: 'acme' vswitch: 'wan' to: 'gw-west' }";
  EXPECT_THAT(get_refusal(move), HasSubstr("link core->west needs 45000000"));
  declare_link("core", "west", 50);
  expect_success(move);
  EXPECT_EQ(read_capacity("west->core").committed(), 45'000'000);
}

TEST_F(ContractsTest, TheLogsToOtherSitesReserveToo) {
  proto::SliceSpec spec = make_contract_spec(8);
  spec.set_site_diversity(true);
  create_slice(spec);
  EXPECT_EQ(read_capacity("east->core").committed(), 9'000'000);
  EXPECT_EQ(read_capacity("core->east").committed(), 9'000'000 + 2 * 2000 * 512);
}

TEST_F(ContractsTest, AnEvacuationDividesSlicesAmongTheLinksWithRoom) {
  create_slice(make_contract_spec(40));
  create_slice(make_contract_spec(40, "other"));
  EXPECT_THAT(run_dry(kEvacuation).blockers(),
              Contains(AllOf(HasSubstr("is not declared"), HasSubstr("--allow-overload"))));
  for (const char* site : {"metro", "west"}) {
    declare_link("east", site, 60);
    declare_link("core", site, 60);
  }
  expect_success(kEvacuation);
  EXPECT_EQ(read_capacity("east->metro").committed(), 45'000'000);
  EXPECT_EQ(read_capacity("east->west").committed(), 45'000'000);
  EXPECT_EQ(read_capacity("east->core").committed(), 0);
  EXPECT_THAT(list_problems(), Each(Not(HasSubstr("ContractAtRisk"))));
}

TEST_F(ContractsTest, ASliceReturnsOnlyOnceItsLinkHasRoom) {
  create_slice(make_contract_spec(40));
  declare_link("east", "metro", 60);
  declare_link("core", "metro", 60);
  expect_success(kEvacuation);
  declare_link("east", "core", 40);
  expect_success("uncordon { site: 'core' }");
  EXPECT_THAT(expect_success("rebalance {}").moves(), IsEmpty());
  declare_link("east", "core", 100);
  expect_success("rebalance {}");
  EXPECT_THAT(read_members(), Each(StartsWith("core")));
}

TEST_F(ContractsTest, AllowOverloadEvacuatesAnywayAndPutsTheContractAtRisk) {
  create_slice(make_contract_spec(40));
  expect_success("drain { of { site: 'core' } to_sites: 'metro' allow_overload: true }");
  EXPECT_THAT(list_problems(), Contains(AllOf(StartsWith("ContractAtRisk: link east->metro"),
                                              HasSubstr("slices: acme"))));
}

TEST_F(ContractsTest, AShrunkenLinkPutsContractsAtRiskAndBlocksOnlyIncreases) {
  proto::SliceSpec spec = make_contract_spec(70);
  create_slice(spec);
  EXPECT_THAT(list_problems(), IsEmpty());
  declare_link("east", "core", 50);
  EXPECT_TRUE(read_capacity("east->core").is_at_risk());
  EXPECT_THAT(list_problems(), Contains(StartsWith("ContractAtRisk: link east->core")));
  spec.set_description("updated");
  EXPECT_EQ(apply_spec(spec), "OK");
  EXPECT_EQ(apply_spec(make_contract_spec(60)), "OK");
  EXPECT_THAT(apply_spec(make_contract_spec(61)), HasSubstr("do not fit"));
  EXPECT_EQ(apply_spec(make_contract_spec(40)), "OK");
  run_for(1s);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ContractsTest, AFailoverAndItsRepairExceedTheCapacityAsPredicted) {
  start_large_gateways();
  create_slice(make_local_spec(150'000, "acme"));
  proto::SliceSpec other = make_local_spec(150'000, "other");
  other.mutable_vswitches(0)->set_initial_switch("s2");
  other.mutable_vswitches(0)->set_initial_backups(0, "s4");
  ASSERT_EQ(apply_spec(other), "OK");
  run_for(2s);
  EXPECT_EQ(read_capacity("s2").committed(), 300'000);
  EXPECT_EQ(read_capacity("s2").committed_after_failure(), 600'000);
  EXPECT_EQ(read_capacity("s2").largest_failure(), "machine machine-s1");
  expect_success("configure { auto_balance: false }");
  lose_switch("s1");
  disconnect_switch("s1");
  ASSERT_TRUE(run_until([&] { return std::ranges::count(read_members(), "s1") == 0; }));
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_capacity("s2").committed(), 600'000);
  EXPECT_THAT(list_problems(), Contains(StartsWith("ContractAtRisk: switch s2")));
  run_operation("rebalance {}");
  EXPECT_THAT(list_problems(), Each(Not(HasSubstr("ContractAtRisk"))));
}

TEST_F(ContractsTest, TheDelayBoundRestrictsCreationMovesAndEvacuations) {
  for (const char* site : {"metro", "west"}) {
    declare_link("east", site, 100);
    declare_link("core", site, 100);
  }
  proto::SliceSpec spec = make_contract_spec(10);
  spec.mutable_attachments(0)->mutable_contract()->set_max_delay_ms(1.5);
  EXPECT_THAT(apply_spec(spec), HasSubstr("between attachments lan and wan is 2.0 ms"));
  spec.mutable_attachments(0)->mutable_contract()->set_max_delay_ms(6);
  create_slice(spec);
  EXPECT_THAT(get_refusal("move { slice: 'acme' to: 'metro1' }"),
              HasSubstr("after the move, the delay between attachments lan and wan is 11.0 ms"));
  EXPECT_THAT(run_dry("drain { of { site: 'core' } to_sites: 'west' }").blockers(),
              Contains(HasSubstr("contract.max_delay_ms is 6")));
  expect_success(kEvacuation);
  EXPECT_THAT(read_members(), Each(StartsWith("metro")));
  set_rtt("east", "metro", 14);
  EXPECT_THAT(list_problems(), Contains(StartsWith("ContractAtRisk: in slice acme, the delay")));
  spec.set_description("updated");
  EXPECT_EQ(apply_spec(spec), "OK");
}

TEST_F(ContractsTest, ATenantCannotChangeItsContract) {
  create_slice(make_contract_spec(10));
  const absl::Status status =
      send_request(ApplySliceRequest{.spec = make_contract_spec(11), .is_by_tenant = true}).status;
  EXPECT_EQ(status.code(), absl::StatusCode::kPermissionDenied) << status;
}

TEST_F(ContractsTest, ReservationsSurviveTheRestartOfAllControllers) {
  create_slice(make_contract_spec(70));
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  run_for(5s);
  EXPECT_THAT(apply_spec(make_contract_spec(11, "other")), HasSubstr("needs 91125000"));
}

TEST_F(ContractsTest, ARestoreAdoptsARunningContractThatNoLongerFits) {
  create_slice(make_contract_spec(10));
  declare_link("east", "core", 50);
  const FakeStore backup = store;
  declare_link("east", "core", 100);
  create_slice(make_contract_spec(70));
  run_for(2s);
  store = backup;
  store.generation = 1'800'000'000;
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  run_for(10s);
  EXPECT_EQ(apply_spec(make_contract_spec(70)), "OK");
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(read_capacity("east->core").committed(), 78'750'000);
  EXPECT_THAT(list_problems(), Contains(StartsWith("ContractAtRisk: link east->core")));
}

class ContractsAtLevel4Test : public SitesTest {
 protected:
  ContractsAtLevel4Test() : SitesTest(4) {}
};

TEST_F(ContractsAtLevel4Test, ContractsAndLinksNeedLevel5) {
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->mutable_contract()->set_weight(2);
  EXPECT_THAT(send_request(ApplySliceRequest{spec}).status.ToString(), HasSubstr("level 5"));
  EXPECT_THAT(get_refusal("configure { site_links { from: 'a' to: 'b' } }"), HasSubstr("level 5"));
}

}  // namespace
}  // namespace zinnia::testing::contracts_test
