#include <gtest/gtest.h>

#include "failover/replica.h"
#include "node/test_fabric.h"
#include "state/raw_table.h"

namespace zinnia::overload_test {
namespace {

constexpr size_t kPrimary = 1;
constexpr size_t kBackup = 2;

// The vswitch is offered 20,000 new flows/s. Its functions take virtual time for each entry that
// they insert or delete.
class OverloadTest : public testing::Test {
 protected:
  OverloadTest() {
    fabric.set_config("functions {id: 3 meter {idle_timeout_s: 1}}");
    fabric.set_contracted_rate(10'000'000'000);
    fabric.packet_size = 64;
    fabric.packets_per_interval = 20;
    fabric.packet_interval = 1ms;
    fabric.measure_call = [this](size_t node) {
      const StateStore& store = fabric.get_replica(node).get_log().get_state().get_store();
      const auto deletion_count =
          static_cast<int64_t>(store.find_next_table({3, 0})->get_erase_count());
      const int64_t insertion_count =
          static_cast<int64_t>(store.get_entry_count()) + deletion_count;
      return (insertion_count - std::exchange(insertion_counts_[node], insertion_count)) *
                 (node == kPrimary ? insertion_time : 0us) +
             (deletion_count - std::exchange(deletion_counts_[node], deletion_count)) *
                 (node == kPrimary ? deletion_time : 0us);
    };
    fabric.run_for(500ms);
  }

  Term get_term() const { return fabric.get_replica(kBackup).get_log().get_view().term; }

  // Returns the most CPU time between two datagrams of the primary.
  Duration measure_longest_turn(Duration duration) {
    Duration total = fabric.guarded_time;
    Duration longest{};
    fabric.filter = [&](size_t from, size_t /*to*/, Bytes /*datagram*/) {
      if (from == kPrimary) {
        longest =
            std::max(longest, fabric.guarded_time - std::exchange(total, fabric.guarded_time));
      }
      return true;
    };
    fabric.run_for(duration);
    fabric.filter = nullptr;
    return longest;
  }

  void expect_complete_delivery() {
    fabric.packet_interval = kNever;
    EXPECT_TRUE(fabric.run_until([&] { return fabric.delivered.size() == fabric.sent_count; }));
    EXPECT_TRUE(std::ranges::is_sorted(fabric.delivered));
  }

  TestFabric fabric;
  Duration insertion_time{};
  Duration deletion_time{};

 private:
  std::array<int64_t, TestFabric::kNodeCount> insertion_counts_{};
  std::array<int64_t, TestFabric::kNodeCount> deletion_counts_{};
};

TEST_F(OverloadTest, TheSweepCountsTowardTheTimeOfATurn) {
  deletion_time = 8us;
  fabric.packets_per_interval = 200;
  // One batch inserts 256 entries, and its sweep takes two steps of at most 255.
  EXPECT_LE(measure_longest_turn(2500ms), 1ms + 4 * 255 * deletion_time);
  EXPECT_GT(fabric.sent_count - fabric.delivered.size(), 10'000) << "the primary is not saturated";
  EXPECT_EQ(get_term(), 1);
  expect_complete_delivery();
}

TEST_F(OverloadTest, ASweepThatStartsUnderABacklogCausesNoElection) {
  deletion_time = 8us;
  fabric.packets_per_interval = 4000;
  fabric.packet_interval = 20ms;
  fabric.run_for(2500ms);
  EXPECT_EQ(get_term(), 1);
  expect_complete_delivery();
}

TEST_F(OverloadTest, APrimaryWhoseBatchesSuddenlyTakeMostOfTheTimeoutKeepsItsRole) {
  insertion_time = 35us;
  fabric.packets_per_interval = 4000;
  fabric.packet_interval = 100ms;
  EXPECT_GT(measure_longest_turn(300ms), 8ms);
  EXPECT_EQ(get_term(), 1);
  expect_complete_delivery();
}

TEST_F(OverloadTest, ASaturatedPrimaryThatPausesIsReplaced) {
  insertion_time = 8us;
  fabric.packets_per_interval = 200;
  fabric.run_for(200ms);
  fabric.is_paused[kPrimary] = true;
  EXPECT_TRUE(fabric.run_until([&] { return get_term() > 1; }, 20ms));
  expect_complete_delivery();
}

TEST_F(OverloadTest, ASaturatedPrimaryThatLosesDatagramsIsReplaced) {
  insertion_time = 8us;
  fabric.packets_per_interval = 200;
  fabric.run_for(200ms);
  std::mt19937 random(1);
  fabric.filter = [&](size_t from, size_t to, Bytes /*datagram*/) {
    return (from != kPrimary && to != kPrimary) || random() % 2 == 0;
  };
  EXPECT_TRUE(fabric.run_until([&] { return get_term() > 1; }, 1s));
  expect_complete_delivery();
}

}  // namespace
}  // namespace zinnia::overload_test
