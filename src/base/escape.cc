#include "base/escape.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>

#include <bit>

namespace zinnia {
namespace {

// `character` is the UTF-8 of one code point, whose byte order equals code point order.
bool is_control_character(std::string_view character) {
  const auto is_between = [character](std::string_view first, std::string_view last) {
    return character >= first && character <= last;
  };
  return character < " " || is_between("\x7f", "\xc2\x9f") ||
         is_between("\xe2\x80\xa8", "\xe2\x80\xae") || is_between("\xe2\x81\xa6", "\xe2\x81\xa9");
}

}  // namespace

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  while (!text.empty()) {
    const int length = std::max(1, std::countl_one(static_cast<unsigned char>(text.front())));
    const std::string_view character = text.substr(0, length);
    const bool is_valid = google::protobuf::internal::IsStructurallyValidUTF8(
        character.data(), static_cast<int>(character.size()));
    if (is_valid && !is_control_character(character)) {
      escaped += character;
      text.remove_prefix(character.size());
    } else {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(text.front()));
      text.remove_prefix(1);
    }
  }
  return escaped;
}

}  // namespace zinnia
