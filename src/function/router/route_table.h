#pragma once

#include <absl/numeric/int128.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "packet/ip_address.h"
#include "zinnia/function.pb.h"

namespace zinnia {

// An index into RouterSpec.ports, or one of the two constants.
using RouteTarget = uint8_t;
inline constexpr RouteTarget kLocalTarget = 0xfe;
inline constexpr RouteTarget kUnreachableTarget = 0xff;

inline constexpr size_t kMaxRouteLookupCount = 64;

struct PrefixRoute {
  IpPrefix prefix;
  RouteTarget target;
};

// Resolves nested prefixes into disjoint address ranges. Of equal prefixes, one for kLocalTarget
// applies. This sorts all routes, so the controller calls it and switches receive the result.
proto::RouteTable compile_route_table(std::vector<PrefixRoute> routes);

// True if `table` has the layout of a compile_route_table() result, with targets that are constants
// or below `port_count`.
bool is_route_table_valid(const proto::RouteTable& table, size_t port_count);

// Looks up addresses of one family: uint32_t or absl::uint128, in host order. An index on the
// leading bits narrows the search to a few ranges (journal/route-lookup.md).
template <typename Address>
class RangeLookup {
 public:
  // `ranges` belongs to a valid table.
  void load_ranges(const proto::RouteTable::Ranges& ranges);

  // Looks up at most kMaxRouteLookupCount addresses together, so that their cache misses overlap.
  void find_targets(std::span<const Address> addresses, RouteTarget* targets) const;

 private:
  Address get_start(size_t index) const {
    return load<Address>(view_string(starts_).data() + index * sizeof(Address));
  }
  size_t get_bucket(Address address) const {
    return static_cast<size_t>((std::clamp(address, lowest_, highest_) - lowest_) >> shift_);
  }

  std::string starts_;
  std::string targets_;
  // The buckets divide [lowest_, highest_] evenly. The addresses of bucket N lie in the ranges from
  // bucket_ranges_[N] to bucket_ranges_[N + 1], inclusive.
  std::vector<uint32_t> bucket_ranges_;
  Address lowest_ = 0;
  Address highest_ = 0;
  int shift_ = 0;
};

}  // namespace zinnia
