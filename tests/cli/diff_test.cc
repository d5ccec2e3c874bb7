#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cli/spec_changes.h"
#include "cli/update_effects.h"
#include "config/yaml_message.h"

namespace zinnia::cli::diff_test {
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
  EXPECT_EQ(build_slice_diff(current, plan).state().loss(), Diff::LOSS_NO);
  spec.mutable_limits()->set_memory_bytes(1'000'000);
  EXPECT_EQ(build_slice_diff(current, plan).state().loss(), Diff::LOSS_UNKNOWN);
}

TEST(DiffTest, EndingALinkIsLosslessOnlyInAProtectedSlice) {
  proto::SliceView current;
  current.set_health(proto::HEALTH_PROTECTED);
  *current.mutable_spec() = parse_spec("links: [{from: lan, to: a.inside}]");
  proto::ApplyReply plan;
  plan.set_outcome(proto::ApplyReply::OUTCOME_UPDATED);
  plan.mutable_slice()->set_generation(1);
  *plan.mutable_slice()->mutable_spec() = parse_spec("links: [{from: a.inside, to: lan}]");
  EXPECT_EQ(build_slice_diff(current, plan).packets().loss(), Diff::LOSS_NO);
  *plan.mutable_slice()->mutable_spec() = parse_spec("links: [{from: lan, to: b.inside}]");
  EXPECT_EQ(build_slice_diff(current, plan).packets().loss(), Diff::LOSS_NO);
  current.set_health(proto::HEALTH_UNAVAILABLE);
  EXPECT_EQ(build_slice_diff(current, plan).packets().loss(), Diff::LOSS_UNKNOWN);
  EXPECT_EQ(build_slice_diff(current, plan).state().loss(), Diff::LOSS_NO);
  // A concurrent update has committed after the dry run.
  current.set_generation(1);
  EXPECT_EQ(build_slice_diff(current, plan).state().loss(), Diff::LOSS_UNKNOWN);
}

// An attachment's ID is the first letter of its TAP device.
proto::SliceView build_view(const std::string& text, uint64_t generation) {
  proto::SliceView view;
  view.set_health(proto::HEALTH_PROTECTED);
  view.set_generation(generation);
  *view.mutable_spec() = parse_spec(text);
  for (const proto::AttachmentSpec& spec : view.spec().attachments()) {
    proto::AttachmentView& attachment = *view.add_attachments();
    attachment.set_name(spec.name());
    attachment.set_gateway(spec.gateway());
    attachment.set_id(spec.has_tap() ? spec.tap().name().front() : 0);
  }
  return view;
}

Diff::Loss predict_packet_loss(const std::string& current_text, const std::string& planned_text) {
  proto::ApplyReply plan;
  plan.set_outcome(proto::ApplyReply::OUTCOME_UPDATED);
  *plan.mutable_slice() = build_view(planned_text, 2);
  return build_slice_diff(build_view(current_text, 1), plan).packets().loss();
}

TEST(DiffTest, TapAttachmentsThatExchangeTheirNamesLoseNothing) {
  const auto build_spec = [](std::string_view first, std::string_view second,
                             std::string_view second_device) {
    return fmt::format(
        "{{attachments: [{{name: {0}, gateway: gw1, tap: {{name: a}}, addresses: [10.0.0.1/24]}}, "
        "{{name: {1}, gateway: gw2, tap: {{name: {2}}}}}], "
        "vswitches: [{{name: edge, functions: [{{firewall: {{}}}}]}}], "
        "links: [{{from: {0}, to: edge.inside}}, {{from: edge.outside, to: {1}}}]}}",
        first, second, second_device);
  };
  const std::string current = build_spec("lan", "wan", "b");
  EXPECT_EQ(predict_packet_loss(current, build_spec("wan", "lan", "b")), Diff::LOSS_NO);
  // Device b is deleted, although its attachment's name remains.
  EXPECT_EQ(predict_packet_loss(current, build_spec("wan", "lan", "c")), Diff::LOSS_YES);
}

TEST(DiffTest, ARemovedAttachmentWhoseNameIsTakenIsListedUnderThatName) {
  proto::ApplyReply plan;
  plan.set_outcome(proto::ApplyReply::OUTCOME_UPDATED);
  *plan.mutable_slice() = build_view("attachments: [{name: wan, tap: {name: a}}]", 2);
  const proto::SliceView current =
      build_view("attachments: [{name: lan, tap: {name: a}}, {name: wan, tap: {name: b}}]", 1);
  EXPECT_THAT(build_slice_diff(current, plan).packets().reasons(),
              ElementsAre(testing::StartsWith("attachments[wan]: the gateway closes")));
}

TEST(DiffTest, ARenamedTapAttachmentHasTheEffectsOfItsOtherChanges) {
  EXPECT_EQ(predict_packet_loss("attachments: [{name: lan, tap: {name: a}, mtu: 1500}]",
                                "attachments: [{name: home, tap: {name: a}, mtu: 1400}]"),
            Diff::LOSS_UNKNOWN);
}

// `listed_names` is the order in the file, and `linked_names` the order from lan to wan.
std::string build_chain(const std::vector<std::string>& listed_names,
                        const std::vector<std::string>& linked_names) {
  std::string text = "vswitches:\n";
  for (const std::string& name : listed_names) {
    text += fmt::format("- {{name: {0}, functions: [{{{0}: {{}}}}]}}\n", name);
  }
  text += "links:\n- {from: lan";
  for (const std::string& name : linked_names) {
    text += fmt::format(", to: {0}.inside}}\n- {{from: {0}.outside", name);
  }
  return text + ", to: wan}";
}

TEST(DiffTest, OnlyTheLinksOrderStatefulVSwitches) {
  const std::vector<std::string> names{"firewall", "nat", "meter"};
  const std::string current = build_chain(names, names);
  EXPECT_EQ(predict_packet_loss(current, build_chain({"nat", "firewall", "meter"}, names)),
            Diff::LOSS_NO);
  EXPECT_EQ(predict_packet_loss(current, build_chain(names, {"meter", "firewall", "nat"})),
            Diff::LOSS_NO);
  EXPECT_EQ(predict_packet_loss(current, build_chain(names, {"nat", "firewall", "meter"})),
            Diff::LOSS_UNKNOWN);
}

TEST(DiffTest, AnotherDirectoryOfAUnixSocketMayNameTheSameFile) {
  const auto build_spec = [](const std::string& path) {
    return "attachments: [{name: lan, stream: {listen: 'unix:" + path + "'}}]";
  };
  EXPECT_EQ(predict_packet_loss(build_spec("./a"), build_spec("/run/a")), Diff::LOSS_UNKNOWN);
  EXPECT_EQ(predict_packet_loss(build_spec("/run/b"), build_spec("/run/a")), Diff::LOSS_YES);
}

}  // namespace
}  // namespace zinnia::cli::diff_test
