#include "base/escape.h"

#include <gtest/gtest.h>

namespace zinnia::escape_test {
namespace {

TEST(Escape, KeepsPrintableText) {
  EXPECT_EQ(escape_control_characters("Zürich → 東京 🌼"), "Zürich → 東京 🌼");
}

TEST(Escape, EscapesControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(escape_control_characters("a\x1b[2J\n\x7f"), R"(a\x1b[2J\x0a\x7f)");
  EXPECT_EQ(escape_control_characters("\u009b"), R"(\xc2\x9b)");
  EXPECT_EQ(escape_control_characters("\xe2\x80\xae\xe2\x80\xac"), R"(\xe2\x80\xae\xe2\x80\xac)");
  EXPECT_EQ(escape_control_characters("\x9bz\xe2\x80"), R"(\x9bz\xe2\x80)");
  EXPECT_EQ(escape_control_characters(std::string(1, '\0')), R"(\x00)");
}

}  // namespace
}  // namespace zinnia::escape_test
