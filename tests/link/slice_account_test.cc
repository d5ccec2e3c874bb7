#include "runtime/slice_account.h"

#include <gtest/gtest.h>

#include <deque>

#include "runtime/scheduler.h"

namespace zinnia::slice_account_test {
namespace {

constexpr uint64_t kQuantum = SliceAccount::kQuantum;

// A packet thread whose clock advances by the cost of each turn.
struct Thread {
  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end;) {
      now += 10us;
      scheduler.run_tasks(Priority::kForeground, now, 128);
    }
  }

  Scheduler scheduler;
  Time now = 1h;
};

// A task that is always ready, and costs `turn_cost` in each turn.
struct BusyTask {
  BusyTask(Thread& thread, SliceAccount& account, uint64_t turn_cost)
      : task(
            thread.scheduler, Priority::kForeground,
            [this, &thread, &account, turn_cost](Time now) {
              account.add_cost(0, turn_cost);
              thread.now += Duration(turn_cost);
              total_cost += static_cast<double>(turn_cost);
              return now;
            },
            &account) {
    task.wake();
  }

  double total_cost = 0;
  Task task;
};

struct TenantOptions {
  int64_t packets_per_s;
  uint64_t committed_packets_per_s = 0;
  Duration packet_time = 1us;
  uint32_t weight = 1;
};

// Packets arrive evenly. A turn takes up to 256 of them, and ends after 1 ms.
class Tenant {
 public:
  Tenant(Thread& thread, const TenantOptions& options)
      : thread_(thread),
        options_(options),
        arrival_time_(thread.now),
        task_(thread.scheduler, Priority::kForeground, std::bind_front(&Tenant::run_turn, this),
              &account) {
    account.set_committed_rate(1, options.committed_packets_per_s);
    account.set_weight(options.weight);
    task_.wake();
  }

  SliceAccount account;
  double packet_count = 0;
  Duration max_delay{};

 private:
  Time run_turn(Time now) {
    max_delay = std::max(max_delay, thread_.now - arrival_time_);
    int64_t count = 0;
    for (; arrival_time_ <= now && count < 256 && count * options_.packet_time < 1ms; ++count) {
      arrival_time_ += Duration(1s) / options_.packets_per_s;
    }
    account.add_cost(count, 0, count * options_.packet_time);
    thread_.now += count * options_.packet_time;
    packet_count += static_cast<double>(count);
    return arrival_time_;
  }

  Thread& thread_;
  TenantOptions options_;
  Time arrival_time_;
  Task task_;
};

std::deque<Tenant> create_tenants(Thread& thread, int count, const TenantOptions& options) {
  std::deque<Tenant> tenants;
  for (int index = 0; index < count; ++index) {
    tenants.emplace_back(thread, options);
  }
  return tenants;
}

TEST(SliceAccount, SlicesGetEqualSharesWhateverTheirTaskCountsAndTurnCosts) {
  Thread thread;
  std::array<SliceAccount, 3> accounts;
  std::deque<BusyTask> tasks;
  for (int index = 0; index < 10; ++index) {
    tasks.emplace_back(thread, accounts[0], 100'000);
  }
  const BusyTask slow_task(thread, accounts[1], 700'000);
  const BusyTask fast_task(thread, accounts[2], 30'000);
  thread.run_for(1s);
  const double share = slow_task.total_cost;
  EXPECT_GT(share, 2.5e8);
  EXPECT_NEAR(fast_task.total_cost, share, share / 100);
  for (const BusyTask& task : tasks) {
    EXPECT_NEAR(task.total_cost, share / 10, share / 1000);
  }
}

TEST(SliceAccount, SliceWithoutCompetitionIsNeverDeferred) {
  Thread thread;
  SliceAccount account;
  const BusyTask task(thread, account, 3 * kQuantum);
  for (int call = 0; call < 10; ++call) {
    thread.scheduler.run_tasks(Priority::kForeground, {});
  }
  EXPECT_EQ(task.total_cost, 30 * kQuantum);
}

TEST(SliceAccount, SchedulerForgetsADeferredTaskThatIsDestroyed) {
  Thread thread;
  SliceAccount account;
  const BusyTask first(thread, account, kQuantum);
  {
    const BusyTask second(thread, account, kQuantum);
    thread.scheduler.run_tasks(Priority::kForeground, {});
    EXPECT_EQ(second.total_cost, 0);
  }
  thread.scheduler.run_tasks(Priority::kForeground, {});
  EXPECT_EQ(first.total_cost, 2 * kQuantum);
}

TEST(SliceAccount, SchedulerForgetsACommittedTaskThatIsDestroyed) {
  Thread thread;
  create_tenants(thread, 1, {.packets_per_s = 1000, .committed_packets_per_s = 1000});
  thread.run_for(1ms);
  EXPECT_EQ(thread.scheduler.get_next_deadline(thread.now), kNever);
}

TEST(SliceAccount, BacklogsShareTheThreadByWeight) {
  Thread thread;
  const Tenant light(thread, {.packets_per_s = 10'000'000});
  const Tenant medium(thread, {.packets_per_s = 10'000'000, .packet_time = 200ns, .weight = 3});
  const Tenant heavy(thread, {.packets_per_s = 10'000'000, .weight = 100});
  thread.run_for(5s);
  EXPECT_NEAR(medium.packet_count / 5 / light.packet_count, 3, 0.1);
  EXPECT_NEAR(heavy.packet_count / light.packet_count, 100, 3);
}

TEST(SliceAccount, LightSliceWaitsForOneTurnOfAHeavierBacklog) {
  Thread thread;
  const Tenant heavy(thread, {.packets_per_s = 10'000'000, .weight = 100});
  const Tenant light(thread, {.packets_per_s = 1000});
  thread.run_for(1s);
  EXPECT_LT(light.max_delay, 600us);
}

TEST(SliceAccount, CommittedSliceWaitsForOnePollAmongFloodsOfSlowPackets) {
  Thread thread;
  const std::deque floods =
      create_tenants(thread, 50, {.packets_per_s = 100'000, .packet_time = 10us});
  const Tenant committed(thread, {.packets_per_s = 100'000, .committed_packets_per_s = 100'000});
  const Tenant uncommitted(thread, {.packets_per_s = 100'000});
  thread.run_for(2s);
  EXPECT_LT(committed.max_delay, 1500us);
  EXPECT_GT(uncommitted.max_delay, 1s);
}

TEST(SliceAccount, ExcessAboveACommitmentGetsAWeightedShare) {
  Thread thread;
  const std::deque others = create_tenants(thread, 4, {.packets_per_s = 1'000'000});
  const Tenant committed(thread, {.packets_per_s = 1'000'000, .committed_packets_per_s = 200'000});
  thread.run_for(10s);
  const double share = others[0].packet_count;
  EXPECT_NEAR(committed.packet_count - 10 * 200'000 * 9.0 / 8, share, share / 10);
}

TEST(SliceAccount, SlowPacketsWithinACommittedRateTakeOnlyItsTime) {
  Thread thread;
  const std::deque others = create_tenants(thread, 20, {.packets_per_s = 1'000'000});
  const Tenant slow(
      thread, {.packets_per_s = 10'000, .committed_packets_per_s = 10'000, .packet_time = 100us});
  thread.run_for(10s);
  // Its tokens pay for 4.6% of the thread, and its share of the remainder is 4.5%.
  EXPECT_LT(slow.packet_count * 100us, 1s);
}

TEST(SliceAccount, OvercommittedThreadStillRunsOtherSlices) {
  Thread thread;
  const std::deque committed =
      create_tenants(thread, 5, {.packets_per_s = 1'000'000, .committed_packets_per_s = 1'000'000});
  const Tenant other(thread, {.packets_per_s = 10'000});
  thread.run_for(1s);
  EXPECT_LT(other.max_delay, 1500us);
}

TEST(SliceAccount, PriorityEndsWithTheCommitment) {
  Thread thread;
  const std::deque others = create_tenants(thread, 20, {.packets_per_s = 1'000'000});
  Tenant tenant(thread, {.packets_per_s = 10'000, .committed_packets_per_s = 10'000});
  thread.run_for(100ms);
  EXPECT_LT(tenant.max_delay, 1ms);
  tenant.account.set_committed_rate(1, 0);
  thread.run_for(100ms);
  EXPECT_GT(tenant.max_delay, 4ms);
}

}  // namespace
}  // namespace zinnia::slice_account_test
