#pragma once

// A packet belongs to one of at most 256 *buckets*, and a *shard* is a vswitch that owns some of
// them. See journal/fixed-shards.md.

#include <bitset>
#include <vector>

#include "packet/packet_view.h"
#include "packet/side.h"
#include "state/key_hasher.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

using Bucket = uint32_t;

inline constexpr uint32_t kMaxBucketCount = 256;
inline constexpr uint32_t kMaxShardCount = 16;
// Ranges that give a subscriber the bucket of a pool address which it had before its vswitch was
// sharded.
inline constexpr size_t kMaxSteeringExceptionCount = 4096;

using BucketSet = std::bitset<kMaxBucketCount>;

bool is_steering_valid(const proto::Steering& settings);

using SteeringRanges = google::protobuf::RepeatedPtrField<proto::Steering::Range>;

// Returns false, and changes nothing, if one of `exceptions` has a range already, or if `settings`
// would have more than kMaxSteeringExceptionCount. With `may_replace`, an exception replaces a
// range of its address alone.
bool add_steering_exceptions(const SteeringRanges& exceptions, proto::Steering& settings,
                             bool may_replace = false);

// Maps packets to buckets. The two directions of a flow, its fragments and the ICMP errors that
// quote it have the same bucket. Frames that are not IP have bucket 0.
class Steering {
 public:
  // `settings` must be valid.
  explicit Steering(const proto::Steering& settings);

  uint32_t get_bucket_count() const { return bucket_count_; }

  // `side` is the one from which the packet comes.
  Bucket get_bucket(const PacketView& view, Side side) const {
    return view.get_network_protocol() == NetworkProtocol::kIpv4 && view.has_ports()
               ? get_ipv4_bucket(view.get_source_address(), side)
               : get_general_bucket(view, side);
  }
  // The same for a well-formed `frame`, and any bucket for another one.
  Bucket get_bucket(Bytes frame, Side side) const {
    constexpr size_t kHeaderOffset = 14;
    return frame.size() >= kHeaderOffset + kIpv4HeaderSize && load_be16(&frame[12]) == 0x0800 &&
                   frame[kHeaderOffset + 9] != kProtocolIcmp
               ? get_ipv4_bucket(&frame[kHeaderOffset + 12], side)
               : parse_bucket(frame, side);
  }

  // `pair` is a source address and a destination address.
  Bucket get_pair_bucket(Bytes pair, Side side) const;
  Bucket get_ipv4_bucket(uint32_t source, uint32_t destination, Side side) const {
    return is_address_pair_
               ? hash_words(std::min(source, destination), std::max(source, destination))
               : get_address_bucket(side == key_side_ ? source : destination);
  }
  // If the key is one address: the bucket of the packets that have the IPv4 `address` there.
  Bucket get_address_bucket(uint32_t address) const {
    return address - first_range_address_ < range_span_ ? search_ranges(address)
                                                        : hash_words(address, 0);
  }
  // The same for 4 or 16 bytes in network order.
  Bucket get_address_bucket(Bytes address) const;

 private:
  struct Range {
    uint32_t first;
    uint32_t last;
    Bucket first_bucket;
  };

  Bucket hash_words(uint64_t first_word, uint64_t second_word) const {
    const std::array<uint64_t, 2> words = {first_word, second_word};
    return hasher_.compute_hash(view_object(words).data(), sizeof(words)) % modulus_ %
           kMaxBucketCount;
  }
  // `addresses` points to the source address, which the destination address follows.
  Bucket get_ipv4_bucket(const uint8_t* addresses, Side side) const {
    return get_ipv4_bucket(load_be32(addresses), load_be32(addresses + 4), side);
  }
  Bucket get_general_bucket(const PacketView& view, Side side) const;
  Bucket parse_bucket(Bytes frame, Side side) const;
  Bucket search_ranges(uint32_t address) const;

  KeyHasher hasher_;
  uint32_t modulus_;
  uint32_t bucket_count_;
  bool is_address_pair_;
  Side key_side_;
  // The bounds of all ranges, which decide for most addresses without a search.
  uint32_t first_range_address_ = 0;
  uint64_t range_span_ = 0;
  std::vector<Range> ranges_;
};

}  // namespace zinnia
