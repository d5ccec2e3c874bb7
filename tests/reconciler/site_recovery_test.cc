// `recover --site` after a restore selects by where each vswitch runs.

#include "reconciler/sites_fixture.h"

namespace zinnia::testing {
namespace {

class SiteRecoveryTest : public SitesTest {
 protected:
  SiteRecoveryTest() {
    start_site("west");
    start_site("north");
    run_for(3s);
    proto::SliceSpec spec = make_movable_spec({"gw1"}, "west");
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
  std::vector<std::string> recover_site(const std::string& site) {
    proto::RecoverRequest request;
    request.set_site(site);
    request.set_accept_state_loss(true);
    const ApiResponse response = send_request(request);
    EXPECT_EQ(response.status, absl::OkStatus());
    const auto* reply = std::get_if<proto::RecoverSiteReply>(&response.body);
    return reply != nullptr ? std::vector(reply->vswitches().begin(), reply->vswitches().end())
                            : std::vector<std::string>();
  }

  FakeStore backup;
};

TEST_F(SiteRecoveryTest, OmitsAVSwitchThatLeftTheSiteAfterTheBackup) {
  restore_without_sites({"west", "north"});
  EXPECT_THAT(recover_site("west"), IsEmpty());
}

TEST_F(SiteRecoveryTest, IncludesAVSwitchThatEnteredTheSiteAfterTheBackup) {
  restore_without_sites({"north"});
  EXPECT_THAT(recover_site("north"), ElementsAre("acme/v0"));
}

}  // namespace
}  // namespace zinnia::testing
