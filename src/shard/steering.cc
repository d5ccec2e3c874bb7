#include "shard/steering.h"

#include <algorithm>
#include <set>

#include "packet/address_hash.h"

namespace zinnia {

bool is_steering_valid(const proto::Steering& settings) {
  uint64_t min_address = 0;
  for (const proto::Steering::Range& range : settings.ranges()) {
    if (range.first() < min_address || range.last() < range.first()) {
      return false;
    }
    min_address = uint64_t{range.last()} + 1;
  }
  return settings.modulus() != 0 && proto::Steering::Key_IsValid(settings.key());
}

bool add_steering_exceptions(const SteeringRanges& exceptions, proto::Steering& settings,
                             bool may_replace) {
  proto::Steering result = settings;
  if (may_replace) {
    std::set<uint32_t> addresses;
    for (const proto::Steering::Range& exception : exceptions) {
      addresses.insert(exception.first());
    }
    result.clear_ranges();
    for (const proto::Steering::Range& range : settings.ranges()) {
      if (range.first() != range.last() || !addresses.contains(range.first())) {
        *result.add_ranges() = range;
      }
    }
  }
  result.mutable_ranges()->MergeFrom(exceptions);
  std::sort(result.mutable_ranges()->pointer_begin(), result.mutable_ranges()->pointer_end(),
            [](const auto* left, const auto* right) { return left->first() < right->first(); });
  uint64_t address_count = 0;
  for (const proto::Steering::Range& range : result.ranges()) {
    address_count += uint64_t{range.last() - range.first()} + 1;
  }
  // The other ranges cover the `modulus` addresses of the first pool.
  if (!is_steering_valid(result) || address_count > result.modulus() + kMaxSteeringExceptionCount) {
    return false;
  }
  settings = std::move(result);
  return true;
}

Steering::Steering(const proto::Steering& settings)
    : hasher_(settings.seed()),
      modulus_(settings.modulus()),
      bucket_count_(std::min(modulus_, kMaxBucketCount)),
      is_address_pair_(settings.key() == proto::Steering::KEY_ADDRESS_PAIR),
      key_side_(settings.key() == proto::Steering::KEY_OUTSIDE_ADDRESS ? Side::kOutside
                                                                       : Side::kInside) {
  for (const proto::Steering::Range& range : settings.ranges()) {
    ranges_.push_back({range.first(), range.last(), range.first_bucket()});
  }
  if (!ranges_.empty()) {
    first_range_address_ = ranges_.front().first;
    range_span_ = uint64_t{ranges_.back().last} - first_range_address_ + 1;
  }
}

Bucket Steering::get_address_bucket(Bytes address) const {
  if (address.size() == 4) {
    return get_address_bucket(load_be32(address.data()));
  }
  // A subscriber has a /64.
  return hash_words(load<uint64_t>(address.data()),
                    key_side_ == Side::kInside ? 0 : load<uint64_t>(&address[8]));
}

Bucket Steering::get_general_bucket(const PacketView& view, Side side) const {
  if (view.get_network_protocol() == NetworkProtocol::kOther) {
    return 0;
  }
  const uint8_t* addresses = view.get_source_address();
  if (PacketView quoted; view.is_icmp() && view.get_icmp_kind() == IcmpKind::kError &&
                         quoted.parse_quoted_packet(view) == ParseResult::kOk) {
    addresses = quoted.get_source_address();
    side = get_opposite_side(side);
  }
  return get_pair_bucket({addresses, 2 * view.get_address_size()}, side);
}

Bucket Steering::get_pair_bucket(Bytes pair, Side side) const {
  const uint8_t* addresses = pair.data();
  if (pair.size() == 8) {
    return get_ipv4_bucket(addresses, side);
  }
  if (!is_address_pair_) {
    return get_address_bucket(Bytes(addresses + (side == key_side_ ? 0 : 16), 16));
  }
  const uint32_t source_hash = hasher_.compute_hash(addresses, 16);
  const uint32_t destination_hash = hasher_.compute_hash(addresses + 16, 16);
  return hash_words(std::min(source_hash, destination_hash),
                    std::max(source_hash, destination_hash));
}

Bucket Steering::parse_bucket(Bytes frame, Side side) const {
  PacketView view;
  return parse_constant_frame(frame, view) ? get_general_bucket(view, side) : 0;
}

Bucket Steering::search_ranges(uint32_t address) const {
  const Range& range = *std::ranges::lower_bound(ranges_, address, {}, &Range::last);
  return address < range.first ? hash_words(address, 0)
                               : (range.first_bucket + (address - range.first)) % bucket_count_;
}

}  // namespace zinnia
