// What the switches run outranks a store that was restored, rebuilt or lost.

#include <gtest/gtest-spi.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::outdated_store_test {
namespace {

using proto::OperationView;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr uint32_t kRestoredGeneration = 1'800'000'000;

class OutdatedStoreTest : public FakeCluster {
 protected:
  OutdatedStoreTest() {
    empty_backup = store;
    create_slice();
    backup = store;
  }

  void restart_controllers() {
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(5s);
  }
  void restore_store(const FakeStore& source) {
    const uint32_t generation = std::max(store.generation + 100, kRestoredGeneration);
    store = source;
    store.generation = generation;
    store.lossless_rebuild_count = 0;
    restart_controllers();
  }
  void rebuild_store(uint32_t attempt_count = 1) {
    store.generation += attempt_count;
    store.lossless_rebuild_count = attempt_count;
    restart_controllers();
  }
  void restart_switch(const std::string& name) {
    start_switch(name);
    run_for(1s);
  }
  void set_connected(const std::vector<std::string>& names, bool is_connected) {
    for (const std::string& name : names) {
      is_connected ? connect_switch(name) : disconnect_switch(name);
    }
    run_for(is_connected ? 2s : 0s);
  }
  absl::Status apply_spec(const proto::SliceSpec& spec) {
    absl::Status status = send_request(ApplySliceRequest{spec}).status;
    run_for(2s);
    return status;
  }
  // Restores the backup, and repeats `request` until it succeeds. One replica runs alone, which
  // delays the confirmation of the records that the others own.
  void apply_during_restore(const ApplySliceRequest& request) {
    store = backup;
    store.generation = kRestoredGeneration;
    set_replicas_running(false);
    start_replica(0);
    const Time deadline = now + 10s;
    while (!send_request(request).status.ok()) {
      ASSERT_LT(now, deadline);
    }
    restart_controllers();
  }
  void delete_slice() {
    ASSERT_EQ(send_request(DeleteSliceRequest{"acme"}).status, absl::OkStatus());
    run_for(1s);
  }
  void recreate_slice() {
    delete_slice();
    ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
    create_slice();
  }
  void rotate_key() {
    ASSERT_EQ(send_request(RotateKeyRequest{"acme"}).status, absl::OkStatus());
    run_for(5s);
  }
  void move_to_west(const std::string& vswitch = "") {
    for (const std::string& name : west_switches) {
      start_switch(name, "west");
    }
    run_for(1s);
    ASSERT_EQ(wait_for_operation(start_operation(make_move("w1", vswitch))).state(),
              OperationView::STATE_SUCCEEDED);
    run_for(1s);
  }
  static proto::SliceSpec make_spec_with_socket(const std::string& name, const std::string& path) {
    proto::SliceSpec spec = make_spec(1, name);
    spec.mutable_attachments(0)->mutable_stream()->set_listen("unix:" + path);
    return spec;
  }
  static proto::SliceSpec make_spec_with_vni(const std::string& name, const std::string& gateway) {
    proto::SliceSpec spec = make_spec(1, name);
    proto::AttachmentSpec& wan = *spec.mutable_attachments(1);
    wan.set_gateway(gateway);
    wan.mutable_vxlan()->set_vni(7);
    wan.mutable_vxlan()->set_remote("172.16.0.2");
    return spec;
  }
  // Takes a backup, deletes acme while `disconnected_names` miss that, gives its VNI to beta at
  // gw3, and restarts gw2, where acme had it. If gw1 misses the deletion, the release is forced.
  void reassign_vni(const std::vector<std::string>& disconnected_names) {
    restart_switch("gw3");
    create_slice(make_spec_with_vni("acme", "gw2"));
    move_to_west();
    backup = store;
    set_connected(disconnected_names, false);
    delete_slice();
    const bool has_missed_deletion = std::ranges::count(disconnected_names, "gw1") != 0;
    if (has_missed_deletion) {
      run_for(10s);
      proto::OperationRequest request;
      request.set_delete_switch("gw1");
      ASSERT_EQ(wait_for_operation(start_operation(request)).state(),
                OperationView::STATE_SUCCEEDED);
    }
    ASSERT_EQ(release_addresses("acme", /*force=*/has_missed_deletion), absl::OkStatus());
    proto::SliceSpec spec = make_spec_with_vni("beta", "gw3");
    spec.mutable_attachments(0)->set_gateway(has_missed_deletion ? "gw3" : "gw1");
    ASSERT_EQ(apply_spec(spec), absl::OkStatus());
    restart_switch("gw2");
  }
  void restore_after_missed_deletion() {
    std::vector<std::string> names;
    names.reserve(switches.size());
    for (const auto& [name, fake] : switches) {
      names.push_back(name);
    }
    set_connected(names, false);
    delete_slice();
    restore_store(backup);
    set_connected(names, true);
  }
  void replace_machine(const std::string& name) {
    ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
    start_switch(name).hello.set_machine("replacement");
    run_for(5s);
  }
  absl::Status recover_slice() {
    proto::RecoverRequest request;
    request.set_slice("acme");
    request.set_accept_state_loss(true);
    return send_request(request).status;
  }
  // The listen address of each attachment that the gateway holds.
  std::map<uint64_t, std::string> list_sockets(const std::string& gateway = "gw1") {
    std::map<uint64_t, std::string> sockets;
    for (const auto& [id, update] : switches[gateway].attachments) {
      sockets[id] = update.spec().stream().listen();
    }
    return sockets;
  }
  // The link ID, epoch and generation of each attachment. A change of any resets its link.
  std::vector<std::array<uint64_t, 3>> list_links(const std::string& gateway = "gw1") {
    std::vector<std::array<uint64_t, 3>> links;
    for (const auto& [id, update] : switches[gateway].attachments) {
      links.push_back({update.port().link_id(), update.epoch(), update.generation()});
    }
    return links;
  }
  // The configuration of each vswitch that the switch runs, with its function and link IDs.
  std::map<uint64_t, std::string> list_configs(const std::string& name = "s1") {
    std::map<uint64_t, std::string> configs;
    for (const auto& [id, status] : switches[name].statuses) {
      proto::VSwitchConfig config = switches[name].configs.at(id);
      config.clear_version();
      configs[id] = config.ShortDebugString();
    }
    return configs;
  }
  std::string get_keys(const std::string& name) {
    return switches[name].keys[read_slice().id()].DebugString();
  }
  // Restores the backup and applies `spec`, which must change nothing that runs.
  void expect_adoption(const proto::SliceSpec& spec) {
    const auto configs = list_configs();
    const auto links = list_links();
    restore_store(backup);
    EXPECT_EQ(list_links(), links);
    EXPECT_EQ(apply_spec(spec), absl::OkStatus());
    EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
    EXPECT_EQ(list_configs(), configs);
    EXPECT_EQ(list_links(), links);
    ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
    EXPECT_THAT(get_core().get_cluster_status().problems(), IsEmpty());
  }

  const std::vector<std::string> west_switches{"w1", "w2", "w3"};
  FakeStore empty_backup;
  FakeStore backup;
};

TEST_F(OutdatedStoreTest, FormerSocketStaysWithItsNewTenant) {
  restart_switch("gw1");
  const proto::SliceSpec acme = make_spec_with_socket("acme", "/run/other");
  const proto::SliceSpec beta = make_spec_with_socket("beta", "/run/acme-lan");
  ASSERT_EQ(apply_spec(acme), absl::OkStatus());
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  ASSERT_EQ(apply_spec(beta), absl::OkStatus());
  const auto sockets = list_sockets();
  restore_store(backup);
  EXPECT_EQ(list_sockets(), sockets);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_DEGRADED);
  EXPECT_EQ(apply_spec(beta), absl::OkStatus());
  EXPECT_EQ(apply_spec(acme), absl::OkStatus());
  EXPECT_EQ(list_sockets(), sockets);
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(get_core().get_cluster_status().problems(), IsEmpty());
}

TEST_F(OutdatedStoreTest, SlicesThatSwappedSocketsAfterTheBackupAreApplied) {
  ASSERT_EQ(apply_spec(make_spec_with_socket("beta", "/run/beta-lan")), absl::OkStatus());
  backup = store;
  const proto::SliceSpec acme = make_spec_with_socket("acme", "/run/beta-lan");
  const proto::SliceSpec beta = make_spec_with_socket("beta", "/run/acme-lan");
  const auto swap_sockets = [&] {
    for (const proto::SliceSpec& spec : {make_spec_with_socket("acme", "/run/other"), beta, acme}) {
      EXPECT_EQ(apply_spec(spec), absl::OkStatus());
      EXPECT_EQ(release_addresses(spec.name()), absl::OkStatus());
    }
  };
  swap_sockets();
  const auto sockets = list_sockets();
  restore_store(backup);
  EXPECT_EQ(apply_spec(acme), absl::OkStatus());
  EXPECT_EQ(apply_spec(beta), absl::OkStatus());
  EXPECT_EQ(list_sockets(), sockets);
  // A restarted gateway has no evidence of the swap, so the stored claims count.
  start_switch("gw1");
  restore_store(backup);
  EXPECT_THAT(apply_spec(acme).ToString(), HasSubstr("attachment beta/"));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  swap_sockets();
  EXPECT_EQ(list_sockets(), sockets);
}

TEST_F(OutdatedStoreTest, GatewayThatRestartsAfterTheRestoreGetsNoFormerSocket) {
  const proto::SliceSpec acme = make_spec_with_socket("acme", "/run/other");
  ASSERT_EQ(apply_spec(acme), absl::OkStatus());
  const auto sockets = list_sockets();
  start_switch("gw1");
  start_switch("gw2");
  restore_store(backup);
  EXPECT_THAT(apply_spec(acme).ToString(), HasSubstr("`zinnia release _unknown`"));
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(list_sockets(), IsEmpty());
  EXPECT_EQ(apply_spec(acme), absl::OkStatus());
  EXPECT_EQ(list_sockets(), sockets);
}

TEST_F(OutdatedStoreTest, SliceDeletedAfterTheBackupOpensNoSocket) {
  delete_slice();
  restart_switch("gw1");
  restore_store(backup);
  EXPECT_THAT(list_sockets(), IsEmpty());
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  recreate_slice();
}

TEST_F(OutdatedStoreTest, ReplicasThatMissedADeletionReopenNoAddress) {
  reassign_vni(west_switches);
  set_connected({"gw3"}, false);
  restore_store(backup);
  set_connected(west_switches, true);
  EXPECT_FALSE(list_sockets("gw1").contains(read_slice().attachment_ids(0)));
  EXPECT_THAT(list_sockets("gw2"), IsEmpty());
}

TEST_F(OutdatedStoreTest, GatewayThatMissedADeletionReopensNoClaimedAddress) {
  const std::vector<std::string> names{"w1", "w2", "w3", "gw1"};
  reassign_vni(names);
  restore_store(backup);
  set_connected(names, true);
  EXPECT_THAT(get_core().get_slice("acme")->attachments(1).detail(),
              ::testing::AllOf(HasSubstr("another attachment has its address"),
                               ::testing::Not(HasSubstr("beta"))));
  EXPECT_THAT(apply_spec(make_spec_with_vni("acme", "gw2")).ToString(), HasSubstr("beta/wan"));
  EXPECT_THAT(list_sockets("gw2"), IsEmpty());
}

TEST_F(OutdatedStoreTest, GatewayThatMissedADeletionReopensNoUnreportedAddress) {
  const std::vector<std::string> names{"w1", "w2", "w3", "gw1"};
  reassign_vni(names);
  start_switch("gw3");
  restore_store(backup);
  set_connected(names, true);
  ASSERT_THAT(list_sockets("gw3"), IsEmpty());
  EXPECT_THAT(list_sockets("gw2"), IsEmpty());
  rebuild_store();
  restart_switch("gw2");
  EXPECT_THAT(list_sockets("gw2"), IsEmpty());
}

TEST_F(OutdatedStoreTest, LateGatewayThatHoldsItsAddressNeedsNoApply) {
  const auto sockets = list_sockets();
  set_connected({"gw1"}, false);
  restore_store(backup);
  set_connected({"gw1"}, true);
  restart_switch("gw1");
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(list_sockets(), sockets);
}

TEST_F(OutdatedStoreTest, GatewayThatRegistersAfterARestoreOpensNoUnconfirmedAddress) {
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->clear_gateway();
  spec.mutable_attachments(0)->set_site("east");
  ASSERT_EQ(apply_spec(spec), absl::OkStatus());
  backup = store;
  for (const char* name : {"gw1", "gw2", "s1", "s2", "s3", "s4", "s5"}) {
    start_switch(name);
  }
  restore_store(backup);
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  restart_switch("gw3");
  run_for(10s);
  // A fake standby keeps only the keys of its update.
  EXPECT_EQ(switches["gw3"].keys.size(), 0);
  ASSERT_EQ(apply_spec(spec), absl::OkStatus());
  EXPECT_EQ(switches["gw3"].keys.size(), 1);
}

TEST_F(OutdatedStoreTest, NewGatewayOpensNoAddressIfAllOthersMissedTheDeletion) {
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->clear_gateway();
  spec.mutable_attachments(0)->set_site("west");
  start_switch("gw3", "west");
  run_for(1s);
  ASSERT_EQ(apply_spec(spec), absl::OkStatus());
  backup = store;
  restore_after_missed_deletion();
  ASSERT_EQ(send_request(ApplySliceRequest{.spec = spec, .is_by_tenant = true}).status,
            absl::OkStatus());
  rebuild_store();
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  start_switch("gw4", "west");
  run_for(10s);
  EXPECT_EQ(switches["gw4"].keys.size(), 0);
  ASSERT_EQ(apply_spec(spec), absl::OkStatus());
  EXPECT_EQ(switches["gw4"].keys.size(), 1);
}

TEST_F(OutdatedStoreTest, GatewayOnAnotherMachineOpensNoAddressThatItsPredecessorConfirmed) {
  restore_after_missed_deletion();
  replace_machine("gw1");
  EXPECT_THAT(list_sockets(), IsEmpty());
  create_slice();
  EXPECT_EQ(list_sockets().size(), 1);
}

TEST_F(OutdatedStoreTest, UnchangedApplyGrantsTheAddressesOfLaterGateways) {
  restore_store(backup);
  ASSERT_EQ(apply_spec(make_spec()), absl::OkStatus());
  ASSERT_EQ(read_slice().generation(), 1);
  replace_machine("gw1");
  EXPECT_EQ(list_sockets().size(), 1);
}

TEST_F(OutdatedStoreTest, EarlyApplyOfAnOperatorGrantsTheAddressesOfLaterGateways) {
  apply_during_restore({.spec = make_spec()});
  replace_machine("gw1");
  EXPECT_EQ(list_sockets().size(), 1);
}

TEST_F(OutdatedStoreTest, EarlyApplyOfATenantGrantsNoAddressOfALaterGateway) {
  proto::SliceSpec spec = make_spec();
  spec.set_description("changed");
  apply_during_restore({.spec = spec, .is_by_tenant = true});
  replace_machine("gw1");
  EXPECT_THAT(list_sockets(), IsEmpty());
}

TEST_F(OutdatedStoreTest, ReplicaWithoutAQuorumDoesNotAskForAnotherApply) {
  replicas[2].reaches_store = replicas[2].receives_watch = false;
  proto::SliceSpec spec = make_spec();
  spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  ASSERT_EQ(apply_spec(spec), absl::OkStatus());
  EXPECT_THAT(replicas[2].core->get_slice("acme")->vswitches(0).detail(),
              HasSubstr("waiting for the record of configuration version 2"));
}

TEST_F(OutdatedStoreTest, FormerPrimaryDoesNotRelayForAnUnconfirmedGateway) {
  start_switch("gw2");
  restore_store(backup);
  move_to_west();
  run_for(10s);
  ASSERT_THAT(list_sockets("gw2"), IsEmpty());
  EXPECT_EQ(switches["w1"].placements.at(read_slice().vswitches(0).id()).retiring_size(), 0);
}

TEST_F(OutdatedStoreTest, OnlyAnOperatorReopensAddressesAfterEverySwitchHasRestarted) {
  const auto sockets = list_sockets();
  for (const char* name : {"gw1", "gw2", "s1", "s2", "s3", "s4", "s5"}) {
    start_switch(name);
  }
  restore_store(backup);
  run_for(10s);
  rebuild_store();
  EXPECT_THAT(get_core().get_slice("acme")->attachments(0).detail(), HasSubstr("apply"));
  EXPECT_FALSE(
      send_request(ApplySliceRequest{.spec = make_spec(), .is_by_tenant = true}).status.ok());
  run_for(1s);
  EXPECT_THAT(list_sockets(), IsEmpty());
  create_slice();
  EXPECT_EQ(list_sockets(), sockets);
}

TEST_F(OutdatedStoreTest, ColdUpgradeOfARestoredStoreOpensItsPorts) {
  const auto sockets = list_sockets();
  restore_store(backup);
  ASSERT_EQ(list_sockets(), sockets);
  // Release 0.2.0 confirms only the vswitches. It writes no rebuild history, which counts as 1.
  FakeStore former_store = store;
  former_store.lossless_rebuild_count = 1;
  for (auto& [key, entry] : former_store.entries) {
    proto::StoreRecord record;
    ASSERT_TRUE(record.ParseFromString(entry.value.value_or("")));
    if (record.has_attachment()) {
      entry = backup.entries.at(key);
    } else if (record.has_vswitch()) {
      record.mutable_vswitch()->clear_restored_generation();
      entry.value = record.SerializeAsString();
    }
  }
  start_switch("gw1");
  start_switch("gw2");
  store = former_store;
  restart_controllers();
  EXPECT_EQ(list_sockets(), sockets);
}

TEST_F(OutdatedStoreTest, LosslessRebuildReopensTheAddressesOfRestartedGateways) {
  const auto sockets = list_sockets();
  start_switch("gw1");
  start_switch("gw2");
  rebuild_store();
  EXPECT_EQ(list_sockets(), sockets);
}

// RST-1620
TEST_F(OutdatedStoreTest, AddressesOpenAfterARebuildThatNoProcessOutlives) {
  const auto sockets = list_sockets();
  for (const char* name : {"gw1", "gw2", "s1", "s2", "s3", "s4", "s5"}) {
    start_switch(name);
  }
  rebuild_store();
  EXPECT_EQ(list_sockets(), sockets);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

TEST_F(OutdatedStoreTest, SwitchWithoutEndpointsDetectsARebuildThatLacksADeletion) {
  start_switch("s5").hello.mutable_registration();
  rebuild_store();
  const int64_t former_revision = store.revision;
  delete_slice();
  EXPECT_GT(switches["s5"].hello.registration().revision(), former_revision);
}

TEST_F(OutdatedStoreTest, SocketOfASliceThatTheStoreLacksIsNotGrantedAgain) {
  restore_store(empty_backup);
  EXPECT_THAT(std::string(apply_spec(make_spec_with_socket("beta", "/run/acme-lan")).message()),
              HasSubstr("acme/lan"));
}

TEST_F(OutdatedStoreTest, TenantCannotReturnToItsFormerSocket) {
  ASSERT_EQ(apply_spec(make_spec_with_socket("acme", "/run/other")), absl::OkStatus());
  const auto sockets = list_sockets();
  restore_store(backup);
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->add_addresses("10.0.0.1/24");
  EXPECT_FALSE(send_request(ApplySliceRequest{.spec = spec, .is_by_tenant = true}).status.ok());
  run_for(1s);
  EXPECT_EQ(list_sockets(), sockets);
}

TEST_F(OutdatedStoreTest, AttachmentKeepsALinkThatWasRewiredAfterTheBackup) {
  proto::SliceSpec spec = make_spec(2);
  spec.mutable_links(0)->set_from("wan");
  spec.mutable_links(2)->set_to("lan");
  create_slice(spec);
  restart_switch("gw1");
  expect_adoption(spec);
}

TEST_F(OutdatedStoreTest, GatewayThatRestartedBeforeTheRestoreKeepsItsLink) {
  restart_switch("gw1");
  expect_adoption(make_spec());
}

TEST_F(OutdatedStoreTest, LateGatewayThatRestartedBeforeTheRestoreKeepsItsLink) {
  restart_switch("gw1");
  const auto links = list_links();
  set_connected({"gw1"}, false);
  restore_store(backup);
  set_connected({"gw1"}, true);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(list_links(), links);
}

TEST_F(OutdatedStoreTest, AttachmentThatChangedItsGatewayKeepsItsLink) {
  restart_switch("gw3");
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(1)->set_gateway("gw3");
  create_slice(spec);
  const auto links = list_links("gw3");
  expect_adoption(spec);
  EXPECT_EQ(list_links("gw3"), links);
  EXPECT_THAT(list_sockets("gw2"), IsEmpty());
}

TEST_F(OutdatedStoreTest, ApplyingTheFileOfTheBackupRevertsTheSlice) {
  restart_switch("gw3");
  create_slice(make_spec(2));
  backup = store;
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(1)->set_gateway("gw3");
  ASSERT_EQ(apply_spec(spec), absl::OkStatus());
  restore_store(backup);
  EXPECT_THAT(apply_spec(make_spec(2)).ToString(), HasSubstr("--allow-packet-loss"));
  ASSERT_EQ(
      send_request(ApplySliceRequest{.spec = make_spec(2), .allows_packet_loss = true}).status,
      absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(list_configs().size(), 2U);
  EXPECT_EQ(list_sockets("gw2").size(), 1U);
  EXPECT_THAT(list_sockets("gw3"), IsEmpty());
}

TEST_F(OutdatedStoreTest, KeysInUseAreAdoptedAndGivenToNewReplicas) {
  rotate_key();
  const std::string keys = get_keys("gw1");
  set_connected({"gw1"}, false);
  restore_store(backup);
  EXPECT_EQ(get_keys("s1"), keys);
  move_to_west();
  EXPECT_EQ(get_keys("w1"), keys);
}

TEST_F(OutdatedStoreTest, AdoptedSliceKeepsItsKeys) {
  const std::string keys = get_keys("s1");
  restore_store(empty_backup);
  ASSERT_EQ(apply_spec(make_spec()), absl::OkStatus());
  EXPECT_EQ(get_keys("s1"), keys);
  EXPECT_EQ(read_slice().keys().DebugString(), keys);
}

TEST_F(OutdatedStoreTest, RotationStartsFromTheKeyInUse) {
  rotate_key();
  const proto::SliceKeys::Key key = read_slice().keys().keys(0);
  set_connected({"gw1"}, false);
  restore_store(backup);
  rotate_key();
  const proto::SliceKeys keys = switches["s1"].keys[read_slice().id()];
  ASSERT_EQ(keys.keys_size(), 2);
  EXPECT_EQ(keys.keys(0).DebugString(), key.DebugString());
  EXPECT_GT(keys.keys(1).id(), key.id());
  set_connected({"gw1"}, true);
  run_for(3s);
  EXPECT_THAT(get_core().get_key_status("acme")->accepted_key_ids(),
              ElementsAre(keys.keys(1).id()));
}

TEST_F(OutdatedStoreTest, FunctionKeepsItsIdAcrossARestartOfTheRestoredControllers) {
  proto::SliceSpec spec = make_spec();
  spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  create_slice(spec);
  const auto configs = list_configs();
  restore_store(backup);
  restart_controllers();
  rebuild_store();
  create_slice(spec);
  EXPECT_EQ(list_configs(), configs);
}

TEST_F(OutdatedStoreTest, ApplyListsADiscardedFunctionThatTheStoreLacks) {
  create_slice(make_spec(2));
  restore_store(backup);
  const ApiResponse response =
      send_request(ApplySliceRequest{.spec = make_spec(), .allows_packet_loss = true});
  ASSERT_EQ(response.status, absl::OkStatus());
  EXPECT_THAT(std::get<proto::ApplyReply>(response.body).discarded_functions(),
              ElementsAre("v1/meter"));
}

TEST_F(OutdatedStoreTest, ReplicasOnLateUnregisteredSwitchesAreKept) {
  move_to_west();
  const uint64_t replica_id = get_status("w1").replica_id();
  for (const bool have_former_members_restarted : {false, true}) {
    for (const char* name : {"s1", "s2", "s3"}) {
      if (have_former_members_restarted) {
        restart_switch(name);
      }
    }
    set_connected(west_switches, false);
    restore_store(backup);
    run_for(10s);
    set_connected(west_switches, true);
    ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
    ASSERT_EQ(read_members(), west_switches);
    EXPECT_EQ(get_status("w1").replica_id(), replica_id);
  }
}

TEST_F(OutdatedStoreTest, ApplyWaitsForEveryRunningVSwitch) {
  create_slice(make_spec(2));
  move_to_west("v1");
  const auto configs = list_configs("w1");
  const std::vector<std::string> east_switches{"s1", "s2", "s3"};
  const std::vector<std::string> gateways{"gw1", "gw2"};
  for (const auto& names : {gateways, east_switches, west_switches}) {
    set_connected(names, false);
  }
  restore_store(empty_backup);
  proto::SliceSpec spec = make_spec(2);
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    vswitch.clear_initial_switch();
    vswitch.clear_initial_backups();
  }
  for (const auto& names : {gateways, east_switches, west_switches}) {
    EXPECT_TRUE(absl::IsUnavailable(apply_spec(spec))) << "without " << names.front();
    set_connected(names, true);
  }
  create_slice(spec);
  EXPECT_EQ(list_configs("w1"), configs);
}

TEST_F(OutdatedStoreTest, EmptyStoreDeletesNoAttachment) {
  const auto links = list_links();
  store = {};
  restart_controllers();
  EXPECT_EQ(list_links(), links);
  EXPECT_THAT(get_core().get_cluster_status().DebugString(),
              HasSubstr("gw1 holds attachments of another store"));
  expect_adoption(make_spec());
}

TEST_F(OutdatedStoreTest, OutdatedVSwitchMovesOnlyAfterTheApply) {
  create_slice(make_spec(2));
  restore_store(backup);
  EXPECT_THAT(std::string(send_request(make_move("s4", "v0")).status.message()),
              HasSubstr("apply the slice again"));
  create_slice(make_spec(2));
  EXPECT_EQ(wait_for_operation(start_operation(make_move("s4", "v0"))).state(),
            OperationView::STATE_SUCCEEDED);
}

TEST_F(OutdatedStoreTest, OutdatedVSwitchWithoutAMajorityIsUnavailable) {
  ASSERT_EQ(apply_spec(make_spec_with_socket("acme", "/run/other")), absl::OkStatus());
  lose_switch("s2");
  lose_switch("s3");
  restore_store(backup);
  const proto::VSwitchView view = get_core().get_slice("acme")->vswitches(0);
  EXPECT_EQ(view.health(), proto::HEALTH_UNAVAILABLE);
  EXPECT_THAT(view.detail(), HasSubstr("zinnia recover acme"));
}

TEST_F(OutdatedStoreTest, OutdatedVSwitchWithoutAMajorityIsAppliedAndThenRecovered) {
  proto::SliceSpec spec = make_spec();
  spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  create_slice(spec);
  const auto configs = list_configs();
  const uint64_t replica_id = get_status("s1").replica_id();
  lose_switch("s2");
  lose_switch("s3");
  restore_store(backup);
  EXPECT_THAT(recover_slice().ToString(), HasSubstr("apply the slice again"));
  EXPECT_EQ(apply_spec(spec), absl::OkStatus());
  EXPECT_EQ(read_placement().fence_epoch(), 0U);
  EXPECT_EQ(recover_slice(), absl::OkStatus());
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  EXPECT_EQ(get_status("s1").replica_id(), replica_id);
  EXPECT_EQ(list_configs(), configs);
}

TEST_F(OutdatedStoreTest, OutdatedVSwitchWithoutAReplicaIsUnavailable) {
  const proto::SliceSpec spec = make_spec_with_socket("acme", "/run/other");
  create_slice(spec);
  for (const char* name : {"s1", "s2", "s3"}) {
    start_switch(name);
  }
  restore_store(backup);
  EXPECT_EQ(get_core().get_slice("acme")->health(), proto::HEALTH_UNAVAILABLE);
  EXPECT_EQ(recover_slice(), absl::OkStatus());
  EXPECT_THAT(get_core().get_slice("acme")->vswitches(0).detail(),
              ::testing::Not(HasSubstr("zinnia recover")));
  create_slice(spec);
}

TEST_F(OutdatedStoreTest, StatusAdvisesNoDeletionOfARecreatedSlice) {
  recreate_slice();
  restore_store(backup);
  const std::string view = get_core().get_slice("acme")->DebugString();
  EXPECT_THAT(view, ::testing::Not(HasSubstr("delete it")));
  EXPECT_THAT(view, HasSubstr("`zinnia apply` adopts"));
}

TEST_F(OutdatedStoreTest, RecreatedSliceIsAdopted) {
  recreate_slice();
  expect_adoption(make_spec());
}

// RST-1228. The parameter is the number of replicas that miss the deletion of the first slice.
class LeftoverReplicasTest : public OutdatedStoreTest, public ::testing::WithParamInterface<int> {
 protected:
  LeftoverReplicasTest() {
    restart_switch("s6");
    restart_switch("gw3");
    leftover_names.resize(GetParam());
    set_connected(leftover_names, false);
    delete_slice();
    EXPECT_EQ(release_addresses("acme"), absl::OkStatus());
    proto::VSwitchSpec& vswitch = *later_spec.mutable_vswitches(0);
    vswitch.set_initial_switch("s4");
    vswitch.set_initial_backups(0, "s5");
    vswitch.set_initial_backups(1, "s6");
    for (proto::AttachmentSpec& attachment : *later_spec.mutable_attachments()) {
      attachment.set_gateway("gw3");
    }
    create_slice(later_spec);
    later_id = read_placement().slice_id();
  }
  void expect_later_slice() {
    ASSERT_EQ(apply_spec(later_spec), absl::OkStatus());
    EXPECT_EQ(read_placement().slice_id(), later_id);
    EXPECT_EQ(get_core().check_tenant_access("acme"), absl::OkStatus());
    EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  }

  std::vector<std::string> leftover_names{"s1", "s2", "s3"};
  proto::SliceSpec later_spec = make_spec();
  uint64_t later_id = 0;
};

TEST_P(LeftoverReplicasTest, DoNotOutrankTheSliceThatTheGatewaysServe) {
  restore_store(backup);
  set_connected(leftover_names, true);
  run_for(3s);
  EXPECT_NE(read_placement().version() >> 32, store.generation);
  expect_later_slice();
  EXPECT_THAT(switches["s1"].statuses, IsEmpty());
}

TEST_P(LeftoverReplicasTest, YieldToTheSliceOfAGatewayThatConnectsLate) {
  set_connected({"gw3"}, false);
  restore_store(backup);
  set_connected(leftover_names, true);
  run_for(3s);
  set_connected({"gw3"}, true);
  expect_later_slice();
}

TEST_P(LeftoverReplicasTest, AreNotAdoptedByAStoreThatLacksBothSlices) {
  restore_store(empty_backup);
  set_connected(leftover_names, true);
  expect_later_slice();
}

INSTANTIATE_TEST_SUITE_P(Replicas, LeftoverReplicasTest, ::testing::Values(1, 3));

// RST-1462 and RST-1480. The parameter is whether the later slice's gateway restarts.
class LeftoverGatewayTest : public OutdatedStoreTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Restart, LeftoverGatewayTest, ::testing::Bool());

TEST_P(LeftoverGatewayTest, ApplyNamesAGatewayThatServesAnotherSliceOfTheName) {
  restart_switch("gw3");
  set_connected({"gw1"}, false);
  delete_slice();
  proto::SliceSpec spec = make_spec();
  for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
    attachment.set_gateway("gw3");
    attachment.mutable_stream()->set_listen("unix:/run/later-" + attachment.name());
  }
  create_slice(spec);
  const uint64_t slice_id = read_placement().slice_id();
  set_replicas_running(false);
  if (GetParam()) {
    start_switch("gw3");
  }
  restore_store(empty_backup);
  set_connected({"gw1"}, true);
  run_for(5s);
  EXPECT_THAT(apply_spec(spec).ToString(), HasSubstr("restart gateway gw1"));
  restart_switch("gw1");
  run_for(1s);
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  ASSERT_EQ(apply_spec(spec), absl::OkStatus());
  EXPECT_EQ(read_placement().slice_id(), slice_id);
}

// RST-1250: v1 is not in the backup, and its switches have restarted.
TEST_F(OutdatedStoreTest, KnownBugALostVSwitchThatTheBackupLacksBlocksApplyAndRecover) {
  restart_switch("s6");
  proto::SliceSpec spec = make_spec(2);
  proto::VSwitchSpec& added = *spec.mutable_vswitches(1);
  added.set_initial_switch("s4");
  added.set_initial_backups(0, "s5");
  added.set_initial_backups(1, "s6");
  create_slice(spec);
  set_replicas_running(false);
  for (const char* name : {"s4", "s5", "s6"}) {
    start_switch(name);
  }
  restore_store(backup);
  proto::RecoverRequest request;
  request.set_slice("acme");
  request.set_accept_state_loss(true);
  const bool is_accepted = apply_spec(spec).ok() || send_request(request).status.ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accepted), "is_accepted");
}

TEST_F(OutdatedStoreTest, RecreatedVSwitchAndAttachmentAreAdopted) {
  create_slice(make_spec(2));
  backup = store;
  proto::SliceSpec smaller = make_spec();
  smaller.mutable_attachments(0)->set_name("renamed");
  smaller.mutable_links(0)->set_from("renamed");
  create_slice(smaller);
  create_slice(make_spec(2));
  expect_adoption(make_spec(2));
}

TEST_F(OutdatedStoreTest, GatewayOfALostStoreGetsNoUpdateUnderARepeatedId) {
  const auto sockets = list_sockets();
  set_connected({"gw1", "gw2", "s1", "s2", "s3"}, false);
  store = {};
  restart_controllers();
  restart_switch("gw3");
  proto::SliceSpec spec = make_spec(1, "beta");
  spec.mutable_vswitches(0)->set_initial_switch("s4");
  spec.mutable_vswitches(0)->clear_initial_backups();
  for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
    attachment.clear_gateway();
    attachment.set_site("east");
  }
  ASSERT_EQ(apply_spec(spec), absl::OkStatus());
  const size_t message_count = switches["gw1"].message_count;
  set_connected({"gw1"}, true);
  EXPECT_EQ(switches["gw1"].message_count, message_count);
  EXPECT_EQ(list_sockets(), sockets);
}

TEST_F(OutdatedStoreTest, DeletionStandsAfterARebuildAndItsRecordIsTrimmed) {
  const proto::SliceRecord deleted = read_slice();
  const std::vector<std::string> names{"s1", "s2", "s3", "gw1"};
  set_connected(names, false);
  delete_slice();
  run_for(30s);
  rebuild_store();
  set_connected(names, true);
  EXPECT_THAT(list_configs(), IsEmpty());
  EXPECT_THAT(list_sockets(), IsEmpty());
  ASSERT_EQ(release_addresses("acme"), absl::OkStatus());
  create_slice();
  EXPECT_NE(read_slice().vswitches(0).id(), deleted.vswitches(0).id());
  run_for(30s);
  for (const auto& [key, entry] : store.entries) {
    EXPECT_THAT(key, ::testing::Not(HasSubstr("deletions/")));
  }
}

TEST_F(OutdatedStoreTest, DeletedGatewayThatReturnsRegistersAndClosesItsPort) {
  for (const bool is_rebuilt : {false, true}) {
    set_connected({"gw2"}, false);
    delete_slice();
    proto::OperationRequest request;
    request.set_delete_switch("gw2");
    ASSERT_EQ(send_request(request).status, absl::OkStatus());
    run_for(30s);
    if (is_rebuilt) {
      rebuild_store();
    }
    set_connected({"gw2"}, true);
    ASSERT_EQ(get_core().get_switch("gw2").status(), absl::OkStatus());
    EXPECT_THAT(list_sockets("gw2"), IsEmpty());
    ASSERT_EQ(release_addresses("acme", /*force=*/true), absl::OkStatus());
    create_slice();
  }
}

TEST_F(OutdatedStoreTest, RecoveryFollowsInterruptedRebuilds) {
  lose_switch("s3");
  start_switch("s1");
  start_switch("s2");
  rebuild_store(3);
  EXPECT_EQ(read_placement().version() >> 32, 3U);
}

TEST_F(OutdatedStoreTest, HomeSwitchesOfTheBackupDoNotUndoALaterMove) {
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_name("s1");
  wait_for_operation(start_operation(request));
  request.mutable_uncordon()->set_name("s1");
  wait_for_operation(start_operation(request));
  backup = store;
  wait_for_operation(start_operation(make_move("s5")));
  run_for(1s);
  restore_store(backup);
  run_for(100s);
  EXPECT_EQ(read_members().front(), "s5");
}

TEST_F(OutdatedStoreTest, ForcedRecoveryOfTheBackupIsNotRepeated) {
  lose_switch("s1");
  lose_switch("s2");
  run_for(2s);
  ASSERT_EQ(recover_slice(), absl::OkStatus());
  backup = store;
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  restart_switch("s1");
  restart_switch("s2");
  const std::vector<std::string> members = read_members();
  const uint64_t replica_id = get_status(members[0]).replica_id();
  set_connected(members, false);
  restore_store(backup);
  run_for(10s);
  set_connected(members, true);
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  ASSERT_EQ(read_members(), members);
  EXPECT_EQ(get_status(members[0]).replica_id(), replica_id);
  EXPECT_LT(read_placement().fence_epoch() >> 32, kRestoredGeneration);
}

TEST_F(OutdatedStoreTest, RecoverDoesNotStartThePredecessorOfARecreatedSlice) {
  recreate_slice();
  restore_store(backup);
  EXPECT_THAT(recover_slice().ToString(), HasSubstr("`zinnia apply` adopts"));
}

TEST_F(OutdatedStoreTest, DisconnectedSwitchIsSafeToStopOnlyAfterItHasReported) {
  wait_for_operation(start_operation(make_move("s4")));
  set_connected({"s4"}, false);
  restore_store(backup);
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_name("s4");
  const uint64_t id = start_operation(request);
  run_for(10s);
  EXPECT_THAT(get_core().get_operation(id)->DebugString(), HasSubstr("that the store has lost"));
  set_connected({"s4"}, true);
  EXPECT_EQ(wait_for_operation(id).state(), OperationView::STATE_SUCCEEDED);
  set_connected({"s4"}, false);
  rebuild_store();
  EXPECT_THAT(get_core().get_operation(id)->safe_to_stop(), ElementsAre("s4"));
}

TEST_F(OutdatedStoreTest, DisconnectedGatewayWithAnUnrecordedAttachmentIsNotSafeToStop) {
  restart_switch("gw3");
  backup = store;
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->set_gateway("gw3");
  create_slice(spec);
  set_connected({"gw3"}, false);
  restore_store(backup);
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_name("gw3");
  const uint64_t id = start_operation(request);
  run_for(10s);
  EXPECT_THAT(get_core().get_operation(id)->safe_to_stop(), IsEmpty());
  set_connected({"gw3"}, true);
  set_connected({"gw3"}, false);
  restart_controllers();
  EXPECT_THAT(get_core().get_operation(id)->safe_to_stop(), IsEmpty());
  request.set_dry_run(true);
  EXPECT_THAT(std::get<OperationView>(send_request(request).body).safe_to_stop(), IsEmpty());
}

TEST_F(OutdatedStoreTest, DeletionOfASwitchFollowsTheReportedPlacement) {
  proto::OperationRequest request = make_move("s3");
  request.mutable_move()->add_backups("s4");
  request.mutable_move()->add_backups("s5");
  wait_for_operation(start_operation(request));
  ASSERT_EQ(apply_spec(make_spec_with_socket("acme", "/run/other")), absl::OkStatus());
  set_connected({"s1", "s5"}, false);
  restore_store(backup);
  request.set_delete_switch("s5");
  EXPECT_THAT(send_request(request).status.ToString(), HasSubstr("in use"));
  request.set_delete_switch("s1");
  EXPECT_EQ(send_request(request).status, absl::OkStatus());
}

}  // namespace
}  // namespace zinnia::testing::outdated_store_test
