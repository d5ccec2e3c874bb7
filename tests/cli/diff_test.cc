#include <gmock/gmock.h>

#include "cli/spec_changes.h"
#include "cli/update_effects.h"
#include "config/yaml_message.h"

namespace zinnia::cli {
namespace {

using Diff = proto::DiffOutput;
using testing::ElementsAre;

proto::SliceSpec parse_spec(const std::string& text) {
  proto::SliceSpec spec;
  EXPECT_TRUE(parse_yaml_message(text, "test", spec).ok()) << text;
  return spec;
}

std::vector<std::string> compare_backups(const std::string& old_names,
                                         const std::string& new_names) {
  const auto build_spec = [](const std::string& names) {
    return parse_spec("vswitches: [{name: edge, initial_backups: [" + names + "]}]");
  };
  std::vector<std::string> lines;
  for (const SpecChange& change : list_spec_changes(build_spec(old_names), build_spec(new_names))) {
    lines.push_back(change.path.substr(change.path.rfind('[')) + change.old_value + ">" +
                    change.new_value);
    std::erase(lines.back(), '"');
  }
  return lines;
}

TEST(DiffTest, ListsAreAlignedByValue) {
  EXPECT_THAT(compare_backups("a, b", "x, a, b"), ElementsAre("[0]>x"));
  EXPECT_THAT(compare_backups("a, b, c", "a, c"), ElementsAre("[1]b>"));
  EXPECT_THAT(compare_backups("a, b, c", "x, b, y"), ElementsAre("[0]a>x", "[2]c>y"));
  EXPECT_THAT(compare_backups("a, b", "b, a"), ElementsAre("[0]a>", "[1]>a"));
  EXPECT_THAT(compare_backups("a", "a, a"), ElementsAre("[1]>a"));
}

TEST(DiffTest, AMemoryLimitThatShortensANatsLogMayLoseState) {
  proto::SliceView current;
  *current.mutable_spec() = parse_spec(
      "{limits: {memory_bytes: 1000000000}, vswitches: [{name: edge, functions: [{nat: {}}]}]}");
  proto::ApplyReply plan;
  plan.set_outcome(proto::ApplyReply::OUTCOME_UPDATED);
  plan.mutable_slice()->set_generation(1);
  proto::SliceSpec& spec = *plan.mutable_slice()->mutable_spec() = current.spec();
  spec.mutable_limits()->set_memory_bytes(100'000'000);
  EXPECT_EQ(build_slice_diff(current, plan, 3).state().loss(), Diff::LOSS_NO);
  spec.mutable_limits()->set_memory_bytes(1'000'000);
  EXPECT_EQ(build_slice_diff(current, plan, 3).state().loss(), Diff::LOSS_UNKNOWN);
}

TEST(DiffTest, EndingALinkIsLosslessOnlyInAProtectedSliceAtLevel3) {
  proto::SliceView current;
  current.set_health(proto::HEALTH_PROTECTED);
  *current.mutable_spec() = parse_spec("links: [{from: lan, to: a.inside}]");
  proto::ApplyReply plan;
  plan.set_outcome(proto::ApplyReply::OUTCOME_UPDATED);
  plan.mutable_slice()->set_generation(1);
  *plan.mutable_slice()->mutable_spec() = parse_spec("links: [{from: a.inside, to: lan}]");
  EXPECT_EQ(build_slice_diff(current, plan, 2).packets().loss(), Diff::LOSS_NO);
  *plan.mutable_slice()->mutable_spec() = parse_spec("links: [{from: lan, to: b.inside}]");
  EXPECT_EQ(build_slice_diff(current, plan, 3).packets().loss(), Diff::LOSS_NO);
  EXPECT_EQ(build_slice_diff(current, plan, 2).packets().loss(), Diff::LOSS_YES);
  EXPECT_EQ(build_slice_diff(current, plan, 0).packets().loss(), Diff::LOSS_UNKNOWN);
  current.set_health(proto::HEALTH_UNAVAILABLE);
  EXPECT_EQ(build_slice_diff(current, plan, 3).packets().loss(), Diff::LOSS_UNKNOWN);
  EXPECT_EQ(build_slice_diff(current, plan, 3).state().loss(), Diff::LOSS_NO);
  // A concurrent update has committed after the dry run.
  current.set_generation(1);
  EXPECT_EQ(build_slice_diff(current, plan, 3).state().loss(), Diff::LOSS_UNKNOWN);
}

}  // namespace
}  // namespace zinnia::cli
