#include "function/nat/nat_port_allocator.h"

#include <algorithm>
#include <bit>

#include "base/state_loss_count.h"
#include "function/nat/sharded_pool.h"
#include "state/batch_lookup.h"

namespace zinnia {
namespace {

constexpr uint32_t kMaxAddressAttemptCount = 8;

// The bits of the 64 ports from `first_port` that are not above `last_port`.
uint64_t make_mask_up_to(int first_port, int last_port) {
  const int bit_count = std::clamp(last_port - first_port + 1, 0, 64);
  return bit_count == 64 ? ~uint64_t{0} : (uint64_t{1} << bit_count) - 1;
}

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
    : store_(store),
      settings_(settings),
      blocks_(store, {function_id, kNatPortBlocks}),
      // No block has protocol 0, so the index never exposes the hashes of these keys.
      random_hasher_(function_id ^ uint64_t{blocks_.compute_hash({0, 0, 0})} << 32 ^
                     blocks_.compute_hash({1, 0, 0})),
      address_hasher_(function_id) {}

uint32_t NatPortAllocator::draw_below(uint32_t bound, Bytes nonce) const {
  return uint64_t{random_hasher_.compute_hash(nonce.data(), nonce.size())} * bound >> 32;
}

uint32_t NatPortAllocator::count_addresses(uint32_t subscriber) const {
  return settings_.sharded_pool != nullptr
             ? settings_.sharded_pool->get_addresses(subscriber).size()
             : settings_.pool.get_address_count();
}

bool NatPortAllocator::is_in_recovery_period(uint8_t protocol) const {
  const auto count = StateLossCount::decode_count(store_.get_state_loss_count());
  const Duration period = settings_.get_recovery_period(protocol);
  const Duration margin =
      settings_.alternating_port_count != 0 ? period / kRecoveryMarginDivisor : Duration{};
  return count.total != 0 &&
         !(protocol == kProtocolTcp ? count.has_period_ended : count.has_udp_period_ended) &&
         state_loss_age_ < period + margin;
}

uint32_t NatPortAllocator::get_repeat_count(uint8_t protocol) const {
  // A TCP session admits only the segments of its own remote endpoint, and its period lasts hours.
  return protocol != kProtocolTcp && settings_.alternating_port_count != 0 &&
                 is_in_recovery_period(protocol)
             ? StateLossCount::decode_count(store_.get_state_loss_count()).repeat_count
             : 0;
}

std::optional<PortRange> NatPortAllocator::get_usable_ports(uint8_t protocol) const {
  // Each later range of recovery ports is an eighth of the previous one, and only preferred: as a
  // limit, it would leave no port for as long as the losses repeat.
  if (get_repeat_count(protocol) == 1) {
    return settings_.get_ports_beyond_alternating(1);
  }
  const uint32_t loss_count = StateLossCount::decode_count(store_.get_state_loss_count()).total;
  if (!is_in_recovery_period(protocol)) {
    return settings_.get_allocatable_ports(0);
  }
  const std::optional<PortRange> ports = settings_.get_alternating_ports(loss_count);
  return ports ? ports : settings_.get_allocatable_ports(loss_count);
}

std::optional<PortRange> NatPortAllocator::get_preferred_ports(uint8_t protocol) const {
  const uint32_t repeat_count = get_repeat_count(protocol);
  std::optional<PortRange> ports =
      repeat_count != 0 ? settings_.get_ports_beyond_alternating(repeat_count)
                        : settings_.get_alternating_ports(store_.get_state_loss_count());
  // The generation before the last two losses may have had these ports too, and kept its mappings
  // beyond its period. It preferred the other half.
  if (repeat_count == 1 && ports && ports->first != ports->last) {
    const auto middle = static_cast<uint16_t>((ports->first + ports->last) / 2);
    const uint32_t loss_count = StateLossCount::decode_count(store_.get_state_loss_count()).total;
    ports = loss_count / 2 % 2 == 0 ? PortRange{ports->first, middle}
                                    : PortRange{static_cast<uint16_t>(middle + 1), ports->last};
  }
  return ports ? ports : get_usable_ports(protocol);
}

NatEndpoint NatPortAllocator::get_candidate(const Request& request, uint32_t address_offset) const {
  const auto draw_for_request = [&](uint64_t purpose, uint32_t bound) {
    const std::array<uint64_t, 3> words = {std::bit_cast<uint64_t>(request.inside), batch_count_,
                                           purpose};
    return draw_below(bound, view_object(words));
  };
  const PortRange ports =
      get_preferred_ports(request.inside.get_protocol()).value_or(settings_.ports);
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
  return {address,
          static_cast<uint16_t>(ports.first + draw_for_request(1, ports.last - ports.first + 1)),
          request.inside.get_protocol()};
}

void NatPortAllocator::prefetch_blocks(std::span<const NatEndpoint> candidates) {
  BatchLookup lookups(blocks_);
  for (const NatEndpoint candidate : candidates) {
    lookups.add_key(get_block_key(candidate));
  }
  lookups.probe_entries();
}

uint16_t NatPortAllocator::draw_other_port(PortRange ports, PortRange excluded_ports) {
  // `excluded_ports` is either part of `ports` or above it.
  const uint32_t excluded_count =
      excluded_ports.first > ports.last ? 0 : excluded_ports.last - excluded_ports.first + 1;
  const uint32_t port = ports.first + draw_below(ports.last - ports.first + 1 - excluded_count,
                                                 view_object(++draw_count_));
  return port < excluded_ports.first ? port : port + excluded_count;
}

std::optional<NatEndpoint> NatPortAllocator::allocate_port(const Request& request) {
  const std::optional<PortRange> ports = get_usable_ports(request.inside.get_protocol());
  if (!ports) {
    return std::nullopt;
  }
  const PortRange preferred_ports =
      get_preferred_ports(request.inside.get_protocol()).value_or(*ports);
  const uint32_t attempt_count =
      request.address
          ? 1
          : std::min(count_addresses(request.inside.get_address()), kMaxAddressAttemptCount);
  for (uint32_t offset = 0; offset < attempt_count; ++offset) {
    const NatEndpoint candidate = get_candidate(request, offset);
    std::optional<NatEndpoint> outside = allocate_from_candidate(candidate, preferred_ports);
    if (!outside && preferred_ports != *ports) {
      const uint16_t port = draw_other_port(*ports, preferred_ports);
      outside = allocate_from_candidate({candidate.get_address(), port, candidate.get_protocol()},
                                        *ports);
    }
    if (outside) {
      return outside;
    }
  }
  return std::nullopt;
}

std::optional<NatEndpoint> NatPortAllocator::allocate_from_candidate(NatEndpoint candidate,
                                                                     PortRange ports) {
  if (take_port(candidate)) {
    return candidate;
  }
  const uint32_t first_block = ports.first / kPortsPerBlock;
  const uint32_t last_block = ports.last / kPortsPerBlock;
  uint32_t block = candidate.get_port() / kPortsPerBlock;
  for (uint32_t attempt = first_block; attempt <= last_block; ++attempt) {
    if (const auto outside = allocate_in_block(
            NatEndpoint(candidate.get_address(), block * kPortsPerBlock, candidate.get_protocol()),
            ports)) {
      return outside;
    }
    block = block == last_block ? first_block : block + 1;
  }
  return std::nullopt;
}

bool NatPortAllocator::take_port(NatEndpoint outside) {
  const uint32_t position = outside.get_port() % kPortsPerBlock;
  const uint64_t bit = uint64_t{1} << (position % 64);
  const auto entry = blocks_.find_stored_entry(get_block_key(outside));
  const Block block = entry ? entry->value : Block{};
  auto used_bits = block.used_bits;
  if ((used_bits[position / 64] & bit) != 0 ||
      settings_.static_mappings.find_translation(Side::kOutside, outside)) {
    return false;
  }
  used_bits[position / 64] |= bit;
  return static_cast<bool>(blocks_.write_entry(entry, get_block_key(outside),
                                               {used_bits, block.used_count + 1}, kNoDeadline));
}

std::optional<NatEndpoint> NatPortAllocator::allocate_in_block(NatEndpoint first, PortRange ports) {
  const auto entry = blocks_.find_stored_entry(first);
  if (entry && entry->value.used_count == kPortsPerBlock) {
    return std::nullopt;
  }
  const auto used_bits = (entry ? entry->value : Block{}).used_bits;
  const PortBitmap reserved_bits = settings_.static_mappings.get_reserved_ports(first);
  PortBitmap free_bits;
  int free_count = 0;
  for (int word = 0; word < int{kWordsPerBlock}; ++word) {
    const int port = first.get_port() + word * 64;
    free_bits[word] = ~used_bits[word] & ~reserved_bits[word] & make_mask_up_to(port, ports.last) &
                      ~make_mask_up_to(port, ports.first - 1);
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
