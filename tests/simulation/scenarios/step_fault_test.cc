// A fault against each participant at each step of an election or a handoff. A first run records
// the times of the steps. Runs are deterministic, so a fault can also precede its step.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::step_fault_test {
namespace {

// Datagrams take 30 to 50 us, so these also hit the exchanges that lead to a reported step.
constexpr std::array<Duration, 3> kStepOffsets = {-100us, -50us, 0us};
constexpr Duration kMinFaultSpacing = 30us;
constexpr Duration kObservationPeriod = 150ms;

struct StepSweep {
  ScenarioOptions options;
  // Starts the election or the move.
  std::function<void(Scenario&)> start_protocol;
  // The hosts below this index take part.
  size_t participant_count = 3;
  std::function<void(Scenario&, SimulatedSwitch&)> start_fault;
  Duration max_delay = 5s;
};

void start_run(const StepSweep& sweep, Scenario& scenario) {
  scenario.start_traffic(200us, 700);
  scenario.run_for(10ms);
  sweep.start_protocol(scenario);
}

std::vector<Time> list_fault_times(const StepSweep& sweep) {
  Scenario scenario(sweep.options);
  start_run(sweep, scenario);
  const Time start = scenario.environment.get_time();
  scenario.run_for(kObservationPeriod);
  std::vector<Time> times;
  for (const Time step_time : scenario.get_step_times()) {
    for (const Duration offset : kStepOffsets) {
      if (step_time + offset >= (times.empty() ? start : times.back() + kMinFaultSpacing)) {
        times.push_back(step_time + offset);
      }
    }
  }
  return times;
}

void run_sweep(const StepSweep& sweep) {
  const std::vector<Time> fault_times = list_fault_times(sweep);
  ASSERT_FALSE(fault_times.empty());
  for (const Time time : fault_times) {
    for (size_t index = 0; index < sweep.participant_count && !::testing::Test::HasFailure();
         ++index) {
      SCOPED_TRACE(fmt::format("fault of host {} at {} us", index, time / 1us));
      Scenario scenario(sweep.options);
      start_run(sweep, scenario);
      scenario.run_for(time - scenario.environment.get_time());
      sweep.start_fault(scenario, scenario.get_host(index));
      scenario.run_for(10ms);
      scenario.start_traffic(20ms);
      scenario.run_for(1s);
      scenario.expect_no_loss(sweep.max_delay);
    }
  }
}

auto create_primary_pause(Duration duration) {
  return [duration](Scenario& scenario) {
    scenario.start_fault(create_pause(scenario.get_host(0)), duration);
  };
}

void move_to_new_set(Scenario& scenario) { scenario.request_move({3, 4, 5}); }

// The host stays away for longer than StepSweep::max_delay.
void crash_host(Scenario& scenario, SimulatedSwitch& host) {
  scenario.crash_processes({&host}, 6s);
}

void isolate_host(Scenario& scenario, SimulatedSwitch& host) {
  scenario.cut_paths({&host}, scenario.cluster.list_other_processes(host), 800ms);
}

// Includes the crash of the successor before its first commit.
TEST(ElectionStep, CrashAfterAPauseOfThePrimary) {
  run_sweep({.start_protocol = create_primary_pause(60ms),
             .start_fault = crash_host,
             .max_delay = 500ms});
}

// The primary resumes at the first step, so it may keep its role before it crashes.
TEST(ElectionStep, CrashAfterThePrimaryHasResumed) {
  const auto pause_until_suspected = [](Scenario& scenario) {
    scenario.get_host(0).pause_process();
    EXPECT_TRUE(scenario.run_until([&] { return !scenario.get_step_times().empty(); }, 1s));
    scenario.get_host(0).resume_process();
  };
  run_sweep(
      {.start_protocol = pause_until_suspected, .start_fault = crash_host, .max_delay = 500ms});
}

// A set of two cannot elect, so the primary stays paused until the recovery has begun.
TEST(ElectionStep, CrashDuringTheRecoveryOfASetOfTwo) {
  const auto pause_into_recovery = [](Scenario& scenario) {
    const int64_t revision = scenario.cluster.store.revision;
    scenario.start_traffic(2ms);
    scenario.get_host(0).pause_process();
    EXPECT_TRUE(
        scenario.run_until([&] { return scenario.cluster.store.revision != revision; }, 3s));
    create_primary_pause(30ms)(scenario);
    scenario.get_host(0).resume_process();
  };
  run_sweep({.options = {.chain = {.backup_count = 1}},
             .start_protocol = pause_into_recovery,
             .participant_count = 2,
             .start_fault = crash_host});
}

TEST(HandoffStep, Crash) {
  run_sweep({.start_protocol = move_to_new_set,
             .participant_count = 6,
             .start_fault = crash_host,
             .max_delay = 150ms});
}

TEST(HandoffStep, CrashWithoutControllers) {
  const auto crash_and_isolate = [](Scenario& scenario, SimulatedSwitch& host) {
    scenario.crash_processes({&host}, 1s);
    scenario.isolate_controllers(1s);
  };
  run_sweep({.start_protocol = move_to_new_set,
             .participant_count = 6,
             .start_fault = crash_and_isolate,
             .max_delay = 150ms});
}

// The source still reaches the new set, while its backups elect a successor in the old one.
TEST(HandoffStep, SourceLosesItsBackups) {
  const auto cut_backups = [](Scenario& scenario, SimulatedSwitch& source) {
    scenario.cut_paths(scenario.list_hosts({1, 2}), {&source}, 800ms);
  };
  run_sweep({.start_protocol = move_to_new_set,
             .participant_count = 1,
             .start_fault = cut_backups,
             .max_delay = 150ms});
}

// The controllers learn of the cancellation before they learn of a handoff.
TEST(HandoffStep, CancellationWithLateReports) {
  const auto cancel_move = [](Scenario& scenario, SimulatedSwitch&) {
    scenario.start_fault(
        create_path_fault(scenario.cluster, kControlDelay, scenario.list_hosts({0, 1, 2, 3, 4, 5}),
                          scenario.cluster.list_controllers(), PathDirection::kOutbound),
        100ms);
    scenario.cancel_move();
  };
  run_sweep({.start_protocol = move_to_new_set,
             .participant_count = 1,
             .start_fault = cancel_move,
             .max_delay = 3ms});
}

TEST(HandoffStep, Isolation) {
  run_sweep({.start_protocol = [](Scenario& scenario) { scenario.request_move({3, 0, 1}); },
             .participant_count = 4,
             .start_fault = isolate_host,
             .max_delay = 150ms});
}

}  // namespace
}  // namespace zinnia::simulation::step_fault_test
