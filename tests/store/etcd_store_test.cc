#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>

#include "store/blocking_calls.h"
#include "store/etcd_json.h"
#include "store/test_cluster.h"

namespace zinnia::kv::etcd_store_test {
namespace {

using testing::ElementsAre;

// A copy of the prefix "test/", maintained by a watch.
struct Mirror {
  explicit Mirror(Store& store) {
    watch = store.watch_prefix(
        "test/",
        {.on_reload =
             [this](const Snapshot& snapshot) {
               ++reload_count;
               generation = snapshot.generation;
               contents = get_contents(snapshot);
             },
         .on_changes = [this](const std::vector<Change>& changes) { apply_changes(changes); },
         .on_progress = [this](Revision progress) { revision = progress; }});
  }

  void apply_changes(const std::vector<Change>& changes) {
    for (const Change& change : changes) {
      EXPECT_GT(change.revision, revision);
      if (change.value) {
        contents[change.key] = *change.value;
      } else {
        contents.erase(change.key);
      }
    }
  }

  Contents contents;
  Generation generation = 0;
  Revision revision = 0;
  int reload_count = 0;
  std::unique_ptr<Subscription> watch;
};

class EtcdStoreTest : public ClusterTest {
 protected:
  void start_plain_member(bool is_external = true) {
    configure_members(1, is_external);
    start_plain_members({0});
    if (!is_external) {
      call_etcd(0, kTransactionPath, encode_generation_creation(0));
    }
    wait_for_quorum(0);
  }

  void restart_plain_member() {
    crash_members({0});
    start_plain_members({0});
    wait_for_quorum(0);
  }

  void wait_for_revision(const Mirror& mirror, Revision revision) {
    wait_until("the watch", [&] { return mirror.revision >= revision; });
  }
};

TEST_F(EtcdStoreTest, ComparesRevisionsAndGeneration) {
  start_plain_member();
  const std::string key("test/\0\xff\"", 8);
  const TransactionResult created = commit_transaction(0, {0, {{key, 0}}, {{key, ""}}});
  ASSERT_EQ(created.outcome, Outcome::kSuccess);
  EXPECT_EQ(read_snapshot(0).entries.at(0).revision, created.revision);
  EXPECT_EQ(commit_transaction(0, {0, {{key, 0}}, {{key, "2"}}}).outcome, Outcome::kConflict);
  EXPECT_EQ(commit_transaction(0, {1, {}, {{key, "2"}}}).outcome, Outcome::kConflict);
  EXPECT_EQ(read_contents(0), (Contents{{key, ""}}));
  EXPECT_EQ(
      commit_transaction(0, {0, {{key, created.revision}}, {{key, {}}, {"test/b", key}}}).outcome,
      Outcome::kSuccess);
  EXPECT_EQ(read_contents(0), (Contents{{"test/b", key}}));
}

TEST_F(EtcdStoreTest, AcceptsTheLimitsAndReadsSeveralPages) {
  start_plain_member();
  Transaction transaction;
  for (size_t index = 0; index < kMaxTransactionOperations; ++index) {
    const std::string key = fmt::format("test/{:04}", index);
    transaction.conditions.push_back({key, 0});
    transaction.writes.push_back(
        {key, std::string(kMaxTransactionBytes / kMaxTransactionOperations - 2 * key.size(), 'x')});
  }
  ASSERT_EQ(commit_transaction(0, transaction).outcome, Outcome::kSuccess);
  write_value(0, "test0", "outside the prefix");
  EXPECT_EQ(read_contents(0).size(), kMaxTransactionOperations);
  EXPECT_EQ(read_snapshot(0).entries.size(), kMaxTransactionOperations);

  transaction.writes.push_back({"test/extra", ""});
  EXPECT_EQ(commit_transaction(0, transaction).outcome, Outcome::kRejected);
  EXPECT_EQ(commit_transaction(0, {0, {}, {{"a", "1"}, {"a", "2"}}}).outcome, Outcome::kRejected);
}

TEST_F(EtcdStoreTest, OneOfManyConcurrentTransactionsWins) {
  start_plain_member();
  std::vector<Outcome> outcomes;
  for (int count = 0; count < 16; ++count) {
    members[0].store->commit_transaction(
        {0, {{"test/a", 0}}, {{"test/a", "1"}}},
        [&](const TransactionResult& result) { outcomes.push_back(result.outcome); });
  }
  wait_until("all results", [&] { return outcomes.size() == 16; });
  EXPECT_EQ(std::ranges::count(outcomes, Outcome::kSuccess), 1);
  EXPECT_EQ(std::ranges::count(outcomes, Outcome::kConflict), 15);
}

TEST_F(EtcdStoreTest, MinorityRefusesDecisionsButReportsStatus) {
  start_cluster(3);
  wait_until("one leader", [&] {
    const auto status = get_member_status(0);
    return status.ok() && !status->leader_name.empty() &&
           status->is_leader == (status->leader_name == "c0");
  });
  crash_members({1, 2});
  EXPECT_FALSE(check_quorum(0).ok());
  EXPECT_EQ(commit_transaction(0, {}).outcome, Outcome::kUnknown);
  EXPECT_EQ(commit_transaction(0, {0, {}, {{"test/a", "1"}}}).outcome, Outcome::kUnknown);
  EXPECT_EQ(commit_transaction(1, {0, {}, {{"test/a", "1"}}}).outcome, Outcome::kRejected);
  absl::StatusOr<MemberStatus> status;
  wait_until("no leader", [&] {
    status = get_member_status(0);
    return status.ok() && status->leader_name.empty();
  });
  EXPECT_EQ(status->member_name, "c0");
  EXPECT_THAT(status->voter_names, ElementsAre("c0", "c1", "c2"));
}

TEST_F(EtcdStoreTest, RetrySucceedsAfterSilentLossOfTheLeader) {
  start_cluster(3);
  const size_t leader_index = get_member_status(0)->is_leader ? 0 : 1;
  signal_etcd(leader_index, SIGSTOP);
  const auto start_time = std::chrono::steady_clock::now();
  wait_until("a commit", [&] {
    return commit_transaction(2, {0, {}, {{"test/a", "1"}}}).outcome == Outcome::kSuccess;
  });
  fmt::print("committed after {} ms\n", (std::chrono::steady_clock::now() - start_time) / 1ms);
  EXPECT_EQ(read_contents(1 - leader_index), (Contents{{"test/a", "1"}}));
}

TEST_F(EtcdStoreTest, WatchResumesWithoutReloadWhenItsMemberRejoins) {
  start_cluster(3);
  write_value(0, "test/a", "1");
  const Mirror mirror(*members[2].store);
  wait_for_revision(mirror, write_value(0, "other", "1"));
  crash_members({2});
  write_value(0, "test/b", "2");
  const TransactionResult deletion = commit_transaction(0, {0, {}, {{"test/a", {}}}});
  start_members({2});
  wait_for_revision(mirror, deletion.revision);
  EXPECT_EQ(mirror.contents, (Contents{{"test/b", "2"}}));
  EXPECT_EQ(mirror.reload_count, 1);
}

TEST_F(EtcdStoreTest, WatchReloadsAfterARebuildAndOldTransactionsConflict) {
  start_cluster(1);
  const Mirror mirror(*members[0].store);
  wait_for_revision(mirror, write_value(0, "test/a", "1"));
  crash_members({0});
  start_members({0});
  wait_until("a reload", [&] { return mirror.generation == 1; });
  EXPECT_EQ(commit_transaction(0, {0, {}, {{"test/a", "2"}}}).outcome, Outcome::kConflict);
  wait_for_revision(mirror, write_value(0, "test/b", "2"));
  EXPECT_EQ(mirror.contents, (Contents{{"test/a", "1"}, {"test/b", "2"}}));
}

// The watch has its own event loop, which runs only when the test lets it.
class DisconnectedWatchTest : public EtcdStoreTest {
 protected:
  void start_watch(bool is_external) {
    store_ = create_etcd_store(watch_context_, {{members[0].options.client_listen}, is_external});
    mirror_.emplace(*store_);
  }

  void expect_convergence(int expected_reload_count) {
    const Snapshot snapshot = read_snapshot(0);
    wait_until("the watch", [&] {
      watch_context_.poll();
      return mirror_->revision == snapshot.revision &&
             mirror_->reload_count >= expected_reload_count;
    });
    EXPECT_EQ(mirror_->contents, get_contents(snapshot));
  }

 private:
  boost::asio::io_context watch_context_;
  std::unique_ptr<Store> store_;
  std::optional<Mirror> mirror_;
};

TEST_F(DisconnectedWatchTest, SeesADeletionAtTheCompactedRevision) {
  start_plain_member(/*is_external=*/false);
  write_value(0, "test/a", "1");
  start_watch(/*is_external=*/false);
  expect_convergence(1);
  restart_plain_member();
  const auto result = commit_transaction(0, {0, {}, {{"test/a", {}}, {"test/b", "2"}}});
  call_etcd(0, "/v3/kv/compaction", {{"revision", result.revision}, {"physical", true}});
  expect_convergence(1);
}

TEST_F(DisconnectedWatchTest, ReloadsWhenAnExternalClusterRepeatsRevisions) {
  start_plain_member();
  write_value(0, "test/a", "1");
  start_watch(/*is_external=*/true);
  expect_convergence(1);
  crash_members({0});
  erase_disk(0);
  start_plain_members({0});
  write_value(0, "test/b", "2");
  write_value(0, "test/c", "3");
  expect_convergence(2);
}

TEST_F(EtcdStoreTest, ExternalClientLeavesDeadAndPausedEndpoints) {
  configure_members(3, /*is_external=*/true);
  start_plain_members(list_indexes());
  write_value(0, "test/a", "1");
  const auto store = create_etcd_store(
      io_context,
      {{reserve_address(), members[0].options.client_listen, members[1].options.client_listen},
       /*is_external=*/true});
  const Mirror mirror(*store);
  wait_for_revision(mirror, write_value(0, "test/a", "2"));
  signal_etcd(0, SIGSTOP);
  wait_for_revision(mirror, write_value(2, "test/a", "3"));
  EXPECT_EQ(mirror.contents, (Contents{{"test/a", "3"}}));
}

TEST_F(EtcdStoreTest, ListsLiveReplicasAlsoAfterARebuild) {
  start_cluster(1);
  Store& store = *members[0].store;
  Contents replicas;
  const auto first = store.announce_replica("c0", "address0", [&](std::vector<Entry> entries) {
    replicas = get_contents({.entries = std::move(entries)});
  });
  auto second = store.announce_replica("c1", "address1", [](const auto&) {});
  const Contents both = {{"c0", "address0"}, {"c1", "address1"}};
  wait_until("both replicas", [&] { return replicas == both; });
  crash_members({0});
  replicas.clear();
  start_members({0});
  wait_until("both replicas after the rebuild", [&] { return replicas == both; });
  second.reset();
  wait_until("one replica", [&] { return replicas == Contents{{"c0", "address0"}}; });
}

// Prints the latency from commit_transaction() to its callback, and to another member's watch.
TEST_F(EtcdStoreTest, ReportsTransactionLatency) {
  using Clock = std::chrono::steady_clock;
  start_cluster(3);
  for (const size_t index : list_indexes()) {
    const Mirror mirror(*members[(index + 1) % 3].store);
    wait_for_revision(mirror, write_value(index, "test/a", ""));
    std::vector<Duration> commit_latencies;
    std::vector<Duration> watch_latencies;
    for (int count = 0; count < 300; ++count) {
      const auto start_time = Clock::now();
      const auto result = commit_transaction(index, {0, {}, {{"test/a", std::string(500, 'x')}}});
      commit_latencies.push_back(Clock::now() - start_time);
      ASSERT_THAT(result.outcome, testing::AnyOf(Outcome::kSuccess, Outcome::kUnknown));
      while (mirror.revision < result.revision) {
        io_context.run_one();
      }
      watch_latencies.push_back(Clock::now() - start_time);
    }
    std::ranges::sort(commit_latencies);
    std::ranges::sort(watch_latencies);
    fmt::print("{}: commit p50 {} us, p99 {} us; watch p50 {} us, p99 {} us\n",
               get_member_status(index).value_or(MemberStatus{}).is_leader ? "leader" : "follower",
               commit_latencies[150] / 1us, commit_latencies[297] / 1us, watch_latencies[150] / 1us,
               watch_latencies[297] / 1us);
  }
}

}  // namespace
}  // namespace zinnia::kv::etcd_store_test
