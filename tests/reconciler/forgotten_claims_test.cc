// No new process, machine, namespace or restore frees an address without a release.

#include <gtest/gtest-spi.h>

#include "base/address.h"
#include "reconciler/claims_fixture.h"

namespace zinnia::testing::forgotten_claims_test {
namespace {

constexpr const char* kTcpSocket = "stream { listen: '127.0.0.1:7000' }";
constexpr const char* kTap = "tap { name: 'tap0' }";

// The parameter is the port of attachment acme/lan.
class ForgottenClaimsTest : public ClaimsFixture,
                            public ::testing::WithParamInterface<const char*> {
 protected:
  ForgottenClaimsTest() {
    start_switch("gw4").hello.set_machine("machine-gw3");
    run_for(1s);
    backup = store;
    EXPECT_EQ(apply_slice("acme", "gateway: 'gw3'", GetParam()), absl::OkStatus());
    run_for(1s);
  }

  void restore_backup() {
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    store = backup;
    store.generation = 1'800'000'000;
    restart_replicas();
  }
  // At the gateway that shares the first machine of gw3.
  std::string apply_next_tenant() {
    return apply_slice("beta", "gateway: 'gw4'", GetParam()).ToString();
  }

  FakeStore backup;
};

TEST_P(ForgottenClaimsTest, AReplacedProcessOnTheSameMachineNeedsAForcedRelease) {
  start_switch("gw3").hello.set_address(777);
  run_for(1s);
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(6s);
  EXPECT_THAT(release_addresses("acme").ToString(), HasSubstr("gw3 was replaced"));
  EXPECT_EQ(release_addresses("acme", /*force=*/true), absl::OkStatus());
  EXPECT_EQ(apply_next_tenant(), "OK");
}

TEST_P(ForgottenClaimsTest, AGatewayThatChangesItsMachineLeavesAReservation) {
  start_switch("gw3").hello.set_machine("other");
  run_for(1s);
  EXPECT_THAT(apply_next_tenant(), HasSubstr("acme"));
}

// ISO-1223
TEST_P(ForgottenClaimsTest, AGatewayThatRestartsAsASwitchFreesNoAddress) {
  start_switch("gw3").hello.set_gateway(false);
  run_for(1s);
  EXPECT_EQ(get_core().list_reservations().reservations_size(), 1);
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  run_for(6s);
  EXPECT_THAT(apply_next_tenant(), HasSubstr("acme/lan"));
  start_switch("gw3");
  run_for(1s);
  EXPECT_EQ(switches["gw3"].attachments.size(), 1U);
}

TEST_P(ForgottenClaimsTest, OnlyAReleaseEndsTheReservationOfAFormerGateway) {
  start_switch("gw3").hello.set_gateway(false);
  run_for(1s);
  start_switch("gw3");
  run_for(1s);
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", GetParam()), absl::OkStatus());
  EXPECT_EQ(get_core().list_reservations().reservations_size(), 1);
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  EXPECT_THAT(get_core().list_reservations().reservations(), IsEmpty());
}

// ISO-1224. Gateway gw6 has joined the site of beta/lan, whose socket is reserved there.
class LateSiteGatewayTest : public ClaimsFixture {
 protected:
  LateSiteGatewayTest() {
    start_switch("gw5", "west");
    start_switch("gw6", "north");
    run_for(1s);
    EXPECT_EQ(apply_slice("acme", "gateway: 'gw6'", kTcpSocket), absl::OkStatus());
    EXPECT_EQ(apply_slice("beta", "site: 'west'", kTcpSocket), absl::OkStatus());
    EXPECT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
    run_for(1s);
    start_switch("gw6", "west");
    run_for(2s);
  }
};

TEST_F(LateSiteGatewayTest, IsCheckedWhenAnUpdateNamesIt) {
  for (const char* gateways : {"gateways: ['gw5', 'gw6']", "gateway: 'gw6'"}) {
    EXPECT_THAT(apply_slice("beta", gateways, kTcpSocket).ToString(),
                HasSubstr("reserved for slice acme"));
  }
  ASSERT_EQ(release_addresses("acme", /*force=*/true), absl::OkStatus());
  EXPECT_EQ(apply_slice("beta", "gateways: ['gw5', 'gw6']", kTcpSocket), absl::OkStatus());
}

TEST_F(LateSiteGatewayTest, DoesNotReplaceAGatewayThatLeavesTheSite) {
  start_switch("gw5", "north");
  run_for(2s);
  const auto update_slice = [&] {
    return apply_slice("beta", "site: 'west' addresses: '10.0.0.1/24'", kTcpSocket);
  };
  EXPECT_THAT(update_slice().ToString(), HasSubstr("at every gateway of site west"));
  run_for(2s);
  EXPECT_TRUE(switches["gw6"].keys.empty());
  ASSERT_EQ(release_addresses("acme", /*force=*/true), absl::OkStatus());
  EXPECT_EQ(update_slice(), absl::OkStatus());
  run_for(2s);
  EXPECT_EQ(switches["gw6"].attachments.size(), 1U);
}

class RelocationTest : public ClaimsFixture {
 protected:
  // The controller's answer to a new process of `gateway` on `machine`.
  std::string check_successor(const std::string& gateway, const std::string& machine,
                              uint64_t network_namespace = 0, uint64_t cookie = 0) {
    proto::Hello hello = switches[gateway].hello;
    hello.set_incarnation(std::string(16, 'x'));
    hello.clear_registration();
    hello.set_machine(machine);
    hello.set_network_namespace(network_namespace);
    hello.set_network_namespace_cookie(cookie);
    return get_core().check_hello(hello).ToString();
  }
  void start_container(const std::string& gateway, uint64_t network_namespace, uint64_t cookie) {
    proto::Hello& hello = start_switch(gateway).hello;
    hello.set_machine("shared");
    hello.set_network_namespace(network_namespace);
    hello.set_network_namespace_cookie(cookie);
    run_for(1s);
  }
};

TEST_F(RelocationTest, AGatewayCannotStartWhereAnotherSliceHoldsItsSocket) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
  EXPECT_EQ(check_successor("gw4", "other"), "OK");
  EXPECT_THAT(check_successor("gw4", "machine-gw3"), HasSubstr("acme/lan"));
}

// ISO-1225. Gateway gw3 has left the machine "shared", where the socket of acme stays reserved.
class FormerMachineTest : public RelocationTest {
 protected:
  FormerMachineTest() {
    switches["gw3"].hello.set_address(Address::from_parts(0x0a000003, 7400).value);
    start_container("gw3", 1, 0);
    EXPECT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
    former_hello = switches["gw3"].hello;
  }
  std::string apply_next_tenant_in_site(const std::string& site, uint64_t network_namespace) {
    proto::Hello& moved = start_switch("gw3").hello;
    moved.set_machine("other");
    moved.set_address(777);
    run_for(1s);
    proto::Hello& hello = start_switch("gw5", site).hello;
    hello.set_machine("shared");
    hello.set_network_namespace(network_namespace);
    hello.set_address(former_hello.address());
    run_for(1s);
    return apply_slice("beta", "gateway: 'gw5'", kTcpSocket).ToString();
  }

  proto::Hello former_hello;
};

TEST_F(FormerMachineTest, AReservationCoversANewNetworkNamespace) {
  EXPECT_THAT(apply_next_tenant_in_site(former_hello.site(), 2), HasSubstr("for slice acme"));
}

TEST_F(FormerMachineTest, AReservationCoversANewSite) {
  EXPECT_THAT(apply_next_tenant_in_site("west", 1), HasSubstr("for slice acme"));
}

// Only the reservation of a replaced process has its tunnel address.
TEST_F(FormerMachineTest, KnownBugTheReservationOfADeletedSliceMissesANewSite) {
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  const std::string result = apply_next_tenant_in_site("west", 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, HasSubstr("for slice acme")), "result");
}

// ISO-1223
TEST_F(RelocationTest, ASwitchThatBecomesAGatewayAgainIsChecked) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
  proto::Hello& hello = start_switch("gw4").hello;
  hello.set_gateway(false);
  hello.set_machine("machine-gw3");
  run_for(1s);
  switches["gw4"].hello.set_gateway(true);
  EXPECT_THAT(check_successor("gw4", "machine-gw3"), HasSubstr("acme/lan"));
}

// GW-1420. Two containers with the same TCP port have restarted as switches, and then stopped.
class LostRoleTest : public RelocationTest {
 protected:
  LostRoleTest() {
    start_container("gw3", 1, 101);
    start_container("gw4", 2, 102);
    EXPECT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
    EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
    restart_as_switch("gw3", 1, 101);
    restart_as_switch("gw4", 2, 102);
  }
  void restart_as_switch(const std::string& name, uint64_t network_namespace, uint64_t cookie) {
    proto::Hello& hello = start_switch(name).hello;
    hello.set_gateway(false);
    hello.set_machine("shared");
    hello.set_network_namespace(network_namespace);
    hello.set_network_namespace_cookie(cookie);
    run_for(1s);
    disconnect_switch(name);
    switches[name].hello.set_gateway(true);
  }
};

TEST_F(LostRoleTest, AContainerBecomesAGatewayAgainOutsideTheOtherNamespace) {
  EXPECT_EQ(check_successor("gw4", "shared", 2, 102), "OK");
  EXPECT_EQ(check_successor("gw4", "shared", 3, 103), "OK");
  EXPECT_THAT(check_successor("gw4", "shared", 1, 101), HasSubstr("acme"));
}

TEST_F(LostRoleTest, ASwitchFromAnotherMachineIsCheckedInEveryNamespace) {
  start_switch("gw5");
  run_for(1s);
  ASSERT_EQ(apply_slice("gamma", "gateway: 'gw5'", kTcpSocket), absl::OkStatus());
  restart_as_switch("gw5", 3, 103);
  EXPECT_THAT(check_successor("gw5", "shared", 3, 103), HasSubstr("reserved for slice acme"));
}

// Only the reservation shows the machine of the last process that was a gateway.
TEST_F(LostRoleTest, KnownBugAContainerIsRefusedAfterTheReleaseOfItsSlice) {
  ASSERT_EQ(release_addresses("beta", /*force=*/true), absl::OkStatus());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(check_successor("gw4", "shared", 2, 102), "OK"), "acme");
}

TEST_F(RelocationTest, OnlyOneOfTwoGatewaysWithTheSameSocketRegistersOnOneMachine) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
  start_switch("gw3").hello.set_machine("shared");
  start_switch("gw4").hello.set_machine("shared");
  run_for(2s);
  EXPECT_EQ(switches["gw3"].attachments.size() + switches["gw4"].attachments.size(), 1U);
}

TEST_F(RelocationTest, ADrainedGatewayCannotStartWhereItsSocketIsReserved) {
  start_switch("gw5");
  run_for(1s);
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateways: ['gw5', 'gw4']", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_operation("cordon { name: 'gw4' }");
  run_for(2s);
  EXPECT_THAT(check_successor("gw4", "machine-gw3"), HasSubstr("reserved for slice acme"));
}

TEST_F(RelocationTest, AContainerMayReuseTheInodeNumberOfAFormerNamespace) {
  start_container("gw3", 1, 101);
  start_container("gw4", 2, 102);
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
  start_container("gw3", 3, 103);
  EXPECT_THAT(check_successor("gw4", "shared", 1, 101), HasSubstr("reserved for slice acme"));
  EXPECT_EQ(check_successor("gw4", "shared", 1, 104), "OK");
  // Both containers restart with their machine.
  disconnect_switch("gw3");
  EXPECT_EQ(check_successor("gw4", "shared", 3, 105), "OK");
}

// ISO-861: release 0.3.0 reports no cookie.
TEST_F(RelocationTest, AReusedInodeNumberExemptsNoGatewayFromAReservation) {
  start_container("gw3", 1, 0);
  start_container("gw4", 2, 0);
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  // The new namespace of gw3 gets the inode number of the former one of gw4.
  disconnect_switch("gw4");
  start_container("gw3", 2, 0);
  switches["gw4"].hello.set_address(777);
  EXPECT_EQ(check_successor("gw4", "shared", 3), "OK");
  EXPECT_THAT(check_successor("gw4", "shared", 2), HasSubstr("reserved for slice acme"));
}

TEST_F(RelocationTest, ANewCookieIsARelocationDespiteTheSameInodeNumberAndTunnelAddress) {
  start_container("gw3", 1, 101);
  start_container("gw4", 2, 102);
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
  disconnect_switch("gw4");
  start_container("gw3", 2, 103);
  EXPECT_THAT(check_successor("gw4", "shared", 2, 103), HasSubstr("acme/lan"));
}

// Gateways gw3 and gw4 share a machine, and have their own volumes at /run.
class VolumeTest : public ClaimsFixture {
 protected:
  VolumeTest() {
    start_with_volume("gw3", "8:1/a");
    start_with_volume("gw4", "8:1/b");
  }
  void start_with_volume(const std::string& gateway, const std::string& source) {
    proto::Hello& hello = start_switch(gateway).hello;
    hello.set_machine("shared");
    proto::MountTable::Mount& mount = *hello.mutable_mount_table()->add_mounts();
    mount.set_mount_point("/run");
    mount.set_source(source);
    run_for(1s);
  }
};

// ISO-1025
TEST_F(VolumeTest, AGatewayCannotStartWithAVolumeInWhichItsSocketIsReserved) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/x/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  start_with_volume("gw4", "8:1/c");
  EXPECT_EQ(switches["gw4"].refusal, "");
  start_with_volume("gw4", "8:1/a/x");
  EXPECT_THAT(switches["gw4"].refusal, HasSubstr("reserved for slice acme"));
}

// GW-1100: a reboot exchanges the device numbers of two volumes.
TEST_F(VolumeTest, AnotherDeviceNumberIsNoRelocation) {
  start_with_volume("gw3", "0:46/");
  start_with_volume("gw4", "0:47/x");
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/x/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/lan' }"),
            absl::OkStatus());
  disconnect_switch("gw3");
  start_with_volume("gw4", "0:46/x");
  EXPECT_EQ(switches["gw4"].refusal, "");
  start_with_volume("gw3", "0:47/");
  EXPECT_EQ(switches["gw3"].refusal, "");
  EXPECT_EQ(get_core().list_reservations().reservations_size(), 0);
}

// GW-1222
TEST_F(VolumeTest, AContainerMayRestartWithExchangedDeviceNumbers) {
  uint64_t network_namespace = 0;
  const auto start_container = [&](const char* acme_source, const char* beta_source) {
    proto::Hello& hello = start_switch("gw3").hello;
    hello.set_network_namespace(++network_namespace);
    for (const auto& [path, source] :
         {std::pair("/run/acme", acme_source), {"/run/beta", beta_source}}) {
      proto::MountTable::Mount& mount = *hello.mutable_mount_table()->add_mounts();
      mount.set_mount_point(path);
      mount.set_source(source);
    }
    run_for(1s);
    return switches["gw3"].refusal;
  };
  start_container("0:46/", "0:47/");
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/acme/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw3'", "stream { listen: 'unix:/run/beta/lan' }"),
            absl::OkStatus());
  EXPECT_EQ(start_container("0:47/", "0:46/"), "");
  EXPECT_EQ(start_container("0:46/", "0:47/"), "");
  EXPECT_NE(start_container("0:47/", "0:47/"), "");
  EXPECT_NE(start_container("8:1/c", "0:46/"), "");
}

// ISO-1121
TEST_F(VolumeTest, AnotherTenantsVolumeIsNoRenumbering) {
  const auto start_with_volumes = [&](const std::string& gateway, const std::string& acme_source) {
    proto::Hello& hello = start_switch(gateway).hello;
    hello.set_machine("shared");
    for (const auto& [path, source] :
         {std::pair<std::string, std::string>("/run/acme", acme_source), {"/run/beta", "0:47/"}}) {
      proto::MountTable::Mount& mount = *hello.mutable_mount_table()->add_mounts();
      mount.set_mount_point(path);
      mount.set_source(source);
    }
    run_for(1s);
  };
  start_with_volumes("gw3", "0:46/");
  start_with_volumes("gw4", "0:46/");
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/acme/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/beta/lan' }"),
            absl::OkStatus());
  start_with_volumes("gw3", "0:47/");
  EXPECT_THAT(switches["gw3"].refusal, HasSubstr("beta/lan"));
}

// ISO-1025
TEST_F(VolumeTest, ASocketInAFormerVolumeStaysReserved) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/x/lan' }"),
              absl::OkStatus());
    start_with_volume("gw3", "8:1/c");
  }
  start_with_volume("gw4", "8:1/a/x");
  const auto apply_next_tenant = [&] {
    return apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/lan' }");
  };
  EXPECT_THAT(apply_next_tenant().ToString(), HasSubstr("reserved for slice acme"));
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  EXPECT_THAT(apply_next_tenant().ToString(), HasSubstr("reserved for slice acme"));
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  EXPECT_EQ(apply_next_tenant(), absl::OkStatus());
}

TEST_F(VolumeTest, ManyFormerVolumesStayReservedInABoundedRecord) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/x/lan' }"),
            absl::OkStatus());
  for (int index = 0; index < 20; ++index) {
    start_with_volume("gw3", fmt::format("8:1/{}", index));
  }
  EXPECT_LE(get_core().list_reservations().reservations_size(), 9);
  start_with_volume("gw4", "8:1/15/x");
  EXPECT_THAT(
      apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/lan' }").ToString(),
      HasSubstr("reserved for slice acme"));
  EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/y/lan' }"),
            absl::OkStatus());
}

// GW-1421, GW-1423. Each process of a gateway has a new machine name and a new volume directory.
class PodVolumeTest : public ClaimsFixture {
 protected:
  PodVolumeTest() {
    start_pod("gw3", "acme", "8:1/pods/0/acme");
    start_pod("gw4", "beta", "8:1/pods/b/beta");
    EXPECT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/acme/lan' }"),
              absl::OkStatus());
    EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/beta/lan' }"),
              absl::OkStatus());
    for (int index = 1; index < 13; ++index) {
      EXPECT_EQ(start_pod("gw3", "acme", fmt::format("8:1/pods/{}/acme", index)), "");
    }
  }
  // Returns the controller's refusal, or an empty string.
  std::string start_pod(const std::string& gateway, const std::string& tenant,
                        const std::string& source) {
    proto::Hello& hello = start_switch(gateway).hello;
    hello.set_machine(fmt::format("pod-{}", ++pod_count));
    proto::MountTable::Mount& mount = *hello.mutable_mount_table()->add_mounts();
    mount.set_mount_point("/run/" + tenant);
    mount.set_source(source);
    run_for(1s);
    return switches[gateway].refusal;
  }

  int pod_count = 0;
};

TEST_F(PodVolumeTest, ManyFormerVolumesReserveNoVolumeWithAnotherName) {
  EXPECT_EQ(start_pod("gw4", "beta", "8:1/pods/c/beta"), "");
  EXPECT_EQ(start_pod("gw4", "beta", "8:1/other/acme"), "");
  for (int index = 8; index < 12; ++index) {
    EXPECT_THAT(start_pod("gw4", "beta", fmt::format("8:1/pods/{}/acme", index)),
                HasSubstr("reserved for slice acme"));
  }
}

TEST_F(PodVolumeTest, KnownBugManyFormerVolumesReserveAnUnusedOneWithTheirName) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(start_pod("gw4", "beta", "8:1/pods/c/acme"), ""), "acme");
}

// GW-1421: the Hello is the same as if the two volumes had been exchanged.
TEST_F(VolumeTest, KnownBugExchangedDeviceNumbersExcludeAStandbyOfASite) {
  const auto start_container = [&](uint64_t network_namespace, const char* acme_source,
                                   const char* beta_source) {
    proto::Hello& hello = start_switch("gw6", "west").hello;
    hello.set_network_namespace(network_namespace);
    for (const auto& [path, source] :
         {std::pair("/run/acme", acme_source), {"/run/beta", beta_source}}) {
      proto::MountTable::Mount& mount = *hello.mutable_mount_table()->add_mounts();
      mount.set_mount_point(path);
      mount.set_source(source);
    }
    run_for(1s);
  };
  start_switch("gw5", "west");
  start_container(1, "0:46/", "0:47/");
  run_operation("cordon { name: 'gw6' }");
  ASSERT_EQ(apply_slice("acme", "site: 'west'", "stream { listen: 'unix:/run/acme/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "site: 'west'", "stream { listen: 'unix:/run/beta/lan' }"),
            absl::OkStatus());
  start_container(2, "0:47/", "0:46/");
  run_operation("uncordon { name: 'gw6' }");
  run_for(5s);
  // A standby gets the keys of the slice.
  const size_t slice_count = switches["gw6"].keys.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(slice_count, 2U), "slice_count");
  ASSERT_EQ(release_addresses("acme", /*force=*/true), absl::OkStatus());
  ASSERT_EQ(release_addresses("beta", /*force=*/true), absl::OkStatus());
  run_for(5s);
  EXPECT_EQ(switches["gw6"].keys.size(), 2U);
}

// Slices acme and beta have sockets with the same path inside two file systems.
class FileSystemPerGatewayTest : public VolumeTest {
 protected:
  FileSystemPerGatewayTest() {
    start_with_volume("gw3", "0:46/");
    start_with_volume("gw4", "0:47/x");
    EXPECT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/x/lan' }"),
              absl::OkStatus());
    EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/lan' }"),
              absl::OkStatus());
  }
};

// ISO-1025: gw4 mounts the volume of gw3.
TEST_F(FileSystemPerGatewayTest, TheVolumeOfAConnectedGatewayIsNoRenumbering) {
  start_with_volume("gw4", "0:46/x");
  EXPECT_THAT(switches["gw4"].refusal, HasSubstr("acme/lan"));
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  start_with_volume("gw4", "0:46/x");
  EXPECT_THAT(switches["gw4"].refusal, HasSubstr("reserved for slice acme"));
  start_with_volume("gw4", "0:48/x");
  EXPECT_EQ(switches["gw4"].refusal, "");
}

// GW-1222: the Hello is the same as if gw4 had mounted the volume of gw3.
TEST_F(FileSystemPerGatewayTest, KnownBugAContainerIsRefusedTheDeviceNumberOfAStoppedGateway) {
  disconnect_switch("gw3");
  proto::Hello successor = switches["gw4"].hello;
  successor.set_incarnation(std::string(16, 'x'));
  successor.clear_registration();
  successor.set_network_namespace(1);
  successor.mutable_mount_table()->mutable_mounts(0)->set_source("0:46/x");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_core().check_hello(successor), absl::OkStatus()),
                          "acme/lan");
}

// ISO-1221: the former process has already reported the mount.
TEST_F(VolumeTest, AMountThatPrecedesTheRestartIsChecked) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/acme/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw3'", "stream { listen: 'unix:/run/beta/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  disconnect_switch("gw3");
  proto::MountTable::Mount& mount = *switches["gw3"].hello.mutable_mount_table()->add_mounts();
  mount.set_mount_point("/run/beta");
  mount.set_source("8:1/a/acme");
  connect_switch("gw3");
  run_for(1s);
  proto::Hello successor = switches["gw3"].hello;
  successor.set_incarnation(std::string(16, 'x'));
  successor.clear_registration();
  EXPECT_THAT(get_core().check_hello(successor).ToString(), HasSubstr("reserved for slice acme"));
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  EXPECT_EQ(get_core().check_hello(successor), absl::OkStatus());
}

// ISO-1424
TEST_F(VolumeTest, AMountOfAStoppedGatewaysDirectoryIsChecked) {
  start_with_volume("gw4", "8:1/a");
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/acme/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", "stream { listen: 'unix:/run/beta/lan' }"),
            absl::OkStatus());
  disconnect_switch("gw4");
  proto::MountTable::Mount& mount = *switches["gw4"].hello.mutable_mount_table()->add_mounts();
  mount.set_mount_point("/run/beta");
  mount.set_source("8:1/a/acme");
  connect_switch("gw4");
  run_for(1s);
  proto::Hello successor = switches["gw4"].hello;
  successor.set_incarnation(std::string(16, 'x'));
  successor.clear_registration();
  disconnect_switch("gw3");
  EXPECT_THAT(get_core().check_hello(successor).ToString(), HasSubstr("acme/lan"));
  connect_switch("gw3");
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  disconnect_switch("gw3");
  EXPECT_THAT(get_core().check_hello(successor).ToString(), HasSubstr("reserved for slice acme"));
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  EXPECT_EQ(get_core().check_hello(successor), absl::OkStatus());
}

// ISO-1221: the reserved path no longer names the reserved file.
TEST_F(VolumeTest, KnownBugAVolumeThatMovesBeforeTheRestartIsNotChecked) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", "stream { listen: 'unix:/run/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw3'", "stream { listen: 'unix:/run/beta/lan' }"),
            absl::OkStatus());
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  disconnect_switch("gw3");
  switches["gw3"].hello.mutable_mount_table()->mutable_mounts(0)->set_mount_point("/run/beta");
  connect_switch("gw3");
  run_for(1s);
  proto::Hello successor = switches["gw3"].hello;
  successor.set_incarnation(std::string(16, 'x'));
  successor.clear_registration();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_core().check_hello(successor).ok()), "check_hello");
}

// ISO-1025: the Hello is the same as in AnotherDeviceNumberIsNoRelocation.
TEST_F(FileSystemPerGatewayTest, KnownBugTheVolumeOfAStoppedGatewayPassesAsARenumbering) {
  disconnect_switch("gw3");
  start_with_volume("gw4", "0:46/x");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(switches["gw4"].refusal, HasSubstr("acme/lan")), "refusal");
}

// ISO-721: Linux before 5.14 has no cookie.
TEST_F(RelocationTest, KnownBugAReusedInodeNumberWithoutACookieRefusesAContainer) {
  start_container("gw3", 1, 0);
  start_container("gw4", 2, 0);
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
  start_container("gw3", 3, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(check_successor("gw4", "shared", 1), "OK"),
                          "reserved for slice acme");
}

TEST_F(RelocationTest, ASocketOfADisconnectedGatewayIsTakenInNoNamespaceOfItsMachine) {
  start_container("gw3", 1, 101);
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  disconnect_switch("gw3");
  start_container("gw4", 2, 102);
  EXPECT_THAT(apply_slice("beta", "gateway: 'gw4'", kTcpSocket).ToString(),
              AllOf(HasSubstr("acme/lan"), HasSubstr("gw3 is not connected")));
  connect_switch("gw3");
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  disconnect_switch("gw3");
  EXPECT_THAT(apply_slice("beta", "gateway: 'gw4'", kTcpSocket).ToString(),
              HasSubstr("reserved for slice acme"));
  connect_switch("gw3");
  run_for(1s);
  EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
}

TEST_F(RelocationTest, AGatewayCannotStartWhereItsSocketIsReservedForAnotherSlice) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(apply_slice("beta", "gateway: 'gw4'", kTcpSocket), absl::OkStatus());
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(6s);
  proto::Hello hello = switches["gw4"].hello;
  hello.set_incarnation(std::string(16, 'x'));
  hello.clear_registration();
  hello.set_machine("other");
  EXPECT_EQ(get_core().check_hello(hello), absl::OkStatus());
  hello.set_machine("machine-gw3");
  EXPECT_THAT(get_core().check_hello(hello).ToString(), HasSubstr("reserved for slice acme"));
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  EXPECT_EQ(get_core().check_hello(hello), absl::OkStatus());
}

TEST_P(ForgottenClaimsTest, ManyFormerMachinesStayReservedInABoundedRecord) {
  for (int index = 0; index < 20; ++index) {
    start_switch("gw3").hello.set_machine(index == 10 ? "shared" : std::to_string(index));
    run_for(500ms);
  }
  start_switch("gw4").hello.set_machine("shared");
  run_for(1s);
  EXPECT_LE(get_core().list_reservations().reservations_size(), 10);
  EXPECT_THAT(apply_next_tenant(), HasSubstr("acme"));
}

TEST_P(ForgottenClaimsTest, AGatewayThatRestartsAfterARestoreLeavesAReservation) {
  restore_backup();
  start_switch("gw3");
  run_for(2s);
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(apply_next_tenant(), HasSubstr("acme"));
  EXPECT_EQ(apply_slice("acme", "gateway: 'gw3'", GetParam()), absl::OkStatus());
  EXPECT_THAT(get_core().list_reservations().reservations(), IsEmpty());
}

TEST_P(ForgottenClaimsTest, ASliceThatWasCreatedAndDeletedAfterTheBackupLeavesAReservation) {
  proto::SwitchMessage hello;
  const proto::AttachmentUpdate update = switches["gw3"].attachments.begin()->second;
  proto::AttachmentStatus& status = *hello.add_former_attachments();
  status.set_attachment_id(update.attachment_id());
  status.set_slice_id(update.slice_id());
  status.set_slice_name(update.slice_name());
  status.set_version(update.version());
  *status.mutable_spec() = update.spec();
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  disconnect_switch("gw3");
  restore_backup();
  *hello.mutable_hello() = switches["gw3"].hello;
  replicas[0].core->handle_switch_message(UINT32_MAX, hello, now);
  run_for(2s);
  connect_switch("gw3");
  run_for(1s);
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(apply_next_tenant(), HasSubstr("reserved for slice acme"));
  EXPECT_EQ(release_addresses("acme"), absl::OkStatus());
  EXPECT_EQ(apply_next_tenant(), "OK");
}

TEST_P(ForgottenClaimsTest, AGatewayThatHasRestartedSinceALostDeletionNeedsARelease) {
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  start_switch("gw3");
  run_for(1s);
  restore_backup();
  EXPECT_THAT(apply_next_tenant(), HasSubstr("`zinnia release _unknown`"));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  start_switch("gw3");
  run_for(1s);
  EXPECT_EQ(apply_next_tenant(), "OK");
}

TEST_P(ForgottenClaimsTest, AGatewayThatHasRestartedInPlaceSinceALostDeletionNeedsARelease) {
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  switches["gw3"].hello.set_execution_id(2);
  restore_backup();
  EXPECT_THAT(apply_next_tenant(), HasSubstr("`zinnia release _unknown`"));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  run_for(1s);
  EXPECT_EQ(apply_next_tenant(), "OK");
}

TEST_P(ForgottenClaimsTest, AGatewayThatIsDeletedWithoutAReportNeedsARelease) {
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  run_for(1s);
  disconnect_switch("gw3");
  restore_backup();
  ASSERT_EQ(run_operation("delete_switch: 'gw3'").state(), OperationView::STATE_SUCCEEDED);
  EXPECT_THAT(apply_next_tenant(), HasSubstr("`zinnia release _unknown`"));
}

TEST_P(ForgottenClaimsTest, AGatewayThatRestartsBeforeARestoreBlocksNewAddresses) {
  set_replicas_running(false);
  start_switch("gw3");
  restore_backup();
  EXPECT_THAT(apply_next_tenant(), HasSubstr("slice acme"));
  // No report shows that this address is acme's, and not that of a deleted slice.
  EXPECT_THAT(apply_slice("acme", "gateway: 'gw3'", GetParam()).ToString(),
              HasSubstr("`zinnia release _unknown`"));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(apply_next_tenant(), HasSubstr("slice acme"));
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", GetParam()), absl::OkStatus());
  run_for(2s);
  EXPECT_EQ(apply_slice("beta", "gateway: 'gw4'", kOtherSocket), absl::OkStatus());
}

TEST_P(ForgottenClaimsTest, AGatewayThatHasNotReportedSinceARestoreBlocksNewAddresses) {
  for (const char* name : {"gw2", "gw3", "s1", "s2", "s3"}) {
    disconnect_switch(name);
  }
  restore_backup();
  start_switch("gw2");
  for (const char* name : {"s1", "s2", "s3"}) {
    start_switch(name);
  }
  run_for(2s);
  EXPECT_THAT(apply_next_tenant(), HasSubstr("gateway gw3 has not reported"));
}

TEST_P(ForgottenClaimsTest, AnUpdateAfterTheBackupBlocksNewAddressesIfItsGatewayHasRestarted) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kOtherSocket), absl::OkStatus());
  run_for(6s);
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  run_for(6s);
  backup = store;
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", GetParam()), absl::OkStatus());
  run_for(1s);
  set_replicas_running(false);
  start_switch("gw3");
  restore_backup();
  EXPECT_THAT(apply_next_tenant(), HasSubstr("slice acme"));
}

TEST_P(ForgottenClaimsTest, ASliceLeavesADeadGatewayWithItsAddressAfterARestore) {
  start_switch("gw5").hello.set_site("other");
  run_for(1s);
  backup = store;
  lose_switch("gw3");
  disconnect_switch("gw3");
  restore_backup();
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  proto::SliceSpec spec = get_core().get_slice("acme")->spec();
  spec.mutable_attachments(0)->set_gateway(spec.attachments(0).has_vxlan() ? "gw5" : "gw4");
  EXPECT_THAT(
      send_request(ApplySliceRequest{.spec = spec, .allows_packet_loss = true}).status.ToString(),
      Not(HasSubstr("the store was restored")));
}

TEST_P(ForgottenClaimsTest, AStoredAddressIsNewAtAGatewayWithUnknownAddresses) {
  start_switch("gw5").hello.set_site("other");
  run_for(1s);
  backup = store;
  disconnect_switch("gw5");
  restore_backup();
  proto::SliceSpec spec = get_core().get_slice("acme")->spec();
  spec.mutable_attachments(0)->set_gateway("gw5");
  const auto apply_update = [&] {
    return send_request(ApplySliceRequest{.spec = spec, .allows_packet_loss = true})
        .status.ToString();
  };
  if (!spec.attachments(0).has_vxlan()) {
    EXPECT_THAT(apply_update(), HasSubstr("gateway gw5 has not reported"));
  }
  start_switch("gw5").hello.set_site("other");
  run_for(2s);
  EXPECT_THAT(apply_update(), HasSubstr("`zinnia release _unknown`"));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(apply_update(), Not(HasSubstr("the store was restored")));
}

TEST_P(ForgottenClaimsTest, UnknownAddressesMayBeOnAnyMachine) {
  start_switch("gw5");
  run_for(1s);
  backup = store;
  // A lost write may have registered gw5 on the machine of gw4 before this process.
  start_switch("gw5");
  restore_backup();
  EXPECT_THAT(apply_slice("beta", "gateway: 'gw4'", kOtherSocket).ToString(),
              HasSubstr("`zinnia release _unknown`"));
}

TEST_P(ForgottenClaimsTest, AnOutdatedSliceTakesNoNewAddressBesideASilentGateway) {
  backup = store;
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw3'", kOtherSocket), absl::OkStatus());
  run_for(1s);
  disconnect_switch("gw3");
  restore_backup();
  proto::SliceSpec spec = get_core().get_slice("acme")->spec();
  spec.mutable_attachments(0)->set_gateway("gw4");
  spec.mutable_attachments(0)->mutable_tap()->set_name("tap1");
  EXPECT_THAT(
      send_request(ApplySliceRequest{.spec = spec, .allows_packet_loss = true}).status.ToString(),
      HasSubstr("gateway gw3 has not reported"));
}

INSTANTIATE_TEST_SUITE_P(Ports, ForgottenClaimsTest,
                         ::testing::Values(kSocket, kTcpSocket, kTap, kVni));

}  // namespace
}  // namespace zinnia::testing::forgotten_claims_test
