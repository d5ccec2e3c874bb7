// After a restore, no attachment gets a new address before `zinnia release _unknown`.

#include "base/quarantine_time.h"
#include "reconciler/claims_fixture.h"

namespace zinnia::testing::unknown_addresses_test {
namespace {

constexpr const char* kTcpSocket = "stream { listen: '127.0.0.1:7000' }";
constexpr const char* kTap = "tap { name: 'tap0' }";
constexpr const char* kReleaseAdvice = "`zinnia release _unknown`";

// The parameter is the port of attachment lan.
class UnknownAddressesTest : public ClaimsFixture,
                             public ::testing::WithParamInterface<const char*> {
 protected:
  void restore_store(const FakeStore& backup) {
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    const uint32_t generation = std::max(store.generation + 1, 1'800'000'000U);
    store = backup;
    store.generation = generation;
    restart_replicas();
  }
  void create_and_delete_slice(const std::string& gateway) {
    ASSERT_EQ(apply_slice("acme", "gateway: '" + gateway + "'", GetParam()), absl::OkStatus());
    run_for(1s);
    ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
    run_for(1s);
  }
  std::string apply_next_tenant(const std::string& gateway) {
    return apply_slice("beta", "gateway: '" + gateway + "'", GetParam()).ToString();
  }
  std::string move_attachment(const std::string& gateway) {
    proto::SliceSpec spec = get_core().get_slice("beta")->spec();
    spec.mutable_attachments(0)->set_gateway(gateway);
    return send_request(ApplySliceRequest{.spec = spec, .allows_packet_loss = true})
        .status.ToString();
  }
  // The Hello of a new process of `gateway`.
  proto::Hello make_successor(const std::string& gateway) {
    proto::Hello hello = switches[gateway].hello;
    hello.set_incarnation(std::string(16, 'x'));
    hello.clear_registration();
    return hello;
  }
};

// ISO-504
TEST_P(UnknownAddressesTest, AGatewayThatTheBackupLacksMayHaveHadAnyAddress) {
  const FakeStore backup = store;
  start_switch("gw5");
  run_for(1s);
  create_and_delete_slice("gw5");
  set_replicas_running(false);
  start_switch("gw5");
  restore_store(backup);
  EXPECT_THAT(apply_next_tenant("gw5"), HasSubstr(kReleaseAdvice));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_EQ(apply_next_tenant("gw5"), "OK");
}

// ISO-824
TEST_P(UnknownAddressesTest, ASilentGatewayMayHaveChangedItsMachine) {
  const FakeStore backup = store;
  start_switch("gw3").hello.set_machine("machine-gw4");
  run_for(1s);
  create_and_delete_slice("gw3");
  disconnect_switch("gw3");
  restore_store(backup);
  EXPECT_THAT(apply_next_tenant("gw4"), HasSubstr(kReleaseAdvice));
}

// ISO-820
TEST_P(UnknownAddressesTest, AStoredAddressIsNewInAnotherSite) {
  start_switch("gw5", "west");
  run_for(1s);
  ASSERT_EQ(apply_next_tenant("gw4"), "OK");
  run_for(1s);
  disconnect_switch("gw3");
  restore_store(FakeStore(store));
  EXPECT_THAT(move_attachment("gw5"), HasSubstr(kReleaseAdvice));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_EQ(move_attachment("gw5"), "OK");
}

TEST_P(UnknownAddressesTest, AReleaseOutlastsARebuildButNoRestore) {
  restore_store(FakeStore(store));
  ASSERT_EQ(get_core().list_reservations().reservations_size(), 1);
  EXPECT_EQ(get_core().list_reservations().reservations(0).slice(), "_unknown");
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  ++store.generation;
  store.lossless_rebuild_count = 1;
  restart_replicas();
  EXPECT_THAT(get_core().list_reservations().reservations(), IsEmpty());
  store.lossless_rebuild_count = 0;
  restore_store(FakeStore(store));
  EXPECT_THAT(apply_next_tenant("gw3"), HasSubstr(kReleaseAdvice));
}

// ISO-860
TEST_P(UnknownAddressesTest, AGatewayTakesNoStoredAddressToAnotherScope) {
  ASSERT_EQ(apply_next_tenant("gw4"), "OK");
  run_for(1s);
  restore_store(FakeStore(store));
  ASSERT_EQ(apply_next_tenant("gw4"), "OK");
  proto::Hello hello = make_successor("gw4");
  hello.set_address(777);
  EXPECT_EQ(get_core().check_hello(hello), absl::OkStatus());
  hello.set_machine("machine-gw3");
  if (GetParam() == std::string(kVni)) {
    EXPECT_EQ(get_core().check_hello(hello), absl::OkStatus());
    hello.set_site("west");
  }
  EXPECT_THAT(get_core().check_hello(hello).ToString(), HasSubstr(kReleaseAdvice));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  run_for(kVniQuarantineTime + 1s);
  EXPECT_EQ(get_core().check_hello(hello), absl::OkStatus());
}

TEST_P(UnknownAddressesTest, ANewNetworkNamespaceIsAnotherScopeOfTcpSocketsAndTapNames) {
  start_switch("gw4").hello.set_network_namespace(1);
  run_for(1s);
  ASSERT_EQ(apply_next_tenant("gw4"), "OK");
  run_for(1s);
  restore_store(FakeStore(store));
  proto::Hello hello = make_successor("gw4");
  hello.set_network_namespace(2);
  const std::string port = GetParam();
  EXPECT_EQ(get_core().check_hello(hello).ok(), port == kSocket || port == kVni);
}

using UnknownScopeTest = UnknownAddressesTest;

// ISO-1020
TEST_P(UnknownAddressesTest, ANewVniWaitsForTheQuarantineAfterTheRelease) {
  restore_store(FakeStore(store));
  const Time release_time = now;
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_EQ(apply_next_tenant("gw3"), "OK");
  EXPECT_EQ(now - release_time >= kVniQuarantineTime, GetParam() == std::string(kVni));
}

// ISO-1021
TEST_F(UnknownScopeTest, AGatewayThatJoinsASiteOpensNoSocket) {
  start_switch("gw5", "west");
  run_for(1s);
  ASSERT_EQ(apply_slice("beta", "site: 'west'", kTcpSocket), absl::OkStatus());
  run_for(1s);
  restore_store(FakeStore(store));
  ASSERT_EQ(apply_slice("beta", "site: 'west'", kTcpSocket), absl::OkStatus());
  start_switch("gw6", "west");
  run_for(3s);
  // A fake standby keeps only the keys of its update.
  EXPECT_TRUE(switches["gw6"].keys.empty());
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  run_for(3s);
  EXPECT_FALSE(switches["gw6"].keys.empty());
}

// ISO-1026
TEST_P(UnknownAddressesTest, ALostRelocationGivesNoStoredSocketOrTapName) {
  ASSERT_EQ(apply_next_tenant("gw4"), "OK");
  run_for(1s);
  const FakeStore backup = store;
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kOtherSocket), absl::OkStatus());
  run_for(1s);
  proto::Hello& hello = start_switch("gw4").hello;
  hello.set_machine("other");
  hello.mutable_registration();
  run_for(2s);
  restore_store(backup);
  if (GetParam() != std::string(kVni)) {
    EXPECT_THAT(apply_next_tenant("gw4"), HasSubstr(kReleaseAdvice));
  }
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", kOtherSocket), absl::OkStatus());
    run_for(2s);
  }
}

// ISO-1025
TEST_F(UnknownScopeTest, AnotherBindMountIsAnotherSocket) {
  const auto mount_volume = [](proto::Hello& hello, const std::string& source) {
    hello.clear_mount_table();
    proto::MountTable::Mount& mount = *hello.mutable_mount_table()->add_mounts();
    mount.set_mount_point("/run");
    mount.set_source(source);
  };
  mount_volume(start_switch("gw4").hello, "0:25/b");
  run_for(1s);
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kSocket), absl::OkStatus());
  run_for(1s);
  restore_store(FakeStore(store));
  proto::Hello hello = make_successor("gw4");
  mount_volume(hello, "0:25/a");
  EXPECT_THAT(get_core().check_hello(hello).ToString(), HasSubstr(kReleaseAdvice));
  // A reboot may change the device number.
  mount_volume(hello, "0:26/b");
  EXPECT_EQ(get_core().check_hello(hello), absl::OkStatus());
}

// GW-1102
TEST_F(UnknownScopeTest, ANewNetworkNamespaceKeepsAUnixSocket) {
  start_switch("gw5", "west");
  start_switch("gw6", "west").hello.set_network_namespace(1);
  run_for(1s);
  ASSERT_EQ(apply_slice("beta", "site: 'west'", kSocket), absl::OkStatus());
  run_for(1s);
  restore_store(FakeStore(store));
  ASSERT_EQ(apply_slice("beta", "site: 'west'", kSocket), absl::OkStatus());
  const auto restart_standby = [&](uint64_t network_namespace) {
    EXPECT_THAT(run_operation("drain { of { name: 'gw6' } }").safe_to_stop(), ElementsAre("gw6"));
    start_switch("gw6", "west").hello.set_network_namespace(network_namespace);
    run_for(1s);
    run_operation("uncordon { name: 'gw6' }");
    run_for(3s);
  };
  restart_standby(1);
  // A fake standby keeps only the keys of its update.
  ASSERT_FALSE(switches["gw6"].keys.empty());
  restart_standby(2);
  EXPECT_FALSE(switches["gw6"].keys.empty());
}

// ISO-1025. The later processes must not replace the scope of the backup.
TEST_F(UnknownScopeTest, ALostChangeOfMountsGivesNoStoredSocket) {
  const auto start_with_volume = [&](const std::string& source) {
    proto::Hello& hello = start_switch("gw4").hello;
    hello.mutable_registration();
    proto::MountTable::Mount& mount = *hello.mutable_mount_table()->add_mounts();
    mount.set_mount_point("/run");
    mount.set_source(source);
    run_for(2s);
  };
  start_with_volume("8:1/b");
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kSocket), absl::OkStatus());
  run_for(1s);
  const FakeStore backup = store;
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kOtherSocket), absl::OkStatus());
  run_for(1s);
  start_with_volume("8:1/a");
  restore_store(backup);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    EXPECT_THAT(apply_slice("beta", "gateway: 'gw4'", kSocket).ToString(),
                HasSubstr(kReleaseAdvice));
    start_with_volume("8:1/a");
  }
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", kSocket), absl::OkStatus());
}

// OPS-1024
TEST_F(UnknownScopeTest, TheStatusNamesTheReservation) {
  restore_store(FakeStore(store));
  EXPECT_THAT(get_core().get_cluster_status().problems(),
              ::testing::Contains(HasSubstr(kReleaseAdvice)));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(get_core().get_cluster_status().problems(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Ports, UnknownAddressesTest,
                         ::testing::Values(kSocket, kTcpSocket, kTap, kVni));

}  // namespace
}  // namespace zinnia::testing::unknown_addresses_test
