#pragma once

#include <compare>
#include <cstdint>

namespace zinnia {

// Tables from this index on hold no flows, and count toward neither the flow count nor the memory
// limit of a vswitch. Their owners bound them.
inline constexpr uint8_t kFirstAuxiliaryTableIndex = 128;

struct TableId {
  uint64_t function_id = 0;
  // Distinguishes the tables of one function.
  uint8_t index = 0;

  auto operator<=>(const TableId&) const = default;
};

}  // namespace zinnia
