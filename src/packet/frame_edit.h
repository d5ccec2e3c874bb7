#pragma once

#include <array>
#include <cstdint>

namespace zinnia {

// How a frame was changed. An IPv4 translation is described by the arguments of its
// rewrite_endpoint() call, which are smaller than the bytes that it changes.
struct FrameEdit {
  // The values are part of the log format.
  enum class Kind : uint16_t {
    kNone,
    // One call of rewrite_endpoint() for this end, and no other change.
    kSource,
    kDestination,
    kArbitrary,
  };

  // For kSource and kDestination. `address` is in network order.
  struct Endpoint {
    std::array<uint8_t, 4> address;
    uint16_t port;
  };

  Endpoint endpoint;
  Kind kind;
};

}  // namespace zinnia
