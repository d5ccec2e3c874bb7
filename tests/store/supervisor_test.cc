#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "store/backup.h"
#include "store/etcd_json.h"
#include "store/test_cluster.h"

namespace zinnia::kv::supervisor_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SupervisorTest : public ClusterTest {
 protected:
  uint64_t get_identity(size_t index) {
    return get_member_id(call_etcd(index, kStatusPath, Json::object()));
  }

  // Waits until all members vote, and expects test/a = 1 on each.
  void expect_recovery(Generation generation) {
    wait_for_voters(list_indexes());
    for (const size_t index : list_indexes()) {
      const Snapshot snapshot = read_snapshot(index);
      EXPECT_EQ(get_contents(snapshot), (Contents{{"test/a", "1"}}));
      EXPECT_EQ(snapshot.generation, generation);
      EXPECT_EQ(decode_members(call_etcd(index, kMemberListPath, Json::object())).size(),
                members.size());
    }
  }

  // The emptied disks may have held any number of later generations.
  void expect_recovery_in_unused_generation() {
    wait_for_voters(list_indexes());
    const Generation generation = read_snapshot(0).generation;
    EXPECT_GT(generation, 1'000'000'000);
    expect_recovery(generation);
  }

  std::string get_start_error(const SupervisorOptions& options) {
    return std::string(start_supervisor(options).status().message());
  }
};

class ClusterSizeTest : public SupervisorTest, public testing::WithParamInterface<size_t> {};

TEST_P(ClusterSizeTest, FirstBootInReverseOrderThenColdStarts) {
  configure_members(GetParam());
  for (size_t index = GetParam() - 1; index > 0; --index) {
    start_members({index});
    wait_for_description(index, "creating the store needs every replica");
  }
  start_members({0});
  write_value(0, "test/a", "1");
  expect_recovery(0);
  for (Generation generation = 1; generation <= 2; ++generation) {
    crash_members(list_indexes());
    start_members(list_indexes());
    expect_recovery(generation);
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, ClusterSizeTest, testing::Values(1, 3, 5));

TEST_F(SupervisorTest, RejoinsUnderNewIdentityWithCurrentOldAndEmptyDisk) {
  start_cluster(3);
  signal_etcd(1, SIGSTOP);
  save_disk(1);
  signal_etcd(1, SIGCONT);
  write_value(0, "test/a", "1");
  for (const size_t index : list_indexes()) {
    const uint64_t old_identity = get_identity(index);
    crash_members({index});
    if (index == 1) {
      restore_disk(index);
    } else if (index == 2) {
      erase_disk(index);
    }
    start_members({index});
    expect_recovery(0);
    EXPECT_NE(get_identity(index), old_identity);
  }
}

TEST_F(SupervisorTest, ReplacesAnEtcdThatExits) {
  start_cluster(3);
  write_value(0, "test/a", "1");
  const uint64_t old_identity = get_identity(2);
  signal_etcd(2, SIGKILL);
  wait_until("a new identity", [&] { return get_identity(2) != old_identity; });
  expect_recovery(0);
}

TEST_F(SupervisorTest, EtcdDiesWithItsParent) {
  configure_members(1, /*is_external=*/true);
  std::jthread([this] {
    start_plain_members({0});
    wait_for_quorum(0);
  }).join();
  wait_until("etcd to die", [&] { return !members[0].plain_etcd->is_running(); });
  EXPECT_FALSE(check_quorum(0).ok());
}

TEST_F(SupervisorTest, EmptyMemberGivesNoQuorumToARunningMemberThatIsBehind) {
  start_cluster(3);
  signal_etcd(2, SIGSTOP);
  write_value(0, "test/a", "1");
  crash_members({0, 1});
  erase_disk(1);
  signal_etcd(2, SIGCONT);
  start_members({1});
  wait_for_description(1, "waiting for c2 to reach a quorum");
  wait_for_description(2, "no quorum: waiting for c0");
  EXPECT_FALSE(check_quorum(2).ok());
  start_members({0});
  expect_recovery(1);
}

TEST_F(SupervisorTest, TwoOfThreeRestartingEmptyRebuildFromTheSurvivor) {
  start_cluster(3);
  write_value(2, "test/a", "1");
  crash_members({0, 1});
  erase_disk(0);
  erase_disk(1);
  start_members({0, 1});
  expect_recovery_in_unused_generation();
}

TEST_F(SupervisorTest, TwoOfFiveRestartingRejoinWithoutRebuild) {
  start_cluster(5);
  write_value(2, "test/a", "1");
  crash_members({0, 1});
  erase_disk(0);
  start_members({0, 1});
  expect_recovery(0);
}

TEST_F(SupervisorTest, RemovesTheLearnerOfAStoppedMember) {
  start_cluster(5);
  write_value(2, "test/a", "1");
  const uint64_t identity = get_identity(4);
  crash_members({3, 4});
  call_etcd(0, "/v3/cluster/member/remove", {{"ID", std::to_string(identity)}});
  call_etcd(0, "/v3/cluster/member/add",
            {{"peerURLs", Json::array({format_url(members[4].options.cluster[4].peer_address)})},
             {"isLearner", true}});
  start_members({3});
  wait_for_voters({3});
  start_members({4});
  expect_recovery(0);
}

TEST_F(SupervisorTest, EmptyMajorityWaitsForTheMemberWithData) {
  start_cluster(3);
  write_value(2, "test/a", "1");
  crash_members(list_indexes());
  erase_disk(0);
  erase_disk(1);
  start_members({0, 1});
  wait_for_description(0, "waiting for c2:");
  EXPECT_THAT(members[0].supervisor->get_status().unreachable_names, ElementsAre("c2"));
  EXPECT_FALSE(check_quorum(0).ok());
  start_members({2});
  expect_recovery_in_unused_generation();
}

TEST_F(SupervisorTest, LongerLogOfAnOlderGenerationLoses) {
  start_cluster(3);
  for (int count = 0; count < 50; ++count) {
    write_value(0, "test/a", "stale");
  }
  crash_members(list_indexes());
  save_disk(0);
  start_members(list_indexes());
  wait_for_voters(list_indexes());
  write_value(1, "test/a", "1");
  crash_members(list_indexes());
  restore_disk(0);
  start_members(list_indexes());
  expect_recovery(2);
}

TEST_F(SupervisorTest, ForceTokenRebuildsOnceWithoutMissingMembers) {
  start_cluster(3);
  write_value(0, "test/a", "1");
  crash_members({1, 2});
  const std::string flag = "--store-force-rebuild ";
  const std::string advice = wait_for_description(0, flag);
  members[0].options.force_rebuild_token =
      std::to_string(std::stoull(advice.substr(advice.find(flag) + flag.size())));
  crash_members({0});
  start_members({0});
  wait_for_voters({0});
  const Generation generation = read_snapshot(0).generation;
  EXPECT_GT(generation, 1);
  start_members({1, 2});
  expect_recovery(generation);

  crash_members(list_indexes());
  start_members({0});
  EXPECT_THAT(wait_for_description(0, "waiting for c1, c2"),
              testing::Not(HasSubstr(members[0].options.force_rebuild_token)));
}

TEST_F(SupervisorTest, RestoresABackupOnlyOntoEmptyDisks) {
  start_cluster(3);
  write_value(0, "test/a", "1");
  const auto backup_file = directory / "backup.json";
  std::ofstream(backup_file) << encode_backup(read_snapshot(1, ""));
  write_value(0, "test/b", "after the backup");
  crash_members(list_indexes());

  members[1].options.restore_file = backup_file;
  members[2].options.restore_file = backup_file;
  EXPECT_THAT(get_start_error(members[1].options), HasSubstr("needs an empty data directory"));
  erase_disk(1);
  erase_disk(2);
  start_members(list_indexes());
  wait_for_description(1, "the data directory of c0 is not empty");
  crash_members({0});
  erase_disk(0);
  start_members({0});
  const Generation generation = read_snapshot(0).generation;
  EXPECT_GT(generation, 1);
  expect_recovery(generation);
}

TEST_F(SupervisorTest, ReplacesARunningVoterWithACorruptedDatabase) {
  configure_members(3);
  members[0].options.comparison_interval = 0s;
  start_members(list_indexes());
  wait_for_voters(list_indexes());
  std::filesystem::path database;
  std::string contents;
  const std::string value = "10.0.1.0/24";
  write_value(0, "test/a", value);
  wait_until("verified members, and the commit of the database", [&] {
    bool is_verified = true;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      is_verified &= entry.path().filename() != "unverified";
      if (entry.path().filename() == "db" &&
          entry.path().string().starts_with(members[0].options.data_directory.string())) {
        database = entry.path();
      }
    }
    contents = (std::ostringstream() << std::ifstream(database).rdbuf()).str();
    return is_verified && contents.find(value) != std::string::npos;
  });
  const uint64_t old_identity = get_identity(0);
  for (size_t offset = contents.find(value); offset != std::string::npos;
       offset = contents.find(value, offset + 1)) {
    std::fstream(database).seekp(static_cast<std::streamoff>(offset)) << "10.0.3.0/24";
  }
  // etcd serves its latest writes from memory until the next one.
  wait_until("a new identity", [&] {
    write_value(1, "other", "");
    return get_identity(0) != old_identity;
  });
  EXPECT_EQ(read_contents(0), (Contents{{"test/a", value}}));
}

TEST_F(SupervisorTest, DiscardsHistoryThatFillsTheQuota) {
  configure_members(3);
  for (Member& member : members) {
    member.options.quota_bytes = 8 << 20;
  }
  start_members(list_indexes());
  wait_for_voters(list_indexes());
  for (char filler = 'a'; filler <= 'l'; ++filler) {
    write_value(0, "test/a", std::string(1 << 20, filler));
  }
  write_value(0, "test/a", "1");
  expect_recovery(0);
}

TEST_F(SupervisorTest, ReportsCurrentKeysThatFillTheQuota) {
  configure_members(1);
  members[0].options.quota_bytes = (1 << 20) + (64 << 10);
  start_members({0});
  write_value(0, "test/a", std::string(1 << 20, 'a'));
  const Generation generation = read_snapshot(0).generation;
  // etcd updates the size that it compares with the quota only when it commits its database.
  wait_until("a refused write", [&] {
    const Write write{"other", std::string(1 << 16, 'b')};
    return absl::IsResourceExhausted(commit_transaction(0, {generation, {}, {write}}).error);
  });
  wait_until("a problem", [&] { return !members[0].supervisor->get_status().problems.empty(); });
  EXPECT_THAT(members[0].supervisor->get_status().problems,
              ElementsAre(HasSubstr("the current keys take")));
  EXPECT_THAT(get_member_status(0)->alarms, ElementsAre("NOSPACE"));
  EXPECT_EQ(commit_transaction(0, {generation, {}, {{"test/a", std::nullopt}}}).outcome,
            Outcome::kSuccess);
  write_value(0, "test/a", "1");
  expect_recovery(generation);
}

TEST_F(SupervisorTest, ReplacesAHungEtcd) {
  configure_members(3);
  members[2].options.hang_timeout = 4s;
  start_members(list_indexes());
  wait_for_voters(list_indexes());
  write_value(0, "test/a", "1");
  signal_etcd(2, SIGSTOP);
  wait_for_description(2, "no quorum");
  expect_recovery(0);
}

TEST_F(SupervisorTest, RefusesInvalidOptions) {
  start_cluster(1);
  SupervisorOptions options = members[0].options;
  EXPECT_THAT(get_start_error(options), HasSubstr("in use by another process"));
  options.data_directory = directory / "other";
  EXPECT_THAT(get_start_error(options), HasSubstr("cannot listen on 127.0.0.1:"));
  crash_members({0});
  options.restore_file = directory / "missing.json";
  EXPECT_THAT(get_start_error(options), HasSubstr("missing.json"));
  options.name = "c9";
  EXPECT_THAT(get_start_error(options), HasSubstr("no member named 'c9'"));
}

}  // namespace
}  // namespace zinnia::kv::supervisor_test
