#include "function/router/route_table.h"

#include <array>
#include <numeric>

namespace zinnia {
namespace {

// The index then has at most 512 KiB.
constexpr size_t kMaxRouteBucketCount = 1 << 17;

// `routes` are sorted by first address, and each prefix precedes the prefixes that it contains.
template <typename Address>
proto::RouteTable::Ranges compile_ranges(std::span<const PrefixRoute> routes) {
  std::vector<Address> starts;
  std::string targets;
  const auto begin_range = [&](absl::uint128 start, RouteTarget target) {
    if (!starts.empty() && starts.back() == start) {
      starts.pop_back();
      targets.pop_back();
    }
    if (targets.empty() || static_cast<RouteTarget>(targets.back()) != target) {
      starts.push_back(static_cast<Address>(start));
      targets.push_back(static_cast<char>(target));
    }
  };
  constexpr Address kLastAddress = std::numeric_limits<Address>::max();
  std::vector<PrefixRoute> enclosing = {{{.last = kLastAddress}, kUnreachableTarget}};
  const auto close_prefixes_before = [&](absl::uint128 address) {
    while (enclosing.back().prefix.last < address) {
      const absl::uint128 next = enclosing.back().prefix.last + 1;
      enclosing.pop_back();
      begin_range(next, enclosing.back().target);
    }
  };
  begin_range(0, kUnreachableTarget);
  for (const PrefixRoute& route : routes) {
    close_prefixes_before(route.prefix.first);
    begin_range(route.prefix.first, route.target);
    enclosing.push_back(route);
  }
  close_prefixes_before(kLastAddress);
  proto::RouteTable::Ranges ranges;
  ranges.set_starts(starts.data(), starts.size() * sizeof(Address));
  ranges.set_targets(std::move(targets));
  return ranges;
}

bool are_ranges_valid(const proto::RouteTable::Ranges& ranges, size_t address_size,
                      size_t port_count) {
  // Adding 2 maps the two constants to 0 and 1, so that one maximum checks all targets.
  uint8_t highest = 0;
  for (const RouteTarget target : view_string(ranges.targets())) {
    highest = std::max<uint8_t>(highest, target + 2);
  }
  return !ranges.targets().empty() && highest < port_count + 2 &&
         ranges.starts().size() == ranges.targets().size() * address_size;
}

}  // namespace

proto::RouteTable compile_route_table(std::vector<PrefixRoute> routes) {
  std::ranges::sort(routes, {}, [](const PrefixRoute& route) {
    return std::tuple(route.prefix.is_ipv6, route.prefix.first, ~route.prefix.last,
                      route.target == kLocalTarget);
  });
  const auto first_ipv6 =
      std::ranges::find_if(routes, [](const PrefixRoute& route) { return route.prefix.is_ipv6; });
  proto::RouteTable table;
  *table.mutable_ipv4() = compile_ranges<uint32_t>({routes.begin(), first_ipv6});
  *table.mutable_ipv6() = compile_ranges<absl::uint128>({first_ipv6, routes.end()});
  return table;
}

bool is_route_table_valid(const proto::RouteTable& table, size_t port_count) {
  return are_ranges_valid(table.ipv4(), 4, port_count) &&
         are_ranges_valid(table.ipv6(), 16, port_count);
}

template <typename Address>
void RangeLookup<Address>::load_ranges(const proto::RouteTable::Ranges& ranges) {
  targets_ = ranges.targets();
  starts_ = ranges.starts();
  // The first range starts at zero, which in IPv6 is far from every other start.
  const size_t range_count = targets_.size();
  lowest_ = get_start(std::min<size_t>(1, range_count - 1));
  highest_ = std::max(lowest_, get_start(range_count - 1));
  shift_ = 0;
  while ((highest_ - lowest_) >> shift_ >= std::min(kMaxRouteBucketCount, 2 * range_count)) {
    ++shift_;
  }
  bucket_ranges_.assign(get_bucket(highest_) + 2, 0);
  for (size_t index = 1; index < range_count; ++index) {
    ++bucket_ranges_[get_bucket(get_start(index)) + 1];
  }
  std::partial_sum(bucket_ranges_.begin(), bucket_ranges_.end(), bucket_ranges_.begin());
}

template <typename Address>
void RangeLookup<Address>::find_targets(std::span<const Address> addresses,
                                        RouteTarget* targets) const {
  // Each address lies in one of counts[index] ranges from firsts[index] on.
  std::array<uint32_t, kMaxRouteLookupCount> firsts;
  std::array<uint32_t, kMaxRouteLookupCount> counts;
  uint32_t max_count = 0;
  for (size_t index = 0; index < addresses.size(); ++index) {
    const size_t bucket = get_bucket(addresses[index]);
    firsts[index] = bucket_ranges_[bucket];
    counts[index] = bucket_ranges_[bucket + 1] - firsts[index] + 1;
    max_count = std::max(max_count, counts[index]);
  }
  // A binary search without branches. A finished search has a half of zero, and stays.
  for (; max_count > 1; max_count -= max_count / 2) {
    for (size_t index = 0; index < addresses.size(); ++index) {
      const uint32_t half = counts[index] / 2;
      firsts[index] +=
          half * static_cast<uint32_t>(get_start(firsts[index] + half) <= addresses[index]);
      counts[index] -= half;
    }
  }
  for (size_t index = 0; index < addresses.size(); ++index) {
    targets[index] = targets_[firsts[index]];
  }
}

template class RangeLookup<uint32_t>;
template class RangeLookup<absl::uint128>;

}  // namespace zinnia
