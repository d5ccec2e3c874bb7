#pragma once

#include <algorithm>

#include "base/time.h"

namespace zinnia {

// The bounds of a time that is not known exactly.
struct TimeInterval {
  Time earliest;
  Time latest;

  Duration get_length() const { return latest - earliest; }
  TimeInterval make_union(const TimeInterval& other) const {
    return {std::min(earliest, other.earliest), std::max(latest, other.latest)};
  }
  bool operator==(const TimeInterval&) const = default;
  TimeInterval operator+(Duration offset) const { return {earliest + offset, latest + offset}; }
};

}  // namespace zinnia
