#pragma once

#include <fmt/core.h>

#include <stdexcept>

namespace zinnia::bpf {

// Ends link_object(), which returns the message.
class LinkError : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit LinkError(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace zinnia::bpf
