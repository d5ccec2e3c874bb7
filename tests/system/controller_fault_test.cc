// No fault of the controllers may cost a packet, a flow or an acknowledged write.
#include <gmock/gmock.h>

#include <fstream>

#include "store/backup.h"
#include "system/armed_update_gate.h"
#include "system/fault_test_base.h"

namespace zinnia::lab::controller_fault_test {
namespace {

using proto::MoveView;
using ::testing::HasSubstr;

class ControllerFaultTest : public FaultTest {
 protected:
  void kill_controllers() {
    for (const std::string& name : kControllers) {
      get_cluster().kill_node(name);
    }
  }
};

TEST_F(ControllerFaultTest, RestartsWithCurrentOldAndEmptyDisksKeepEveryMove) {
  ASSERT_OK(start_traffic());
  ASSERT_OK(get_cluster().save_disk("c2"));
  for (const auto& [name, target] : {std::pair{"c1", "s4"}, {"c2", "s5"}, {"c3", "s1"}}) {
    SCOPED_TRACE(name);
    ASSERT_OK(move_vswitch(target));
    const uint64_t epoch = read_vswitch().epoch();
    if (name == kControllers[1]) {
      ASSERT_OK(get_cluster().restore_disk(name));
    }
    ASSERT_OK(get_cluster().restart_node(name, name == kControllers[2]));
    ASSERT_OK(lab->wait_until_recovered());
    const auto slice = lab->get_api(name).get_slice("acme");
    ASSERT_OK(slice);
    EXPECT_EQ(slice->vswitches(0).epoch(), epoch);
    ASSERT_OK(wait_for_primaries({target}));
  }
  EXPECT_EQ(lab->get_api("c2").list_operations()->operations_size(), 3);
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(ControllerFaultTest, ColdStartWithSlowUpdatesDisturbsNoFlow) {
  ASSERT_OK(start_traffic());
  ASSERT_OK(move_vswitch("s4"));
  const uint64_t epoch = read_vswitch().epoch();
  kill_controllers();
  ASSERT_OK(wait_for_deliveries(4000));
  NetworkRule rule{.channels = {proto::CHANNEL_CONTROL}};
  rule.impairment.set_jitter_ms(500);
  const auto rule_id = get_cluster().get_network().add_rule(rule);
  for (const std::string& name : kControllers) {
    ASSERT_OK(get_cluster().restart_node(name));
  }
  ASSERT_OK(lab->wait_until_recovered());
  EXPECT_EQ(read_vswitch().epoch(), epoch);
  get_cluster().get_network().remove_rule(rule_id);
  ASSERT_OK(move_vswitch("s5"));
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(ControllerFaultTest, RestoreOfABackupOlderThanMovesAndARestartLosesNothing) {
  ASSERT_OK(start_traffic());
  const std::filesystem::path backup_path = directory / "store.backup";
  std::filesystem::copy(query_cli<proto::BackupReply>({"backup"}).path(), backup_path);
  ASSERT_OK(get_cluster().restart_node("s4"));
  ASSERT_OK(lab->wait_until_recovered());
  ASSERT_EQ(run_cli({"move", "acme", "--to", "s4", "--backups", "s5,s3"}).exit_code, 0);
  const uint64_t epoch = read_vswitch().epoch();

  kill_controllers();
  for (const std::string& name : kControllers) {
    ASSERT_OK(get_cluster().restart_node(name, true, {"--store-restore", backup_path}));
  }
  ASSERT_OK(lab->wait_until_recovered());
  EXPECT_EQ(lab->get_api().list_operations()->operations_size(), 0);
  ASSERT_OK(wait_for_primaries({"s4"}));
  EXPECT_EQ(read_vswitch().epoch(), epoch);
  ASSERT_OK(move_vswitch("s1"));
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(ControllerFaultTest, SliceThatARestoredBackupLacksIsAdoptedWithItsFlows) {
  ASSERT_OK(start_traffic());
  const proto::SliceView before = read_slice();
  // The lab creates its slices at once, so the earlier backup is made by removing their records.
  std::ifstream file(query_cli<proto::BackupReply>({"backup"}).path());
  auto backup = kv::decode_backup(std::string(std::istreambuf_iterator(file), {}));
  ASSERT_OK(backup);
  std::erase_if(backup->entries, [](const kv::Entry& entry) {
    return entry.value.find("acme") != std::string::npos;
  });
  const std::string backup_path = write_file("store.backup", kv::encode_backup(*backup));
  kill_controllers();
  for (const std::string& name : kControllers) {
    ASSERT_OK(get_cluster().restart_node(name, true, {"--store-restore", backup_path}));
  }
  const std::string spec_path = write_file("acme.yaml", format_json_message(before.spec()));
  const ProgramResult result = run_cli({"--retry-timeout", "60s", "apply", "-f", spec_path});
  ASSERT_EQ(result.exit_code, 0) << result.error;
  ASSERT_OK(lab->wait_until_recovered());
  EXPECT_EQ(read_vswitch().id(), before.vswitches(0).id());
  EXPECT_EQ(run_cli({"drain", "s1"}).exit_code, 0);
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(ControllerFaultTest, MinorityRefusesMovesWhileNewFlowsWork) {
  ASSERT_OK(start_traffic());
  get_cluster().pause_node("c2");
  get_cluster().pause_node("c3");
  const ProgramResult result =
      run_cli({"--endpoints", get_cluster().get_api_endpoints("c1").front(), "--retry-timeout", "0",
               "move", "acme", "--to", "s4"});
  EXPECT_EQ(result.exit_code, 5);
  EXPECT_THAT(result.error, HasSubstr("no quorum"));
  EXPECT_THAT(result.error, testing::Not(HasSubstr("force-rebuild")));
  ASSERT_OK(wait_for_traffic());
  get_cluster().resume_node("c2");
  get_cluster().resume_node("c3");
  ASSERT_OK(lab->wait_until_recovered());
  ASSERT_OK(wait_for_primaries({"s1"}));
  EXPECT_EQ(check_traffic(), 0);
}

TEST_F(ControllerFaultTest, PausedReplicasResumeWhileTheMajorityIsLost) {
  prevent_wrong_suspicions();
  ASSERT_OK(start_traffic());
  // One backup alone allows no recovery.
  get_cluster().pause_node("s2");
  get_cluster().pause_node("s1");
  ASSERT_OK(wait_for_vswitch([](const proto::VSwitchView& view) {
    return view.health() == proto::HEALTH_UNAVAILABLE &&
           view.detail().ends_with("; waiting for s1 on machine host1, s2 on machine host2");
  }));
  get_cluster().pause_node("c2");
  get_cluster().pause_node("c3");
  get_cluster().resume_node("s1");
  get_cluster().resume_node("s2");
  ASSERT_OK(wait_for_traffic());
  get_cluster().resume_node("c2");
  get_cluster().resume_node("c3");
  ASSERT_OK(lab->wait_until_recovered());
  ASSERT_OK(wait_for_primaries({"s1"}));
  ASSERT_OK(move_vswitch("s4"));
  EXPECT_EQ(check_traffic(), 0);
}

// One of the three controllers owns the vswitch, and one leads the store.
class ControllerKillTest : public FaultTest, public ::testing::WithParamInterface<std::string> {
 protected:
  ArmedUpdateGate gate;
};

TEST_P(ControllerKillTest, AMoveCommitsWhicheverPhaseItDiesIn) {
  ASSERT_OK(start_traffic(gate.route_updates_of({"s1", "s2", "s3"})));
  for (const auto& [state, target] : {std::pair{MoveView::STATE_ARMED, "s4"},
                                      {MoveView::STATE_QUEUED, "s5"},
                                      {MoveView::STATE_COPYING, "s1"},
                                      {MoveView::STATE_COMMITTED, "s4"}}) {
    SCOPED_TRACE(MoveView::State_Name(state));
    const auto id = start_move(target, state == MoveView::STATE_COPYING ? kSlowCopyBytesPerS : 0);
    ASSERT_OK(id);
    if (state != MoveView::STATE_QUEUED) {
      ASSERT_OK(wait_for_move_state(*id, state));
    }
    get_cluster().kill_node(GetParam());
    gate.release_updates();
    ASSERT_OK(wait_for_move_state(*id, MoveView::STATE_COMMITTED));
    ASSERT_OK(get_cluster().restart_node(GetParam()));
    ASSERT_OK(lab->wait_until_recovered());
    ASSERT_OK(wait_for_primaries({target}));
  }
  EXPECT_EQ(check_traffic(), 0);
}

INSTANTIATE_TEST_SUITE_P(Controllers, ControllerKillTest, ::testing::ValuesIn(kControllers));

}  // namespace
}  // namespace zinnia::lab::controller_fault_test
