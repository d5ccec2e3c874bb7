// `recover --site` after a restore selects by where each vswitch runs.

#include <gtest/gtest-spi.h>

#include "reconciler/sites_fixture.h"
#include "relay_key/relay_key.h"

namespace zinnia::testing::site_recovery_test {
namespace {

class SiteRecoveryTest : public SitesTest {
 protected:
  SiteRecoveryTest() {
    start_site("west");
    start_site("north");
    run_for(3s);
    backup_without_slice = store;
    create_slice(spec);
    backup = store;
    expect_success("move { slice: 'acme' to: 'north1' backups: 'north2' backups: 'north3' }");
    run_for(1s);
  }

  void restore_without_sites(const std::vector<std::string>& sites) {
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
      if (std::ranges::count(sites, fake.hello.site()) != 0) {
        disconnect_switch(name);
      }
    }
    store = backup;
    store.generation = 1'800'000'000;
    store.lossless_rebuild_count = 0;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(5s);
  }
  ApiResponse send_recovery(const std::string& site) {
    proto::RecoverRequest request;
    request.set_site(site);
    request.set_accept_state_loss(true);
    return send_request(request);
  }
  std::vector<std::string> recover_site(const std::string& site) {
    const ApiResponse response = send_recovery(site);
    EXPECT_EQ(response.status, absl::OkStatus());
    const auto* reply = std::get_if<proto::RecoverSiteReply>(&response.body);
    return reply != nullptr ? std::vector(reply->vswitches().begin(), reply->vswitches().end())
                            : std::vector<std::string>();
  }
  // Whether a switch has received a ticket for a probe that a relay with `relay_secret` answers.
  bool has_probe_ticket(const std::string& relay_secret) const {
    return std::ranges::any_of(switches, [&](const auto& entry) {
      const Address address{entry.second.hello.address()};
      const RelayKey key =
          derive_relay_key(read_relay_key(view_string(relay_secret)), address, address);
      return entry.second.received_bytes.find(std::string(key.begin(), key.end())) !=
             std::string::npos;
    });
  }

  proto::SliceSpec spec = make_movable_spec({"gw1"}, "west");
  FakeStore backup;
  FakeStore backup_without_slice;
};

TEST_F(SiteRecoveryTest, OmitsAVSwitchThatLeftTheSiteAfterTheBackup) {
  restore_without_sites({"west", "north"});
  EXPECT_THAT(recover_site("west"), IsEmpty());
}

TEST_F(SiteRecoveryTest, IncludesAVSwitchThatEnteredTheSiteAfterTheBackup) {
  restore_without_sites({"north"});
  EXPECT_THAT(recover_site("north"), ElementsAre("acme/v0"));
}

TEST_F(SiteRecoveryTest, NamesASliceThatTheBackupLacks) {
  spec.set_remote_replica(true);
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  run_for(2s);
  backup = backup_without_slice;
  restore_without_sites({"north"});
  EXPECT_THAT(send_recovery("north").status.ToString(), HasSubstr("acme may wait for that site"));
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  EXPECT_THAT(recover_site("north"), ElementsAre("acme/v0"));
  EXPECT_THAT(recover_site("north"), IsEmpty());
}

TEST_F(SiteRecoveryTest, NamesASliceThatOnlyItsGatewayReports) {
  backup = backup_without_slice;
  restore_without_sites({"north", "west"});
  EXPECT_THAT(send_recovery("north").status.ToString(), HasSubstr("acme may wait for that site"));
  EXPECT_THAT(recover_site("west"), IsEmpty());
}

TEST_F(SiteRecoveryTest, OmitsAWorkingSliceThatTheBackupLacks) {
  backup = backup_without_slice;
  restore_without_sites({"west"});
  EXPECT_THAT(recover_site("west"), IsEmpty());
}

TEST_F(SiteRecoveryTest, NamesASliceOnSwitchesThatTheBackupLacks) {
  for (const char* name : {"west4", "west5", "west6"}) {
    start_switch(name, "west");
  }
  run_for(3s);
  expect_success("move { slice: 'acme' to: 'west4' backups: 'west5' backups: 'west6' }");
  restore_without_sites({"west"});
  EXPECT_THAT(send_recovery("west").status.ToString(),
              AllOf(HasSubstr("acme may wait for that site"), HasSubstr("zinnia recover SLICE")));
}

// REP-860
TEST_F(SiteRecoveryTest, ProbesAGatewayWithTheRelaySecretOfItsRestartInPlace) {
  proto::Hello& hello = start_switch("gw-north", "north").hello;
  hello.set_relay_secret(std::string(sizeof(RelayKey), 'a'));
  run_for(1s);
  hello.set_relay_secret(std::string(sizeof(RelayKey), 'b'));
  disconnect_switch("gw-north");
  connect_switch("gw-north");
  run_for(1s);
  for (const char* name : {"north1", "north2", "north3", "gw-north"}) {
    disconnect_switch(name);
  }
  run_for(5s);
  records_messages = true;
  send_recovery("north");
  EXPECT_TRUE(has_probe_ticket(hello.relay_secret()));
}

// REP-503: the backup has only the secrets of the former private keys.
TEST_F(SiteRecoveryTest, KnownBugRecoversASiteThatCannotAnswerItsProbes) {
  const auto restart_site = [&](char secret_byte) {
    for (const char* name : {"north1", "north2", "north3", "gw-north"}) {
      start_switch(name, "north")
          .hello.set_relay_secret(std::string(sizeof(RelayKey), secret_byte));
      run_for(5s);
    }
    expect_success("move { slice: 'acme' to: 'north1' backups: 'north2' backups: 'north3' }");
  };
  restart_site('a');
  backup = store;
  restart_site('b');
  restore_without_sites({"north"});
  records_messages = true;
  const bool is_refused = !send_recovery("north").status.ok();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(is_refused || has_probe_ticket(switches["north1"].hello.relay_secret())),
      "is_refused");
}

// OPS-749
class RestoredReturnTest : public SiteRecoveryTest, public ::testing::WithParamInterface<bool> {
 protected:
  void restore_and_apply() {
    backup = GetParam() ? backup_without_slice : backup;
    restore_without_sites({});
    ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
    run_for(5s);
  }
};

TEST_P(RestoredReturnTest, AnEvacuatedVSwitchReturnsToItsSite) {
  expect_success("move { slice: 'acme' to: 'west1' backups: 'west2' backups: 'west3' }");
  expect_success("drain { of { site: 'west' } to_sites: 'north' }");
  restore_and_apply();
  EXPECT_THAT(list_problems(), ::testing::Contains(HasSubstr("returns once its site west")));
  expect_success("uncordon { site: 'west' }");
  expect_success("rebalance {}");
  EXPECT_THAT(read_members().front(), StartsWith("west"));
}

TEST_P(RestoredReturnTest, AttachmentsAndAVSwitchWithoutASiteReturn) {
  spec = make_movable_spec({"gw-west", "gw-north"});
  ASSERT_EQ(send_request(ApplySliceRequest{.spec = spec, .allows_packet_loss = true}).status,
            absl::OkStatus());
  run_for(2s);
  expect_success("move { slice: 'acme' to: 'west1' backups: 'west2' backups: 'west3' }");
  ASSERT_THAT(read_gateways(), ElementsAre("gw-west", "gw-west"));
  backup = store;
  expect_success("drain { of { site: 'west' } to_sites: 'north' }");
  restore_and_apply();
  ASSERT_THAT(read_gateways(), ElementsAre("gw-north", "gw-north"));
  expect_success("uncordon { site: 'west' }");
  run_for(2s);
  expect_success("rebalance {}");
  EXPECT_EQ(read_members().front(), "west1");
  EXPECT_THAT(read_gateways(), ElementsAre("gw-west", "gw-west"));
}

TEST_P(RestoredReturnTest, ARequestedMoveOutOfTheSiteStays) {
  restore_and_apply();
  expect_success("rebalance {}");
  EXPECT_EQ(read_members().front(), "north1");
}

INSTANTIATE_TEST_SUITE_P(LacksSlice, RestoredReturnTest, ::testing::Bool());

}  // namespace
}  // namespace zinnia::testing::site_recovery_test
