#include "config/yaml_message.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "config/json_message.h"
#include "paths/paths.h"
#include "zinnia/api.pb.h"

namespace zinnia::yaml_message_test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr char kSlice[] = R"(name: acme
limits:
  flows: 4500000
vswitches:
  - name: edge
    functions:
      - firewall:
          rules:
            - {action: allow, destination_ports: [80]}
      - meter: {}
)";

// Returns the parsed message in protobuf's text format, or the error.
template <typename Message = proto::SliceSpec>
std::string parse_text(const std::string& text) {
  Message message;
  const auto source = parse_yaml_message(text, "f.yaml", message);
  return source.ok() ? message.ShortDebugString() : std::string(source.status().message());
}

std::string edit_slice(const std::string& old_text, const std::string& new_text) {
  EXPECT_THAT(kSlice, HasSubstr(old_text));
  return absl::StrReplaceAll(kSlice, {{old_text, new_text}});
}

TEST(YamlMessage, ParsesNestedFields) {
  EXPECT_EQ(parse_text(kSlice),
            R"(name: "acme" limits { flows: 4500000 } vswitches { name: "edge" functions { )"
            R"(firewall { rules { action: ACTION_ALLOW destination_ports: "80" } } } )"
            R"(functions { meter { } } })");
}

TEST(YamlMessage, OrdinaryVariationsGiveTheSameMessage) {
  const std::string text = kSlice;
  std::string utf16_text = "\xff\xfe";
  for (const char character : text) {
    utf16_text += {character, '\0'};
  }
  for (const std::string& variant :
       {edit_slice("\n", "\r\n"), edit_slice("\n", "\r"), edit_slice("\n", "  # note\n\n"),
        "\xef\xbb\xbf" + text, utf16_text, "---\n" + text + "...\n", "---\n---\n" + text + "---\n",
        text.substr(0, text.size() - 1), "version: 1\n" + text, text + "links:\ndescription:\n",
        edit_slice("4500000", "4_500_000"), edit_slice("4500000", "4.5e6"),
        edit_slice("4500000", "'4500000'"), edit_slice("4500000", "0x44aa20"),
        edit_slice("meter: {}", "meter:"), edit_slice("[80]", "80"), edit_slice("allow", "Allow"),
        edit_slice("allow", "ACTION_ALLOW"),
        "x-rule: &r {action: allow, destination_ports: [1]}\n" +
            edit_slice("action: allow", "<<: *r")}) {
    EXPECT_EQ(parse_text(variant), parse_text(text)) << variant;
  }
}

TEST(YamlMessage, EarlierMergedMappingWins) {
  EXPECT_EQ(parse_text("limits: {<<: [{flows: 1}, {flows: 2, bits_per_s: 3}]}"),
            "limits { bits_per_s: 3 flows: 1 }");
}

TEST(YamlMessage, DecodesSurrogatePairsOnlyInJson) {
  EXPECT_EQ(parse_text(R"({"name": "\ud83c\udf3c \\ud83c\\udf3c"})"),
            parse_text(R"(name: 🌼 \ud83c\udf3c)"));
}

TEST(YamlMessage, LargeIntegersAreExact) {
  EXPECT_EQ(parse_text("limits: {flows: 18446744073709551615, bits_per_s: 9007199254740993}"),
            "limits { bits_per_s: 9007199254740993 flows: 18446744073709551615 }");
}

TEST(YamlMessage, ErrorsNameFileLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {edit_slice("flows", "flow"), R"(3: limits: unknown key "flow"; did you mean "flows"?)"},
      {"limits: {zzz: 1}", R"(1: limits: unknown key "zzz"; expected one of packets_per_s,)"},
      {edit_slice("limits:", "name: b\nlimits:"), R"(2: duplicate key "name" (first on line 1))"},
      {"\nbackups: two", R"(2: backups: expected an integer, got "two")"},
      {"backups: 1.5", "1: backups: expected an integer"},
      {"backups: ''", "1: backups: expected an integer"},
      {"backups: nan", "1: backups: expected an integer"},
      {"backups: 1,000", "1: backups: expected an integer"},
      {"backups: 250.000", "1: backups: expected an integer without a point"},
      {"backups: -1", "1: backups: -1 is out of range (0 to 4294967295)"},
      {"backups: 4294967296", "1: backups: 4294967296 is out of range"},
      {"limits: {flows: 18446744073709551616}", "1: limits.flows: 18446744073709551616 is out of"},
      {"site_diversity: maybe", "1: site_diversity: expected true or false"},
      {"name: [a]", "1: name: expected a single value, got a list"},
      {"limits: 5", R"(1: limits: expected a mapping, got "5")"},
      {"- name: a", "1: expected a mapping, got a list"},
      {"links:\n  -\n", "1: links[0]: the list item is empty"},
      {edit_slice("allow", "permit"),
       "9: vswitches[0].functions[0].firewall.rules[0].action: expected one of allow, drop"},
      {edit_slice("- meter: {}", "- meter:\n        firewall:"),
       R"(11: vswitches[0].functions[1]: "meter" and "firewall" are mutually exclusive)"},
      {"future_key: 1\nversion: 2", R"(2: version: unsupported file format version "2")"},
      {"description: \"open\nbackups: 1\n", "2: the file ends inside a quoted string"},
      {"name: a\n---\nname: b\n", "3: expected 1 YAML document, got 2"},
      {"# only a comment\n", "1: the file contains no YAML document"},
      {"name: caf\xe9", "1: name: the text is not valid UTF-8"},
      {"name: a\n\x04\nbackups: 1", "2: control character 0x04"},
      {"name: !include a", R"(1: unsupported tag "!include")"},
      {"limits: {<<: 5}", "1: the merge key"},
      {"name: *missing", "1: the referenced anchor is not defined"},
      {"links: &a [*a]", "1: an alias refers to the node that contains it"},
      {"limits:\n\tflows: 1\n", "2: tab in the indentation"},
      {"backups:\u00a01\nname: a\n", "1: no-break space"},
      {"```yaml\nname: a\n", R"(1: unknown token at or before "```yaml")"},
      {",", "1: unexpected character"},
      {std::string(100'000, '['), "1: nesting exceeds 64 levels"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(parse_text(text), StartsWith("f.yaml:" + expected));
  }
}

TEST(YamlMessage, RefusesInputPastItsLimits) {
  std::string nested_aliases = "x-0: &a0 [x, x]\n";
  std::string long_aliases = "x-0: &a " + std::string(1 << 20, 'x') + "\n";
  for (int index = 1; index < 60; ++index) {
    nested_aliases += fmt::format("x-{0}: &a{0} [*a{1}, *a{1}]\n", index, index - 1);
    long_aliases += fmt::format("x-{}: *a\n", index);
  }
  EXPECT_THAT(parse_text(nested_aliases), HasSubstr("after alias expansion"));
  EXPECT_THAT(parse_text(long_aliases), HasSubstr("after alias expansion"));
  EXPECT_THAT(parse_text(std::string(kMaxYamlBytes + 1, '#')), HasSubstr("exceeds the limit"));
}

TEST(YamlMessage, ReportsUnreadableFiles) {
  EXPECT_THAT(read_yaml_file(get_source_path("absent.yaml")).status().ToString(),
              HasSubstr("absent.yaml: cannot read the file: No such file"));
  EXPECT_THAT(read_yaml_file(get_source_path("tests")).status().ToString(),
              HasSubstr("Is a directory"));
}

TEST(YamlMessage, ParsesAndFormatsMaps) {
  proto::SliceStatistics statistics;
  ASSERT_TRUE(parse_yaml_message("drops: {policy: 3}", "f.yaml", statistics).ok());
  EXPECT_EQ(statistics.drops().at("policy"), 3);
  EXPECT_EQ(format_yaml_message(statistics), "drops:\n  policy: 3\n");
}

TEST(YamlMessage, LocatesSemanticErrors) {
  proto::SliceSpec slice;
  const auto source = parse_yaml_message(kSlice, "f.yaml", slice);
  ASSERT_TRUE(source.ok());
  EXPECT_EQ(source->find_line("limits.flows"), 3);
  EXPECT_EQ(source->find_line("vswitches[0].functions[1].name"), 10);
  EXPECT_EQ(source->locate_error(absl::InvalidArgumentError("vswitches[0].site: bad")).message(),
            "f.yaml:5: vswitches[0].site: bad");
}

TEST(YamlMessage, FormattedYamlAndJsonParseBackAndHaveNoRawControlCharacters) {
  proto::SliceSpec slice;
  ASSERT_TRUE(parse_yaml_message(kSlice, "f.yaml", slice).ok());
  for (const char* description :
       {"null", "007", "a: b # c", " x\ny ", "\x1b[2J", "\x7f", "\u009b", "Zürich", "'\"\\"}) {
    slice.set_description(description);
    const std::string json = format_json_message(slice, JsonLayout::kIndented);
    for (const std::string& text : {format_yaml_message(slice), json}) {
      EXPECT_EQ(text.find_first_of("\x1b\x7f\x9b"), std::string::npos) << text;
      proto::SliceSpec parsed;
      ASSERT_TRUE(parse_yaml_message(text, "f.yaml", parsed).ok()) << text;
      EXPECT_EQ(parsed.DebugString(), slice.DebugString()) << text;
    }
  }
}

TEST(JsonMessage, UsesProtoFieldNamesAndPrintsDefaults) {
  EXPECT_EQ(format_json_message(proto::FlowList()), R"({"flows":[],"next_cursor":"0"})");
}

TEST(JsonMessage, RejectsOrIgnoresUnknownFields) {
  proto::ApiError error;
  const std::string text = R"({"error":"e","extra":1})";
  EXPECT_THAT(parse_json_message(text, error).ToString(), HasSubstr("extra"));
  ASSERT_TRUE(parse_json_message(text, error, UnknownFields::kIgnore).ok());
  EXPECT_EQ(error.error(), "e");
}

}  // namespace
}  // namespace zinnia::yaml_message_test
