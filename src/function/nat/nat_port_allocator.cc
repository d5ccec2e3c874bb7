#include "function/nat/nat_port_allocator.h"

#include <algorithm>
#include <bit>

#include "function/nat/sharded_pool.h"
#include "state/batch_lookup.h"

namespace zinnia {
namespace {

constexpr uint32_t kMaxAddressAttemptCount = 8;

// The position of the set bit of `words` that has `rank` set bits before it.
uint32_t select_bit(std::span<const uint64_t> words, int rank) {
  size_t index = 0;
  for (; std::popcount(words[index]) <= rank; ++index) {
    rank -= std::popcount(words[index]);
  }
  uint32_t position = 0;
  for (int width = 32; width > 0; width /= 2) {
    const int low_count = std::popcount(words[index] >> position << (64 - width));
    const bool is_in_high_half = low_count <= rank;
    rank -= is_in_high_half ? low_count : 0;
    position += is_in_high_half ? width : 0;
  }
  return index * 64 + position;
}

}  // namespace

NatPortAllocator::NatPortAllocator(StateStore& store, uint64_t function_id,
                                   const NatSettings& settings)
    : settings_(settings),
      blocks_(store, {function_id, kNatPortBlocks}),
      // No block has protocol 0, so the index never exposes the hashes of these keys.
      random_hasher_(function_id ^ uint64_t{blocks_.compute_hash({0, 0, 0})} << 32 ^
                     blocks_.compute_hash({1, 0, 0})),
      address_hasher_(function_id),
      open_ports_(store, settings),
      claim_(function_id, settings, blocks_, open_ports_) {}

uint32_t NatPortAllocator::draw_below(uint32_t bound, Bytes nonce) const {
  return uint64_t{random_hasher_.compute_hash(nonce.data(), nonce.size())} * bound >> 32;
}

uint32_t NatPortAllocator::count_addresses(uint32_t subscriber) const {
  return settings_.sharded_pool != nullptr
             ? settings_.sharded_pool->get_addresses(subscriber).size()
             : settings_.pool.get_address_count();
}

NatEndpoint NatPortAllocator::get_candidate(const Request& request, uint32_t address_offset) const {
  const auto draw_for_request = [&](uint64_t purpose, uint32_t bound) {
    const std::array<uint64_t, 3> words = {std::bit_cast<uint64_t>(request.inside), batch_count_,
                                           purpose};
    return draw_below(bound, view_object(words));
  };
  // The first address depends on the subscriber alone, so that a trace predicts it. The others are
  // random, so that repeated requests reach the whole pool.
  const auto select_address = [&] {
    const uint32_t subscriber = request.inside.get_address();
    const ShardedPool* sharded_pool = settings_.sharded_pool.get();
    const uint32_t address_count = count_addresses(subscriber);
    // The hash of the subscriber alone has selected its bucket.
    const uint64_t key = subscriber | uint64_t{sharded_pool != nullptr} << 32;
    uint32_t index =
        address_hasher_.compute_hash(view_object(key).data(), sizeof(key)) % address_count;
    if (address_offset != 0) {
      index += 1 + (draw_for_request(0, address_count - 1) + address_offset) % (address_count - 1);
    }
    return sharded_pool != nullptr ? sharded_pool->get_addresses(subscriber)[index % address_count]
                                   : settings_.pool.get_address(index % address_count);
  };
  const uint32_t address = request.address ? *request.address : select_address();
  const uint8_t protocol = request.inside.get_protocol();
  const NatOpenPorts::Segments segments =
      open_ports_.get_open_segments(NatOpenPorts::get_list_index(address, protocol));
  if (segments.empty()) [[unlikely]] {
    return {address, 0, protocol};
  }
  // The low half is a fraction of the segment.
  const uint32_t position = draw_for_request(1, segments.size() << 16);
  const PortRange segment = segments[position >> 16];
  const uint32_t offset = (position & 0xffff) * (segment.last - segment.first + 1) >> 16;
  return {address, static_cast<uint16_t>(segment.first + offset), protocol};
}

void NatPortAllocator::prefetch_blocks(std::span<const NatEndpoint> candidates) {
  BatchLookup lookups(blocks_);
  for (const NatEndpoint candidate : candidates) {
    lookups.add_key(get_block_key(candidate));
  }
  lookups.probe_entries();
}

std::optional<NatEndpoint> NatPortAllocator::allocate_port(const Request& request) {
  const uint32_t attempt_count =
      request.address
          ? 1
          : std::min(count_addresses(request.inside.get_address()), kMaxAddressAttemptCount);
  for (uint32_t offset = 0; offset < attempt_count; ++offset) {
    const NatEndpoint candidate = get_candidate(request, offset);
    if (candidate.get_port() == 0) {
      continue;
    }
    if (take_port(candidate)) {
      return candidate;
    }
    if (const std::optional<NatEndpoint> outside = allocate_beside(candidate)) {
      return outside;
    }
  }
  return std::nullopt;
}

std::optional<NatEndpoint> NatPortAllocator::allocate_beside(NatEndpoint candidate) {
  const uint32_t list_index =
      NatOpenPorts::get_list_index(candidate.get_address(), candidate.get_protocol());
  const NatOpenPorts::Segments segments = open_ports_.get_open_segments(list_index);
  // The block of this one is loaded already, and the newest tier has the most free ports.
  const PortRange segment = open_ports_.find_segment(list_index, candidate.get_port());
  const NatOpenPorts::Segments newest = open_ports_.get_newest_segments(list_index);
  std::optional<NatEndpoint> outside = allocate_in_segment(candidate, segment);
  for (const NatOpenPorts::Segments part :
       {newest, segments.first(segments.size() - newest.size())}) {
    outside = outside ? outside : allocate_in_segments(candidate, part);
  }
  while (!outside && open_ports_.open_tier(list_index)) {
    claim_.handle_new_tier();
    outside = allocate_in_segments(candidate, open_ports_.get_newest_segments(list_index));
  }
  return outside;
}

std::optional<NatEndpoint> NatPortAllocator::allocate_in_segments(NatEndpoint candidate,
                                                                  NatOpenPorts::Segments segments) {
  const size_t first_index = draw_below(segments.size(), view_object(++draw_count_));
  for (size_t count = 0; count < segments.size(); ++count) {
    if (const std::optional<NatEndpoint> outside =
            allocate_in_segment(candidate, segments[(first_index + count) % segments.size()])) {
      return outside;
    }
  }
  return std::nullopt;
}

bool NatPortAllocator::take_port(NatEndpoint outside) {
  const uint32_t position = outside.get_port() % kPortsPerBlock;
  const uint64_t bit = uint64_t{1} << (position % 64);
  const auto entry = blocks_.find_stored_entry(get_block_key(outside));
  const NatPortBlock block = entry ? entry->value : NatPortBlock{};
  auto used_bits = block.used_bits;
  if ((used_bits[position / 64] & bit) != 0 ||
      settings_.static_mappings.find_translation(Side::kOutside, outside)) {
    return false;
  }
  used_bits[position / 64] |= bit;
  return static_cast<bool>(blocks_.write_entry(entry, get_block_key(outside),
                                               {used_bits, block.used_count + 1}, kNoDeadline));
}

std::optional<NatEndpoint> NatPortAllocator::allocate_in_segment(NatEndpoint candidate,
                                                                 PortRange segment) {
  const NatEndpoint first =
      get_block_key({candidate.get_address(), segment.first, candidate.get_protocol()});
  const auto entry = blocks_.find_stored_entry(first);
  if (entry && entry->value.used_count == kPortsPerBlock) {
    return std::nullopt;
  }
  const auto used_bits = (entry ? entry->value : NatPortBlock{}).used_bits;
  const PortBitmap reserved_bits = settings_.static_mappings.get_reserved_ports(first);
  PortBitmap free_bits = make_port_bitmap(segment);
  int free_count = 0;
  for (size_t word = 0; word < kWordsPerBlock; ++word) {
    free_bits[word] &= ~used_bits[word] & ~reserved_bits[word];
    free_count += std::popcount(free_bits[word]);
  }
  if (free_count == 0) {
    return std::nullopt;
  }
  const uint32_t position =
      select_bit(free_bits, static_cast<int>(draw_below(free_count, view_object(++draw_count_))));
  const NatEndpoint outside(first.get_address(), first.get_port() + position, first.get_protocol());
  return take_port(outside) ? std::optional(outside) : std::nullopt;
}

void NatPortAllocator::free_port(NatEndpoint outside) {
  const uint32_t position = outside.get_port() % kPortsPerBlock;
  const auto entry = blocks_.find_stored_entry(get_block_key(outside));
  if (!entry) {
    return;
  }
  if (entry->value.used_count == 1) {
    blocks_.erase_entry(entry);
    return;
  }
  auto used_bits = entry->value.used_bits;
  used_bits[position / 64] &= ~(uint64_t{1} << (position % 64));
  blocks_.update_entry(entry, {used_bits, entry->value.used_count - 1}, kNoDeadline);
}

}  // namespace zinnia
