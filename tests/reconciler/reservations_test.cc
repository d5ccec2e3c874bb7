// No timer gives an address to another slice.

#include "reconciler/claims_fixture.h"

namespace zinnia::testing::reservations_test {
namespace {

class ReservationsTest : public ClaimsFixture {
 protected:
  using ClaimsFixture::ClaimsFixture;

  void apply_acme(const std::string& gateways, const std::string& port) {
    ASSERT_EQ(apply_slice("acme", gateways, port), absl::OkStatus());
    run_for(1s);
  }
  void delete_slice(const std::string& name = "acme") {
    ASSERT_EQ(send_request(DeleteSliceRequest{name}).status, absl::OkStatus());
    run_for(6s);
  }
  void delete_gateway(const std::string& name) {
    ASSERT_EQ(run_operation(fmt::format("delete_switch: '{}'", name)).state(),
              OperationView::STATE_SUCCEEDED);
    run_for(6s);
  }
  void restore_store(const FakeStore& backup) {
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    store = backup;
    store.generation = 1'800'000'000;
    restart_replicas();
    ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  }
  void expect_reserved(const std::string& gateways, const std::string& port) {
    EXPECT_THAT(apply_slice("beta", gateways, port).ToString(),
                AllOf(HasSubstr("FAILED_PRECONDITION"), HasSubstr("reserved for slice acme"),
                      HasSubstr("`zinnia release acme`")));
  }
  void expect_reserved_until_release(const std::string& gateways, const std::string& port) {
    expect_reserved(gateways, port);
    EXPECT_EQ(release_addresses("acme"), absl::OkStatus());
    EXPECT_EQ(apply_slice("beta", gateways, port), absl::OkStatus());
  }
  // Of attachment lan.
  std::vector<std::string> list_reservations() {
    std::vector<std::string> lines;
    const proto::ReservationList list = get_core().list_reservations();
    for (const proto::ReservationView& view : list.reservations()) {
      if (view.attachment() == "lan") {
        lines.push_back(fmt::format("{}|{}|{}|{}", view.slice(), view.address(), view.gateway(),
                                    view.blocker()));
      }
    }
    return lines;
  }
};

TEST_F(ReservationsTest, EachKindOfAddressIsReservedInItsScope) {
  start_switch("gw3").hello.set_machine("machine-gw1");
  start_switch("gw5", "west");
  const auto build_floating = [](int vni) {
    return fmt::format(
        "vxlan {{ vni: {} remote: '172.16.0.2' listen: '172.16.0.9' floating_interface: 'e1' }}",
        vni);
  };
  for (const char* port :
       {kSocket, "tap { name: 'tap0' }", "stream { listen: '127.0.0.1:7000' }"}) {
    SCOPED_TRACE(port);
    apply_acme("gateway: 'gw1'", port);
    delete_slice();
    EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", port), absl::OkStatus());
    expect_reserved_until_release("gateway: 'gw3'", port);
  }
  apply_acme("gateways: ['gw1', 'gw4']", build_floating(100));
  delete_slice();
  expect_reserved("gateway: 'gw5'", kVni);
  expect_reserved_until_release("site: 'west'", build_floating(101));
}

TEST_F(ReservationsTest, AFixedListenAddressIsNotReserved) {
  apply_acme("gateway: 'gw1'", kVni);
  delete_slice();
  EXPECT_EQ(apply_slice("beta", "gateway: 'gw1'",
                        "vxlan { vni: 101 remote: '172.16.0.2' listen: '172.16.0.1' }"),
            absl::OkStatus());
}

TEST_F(ReservationsTest, AReleaseFreesOnlyWhatAnUpdateHasGivenUp) {
  apply_acme("gateways: ['gw1', 'gw3']", kSocket);
  apply_acme("gateways: ['gw1', 'gw4']", kSocket);
  EXPECT_THAT(list_reservations(), ElementsAre("acme|socket unix:/run/shared|gw3|"));
  expect_reserved_until_release("gateway: 'gw3'", kSocket);
  EXPECT_THAT(apply_slice("gamma", "gateway: 'gw4'", kSocket).ToString(),
              HasSubstr("already listens"));
  EXPECT_THAT(list_reservations(), IsEmpty());
  EXPECT_EQ(release_addresses("acme"), absl::OkStatus());
}

TEST_F(ReservationsTest, ASliceNeedsNoReleaseOfItsOwnFormerAddress) {
  apply_acme("gateway: 'gw1'", kVni);
  apply_acme("gateway: 'gw1'", kSocket);
  apply_acme("gateway: 'gw1'", kVni);
  EXPECT_THAT(list_reservations(), ElementsAre("acme|socket unix:/run/shared|gw1|"));
}

TEST_F(ReservationsTest, ANewSliceOfTheSameNameNeedsARelease) {
  apply_acme("gateway: 'gw1'", kVni);
  delete_slice();
  const auto is_refusal = AllOf(HasSubstr("FAILED_PRECONDITION"), HasSubstr("a former slice acme"),
                                HasSubstr("`zinnia release acme`"));
  EXPECT_THAT(apply_slice("acme", "gateway: 'gw1'", kVni).ToString(), is_refusal);
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->mutable_tap()->set_name("tap0");
  spec.mutable_attachments(1)->mutable_tap()->set_name("tap1");
  create_slice(spec);
  EXPECT_THAT(apply_slice("acme", "gateway: 'gw1'", kVni).ToString(), is_refusal);
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  apply_acme("gateway: 'gw1'", kVni);
}

TEST_F(ReservationsTest, ASliceOfTheSameNameStillWaitsForTheFormerGateway) {
  apply_acme("gateway: 'gw3'", kVni);
  disconnect_switch("gw3");
  delete_slice();
  EXPECT_THAT(apply_slice("acme", "gateway: 'gw1'", kVni).ToString(),
              HasSubstr("`zinnia release acme`"));
  EXPECT_THAT(release_addresses("acme").ToString(), HasSubstr("gw3 has not confirmed"));
}

TEST_F(ReservationsTest, AnOutdatedSliceDoesNotBlockTheReleaseOfAFormerSliceOfItsName) {
  apply_acme("gateway: 'gw3'", kSocket);
  delete_slice();
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(1)->mutable_tap()->set_name("tap1");
  create_slice(spec);
  const FakeStore backup = store;
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  spec.set_description("updated");
  create_slice(spec);
  restore_store(backup);
  ASSERT_THAT(list_reservations(), SizeIs(1));
  EXPECT_EQ(release_addresses("acme"), absl::OkStatus());
  EXPECT_THAT(list_reservations(), IsEmpty());
}

TEST_F(ReservationsTest, TheQuarantineStartsAgainAtTheRelease) {
  apply_acme("gateway: 'gw1'", kVni);
  delete_slice();
  const Time start_time = now;
  expect_reserved_until_release("gateway: 'gw1'", kVni);
  EXPECT_GE(now - start_time, 4s);
}

TEST_F(ReservationsTest, OnlyForcePassesAGatewayThatWasDeletedWithoutConfirming) {
  apply_acme("gateway: 'gw3'", kVni);
  disconnect_switch("gw3");
  delete_slice();
  EXPECT_THAT(list_reservations(), ElementsAre(HasSubstr("gw3|the gateway has not confirmed")));
  EXPECT_THAT(release_addresses("acme", true).ToString(), HasSubstr("gw3 has not confirmed"));
  delete_gateway("gw3");
  start_switch("gw3");
  run_for(1s);
  EXPECT_THAT(list_reservations(), ElementsAre(HasSubstr("gw3|the gateway was deleted")));
  EXPECT_THAT(release_addresses("acme").ToString(), HasSubstr("`zinnia release --force acme`"));
  expect_reserved("gateway: 'gw1'", kVni);
  EXPECT_EQ(release_addresses("acme", true), absl::OkStatus());
  EXPECT_EQ(apply_slice("beta", "gateway: 'gw1'", kVni), absl::OkStatus());
}

TEST_F(ReservationsTest, AGatewayThatConfirmedBeforeItsDeletionNeedsNoForce) {
  apply_acme("gateway: 'gw3'", kSocket);
  delete_slice();
  disconnect_switch("gw3");
  delete_gateway("gw3");
  start_switch("gw5").hello.set_machine("machine-gw3");
  run_for(1s);
  expect_reserved_until_release("gateway: 'gw5'", kSocket);
}

TEST_F(ReservationsTest, AGatewayOfTheSiteThatWasDeletedBeforeTheSliceNeedsForce) {
  apply_acme("site: 'east'", kSocket);
  disconnect_switch("gw4");
  run_operation("cordon { name: 'gw4' }");
  run_for(1s);
  delete_gateway("gw4");
  delete_slice();
  EXPECT_THAT(release_addresses("acme").ToString(), HasSubstr("gateway gw4 was deleted"));
}

TEST_F(ReservationsTest, ANewGatewayOfTheSiteOpensNoReservedSocket) {
  start_switch("gw5", "west");
  apply_acme("gateway: 'gw3'", kSocket);
  delete_slice();
  ASSERT_EQ(apply_slice("beta", "site: 'west'", kSocket), absl::OkStatus());
  start_switch("gw3", "west");
  run_for(3s);
  EXPECT_THAT(switches["gw3"].keys, IsEmpty());
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  run_for(3s);
  EXPECT_THAT(switches["gw3"].keys, SizeIs(1));
}

TEST_F(ReservationsTest, ARebuildAndARestoreKeepAReservation) {
  apply_acme("gateway: 'gw1'", kVni);
  delete_slice();
  const FakeStore backup = store;
  store.lossless_rebuild_count = ++store.generation;
  restart_replicas();
  expect_reserved("gateway: 'gw3'", kVni);
  restore_store(backup);
  expect_reserved_until_release("gateway: 'gw3'", kVni);
}

TEST_F(ReservationsTest, ARestoreKeepsAnAddressThatALostUpdateRemoved) {
  apply_acme("gateway: 'gw1'", kVni);
  const FakeStore backup = store;
  apply_acme("gateway: 'gw1'", kSocket);
  restore_store(backup);
  expect_reserved("gateway: 'gw3'", kVni);
  EXPECT_THAT(release_addresses("acme").ToString(), HasSubstr("apply the slice again"));
  apply_acme("gateway: 'gw1'", kSocket);
  expect_reserved_until_release("gateway: 'gw3'", kVni);
}

TEST_F(ReservationsTest, TheDeletionOfASliceThatARestoreLostReservesItsAddresses) {
  const FakeStore backup = store;
  apply_acme("gateway: 'gw1'", kVni);
  restore_store(backup);
  delete_slice();
  expect_reserved_until_release("gateway: 'gw3'", kVni);
}

TEST_F(ReservationsTest, ALostReleaseDoesNotPreventTheAdoptionOfTheNextSlice) {
  apply_acme("gateway: 'gw1'", kVni);
  delete_slice();
  const FakeStore backup = store;
  expect_reserved_until_release("gateway: 'gw3'", kVni);
  run_for(1s);
  restore_store(backup);
  EXPECT_EQ(apply_slice("beta", "gateway: 'gw3'", kVni), absl::OkStatus());
}

TEST_F(ReservationsTest, AGatewayThatIsReplacedFromAnotherMachineNeedsAForcedRelease) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kVni), absl::OkStatus());
  for (const char* machine : {"second", "third"}) {
    run_for(1s);
    start_switch("gw3").hello.set_machine(machine);
  }
  run_for(1s);
  EXPECT_THAT(get_core().list_reservations().reservations(), SizeIs(1));
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  EXPECT_THAT(release_addresses("acme").ToString(),
              HasSubstr("gw3 was replaced, and machine machine-gw3"));
  EXPECT_EQ(release_addresses("acme", /*force=*/true), absl::OkStatus());
}

TEST_F(ReservationsTest, OnlyASuccessorOnTheSameTunnelSocketCountsAsARestart) {
  using EditHello = std::function<void(proto::Hello&)>;
  const std::vector<std::pair<std::string, EditHello>> cases{
      {"same", [](proto::Hello&) {}},
      {"address", [](proto::Hello& hello) { hello.set_address(1000); }},
      {"listen", [](proto::Hello& hello) { hello.set_listen_address(2); }},
      {"namespace", [](proto::Hello& hello) { hello.set_network_namespace(2); }}};
  for (const auto& [name, edit_hello] : cases) {
    const std::string gateway = "gw-" + name;
    start_switch(gateway).hello.set_listen_address(1);
    run_for(10s);
    ASSERT_EQ(apply_slice(name, "gateway: '" + gateway + "'", kVni), absl::OkStatus());
    run_for(1s);
    proto::Hello& successor = start_switch(gateway).hello;
    successor.set_listen_address(1);
    edit_hello(successor);
    run_for(1s);
    ASSERT_EQ(send_request(DeleteSliceRequest{name}).status, absl::OkStatus());
    EXPECT_EQ(release_addresses(name).ok(), name == "same") << name;
    release_addresses(name, /*force=*/true).IgnoreError();
  }
}

TEST_F(ReservationsTest, AGatewayThatLeavesItsSiteKeepsItsSocketsReserved) {
  start_switch("gw5", "west");
  start_switch("gw6", "west");
  run_for(1s);
  ASSERT_EQ(apply_slice("acme", "site: 'west'", kSocket), absl::OkStatus());
  start_switch("gw6", "north");
  run_for(1s);
  EXPECT_THAT(apply_slice("beta", "site: 'north'", kSocket).ToString(),
              HasSubstr("`zinnia release acme`"));
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  EXPECT_EQ(apply_slice("beta", "site: 'north'", kSocket), absl::OkStatus());
}

}  // namespace
}  // namespace zinnia::testing::reservations_test
