#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <random>

#include "store/etcd_json.h"
#include "store/test_cluster.h"

namespace zinnia::kv::lost_write_test {
namespace {

namespace fs = std::filesystem;

enum class Disk { kCurrent, kOld, kEmpty };

// Member 2 is behind, members 0 and 1 acknowledge a write, member 0 goes down, and member 1
// restarts with the disk that the parameter names. Then member 0 returns.
class LostWriteTest : public ClusterTest, public testing::WithParamInterface<Disk> {
 protected:
  void acknowledge_write_and_crash() {
    write_value(1, "test/old", "1");
    read_snapshot(2);
    signal_etcd(1, SIGSTOP);
    save_disk(1);
    signal_etcd(1, SIGCONT);
    crash_members({2});
    write_value(0, "test/acknowledged", "1");
    crash_members({0, 1});
    if (GetParam() == Disk::kOld) {
      restore_disk(1);
    } else if (GetParam() == Disk::kEmpty) {
      erase_disk(1);
    }
  }
};

TEST_P(LostWriteTest, PlainEtcdLosesTheWriteUnlessTheDiskIsCurrent) {
  configure_members(3, /*is_external=*/true);
  start_plain_members(list_indexes());
  acknowledge_write_and_crash();
  start_plain_members({1});
  // An empty member refuses to start if it can ask a peer whether it has run before.
  wait_until("member 1 to create its log",
             [&] { return fs::exists(members[1].options.data_directory / "plain/member/wal"); });
  start_plain_members({2});
  write_value(2, "test/new", "1");
  start_plain_members({0});
  EXPECT_EQ(read_contents(2).contains("test/acknowledged"), GetParam() == Disk::kCurrent);
}

TEST_P(LostWriteTest, SupervisedEtcdKeepsTheWrite) {
  start_cluster(3);
  acknowledge_write_and_crash();
  start_members({1, 2});
  for (const size_t index : {1, 2}) {
    wait_for_description(index, "waiting for c0");
    EXPECT_FALSE(check_quorum(index).ok());
  }
  start_members({0});
  for (const size_t index : list_indexes()) {
    EXPECT_EQ(read_contents(index), (Contents{{"test/acknowledged", "1"}, {"test/old", "1"}}));
  }
}

std::string format_disk_name(const testing::TestParamInfo<Disk>& parameter) {
  return std::array{"Current", "Old", "Empty"}[parameter.index];
}

INSTANTIATE_TEST_SUITE_P(Disks, LostWriteTest,
                         testing::Values(Disk::kCurrent, Disk::kOld, Disk::kEmpty),
                         format_disk_name);

class RebuildTest : public ClusterTest {
 protected:
  void rebuild_from_member(size_t survivor_index) {
    crash_members(list_indexes());
    for (const size_t index : list_indexes()) {
      if (index != survivor_index) {
        erase_disk(index);
      }
    }
    start_members(list_indexes());
    wait_for_voters(list_indexes());
  }
};

// A follower's stored commit index lags, and --force-new-cluster discards the entries above it.
TEST_F(RebuildTest, KeepsAWriteThatOnlyAFollowerHolds) {
  start_cluster(3);
  crash_members({2});
  wait_for_quorum(0);
  const size_t leader_index = get_member_status(0)->is_leader ? 0 : 1;
  write_value(leader_index, "test/a", "1");
  rebuild_from_member(1 - leader_index);
  EXPECT_EQ(read_contents(2), (Contents{{"test/a", "1"}}));
}

TEST_F(RebuildTest, ReadsTheLogOfALearner) {
  start_cluster(1);
  write_value(0, "test/a", "1");
  const SupervisorOptions& options = members[0].options;
  const HostPort peer_address = reserve_address();
  const HostPort client_address = reserve_address();
  call_etcd(0, "/v3/cluster/member/add",
            {{"peerURLs", Json::array({format_url(peer_address)})}, {"isLearner", true}});
  auto learner = EtcdProcess::start_process(
      {"learner",
       directory / "learner",
       directory / "learner.log",
       client_address,
       peer_address,
       peer_address,
       {"--initial-cluster-state=existing",
        fmt::format("--initial-cluster=learner={},c0={}", format_url(peer_address),
                    format_url(options.cluster[0].peer_address))}});
  ASSERT_TRUE(learner.ok());
  EXPECT_TRUE(get_flag(call_etcd(client_address, kStatusPath, Json::object()), "isLearner"));
  learner->reset();
  crash_members({0});

  for (const auto& entry : fs::directory_iterator(options.data_directory / "store")) {
    if (entry.is_directory()) {
      fs::remove_all(entry.path() / "member");
      fs::copy(directory / "learner/member", entry.path() / "member", fs::copy_options::recursive);
    }
  }
  start_members({0});
  EXPECT_EQ(read_contents(0), (Contents{{"test/a", "1"}}));
}

TEST_F(RebuildTest, ReadsSnapshotsAndSeveralLogSegments) {
  start_cluster(3);
  crash_members({2});
  // More entries than --snapshot-count, so member 2 joins through a snapshot.
  Contents expected_contents;
  constexpr int kWriterCount = 64;
  int next_number = 0;
  int finished_count = 0;
  std::function<void(int)> write_number = [&](int number) {
    if (number >= 10500) {
      ++finished_count;
      return;
    }
    const std::string key = fmt::format("test/{}", number);
    expected_contents[key] = key;
    members[0].store->commit_transaction(
        {0, {}, {{key, key}}}, [&, number](const TransactionResult& result) {
          write_number(result.outcome == Outcome::kSuccess ? next_number++ : number);
        });
  };
  for (int writer = 0; writer < kWriterCount; ++writer) {
    write_number(next_number++);
  }
  wait_until("all writes", [&] { return finished_count == kWriterCount; });
  start_members({2});
  wait_for_voters(list_indexes());
  rebuild_from_member(2);
  EXPECT_TRUE(read_contents(0) == expected_contents);

  // More bytes than a segment of 64 MB.
  for (char filler = 'a'; filler < 'k'; ++filler) {
    expected_contents["test/large"] = std::string(7 << 20, filler);
    write_value(1, "test/large", expected_contents["test/large"]);
  }
  rebuild_from_member(1);
  EXPECT_TRUE(read_contents(0) == expected_contents);
}

// Restarts also interrupt joins and rebuilds. One disk is erased only while all members vote.
TEST_F(RebuildTest, RandomRestartsLoseNoAcknowledgedWrite) {
  start_cluster(3);
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  Contents acknowledged_contents;
  for (int round = 0; round < 8; ++round) {
    wait_for_voters(list_indexes());
    for (int restart = 0; restart < 3; ++restart) {
      const size_t index = random() % members.size();
      const std::string key = fmt::format("test/{}.{}", round, restart);
      if (restart == 0 || random() % 2 == 0) {
        write_value(index, key, "1");
        acknowledged_contents[key] = "1";
      }
      std::vector<size_t> indexes = list_indexes();
      std::ranges::shuffle(indexes, random);
      indexes.resize(1 + random() % members.size());
      crash_members(indexes);
      if (restart == 0) {
        erase_disk(indexes[0]);
      }
      start_members(indexes);
      io_context.run_for(1ms * (random() % 800));
    }
  }
  for (const size_t index : list_indexes()) {
    EXPECT_EQ(read_contents(index), acknowledged_contents);
  }
}

}  // namespace
}  // namespace zinnia::kv::lost_write_test
