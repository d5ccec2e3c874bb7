// Switch processes return their registrations to a store that has lost them.

#include <gtest/gtest-spi.h>

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::lost_registration_test {
namespace {

// Each process of switch s5 has another site, which also is its key in `switches`.
class LostRegistrationTest : public FleetTest {
 protected:
  LostRegistrationTest() {
    disconnect_switch("s5");
    backup = store;
  }

  void start_process(const std::string& site) {
    proto::Hello hello = switches["s5"].hello;
    hello.set_site(site);
    hello.set_incarnation(std::string(site).append(16 - site.size(), '.'));
    hello.mutable_registration();
    switches[site] = {.hello = hello};
    reconnect_process(site);
    run_for(2s);
    ASSERT_EQ(get_registered_site(), site);
    disconnect_switch(site);
  }
  void reconnect_process(const std::string& site) {
    switches[site] = {.hello = switches[site].hello};
    connect_switch(site);
  }
  void load_backup(uint32_t generation, uint32_t lossless_rebuild_count) {
    store = backup;
    store.generation = generation;
    store.lossless_rebuild_count = lossless_rebuild_count;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
  }
  void restore_backup() { load_backup(1'800'000'000, 0); }
  void replace_process_and_restore() {
    start_process("former");
    start_process("replacement");
    restore_backup();
  }
  std::string get_registered_site() { return get_core().get_switch("s5")->site(); }

  FakeStore backup;
};

TEST_F(LostRegistrationTest, FormerProcessDoesNotDisplaceItsDisconnectedReplacement) {
  replace_process_and_restore();
  reconnect_process("replacement");
  run_for(3s);
  disconnect_switch("replacement");
  reconnect_process("former");
  run_for(3s);
  EXPECT_EQ(get_registered_site(), "replacement");
  EXPECT_THAT(switches["former"].refusal, HasSubstr("a later process"));
}

TEST_F(LostRegistrationTest, FormerProcessThatConnectsFirstIsNotRegistered) {
  replace_process_and_restore();
  reconnect_process("former");
  run_for(1s);
  EXPECT_NE(get_registered_site(), "former");
  reconnect_process("replacement");
  run_for(3s);
  EXPECT_EQ(get_registered_site(), "replacement");
  EXPECT_THAT(switches["former"].refusal, HasSubstr("a later process"));
}

TEST_F(LostRegistrationTest, LateReplacementGetsItsNameBack) {
  replace_process_and_restore();
  reconnect_process("former");
  run_for(5s);
  reconnect_process("replacement");
  run_for(3s);
  EXPECT_EQ(get_registered_site(), "replacement");
}

// No controller can know of a replacement that has not connected.
TEST_F(LostRegistrationTest, KnownBugFormerProcessHasTheNameUntilItsReplacementConnects) {
  replace_process_and_restore();
  reconnect_process("former");
  run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_registered_site(), "former"), "former");
}

TEST_F(LostRegistrationTest, ProcessThatRegisteredAgainOutranksTheReplacementInTheBackup) {
  start_process("former");
  start_process("replacement");
  backup = store;
  run_for(5s);
  run_operation("delete_switch: 's5'");
  reconnect_process("former");
  run_for(2s);
  restore_backup();
  run_for(3s);
  EXPECT_EQ(get_registered_site(), "former");
}

TEST_F(LostRegistrationTest, ProcessInTheBackupKeepsItsLaterRegistration) {
  start_process("former");
  backup = store;
  start_process("replacement");
  run_for(5s);
  run_operation("delete_switch: 's5'");
  reconnect_process("former");
  run_for(2s);
  const uint64_t version = switches["former"].hello.registration().version();
  restore_backup();
  EXPECT_FALSE(
      run_until([&] { return switches["former"].hello.registration().version() < version; }, 3s));
  disconnect_switch("former");
  reconnect_process("replacement");
  run_for(3s);
  EXPECT_EQ(get_registered_site(), "former");
}

TEST_F(LostRegistrationTest, ProcessOutranksOneWhoseDeletionRecordedNoVersion) {
  start_process("first");
  start_process("second");
  backup = store;
  run_for(5s);
  // As a controller of release 0.2.0 deletes a switch.
  const std::string key = fmt::format("{}switches/s5", kStateKeyPrefix);
  ASSERT_TRUE(store.entries.contains(key));
  store.commit_transaction({.writes = {{key, std::nullopt}}});
  start_process("third");
  restore_backup();
  reconnect_process("third");
  run_for(3s);
  EXPECT_EQ(get_registered_site(), "third");
}

TEST_F(LostRegistrationTest, RequestIsNotRefusedBeforeALostRegistrationIsRepeated) {
  start_switch("gw3").hello.mutable_registration();
  run_for(2s);
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->set_gateway("gw3");
  create_slice(spec);
  connect_switch("s5");
  restore_backup();
  run_for(500ms);
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status.code(), absl::StatusCode::kUnavailable);
  run_for(2s);
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  spec.mutable_attachments(0)->set_gateway("gw4");
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status.code(),
            absl::StatusCode::kInvalidArgument);
}

TEST_F(LostRegistrationTest, ProcessThatGetsAPlacementBeforeItsRegistrationIsNotOfAnotherStore) {
  create_slice();
  backup = store;
  start_process("late");
  restore_backup();
  run_for(5s);
  reconnect_process("late");
  // One controller has already sent the placement that removes the process's replica.
  const proto::Placement placement = read_placement();
  proto::VSwitchStatus& status = switches["late"].statuses[placement.vswitch_id()];
  status.set_slice_id(placement.slice_id());
  status.set_vswitch_id(placement.vswitch_id());
  status.set_placement_version(placement.version());
  run_for(3s);
  EXPECT_EQ(get_registered_site(), "late");
}

TEST_F(LostRegistrationTest, RestoreKeepsALaterCordonUntilAnOperatorEndsIt) {
  start_switch("s4").hello.mutable_registration();
  run_for(1s);
  backup = store;
  start_switch("s6").hello.mutable_registration();
  run_for(1s);
  run_operation("cordon { name: 's4' }");
  run_operation("cordon { machine: 'machine-s6' }");
  run_for(1s);
  restore_backup();
  run_for(5s);
  EXPECT_TRUE(get_core().get_switch("s4")->cordoned());
  EXPECT_TRUE(get_core().get_switch("s6")->cordoned());
  EXPECT_FALSE(get_core().get_switch("s3")->cordoned());
  run_operation("uncordon { name: 's4' }");
  run_operation("uncordon { machine: 'machine-s6' }");
  run_for(5s);
  EXPECT_FALSE(get_core().get_switch("s4")->cordoned());
  EXPECT_FALSE(get_core().get_switch("s6")->cordoned());
}

// RST-700
TEST_F(LostRegistrationTest, RestoreKeepsTheCordonOfAStoppedSwitch) {
  for (const char* name : {"s3", "s4", "gw1"}) {
    start_switch(name).hello.mutable_registration();
  }
  run_for(1s);
  backup = store;
  run_operation("cordon { name: 's4' }");
  run_for(1s);
  disconnect_switch("s4");
  restore_backup();
  run_for(5s);
  start_switch("s4").hello.mutable_registration();
  run_for(5s);
  EXPECT_TRUE(get_core().get_switch("s4")->cordoned());
  run_operation("uncordon { name: 's4' }");
  run_for(5s);
  EXPECT_FALSE(get_core().get_switch("s4")->cordoned());
}

TEST_F(LostRegistrationTest, RestoreTakesTheCordonsOfTheLatestRegistration) {
  for (const char* name : {"s3", "s4", "gw1"}) {
    start_switch(name).hello.mutable_registration();
  }
  run_for(1s);
  backup = store;
  start_switch("s6");
  run_for(1s);
  run_operation("cordon { name: 's2' }");
  run_for(1s);
  disconnect_switch("s4");
  run_operation("uncordon { name: 's2' }");
  run_operation("cordon { machine: 'machine-s6' }");
  run_for(1s);
  for (const char* name : {"s3", "s6", "gw1"}) {
    disconnect_switch(name);
  }
  restore_backup();
  connect_switch("s4");
  run_for(1s);
  connect_switch("s3");
  run_for(3s);
  start_switch("s6");
  run_for(1s);
  EXPECT_FALSE(get_core().get_switch("s2")->cordoned());
  EXPECT_TRUE(get_core().get_switch("s6")->cordoned());
  // A late process does not undo the operator's request.
  run_operation("uncordon { machine: 'machine-s6' }");
  connect_switch("gw1");
  run_for(3s);
  EXPECT_FALSE(get_core().get_switch("s6")->cordoned());
  EXPECT_FALSE(switches["gw1"].hello.registration().has_cordons());
}

// RST-1422
TEST_F(LostRegistrationTest, ALateProcessReturnsOnlyTheCordonsThatNoUncordonHasEnded) {
  for (const char* name : {"s3", "s4", "gw1"}) {
    start_switch(name).hello.mutable_registration();
  }
  run_for(1s);
  run_operation("cordon { name: 's2' }");
  run_operation("uncordon { name: 's2' }");
  run_operation("cordon { name: 's4' }");
  run_operation("cordon { machine: 'machine-gw1' }");
  backup = store;
  run_operation("cordon { name: 's2' }");
  run_for(1s);
  for (const char* name : {"s2", "s3", "s4", "gw1"}) {
    disconnect_switch(name);
  }
  restore_backup();
  run_for(5s);
  for (const char* request : {"uncordon { name: 's4' }", "uncordon { machine: 'machine-gw1' }"}) {
    ASSERT_EQ(run_operation(request).state(), OperationView::STATE_SUCCEEDED);
  }
  for (const char* name : {"s3", "s4", "gw1"}) {
    connect_switch(name);
  }
  run_for(5s);
  EXPECT_TRUE(get_core().get_switch("s2")->cordoned());
  EXPECT_FALSE(get_core().get_switch("s4")->cordoned());
  EXPECT_FALSE(get_core().get_switch("gw1")->cordoned());
}

// RST-1242
TEST_F(LostRegistrationTest, RestoreKeepsAnOperatorsCordonBesideThatOfAConsolidation) {
  start_switch("s5").hello.mutable_registration();
  run_for(1s);
  create_slice();
  backup = store;
  run_operation("consolidate { cordon: true }");
  run_for(1s);
  ASSERT_TRUE(switches["s5"].hello.registration().is_cordoned_by_consolidation());
  run_operation("cordon { machine: 'machine-s5' }");
  run_for(1s);
  restore_backup();
  run_for(5s);
  run_operation("uncordon { standby: true }");
  EXPECT_TRUE(get_core().get_switch("s5")->cordoned());
}

// RST-700: no process outlives the restore.
TEST_F(LostRegistrationTest, KnownBugRestoreDropsACordonIfEveryProcessHasRestarted) {
  run_operation("cordon { name: 's4' }");
  for (const auto& [name, fake] : switches) {
    start_switch(name).hello.mutable_registration();
  }
  restore_backup();
  run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_core().get_switch("s4")->cordoned()), "cordoned");
}

TEST_F(LostRegistrationTest, ProcessOfAnotherStoreIsNotOrderedByItsRegistration) {
  start_process("former");
  start_process("replacement");
  switches["other"].hello = switches["former"].hello;
  proto::Hello& hello = switches["other"].hello;
  hello.set_site("other");
  hello.set_incarnation(std::string(16, 'o'));
  hello.mutable_registration()->set_store_id(7);
  reconnect_process("other");
  run_for(2s);
  EXPECT_EQ(get_registered_site(), "other");
}

}  // namespace
}  // namespace zinnia::testing::lost_registration_test
