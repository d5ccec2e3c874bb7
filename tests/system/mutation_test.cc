// Runs scenarios/ci on switches with one deliberate fault, which the lab must report.
#include <absl/strings/str_replace.h>

#include "lab/report.h"
#include "lab/runner.h"
#include "paths/paths.h"
#include "system/program_test_base.h"

namespace zinnia::lab::mutation_test {
namespace {

// Further repetitions only give the fault more chances to show.
constexpr uint32_t kMaxRepeatCount = 3;
// An early release loses packets in an election, which any stall of a busy machine can cause.
// During the warm-up, that ends the run before the scenario has begun.
constexpr int kMaxWarmUpCount = 10;

// The names of the scenarios for which `predicate` holds.
std::vector<std::string> list_scenarios(bool (*predicate)(const proto::Scenario&)) {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(get_source_path("scenarios/ci"))) {
    const absl::StatusOr<Scenario> scenario = load_scenario(entry.path());
    if (!scenario.ok() || predicate(scenario->file)) {
      names.push_back(entry.path().stem());
    }
  }
  std::ranges::sort(names);
  return names;
}

std::vector<std::string> list_move_scenarios() {
  std::vector<std::string> names = list_scenarios([](const proto::Scenario& file) {
    return std::ranges::any_of(list_actions(file), [](const proto::Event* event) {
      return event->has_move() || event->has_operation();
    });
  });
  // Their moves must not commit.
  std::erase(names, "move-to-narrow-path");
  std::erase(names, "move-to-unreachable-target");
  // These move only attachments, which have no snapshot.
  std::erase(names, "gateway-drain");
  std::erase(names, "lane-crash");
  std::erase(names, "lane-drain");
  // These transfer buckets instead, which OmittedChangeTest covers.
  std::erase(names, "hot-tenant");
  std::erase(names, "split-faults");
  return names;
}

std::vector<std::string> list_failover_scenarios() {
  return list_scenarios(
      [](const proto::Scenario& file) { return file.topology().switch_rtt_ms() > 0; });
}

std::string format_test_name(const ::testing::TestParamInfo<std::string>& info) {
  return absl::StrReplaceAll(info.param, {{"-", "_"}});
}

class MutationTest : public ProgramTest, public ::testing::WithParamInterface<std::string> {
 protected:
  void prepare_mutation(const std::string& mutation, uint32_t max_repeat_count) {
    scenario = load_scenario(get_source_path("scenarios/ci/" + GetParam() + ".yaml")).value();
    scenario.measures_steady_state = false;
    for (proto::Event& event : *scenario.file.mutable_events()) {
      event.set_repeat(std::min(event.repeat(), max_repeat_count));
    }
    std::filesystem::create_symlink(get_program_path("zinnia-controller"),
                                    directory / "zinnia-controller");
    std::filesystem::create_symlink(get_build_path("tests/system/switch_" + mutation),
                                    directory / "zinnia-switch");
  }

  void run_mutant() {
    report = run_scenario(scenario, {directory, directory}, scenario.file.seed());
  }

  void expect_lost_state() const {
    EXPECT_FALSE(report.violations().empty());
    EXPECT_GT(report.flows().state_lost() + report.flows().mapping_changed() +
                  report.flows().meter_mismatched(),
              0)
        << format_report(report);
  }

  Scenario scenario;
  proto::Report report;
};

using SkippedEntryTest = MutationTest;
using OmittedChangeTest = MutationTest;
using EarlyReleaseTest = MutationTest;

TEST_P(SkippedEntryTest, FailsTheScenario) {
  prepare_mutation("skip_snapshot_entry", kMaxRepeatCount);
  if (GetParam() == "split-beside-moves") {
    // A drain can cordon the target of the only move that copies an unsharded table.
    google::protobuf::RepeatedPtrField<proto::Event>& events = *scenario.file.mutable_events();
    ASSERT_TRUE(events.rbegin()->cycle().at(0).operation().has_drain());
    events.RemoveLast();
  }
  run_mutant();
  expect_lost_state();
}

TEST_P(OmittedChangeTest, FailsTheScenario) {
  prepare_mutation("omit_transfer_changes", kMaxRepeatCount);
  run_mutant();
  expect_lost_state();
}

TEST_P(EarlyReleaseTest, FailsTheScenario) {
  prepare_mutation("release_before_commit", 1);
  for (int count = 0; count < kMaxWarmUpCount; ++count) {
    run_mutant();
    if (!report.invalid_reason().starts_with("the warm-up stopped")) {
      break;
    }
  }
  EXPECT_FALSE(report.violations().empty());
  EXPECT_GT(report.packets().released_before_commit(), 0) << format_report(report);
}

INSTANTIATE_TEST_SUITE_P(Mutation, SkippedEntryTest, ::testing::ValuesIn(list_move_scenarios()),
                         format_test_name);
INSTANTIATE_TEST_SUITE_P(Mutation, OmittedChangeTest,
                         ::testing::Values("hot-tenant", "split-faults", "split-merge"),
                         format_test_name);
INSTANTIATE_TEST_SUITE_P(Mutation, EarlyReleaseTest, ::testing::ValuesIn(list_failover_scenarios()),
                         format_test_name);

}  // namespace
}  // namespace zinnia::lab::mutation_test
