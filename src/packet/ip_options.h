#pragma once

#include "base/bytes.h"

namespace zinnia {

inline constexpr uint8_t kEndOfOptions = 0;
inline constexpr uint8_t kNoOperationOption = 1;

// Calls `visit(option)` for each IPv4 or TCP option that has a length, with its type and length
// bytes. Stops at the first invalid length.
template <typename Visitor>
void visit_options(MutableBytes options, Visitor visit) {
  while (options.size() >= 2 && options[0] != kEndOfOptions) {
    size_t size = 1;
    if (options[0] != kNoOperationOption) {
      size = options[1];
      if (size < 2 || size > options.size()) {
        return;
      }
      visit(options.first(size));
    }
    options = options.subspan(size);
  }
}

// `option` is an IPv4 option.
inline bool is_source_route_option(Bytes option) {
  constexpr uint8_t kLooseSourceRoute = 131;
  constexpr uint8_t kStrictSourceRoute = 137;
  return option[0] == kLooseSourceRoute || option[0] == kStrictSourceRoute;
}

}  // namespace zinnia
