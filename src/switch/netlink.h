#pragma once

#include <memory>

namespace zinnia {

// Owns an object of libnl.
template <typename Object>
using NetlinkPointer = std::unique_ptr<Object, void (*)(Object*)>;

}  // namespace zinnia
