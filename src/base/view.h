#pragma once

#include <compare>

#include "base/protocol.h"

namespace zinnia {

using Term = uint64_t;

// Identifies one primary of an endpoint. The controller numbers the epochs, and the members of an
// epoch number its terms from 1. Term 0 is the time between a handoff and the first primary. An
// attachment starts each epoch in term 0, and each of its planned moves adds one.
struct View {
  Epoch epoch = 0;
  Term term = 0;

  auto operator<=>(const View&) const = default;
};

}  // namespace zinnia
