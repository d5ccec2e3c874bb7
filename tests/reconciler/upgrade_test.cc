// fixtures/format-1.backup was written by `zinnia backup` of the last release with record format 1.
// Each slice is named after the state that its vswitch was in.

#include <fstream>

#include "paths/paths.h"
#include "reconciler/fake_cluster.h"
#include "reconciler/state/record_format.h"
#include "reconciler/timeouts.h"
#include "store/backup.h"

namespace zinnia::testing::upgrade_test {
namespace {

using ::testing::HasSubstr;

constexpr uint32_t kRestoredGeneration = 1'800'000'000;
constexpr std::array kSliceNames{"stable", "recovered", "copying",
                                 "armed",  "sealed",    "sealed-move"};

// The parameter is the store's generation: as it was, after a rebuild, and after a restore.
class UpgradeTest : public FakeCluster, public ::testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    std::ifstream file(get_source_path("tests/reconciler/fixtures/format-1.backup"));
    const auto snapshot = kv::decode_backup(std::string(std::istreambuf_iterator(file), {}));
    ASSERT_EQ(snapshot.status(), absl::OkStatus());
    switches.clear();
    store = {.generation = GetParam()};
    for (const kv::Entry& entry : snapshot->entries) {
      store.commit_transaction({.writes = {{entry.key, entry.value}}});
      proto::StoreRecord record;
      if (record.ParseFromString(entry.value) && record.has_switch_record()) {
        former_identities.push_back(record.switch_record().identity());
      }
    }
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
  }

  std::vector<proto::Hello> former_identities;
};

TEST_P(UpgradeTest, SwitchesOfTheFormerVersionAreRefusedAndKeepTheirVSwitches) {
  for (const proto::Hello& identity : former_identities) {
    start_switch(identity.name()).hello = identity;
  }
  start_switch("s3");
  run_for(12s);
  EXPECT_THAT(switches["s2"].refusal, HasSubstr("version 1; the controller requires 4"));
  EXPECT_TRUE(switches["s2"].placements.empty());
  EXPECT_THAT(get_core().get_cluster_status().DebugString(),
              HasSubstr("s2 is not connected; it last ran control protocol version 1"));
  for (const char* name : kSliceNames) {
    EXPECT_EQ(get_core().get_slice(name)->vswitches(0).state_lost_at_s(), 0) << name;
  }
}

TEST_P(UpgradeTest, EverySliceRunsAgainOnceTheSwitchesHaveRestarted) {
  run_for(reconciler::kReconnectTimeout);
  if (GetParam() == kRestoredGeneration) {
    // The gateways start on other machines than in the backup.
    ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  }
  for (const proto::Hello& identity : former_identities) {
    start_switch(identity.name());
    run_for(200ms);
  }
  run_for(5s);
  if (GetParam() == kRestoredGeneration) {
    for (const auto& [name, fake] : switches) {
      EXPECT_TRUE(fake.attachments.empty()) << name;
    }
    for (const char* name : kSliceNames) {
      ASSERT_EQ(send_request(ApplySliceRequest{get_core().get_slice(name)->spec()}).status,
                absl::OkStatus());
    }
    run_for(1s);
  }
  for (const char* name : kSliceNames) {
    const proto::SliceView slice = *get_core().get_slice(name);
    EXPECT_EQ(slice.health(), proto::HEALTH_PROTECTED) << slice.DebugString();
    const proto::VSwitchView& vswitch = slice.vswitches(0);
    EXPECT_NE(vswitch.state_lost_at_s(), 0);
    EXPECT_THAT(switches[vswitch.primary()].configs[vswitch.id()].DebugString(),
                HasSubstr("10.0.1.0/24"));
  }
  const proto::OperationList operations = get_core().list_operations();
  EXPECT_EQ(operations.operations_size(), 3);
  for (const proto::OperationView& operation : operations.operations()) {
    EXPECT_NE(operation.state(), proto::OperationView::STATE_RUNNING) << operation.DebugString();
  }
}

INSTANTIATE_TEST_SUITE_P(Generations, UpgradeTest, ::testing::Values(0, 1, kRestoredGeneration));

TEST(RecordFormatTest, RecoveredSetOfFormat1IsNotTakenForAnEmptyOne) {
  proto::StoreRecord record;
  record.set_format_version(1);
  record.mutable_vswitch()->mutable_placement()->set_origin(
      static_cast<proto::Placement::Origin>(2));
  const proto::StoreRecord converted =
      reconciler::parse_record(record.SerializeAsString()).value_or(record);
  EXPECT_EQ(converted.vswitch().placement().origin(), proto::Placement::ORIGIN_HANDOFF);
}

}  // namespace
}  // namespace zinnia::testing::upgrade_test
