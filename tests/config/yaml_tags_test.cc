#include <gmock/gmock.h>

#include "config/yaml_message.h"
#include "zinnia/slice.pb.h"

namespace zinnia::yaml_tags_test {
namespace {

std::string get_parse_error(const std::string& text) {
  proto::SliceSpec slice;
  return std::string(parse_yaml_message(text, "f", slice).status().message());
}

std::string encode_utf16(std::u16string_view text) {
  return {reinterpret_cast<const char*>(text.data()), 2 * text.size()};
}

TEST(YamlTags, AnExclamationMarkIsNotSilentlyDropped) {
  for (const std::string& text : std::vector<std::string>{
           "name: ! tcp", "name: ! 'tcp'", "{name: &a ! tcp}", "name: ! &a tcp",
           "name: &a # b\n  # c\n  ! tcp", "\ufeffdescription: \u00e0\r\nname: ! tcp",
           encode_utf16(u"\ufeffdescription: \u00e0\u2005\U0001f600\nname: ! tcp")}) {
    EXPECT_THAT(get_parse_error(text), testing::HasSubstr("does not negate")) << text;
  }
}

TEST(YamlTags, QuotedAndBlockScalarsMayStartWithAnExclamationMark) {
  for (const std::string& text : std::vector<std::string>{
           "name: '! tcp'", "name: &a # !\n  'tcp'", "name: &a \"!\"", "name: |\n  ! tcp",
           "\ufeff{'name': '!!!!'}",
           encode_utf16(u"\ufeff{description: '\u00e0\u2005\U0001f600!!!!!!','name':'!!!!'}")}) {
    EXPECT_EQ(get_parse_error(text), "") << text;
  }
}

// OPS-1248
TEST(YamlComments, NoLineEndHidesTheNextLineInAComment) {
  for (const char* line_end : {"\u2028", "\u2029", "\u0085"}) {
    EXPECT_THAT(get_parse_error(std::string("name: \"a\"\n# b") + line_end + "description: c"),
                testing::StartsWith("f:2: a comment has the line separator"));
    // OPS-1460
    EXPECT_THAT(get_parse_error(std::string("description: 19\" rack # b") + line_end + "name: c"),
                testing::HasSubstr("line separator"));
    EXPECT_EQ(get_parse_error(std::string("name: a # b") + line_end + "\r\n"), "");
    // OPS-1481
    EXPECT_THAT(get_parse_error(std::string("description: 'a: \"' # b") + line_end + "name: c"),
                testing::HasSubstr("line separator"));
    EXPECT_EQ(get_parse_error(std::string("{\"description\": \"a # b") + line_end + "c\"}"), "");
  }
  EXPECT_THAT(get_parse_error(encode_utf16(u"\ufeffname: a") + "b"), testing::HasSubstr("UTF-16"));
  proto::SliceSpec slice;
  ASSERT_TRUE(parse_yaml_message(encode_utf16(u"\ufeff# a\rname: b"), "f", slice).ok());
  EXPECT_EQ(slice.name(), "b");
}

}  // namespace
}  // namespace zinnia::yaml_tags_test
