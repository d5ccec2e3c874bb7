#include "reconciler/claims_fixture.h"

namespace zinnia::testing::claims_test {
namespace {

class ClaimsTest : public ClaimsFixture, public ::testing::WithParamInterface<FeatureLevel> {
 protected:
  ClaimsTest() : ClaimsFixture(GetParam()) {}

  // A refused release leaves the address with acme, which the result shows.
  absl::Status release_and_apply(const std::string& name, const std::string& gateways,
                                 const std::string& port) {
    if (name == "beta") {
      release_addresses("acme", /*force=*/true).IgnoreError();
    }
    return apply_slice(name, gateways, port);
  }
  void expect_accepted(const std::string& name, const std::string& gateways,
                       const std::string& port) {
    EXPECT_EQ(release_and_apply(name, gateways, port), absl::OkStatus());
  }
  void expect_refused_for_acme(const std::string& gateways, const std::string& port) {
    EXPECT_THAT(release_and_apply("beta", gateways, port).ToString(),
                AllOf(HasSubstr("FAILED_PRECONDITION"), HasSubstr("attachment acme/lan")));
  }
  // Gives kVni to beta without a check, as an earlier release did for another site.
  void store_slice_with_same_vni(const std::string& gateway) {
    expect_accepted("beta", fmt::format("gateway: '{}'", gateway),
                    "vxlan { vni: 9 remote: '172.16.0.2' }");
    run_for(1s);
    for (auto& [key, entry] : store.entries) {
      proto::StoreRecord record;
      ASSERT_TRUE(record.ParseFromString(*entry.value));
      proto::AttachmentSpec* spec = nullptr;
      if (record.has_slice()) {
        spec = record.mutable_slice()->mutable_spec()->mutable_attachments(0);
      } else if (record.has_attachment()) {
        spec = record.mutable_attachment()->mutable_update()->mutable_spec();
      }
      if (spec != nullptr && spec->has_vxlan()) {
        spec->mutable_vxlan()->set_vni(100);
        entry.value = record.SerializeAsString();
      }
    }
    restart_replicas();
  }
  void start_on_machine(const std::string& name, const std::string& machine) {
    start_switch(name).hello.set_machine(machine);
    run_for(1s);
  }
  // Makes the disconnected gw3 take acme/lan over from gw1, and returns the new epoch.
  uint64_t take_over_unobserved() {
    expect_accepted("acme", "gateways: ['gw1', 'gw3']", kSocket);
    EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
    disconnect_switch("gw3");
    const uint64_t id = read_slice().attachment_ids(0);
    switches["gw3"].attachments.insert(switches["gw1"].attachments.extract(id));
    proto::AttachmentUpdate& update = switches["gw3"].attachments.at(id);
    update.set_epoch(update.epoch() + 1);
    proto::ForwardingEntry& entry = switches["s1"].forwarding.at(id);
    entry.set_epoch(update.epoch());
    entry.set_address(switches["gw3"].hello.address());
    // A real switch keeps the later epoch whatever the version.
    entry.set_version(UINT64_MAX);
    run_for(1s);
    return update.epoch();
  }
};

TEST_P(ClaimsTest, ADeletedSliceKeepsItsVniUntilTheGatewayReconnects) {
  expect_accepted("acme", "gateway: 'gw1'", kVni);
  run_for(1s);
  disconnect_switch("gw1");
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  expect_refused_for_acme("gateway: 'gw1'", kVni);
  expect_refused_for_acme("gateway: 'gw3'", kVni);
  connect_switch("gw1");
  expect_accepted("beta", "gateway: 'gw1'", kVni);
}

TEST_P(ClaimsTest, ADisconnectedGatewayKeepsItsVniFromEverySite) {
  start_switch("gw5", "west");
  expect_accepted("acme", "gateway: 'gw1'", kVni);
  run_for(1s);
  expect_refused_for_acme("gateway: 'gw5'", kVni);
  disconnect_switch("gw1");
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  expect_refused_for_acme("gateway: 'gw5'", kVni);
  connect_switch("gw1");
  expect_accepted("beta", "gateway: 'gw5'", kVni);
}

TEST_P(ClaimsTest, SlicesOfTwoSitesKeepAVniThatBothHaveStored) {
  start_switch("gw5", "west");
  start_switch("gw6", "west");
  expect_accepted("acme", "gateway: 'gw1'", kVni);
  store_slice_with_same_vni("gw5");
  expect_accepted("beta", "gateway: 'gw6'", kVni);
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  EXPECT_EQ(apply_slice("beta", "gateway: 'gw5'", kVni), absl::OkStatus());
}

TEST_P(ClaimsTest, AVniThatTwoSitesHaveStoredCannotEnterAThirdSite) {
  start_switch("gw5", "west");
  start_switch("gw6", "north");
  expect_accepted("acme", "gateway: 'gw1'", kVni);
  store_slice_with_same_vni("gw5");
  EXPECT_THAT(apply_slice("beta", "gateway: 'gw6'", kVni).ToString(), HasSubstr("acme/lan"));
}

TEST_P(ClaimsTest, AnApplyWaitsUntilTheRemoteEndpointHasDroppedTheFormerTenantsPackets) {
  expect_accepted("acme", "gateway: 'gw1'", kVni);
  run_for(1s);
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  start_switch("gw1");
  const Time release_time = now;
  expect_accepted("beta", "gateway: 'gw3'", kVni);
  EXPECT_GE(now - release_time, 4s);
}

TEST_P(ClaimsTest, ADisconnectedStandbyKeepsAFormerSocketUntilItRestarts) {
  expect_accepted("acme", "gateways: ['gw1', 'gw3']", kSocket);
  run_for(1s);
  disconnect_switch("gw3");
  expect_accepted("acme", "gateways: ['gw1', 'gw3']", kOtherSocket);
  expect_refused_for_acme("gateways: ['gw1', 'gw3']", kSocket);
  start_switch("gw3");
  expect_accepted("beta", "gateways: ['gw1', 'gw3']", kSocket);
}

TEST_P(ClaimsTest, TheDeletionOfAGatewayEndsItsPendingReleases) {
  expect_accepted("acme", "gateway: 'gw3'", kVni);
  run_for(1s);
  disconnect_switch("gw3");
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  expect_refused_for_acme("gateway: 'gw1'", kVni);
  EXPECT_EQ(run_operation("delete_switch: 'gw3'").state(), OperationView::STATE_SUCCEEDED);
  expect_accepted("beta", "gateway: 'gw1'", kVni);
}

TEST_P(ClaimsTest, TheVniOfADeletedGatewayStaysInQuarantine) {
  expect_accepted("acme", "gateway: 'gw3'", kVni);
  run_for(1s);
  disconnect_switch("gw3");
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  expect_refused_for_acme("gateway: 'gw1'", kVni);
  const Time deletion_time = now;
  start_operation(parse_request("delete_switch: 'gw3'"));
  expect_accepted("beta", "gateway: 'gw1'", kVni);
  EXPECT_GE(now - deletion_time, 4s);
}

TEST_P(ClaimsTest, AChangingMountTableIsStoredOncePerMinute) {
  const auto count_stored_mounts = [&] {
    proto::StoreRecord record;
    record.ParseFromString(*store.entries.at(fmt::format("{}switches/gw3", kStateKeyPrefix)).value);
    return record.switch_record().identity().mount_table().mounts_size();
  };
  for (int count = 0; count < 5; ++count) {
    disconnect_switch("gw3");
    switches["gw3"].hello.mutable_mount_table()->add_mounts();
    run_for(100ms);
    connect_switch("gw3");
    run_for(1s);
  }
  EXPECT_EQ(count_stored_mounts(), 1);
  run_for(60s);
  EXPECT_EQ(count_stored_mounts(), 5);
}

TEST_P(ClaimsTest, AGatewayThatNeverReportedTheAttachmentMustStillConfirm) {
  switches["gw1"].is_running = false;
  expect_accepted("acme", "gateway: 'gw1'", kSocket);
  ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
  expect_refused_for_acme("gateway: 'gw1'", kSocket);
}

TEST_P(ClaimsTest, AnApplyWaitsForTheReleaseAtConnectedGateways) {
  expect_accepted("acme", "gateways: ['gw1', 'gw3']", kSocket);
  run_operation("cordon { name: 'gw3' }");
  run_for(1s);
  expect_accepted("acme", "gateways: ['gw1', 'gw3']", kOtherSocket);
  expect_accepted("beta", "gateways: ['gw1', 'gw3']", kSocket);
}

TEST_P(ClaimsTest, ACordonedStandbyKeepsItsClaim) {
  expect_accepted("acme", "gateways: ['gw1', 'gw3']", kSocket);
  run_operation("cordon { name: 'gw3' }");
  run_for(1s);
  expect_refused_for_acme("gateways: ['gw4', 'gw3']", kSocket);
}

TEST_P(ClaimsTest, SocketsAndDevicesBelongToTheMachine) {
  start_on_machine("gw3", "machine-gw1");
  for (const auto& [first, second] : std::vector<std::pair<std::string, std::string>>{
           {kSocket, R"(stream { listen: "unix:/var/run/./shared" })"},
           {"tap { name: 'tap0' }", "tap { name: 'tap0' }"},
           {"stream { listen: '127.0.0.1:7000' }", "stream { listen: '127.0.0.1:7000' }"},
           {kVni, "vxlan { vni: 101 remote: '172.16.0.3' }"}}) {
    SCOPED_TRACE(second);
    expect_accepted("acme", "gateway: 'gw1'", first);
    expect_refused_for_acme("gateway: 'gw3'", second);
    expect_accepted("beta", "gateway: 'gw4'", second);
  }
}

TEST_P(ClaimsTest, AFloatingAddressBelongsToTheCluster) {
  const auto build_port = [](int vni) {
    return fmt::format(
        "vxlan {{ vni: {} remote: '172.16.0.2' listen: '172.16.0.100' floating_interface: 'e1' }}",
        vni);
  };
  start_switch("gw5", "west");
  run_for(1s);
  expect_accepted("acme", "gateways: ['gw1', 'gw2']", build_port(100));
  expect_refused_for_acme("gateways: ['gw3', 'gw4']", build_port(200));
  expect_refused_for_acme("site: 'west'", build_port(200));
}

TEST_P(ClaimsTest, StatusNamesStoredSlicesThatConflict) {
  expect_accepted("acme", "gateway: 'gw1'", kSocket);
  expect_accepted("beta", "gateway: 'gw3'", kSocket);
  const auto names_both = Contains(AllOf(HasSubstr("acme/lan"), HasSubstr("beta/lan")));
  EXPECT_THAT(get_core().get_cluster_status().problems(), Not(names_both));
  // Release 0.3.0 has registered gw3 on the machine of gw1.
  const std::string key = fmt::format("{}switches/gw3", kStateKeyPrefix);
  proto::StoreRecord record;
  ASSERT_TRUE(record.ParseFromString(store.entries.at(key).value.value_or("")));
  record.mutable_switch_record()->mutable_identity()->set_machine("machine-gw1");
  store.commit_transaction({.writes = {{key, record.SerializeAsString()}}});
  run_for(1s);
  disconnect_switch("gw3");
  restart_replicas();
  start_on_machine("gw3", "machine-gw1");
  EXPECT_THAT(get_core().get_cluster_status().problems(), names_both);
  expect_accepted("beta", "gateway: 'gw3' addresses: '10.0.0.1/24'", kSocket);
}

TEST_P(ClaimsTest, AStoredConflictInTheSiteCostsNoStandby) {
  start_switch("gw4", "west");
  run_for(1s);
  run_operation("cordon { name: 'gw3' }");
  expect_accepted(
      "acme", "gateways: ['gw1', 'gw3']",
      "vxlan { vni: 100 remote: '172.16.0.2' listen: '172.16.0.100' floating_interface: 'e1' }");
  store_slice_with_same_vni("gw4");
  start_switch("gw4");
  run_for(1s);
  run_operation("uncordon { name: 'gw3' }");
  run_for(2s);
  EXPECT_THAT(switches["gw3"].keys, SizeIs(1));
}

TEST_P(ClaimsTest, AnUncordonRestoresAllStandbysConcurrently) {
  constexpr size_t kSliceCount = 40;
  run_operation("cordon { name: 'gw3' }");
  for (size_t index = 0; index < kSliceCount; ++index) {
    expect_accepted(fmt::format("slice{}", index), "gateways: ['gw1', 'gw3']",
                    fmt::format("stream {{ listen: 'unix:/run/{}' }}", index));
  }
  run_for(1s);
  ASSERT_THAT(switches["gw3"].keys, IsEmpty());
  start_operation(parse_request("uncordon { name: 'gw3' }"));
  // A transaction takes one tick.
  run_for(10 * tick);
  EXPECT_EQ(switches["gw3"].keys.size(), kSliceCount);
}

TEST_P(ClaimsTest, AGatewayThatTookOverUnobservedIsNotSafeToStop) {
  take_over_unobserved();
  const OperationView drain = run_operation("drain { of { name: 'gw3' } }");
  EXPECT_THAT(drain.safe_to_stop(), IsEmpty());
  EXPECT_THAT(drain.blockers(), Contains(HasSubstr("may have taken over attachment acme/lan")));
}

TEST_P(ClaimsTest, ADisconnectedStandbyIsSafeToStopWhileTheVSwitchUsesAnotherGateway) {
  expect_accepted("acme", "gateways: ['gw1', 'gw3']", kSocket);
  run_for(1s);
  disconnect_switch("gw3");
  EXPECT_THAT(run_operation("drain { of { name: 'gw3' } }").safe_to_stop(), ElementsAre("gw3"));
}

TEST_P(ClaimsTest, ARemovedGatewayThatTookOverUnobservedIsDeposed) {
  const uint64_t epoch = take_over_unobserved();
  expect_accepted("acme", "gateways: ['gw1', 'gw4']", kSocket);
  run_for(1s);
  // Unlike the fake, a deposed gateway does not start its former view again.
  switches["gw1"].attachments.clear();
  connect_switch("gw3");
  run_for(1s);
  EXPECT_GT(switches["gw1"].attachments[read_slice().attachment_ids(0)].epoch(), epoch);
}

INSTANTIATE_TEST_SUITE_P(Levels, ClaimsTest, ::testing::Values(kMinFeatureLevel, kMaxFeatureLevel));

}  // namespace
}  // namespace zinnia::testing::claims_test
