#pragma once

#include <cstdint>

namespace zinnia {

// Marks a flow scan's cursor that names its table by the function's ID. Release 0.2.0 uses the
// function's index instead. No slot has this bit.
inline constexpr uint64_t kFlowCursorIdFlag = uint64_t{1} << 31;

}  // namespace zinnia
