#pragma once

#include <compare>
#include <cstdint>

namespace zinnia {

struct TableId {
  uint64_t function_id = 0;
  // Distinguishes the tables of one function.
  uint8_t index = 0;

  auto operator<=>(const TableId&) const = default;
};

}  // namespace zinnia
