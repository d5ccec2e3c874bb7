#pragma once

#include <google/protobuf/repeated_field.h>

#include <boost/icl/interval_set.hpp>
#include <cstdint>

namespace zinnia {

// A set of ports or of IPv4 addresses. Its intervals are right-open.
using RangeSet =
    boost::icl::interval_set<uint64_t, std::less, boost::icl::right_open_interval<uint64_t>>;
// The first and the last value of each range, as a PortClaim lists them.
using RangeBounds = google::protobuf::RepeatedField<uint32_t>;

inline RangeSet::interval_type make_closed_range(uint32_t first, uint32_t last) {
  return {first, uint64_t{last} + 1};
}

inline RangeSet parse_bounds(const RangeBounds& bounds) {
  RangeSet set;
  for (int index = 0; index + 1 < bounds.size(); index += 2) {
    set += make_closed_range(bounds[index], bounds[index + 1]);
  }
  return set;
}

inline RangeBounds format_bounds(const RangeSet& set) {
  RangeBounds bounds;
  for (const auto& range : set) {
    bounds.Add(range.lower());
    bounds.Add(range.upper() - 1);
  }
  return bounds;
}

}  // namespace zinnia
