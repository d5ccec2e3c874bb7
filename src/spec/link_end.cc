#include "spec/link_end.h"

#include <fmt/core.h>

#include "function/router/router_settings.h"

namespace zinnia {

absl::StatusOr<LinkEnd> parse_link_end(std::string_view text) {
  const size_t separator = text.find('.');
  const bool has_port = separator != std::string_view::npos;
  LinkEnd end{std::string(text.substr(0, separator)),
              std::string(has_port ? text.substr(separator + 1) : "")};
  if (end.endpoint.empty() || (has_port && end.port.empty()) ||
      end.port.find('.') != std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("expected ATTACHMENT or VSWITCH.PORT, got \"{}\"", text));
  }
  return end;
}

std::string format_link_end(const LinkEnd& end) {
  return end.is_attachment() ? end.endpoint : end.endpoint + "." + end.port;
}

std::vector<std::string> get_port_names(const proto::VSwitchSpec& vswitch) {
  const proto::RouterSpec* router = find_router(vswitch);
  if (router == nullptr) {
    return {"inside", "outside"};
  }
  std::vector<std::string> names;
  for (const proto::RouterPort& port : router->ports()) {
    names.push_back(port.name());
  }
  return names;
}

}  // namespace zinnia
