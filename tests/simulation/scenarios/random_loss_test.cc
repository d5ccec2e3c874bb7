// Loss and jitter that no sender causes must not throttle a slice below its contracted rate.

#include <memory>

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::random_loss_test {
namespace {

void start_loss(Scenario& scenario, size_t host_index, Duration duration,
                PathDirection direction = PathDirection::kOutbound) {
  const Processes all = scenario.cluster.list_processes([](const Process&) { return true; });
  scenario.start_fault(create_path_fault(scenario.cluster, kLossBurst,
                                         scenario.list_hosts({host_index}), all, direction),
                       duration);
}

// The one-way delay to the output gateway in milliseconds, and the loss in percent.
class LossyPrimary : public ::testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(LossyPrimary, DropsNoPacket) {
  const auto [delay_ms, loss_percent] = GetParam();
  Scenario scenario(
      {.chain = {.bits_per_s = 100'000'000},
       .gateway_sites = {0, 1},
       .profile = {.wan_delay = delay_ms * 1ms, .burst_loss_probability = loss_percent / 100.0}});
  scenario.start_traffic(200us, 1400);
  scenario.run_for(500ms);
  start_loss(scenario, 0, 6s);
  scenario.run_for(6s);
  scenario.expect_no_loss(1500ms);
}

INSTANTIATE_TEST_SUITE_P(Paths, LossyPrimary,
                         ::testing::Values(std::tuple{20, 3}, std::tuple{20, 19},
                                           std::tuple{50, 5}));

// The primary and the output gateway stall together, as on one overloaded machine. That varies the
// RTT and reorders nothing. The parameter is the seed.
class LossWithHostStalls : public ::testing::TestWithParam<uint64_t> {
 protected:
  void run_loss(double loss_probability, Duration max_stall) {
    scenario.environment.profile.burst_loss_probability = loss_probability;
    scenario.start_traffic(200us, 1400);
    run_stalls(max_stall, 2s);
    start_loss(scenario, 0, 5s);
    run_stalls(max_stall, 5s);
    scenario.expect_no_violation();
  }

  void run_stalls(Duration max_stall, Duration duration) {
    for (const Time end = scenario.environment.get_time() + duration;
         scenario.environment.get_time() < end;) {
      const Duration stall = scenario.environment.random.draw_duration(max_stall);
      scenario.start_fault(create_pause(scenario.get_host(0)), stall);
      scenario.start_fault(create_pause(scenario.get_gateway(1)), stall);
      scenario.run_for(stall + 500us);
    }
  }

  Scenario scenario{{.seed = GetParam(),
                     .chain = {.bits_per_s = 100'000'000},
                     .gateway_sites = {0, 1},
                     .profile = {.wan_delay = 20ms, .jitter = 0us}}};
};

TEST_P(LossWithHostStalls, DropsNoPacket) {
  run_loss(0.1, 12ms);
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossWithHostStalls, ::testing::Range<uint64_t>(1, 7));

using LossWithLongHostStalls = LossWithHostStalls;

TEST_P(LossWithLongHostStalls, DropsNoPacket) {
  run_loss(0.15, 80ms);
  EXPECT_EQ(scenario.count_lost_packets(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossWithLongHostStalls, ::testing::Range<uint64_t>(1, 4));

enum class StalledSwitch { kSender, kReceiver };

uint64_t count_lost_packets_with_stalls(StalledSwitch stalled, uint64_t seed) {
  Scenario scenario(
      {.seed = seed,
       .chain = {.bits_per_s = 100'000'000},
       .gateway_sites = {0, 1},
       .profile = {.wan_delay = 20ms, .jitter = 0us, .burst_loss_probability = 0.15}});
  Process& process =
      stalled == StalledSwitch::kSender ? scenario.get_host(0) : scenario.get_gateway(1);
  scenario.start_traffic(200us, 1400);
  scenario.environment.schedule_action(2s, [&] { start_loss(scenario, 0, 5s); });
  for (const Time end = scenario.environment.get_time() + 7s;
       scenario.environment.get_time() < end;) {
    const Duration stall = scenario.environment.random.draw_duration(80ms);
    scenario.start_fault(create_pause(process), stall);
    scenario.run_for(stall + 500us);
  }
  scenario.expect_no_violation();
  return scenario.count_lost_packets();
}

// The parameter is the seed.
using LossWithStallsOfTheReceiver = ::testing::TestWithParam<uint64_t>;

TEST_P(LossWithStallsOfTheReceiver, DropsNoPacket) {
  EXPECT_EQ(count_lost_packets_with_stalls(StalledSwitch::kReceiver, GetParam()), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossWithStallsOfTheReceiver, ::testing::Values(2, 9, 58, 81));

// MOV-29
using LossWithStallsOfTheSender = ::testing::TestWithParam<uint64_t>;

TEST_P(LossWithStallsOfTheSender, DropsNoPacket) {
  EXPECT_EQ(count_lost_packets_with_stalls(StalledSwitch::kSender, GetParam()), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossWithStallsOfTheSender, ::testing::Range<uint64_t>(1, 21));

TEST(HeavyLoss, MovesThePrimaryInEachOfSeveralBursts) {
  Scenario scenario({.host_sites = {0, 0, 0}, .profile = {.burst_loss_probability = 0.7}});
  scenario.start_traffic(2ms);
  for (int burst_index = 0; burst_index < 5; ++burst_index) {
    ASSERT_TRUE(scenario.run_until(
        [&] { return scenario.get_vswitch_view().primary() == scenario.get_host(0).name; }, 10s));
    start_loss(scenario, 0, 1s);
    scenario.run_for(1s);
    ASSERT_NE(scenario.get_vswitch_view().primary(), scenario.get_host(0).name)
        << "burst " << burst_index;
  }
  scenario.expect_no_loss(500ms);
}

TEST(HeavyLoss, WithJitterMovesThePrimaryAfterPauses) {
  Scenario scenario({.host_sites = {0, 0, 0}, .profile = {.burst_loss_probability = 0.5}});
  const auto is_planned_primary = [&] {
    return scenario.get_vswitch_view().primary() == scenario.get_host(0).name;
  };
  scenario.start_traffic(2ms);
  for (int pause_index = 0; pause_index < 3; ++pause_index) {
    scenario.start_fault(create_pause(scenario.get_host(0)), 500ms);
    ASSERT_TRUE(scenario.run_until(std::not_fn(is_planned_primary), 2s));
    ASSERT_TRUE(scenario.run_until(is_planned_primary, 10s));
  }
  scenario.environment.profile.jitter = 8ms;
  start_loss(scenario, 0, 4s);
  EXPECT_TRUE(scenario.run_until(std::not_fn(is_planned_primary), 2s));
  scenario.expect_no_loss(2s);
}

ScenarioOptions create_remote_backup_options(double loss_probability) {
  return {.chain = {.backup_count = 1},
          .edit_spec = [](proto::SliceSpec& spec) { spec.set_site_diversity(true); },
          .host_sites = {0, 1, 1, 1},
          .profile = {.wan_delay = 20ms, .burst_loss_probability = loss_probability}};
}

TEST(HeavyLoss, ReplacesTheOnlyBackup) {
  Scenario scenario(create_remote_backup_options(0.6));
  scenario.start_traffic(1ms);
  scenario.run_for(2s);
  start_loss(scenario, 1, 12s, PathDirection::kInbound);
  scenario.run_for(12s);
  EXPECT_NE(scenario.get_vswitch_view().backups(0), scenario.get_host(1).name);
  scenario.expect_no_loss(10s);
}

// The log has about half the rate of the packets.
std::unique_ptr<Scenario> run_lossy_backup(double loss_probability, Duration interval,
                                           uint64_t seed) {
  ScenarioOptions options = create_remote_backup_options(loss_probability);
  options.seed = seed;
  options.chain.bits_per_s = 100'000'000;
  auto scenario = std::make_unique<Scenario>(options);
  scenario->start_traffic(interval, 1400);
  scenario->run_for(3s);
  start_loss(*scenario, 1, 8s, PathDirection::kInbound);
  scenario->run_for(8s);
  return scenario;
}

// The parameters are the packet interval in microseconds and the seed.
class LossyBackupOfABusySlice : public ::testing::TestWithParam<std::tuple<int, uint64_t>> {};

TEST_P(LossyBackupOfABusySlice, CostsNoPacket) {
  const auto [interval_us, seed] = GetParam();
  const std::unique_ptr<Scenario> scenario = run_lossy_backup(0.6, interval_us * 1us, seed);
  EXPECT_NE(scenario->get_vswitch_view().backups(0), scenario->get_host(1).name);
  scenario->expect_no_loss(10s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyBackupOfABusySlice,
                         ::testing::Values(std::tuple{200, 4}, std::tuple{200, 6},
                                           std::tuple{200, 9}, std::tuple{130, 1}));

// The parameter is the seed.
using VeryLossyBackupOfABusySlice = ::testing::TestWithParam<uint64_t>;

TEST_P(VeryLossyBackupOfABusySlice, CostsNoPacket) {
  const std::unique_ptr<Scenario> scenario = run_lossy_backup(0.8, 130us, GetParam());
  EXPECT_NE(scenario->get_vswitch_view().backups(0), scenario->get_host(1).name);
  scenario->expect_no_loss(10s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, VeryLossyBackupOfABusySlice, ::testing::Values(1, 2, 5));

TEST(HeavyLoss, Of90PercentAtTheOnlyBackupCostsNoPacket) {
  run_lossy_backup(0.9, 130us, 1)->expect_no_loss(10s);
}

// The parameter is the seed.
using TwoWayLossToTheOnlyBackup = ::testing::TestWithParam<uint64_t>;

TEST_P(TwoWayLossToTheOnlyBackup, ReplacesItWithoutAStall) {
  Scenario scenario({.seed = GetParam(),
                     .chain = {.backup_count = 1, .bits_per_s = 1'000'000'000},
                     .profile = {.burst_loss_probability = 0.7}});
  scenario.start_traffic(200us);
  scenario.run_for(2s);
  scenario.start_fault(create_path_fault(scenario.cluster, kLossBurst, scenario.list_hosts({0}),
                                         scenario.list_hosts({1}), PathDirection::kBoth),
                       10s);
  scenario.run_for(10s);
  EXPECT_NE(scenario.get_vswitch_view().backups(0), scenario.get_host(1).name);
  scenario.expect_no_loss(2s);
}

// The jitter keeps the smoothed round trip far above its minimum, as a queue would.
TEST_P(TwoWayLossToTheOnlyBackup, WithJitterReplacesItToo) {
  Scenario scenario({.seed = GetParam(),
                     .chain = {.backup_count = 1},
                     .profile = {.jitter = 4ms, .burst_loss_probability = 0.7}});
  scenario.start_traffic(300us, 1400);
  scenario.run_for(2s);
  scenario.start_fault(create_path_fault(scenario.cluster, kLossBurst, scenario.list_hosts({0}),
                                         scenario.list_hosts({1}), PathDirection::kBoth),
                       4s);
  scenario.run_for(4s);
  EXPECT_NE(scenario.get_vswitch_view().backups(0), scenario.get_host(1).name);
  scenario.expect_no_loss(2s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwoWayLossToTheOnlyBackup, ::testing::Values(1, 3, 6));

TEST(HeavyLoss, BetweenSitesReplacesTheBackupOnlyOnce) {
  Scenario scenario(create_remote_backup_options(0.45));
  scenario.start_traffic(1ms);
  scenario.run_for(2s);
  scenario.start_fault(
      create_path_fault(scenario.cluster, kLossBurst,
                        {&scenario.get_host(0), &scenario.get_gateway(0), &scenario.get_gateway(1)},
                        scenario.list_hosts({1, 2, 3}), PathDirection::kOutbound),
      15s);
  scenario.run_for(15s);
  EXPECT_LE(scenario.get_vswitch_view().epoch(), 2);
  scenario.expect_no_loss(10s);
}

// A longer route raises the RTT above its minimum, as a queue does.
TEST(LossOnALongerRoute, DropsNoPacket) {
  Scenario scenario({.chain = {.bits_per_s = 50'000'000},
                     .gateway_sites = {0, 1},
                     .profile = {.wan_delay = 10ms, .burst_loss_probability = 0.1}});
  scenario.start_traffic(1ms, 1200);
  scenario.run_for(1s);
  scenario.environment.profile.wan_delay += 4ms;
  start_loss(scenario, 0, 15s);
  scenario.run_for(15s);
  scenario.expect_no_loss(1500ms);
}

// The loss in percent, the jitter in milliseconds, and the packet interval in microseconds.
class LossAtALowRate : public ::testing::TestWithParam<std::tuple<int, int, int>> {};

TEST_P(LossAtALowRate, DropsNoPacket) {
  const auto [loss_percent, jitter_ms, interval_us] = GetParam();
  Scenario scenario(
      {.chain = {.bits_per_s = 50'000'000},
       .gateway_sites = {0, 1},
       .profile = {.wan_delay = 10ms, .burst_loss_probability = loss_percent / 100.0}});
  scenario.start_traffic(interval_us * 1us, 1200);
  scenario.run_for(1s);
  scenario.environment.profile.jitter = jitter_ms * 1ms;
  start_loss(scenario, 0, 15s);
  scenario.run_for(15s);
  scenario.expect_no_loss(1500ms);
}

INSTANTIATE_TEST_SUITE_P(Paths, LossAtALowRate,
                         ::testing::Values(std::tuple{10, 10, 1000}, std::tuple{18, 15, 1000},
                                           std::tuple{15, 0, 400}));

TEST(Jitter, DropsNoPacket) {
  Scenario scenario({.chain = {.bits_per_s = 100'000'000},
                     .gateway_sites = {0, 1},
                     .profile = {.wan_delay = 5ms}});
  scenario.start_traffic(200us, 1400);
  scenario.run_for(500ms);
  scenario.environment.profile.jitter = 10ms;
  scenario.run_for(6s);
  scenario.expect_no_loss(300ms);
}

}  // namespace
}  // namespace zinnia::simulation::random_loss_test
