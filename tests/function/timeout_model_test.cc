// Compares the lifetimes of entries with the rules of docs/functions.md, through changes of the
// timeout, splits and merges.
#include <fmt/format.h>

#include <set>

#include "function/forwarding_fixture.h"

namespace zinnia::timeout_model_test {
namespace {

constexpr int kFlowCount = 40;
// For rounding, and for the delay with which a shard records a change.
constexpr Duration kSlack = 1s;

// The bounds on the end of one entry.
struct ModelEntry {
  ModelEntry(Time clock, Duration timeout)
      : packet_time(clock),
        packet_timeout(timeout),
        max_timeout(timeout),
        earliest_end(clock + timeout),
        latest_start(clock) {}

  void change_timeout(Duration former, Duration current, Time clock) {
    if (current > former) {
      earliest_end = std::max(earliest_end, packet_time + current);
      max_timeout = std::max(max_timeout, current);
      raise_time = clock;
      latest_start = has_seen_reduction || is_transferred ? clock : latest_start;
    } else if (current < former) {
      has_seen_reduction = true;
      const Time own_end = packet_time + packet_timeout;
      if (is_transferred || own_end + (packet_timeout / 32) + kSlack > clock + current) {
        earliest_end = std::max(own_end, std::min(earliest_end, clock + current));
      }
    }
  }
  void transfer_entry() {
    is_transferred = true;
    latest_start = std::max(latest_start, raise_time);
  }
  Time get_latest_end() const { return latest_start + max_timeout + (max_timeout / 32) + kSlack; }

  Time packet_time;
  Duration packet_timeout;
  Duration max_timeout;
  Time earliest_end;
  Time latest_start;
  Time raise_time{};
  bool has_seen_reduction = false;
  bool is_transferred = false;
};

class TimeoutModel {
 public:
  TimeoutModel(std::string function, uint32_t shard_count)
      : function_(std::move(function)),
        vswitch_{.shard_count = shard_count, .has_transfers = false} {}

  // Only the shard `first_shard` records the change at once, and the others after `delay`.
  void set_timeout(int timeout_s, uint32_t first_shard = 0, Duration delay = {}) {
    ASSERT_EQ(vswitch_.configure(fmt::format("version: {} functions {{id: 1 {}}}", ++version_,
                                             fmt::format(fmt::runtime(function_), timeout_s))),
              absl::OkStatus());
    for (auto& [index, entry] : entries_) {
      const bool may_end_before_change = entry.earliest_end <= vswitch_.clock + delay;
      entry.change_timeout(timeout_, timeout_s * 1s, vswitch_.clock);
      if (may_end_before_change) {
        entry.earliest_end = {};
      }
    }
    timeout_ = timeout_s * 1s;
    vswitch_.pipeline.get_shard(first_shard)
        .run_timers(vswitch_.clock + PipelineGroup::get_clock_offset(first_shard));
    vswitch_.clock += delay;
    advance_clock(0s);
  }

  void send_request(int index) {
    const FrameSpec request{.source = fmt::format("10.0.0.{}", index + 1),
                            .source_port = static_cast<uint16_t>(index + 1)};
    ASSERT_EQ(process_frame(vswitch_, kInside, build_frame(request)).size(), 1);
    entries_.insert_or_assign(index, ModelEntry(vswitch_.clock, timeout_));
  }

  void transfer_buckets(uint32_t source, uint32_t target, const BucketSet& buckets) {
    vswitch_.pipeline.run_timers(vswitch_.clock);
    vswitch_.pipeline.start_transfer(source, target, buckets);
    vswitch_.pipeline.finish_transfer();
    for (auto& [index, entry] : entries_) {
      entry.transfer_entry();
    }
    advance_clock(0s);
  }

  void advance_clock(Duration duration) {
    vswitch_.advance_clock(duration);
    const std::set<int> listed = list_flows();
    for (const int index : listed) {
      ASSERT_TRUE(entries_.contains(index)) << "flow " << index << " has returned";
      EXPECT_LE(vswitch_.clock, entries_.at(index).get_latest_end()) << "flow " << index;
    }
    std::erase_if(entries_, [&](const auto& pair) {
      const auto& [index, entry] = pair;
      const bool has_ended = !listed.contains(index);
      EXPECT_TRUE(!has_ended || vswitch_.clock >= entry.earliest_end) << "flow " << index;
      last_listed_times_[index] = vswitch_.clock;
      return has_ended;
    });
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    vswitch_.pipeline.read_statistics(statistics);
    EXPECT_LE(statistics[0].flow_count(),
              std::ranges::count_if(last_listed_times_, [&](const auto& pair) {
                return pair.second + 2s > vswitch_.clock;
              }));
  }

  std::set<int> list_flows() const {
    std::set<int> indexes;
    for (const proto::Flow& flow : vswitch_.read_flows()) {
      indexes.insert(static_cast<int>(flow.source_port()) - 1);
    }
    return indexes;
  }

 private:
  std::string function_;
  TestVSwitch vswitch_;
  uint64_t version_ = 0;
  Duration timeout_{};
  std::map<int, ModelEntry> entries_;
  std::map<int, Time> last_listed_times_;
};

// The parameter is a function whose timeout for the default FrameSpec is the text's argument.
class TimeoutModelTest : public testing::TestWithParam<std::string> {
 protected:
  static void send_requests(TimeoutModel& model) {
    for (int index = 0; index < kFlowCount; ++index) {
      model.send_request(index);
    }
  }

  static void run_random_steps(uint32_t seed, uint32_t shard_count) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937 random(seed);
    TimeoutModel model(GetParam(), shard_count);
    model.set_timeout(10);
    for (int step = 0; step < 200 && !HasFailure(); ++step) {
      const uint32_t shard = random() % shard_count;
      const uint32_t other_shard = random() % shard_count;
      const uint32_t action = random() % 10;
      if (action < 2) {
        constexpr std::array kTimeouts = {2, 3, 5, 10, 11, 20, 30, 60};
        model.set_timeout(kTimeouts[random() % kTimeouts.size()], shard,
                          shard_count > 1 && random() % 2 == 0 ? 150ms : 0ms);
      } else if (action < 5) {
        model.send_request(static_cast<int>(random() % kFlowCount));
      } else if (action < 7 && shard != other_shard) {
        const bool is_merge = random() % 2 == 0;
        BucketSet buckets;
        for (Bucket bucket = 1; bucket < kMaxBucketCount; ++bucket) {
          buckets[bucket] = is_merge || random() % 2 == 0;
        }
        model.transfer_buckets(shard, other_shard, buckets);
      } else {
        model.advance_clock(random() % (seed % 2 == 0 ? 1000 : 5000) * 1ms);
      }
    }
    for (int second = 0; second < 70 && !HasFailure(); ++second) {
      model.advance_clock(1s);
    }
  }
};

// FN-852
TEST_P(TimeoutModelTest, AnIdleEntryKeepsARevertedRaise) {
  TimeoutModel model(GetParam(), 1);
  model.set_timeout(3);
  send_requests(model);
  model.set_timeout(600);
  model.advance_clock(7s);
  model.set_timeout(3);
  model.send_request(0);
  model.advance_clock(20s);
  model.advance_clock(570s);
  EXPECT_EQ(model.list_flows().size(), kFlowCount - 1);
  model.advance_clock(5s);
  model.advance_clock(2s);
}

// FN-851
TEST_P(TimeoutModelTest, ASplitDoesNotChangeWhichEntriesKeepARevertedRaise) {
  TimeoutModel model(GetParam(), 2);
  model.set_timeout(5);
  model.transfer_buckets(1, 0, ~BucketSet());
  send_requests(model);
  model.set_timeout(600);
  model.advance_clock(7s);
  model.transfer_buckets(0, 1, BucketSet(0xaaaaaaaaaaaaaaaa));
  model.set_timeout(5);
  model.advance_clock(12s);
  EXPECT_EQ(model.list_flows().size(), kFlowCount);
}

// FN-850
TEST_P(TimeoutModelTest, AMergeIntoAShardWithALaterRaiseShortensNoEntry) {
  TimeoutModel model(GetParam(), 2);
  model.set_timeout(600);
  send_requests(model);
  model.set_timeout(3);
  model.advance_clock(1s);
  model.set_timeout(600, 1, 150ms);
  model.transfer_buckets(1, 0, ~BucketSet());
  model.set_timeout(3);
  model.advance_clock(590s);
  EXPECT_EQ(model.list_flows().size(), kFlowCount);
}

TEST_P(TimeoutModelTest, NoEntryExpiresEarlyBeyondTheRecordedNumberOfRaises) {
  TimeoutModel model(GetParam(), 1);
  for (int index = 0; index < kFlowCount; ++index) {
    model.set_timeout(100 + (10 * index));
    model.send_request(index);
    model.advance_clock(1s);
  }
  model.advance_clock(449s);
  EXPECT_EQ(model.list_flows().size(), kFlowCount);
}

TEST_P(TimeoutModelTest, AWholeVSwitchFollowsTheModel) {
  for (uint32_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    run_random_steps(seed, 1);
  }
}

TEST_P(TimeoutModelTest, ShardsFollowTheModel) {
  for (uint32_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    run_random_steps(seed, 3);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Functions, TimeoutModelTest,
    testing::Values("meter {{idle_timeout_s: {}}}",
                    "firewall {{rules {{action: ACTION_ALLOW}} timeouts {{udp_s: {}}}}}",
                    "nat {{pool: '203.0.113.0/28' timeouts {{udp_s: {}}}}}",
                    "load_balancer {{backend_port: 'outside' timeouts {{udp_s: {}}} services {{"
                    "protocol: 'udp' address: '192.0.2.1' port: 80 backends {{address: "
                    "'192.0.2.2'}}}}}}"),
    [](const auto& test) { return test.param.substr(0, test.param.find(' ')); });

}  // namespace
}  // namespace zinnia::timeout_model_test
