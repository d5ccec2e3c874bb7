#include "function/common/settings.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace zinnia {
namespace {

bool parse_port(std::string_view text, uint16_t& port) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  text = text.substr(0, text.find_last_not_of(' ') + 1);
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

}  // namespace

absl::StatusOr<PortRange> parse_port_range(const std::string& text) {
  const std::string_view view = text;
  const size_t dash = view.find('-');
  PortRange range;
  if (!parse_port(view.substr(0, dash), range.first) ||
      !parse_port(dash == std::string::npos ? view : view.substr(dash + 1), range.last) ||
      range.first > range.last) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid port \"{}\": expected a number from 0 to 65535 or an ascending range such as "
        "8000-8080",
        absl::CHexEscape(text)));
  }
  return range;
}

std::optional<Side> parse_side(std::string_view port_name) {
  if (port_name == "inside") {
    return Side::kInside;
  }
  if (port_name == "outside") {
    return Side::kOutside;
  }
  return std::nullopt;
}

}  // namespace zinnia
