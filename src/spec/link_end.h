#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "zinnia/slice.pb.h"

namespace zinnia {

// One end of a LinkSpec.
struct LinkEnd {
  // The name of a vswitch or of an attachment. Both kinds share one namespace in a slice.
  std::string endpoint;
  // Empty for an attachment.
  std::string port;

  bool is_attachment() const { return port.empty(); }
  auto operator<=>(const LinkEnd&) const = default;
};

// Parses ATTACHMENT or VSWITCH.PORT. Succeeds for every link of a valid slice.
absl::StatusOr<LinkEnd> parse_link_end(std::string_view text);
std::string format_link_end(const LinkEnd& end);

// Returns the port names of `vswitch`, in the order of VSwitchConfig.ports.
std::vector<std::string> get_port_names(const proto::VSwitchSpec& vswitch);

}  // namespace zinnia
