#include "function/reassembler.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/protocol.h"
#include "function/common/mix_hash.h"
#include "function/common/settings.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

constexpr uint8_t kDatagramTableIndex = kFirstAuxiliaryTableIndex;
constexpr uint8_t kChunkTableIndex = kFirstAuxiliaryTableIndex + 1;
constexpr uint8_t kDistanceTableIndex = kFirstAuxiliaryTableIndex + 6;

constexpr size_t kMaxPayloadSize = 0xffff;
// The limit on the ratio of a datagram's output to its input.
constexpr size_t kMaxGrowthFactor = 2;
constexpr Duration kScanInterval = 1s;
constexpr Duration kScanStepInterval = 100us;
constexpr size_t kMaxScanStepCount = 16;
// Each eviction frees at least one chunk, and the largest frame takes fewer than this.
constexpr size_t kMaxEvictionCount = 32;
constexpr size_t kEvictionSampleSize = 16;

// True if the first fragment, whose data ends `remaining_size` bytes before the end of `whole`,
// holds all extension headers and the fixed transport header (RFC 1858, RFC 7112).
bool has_headers_in_first_fragment(const PacketView& whole, size_t remaining_size) {
  const size_t header_size = whole.get_protocol() == kProtocolTcp ? 20 : 8;
  return whole.get_transport_bytes().size() >= remaining_size + header_size;
}

// The IP bytes of the fragments that leave, each of which repeats the headers of `first`.
size_t compute_output_size(const PacketView& first, size_t payload_size, size_t max_fragment_size) {
  const size_t header_size = get_ip_packet_size(first) - first.get_transport_bytes().size();
  const size_t capacity = (std::max(max_fragment_size, header_size + 8) - header_size) / 8 * 8;
  return payload_size + (payload_size + capacity - 1) / capacity * header_size;
}

// No ID equals an index.
uint32_t compute_port_id(const std::string& name) {
  uint32_t hash = 0;
  for (const unsigned char character : name) {
    hash = mix_hash(hash, character);
  }
  return hash | uint32_t{1} << 31;
}

}  // namespace

Reassembler::Reassembler(StateStore& store, DropCounters& drops)
    : drops_(drops),
      datagrams_(store, {kTableOwnerId, kDatagramTableIndex}),
      chunks_(store, {kTableOwnerId, kChunkTableIndex}),
      distances_(store, {kTableOwnerId, kDistanceTableIndex}) {}

void Reassembler::configure(const proto::VSwitchConfig& config) {
  const uint64_t max_bytes = config.limits().fragment_bytes();
  max_bytes_ = max_bytes == 0 ? kDefaultMaxBytes : max_bytes;
  port_ids_.clear();
  former_port_ids_.clear();
  // Only a router's ports change their indexes.
  const bool has_router = std::ranges::any_of(config.functions(), &proto::FunctionSpec::has_router);
  inside_port_.reset();
  for (int index = 0; index < config.ports_size(); ++index) {
    const std::string& name = config.ports(index).name();
    const std::optional<Side> side = parse_side(name);
    if (has_router) {
      port_ids_.push_back(compute_port_id(name));
    }
    // Without a router, the index of a port is that of its side.
    former_port_ids_.push_back(has_router && side ? static_cast<uint32_t>(*side)
                                                  : compute_port_id(name));
    if (side == Side::kInside) {
      inside_port_ = index;
    }
  }
}

EntryScope Reassembler::get_entry_scope(uint8_t table_index, const uint8_t* entry,
                                        const EntrySteering& steering) const {
  if (table_index != kDatagramTableIndex && table_index != kChunkTableIndex &&
      table_index != kDistanceTableIndex) {
    return kShardScope;
  }
  const auto key = load<Key>(entry);
  const size_t size = key.network_protocol == NetworkProtocol::kIpv4 ? 4 : 16;
  const Bytes source = Bytes(key.addresses).first(size);
  const Bytes destination = Bytes(key.addresses).subspan(size, size);
  return inside_port_ && is_id_of_port(key.port, *inside_port_)
             ? steering.get_pair_scope(source, destination)
             : steering.get_pair_scope(destination, source);
}

bool Reassembler::import_entry(uint8_t table_index, uint8_t* entry, Bytes /*context*/,
                               const ImportTime& time) {
  if (table_index == kDatagramTableIndex) {
    auto datagram = load<PartialDatagram>(entry + sizeof(Key));
    datagram.expiry = time.shift_deadline(datagram.expiry);
    store(entry + sizeof(Key), datagram);
  }
  return true;
}

Reassembler::Key Reassembler::make_key(const PacketView& fragment, const FragmentHeader& header,
                                       uint32_t port) {
  Key key{.identification = header.identification,
          .port = port,
          .vlan_id = fragment.get_vlan_id(),
          .network_protocol = fragment.get_network_protocol()};
  if (key.network_protocol == NetworkProtocol::kIpv4) {
    key.protocol = fragment.get_protocol();
  }
  std::copy_n(fragment.get_source_address(), 2 * fragment.get_address_size(), key.addresses.data());
  return key;
}

std::optional<Reassembler::Datagram> Reassembler::add_fragment(const PacketView& fragment,
                                                               uint32_t port,
                                                               const BatchTime& time) {
  const FragmentHeader header = read_fragment_header(fragment);
  const size_t size = fragment.get_transport_bytes().size();
  if (size == 0 || header.offset + size > kMaxPayloadSize ||
      (header.has_more_fragments && size % 8 != 0)) {
    drops_.count_drop(proto::DROP_REASON_FRAGMENT);
    return std::nullopt;
  }
  const Key former_key = make_key(fragment, header, get_former_port_id(port));
  const Key current_key = make_key(fragment, header, get_port_id(port));
  const Key key = datagrams_.find_stored_entry(former_key) ? former_key : current_key;
  const uint32_t hash = datagrams_.compute_hash(key);
  auto entry = datagrams_.find_entry(key, hash, 0);
  if (entry && (entry->value.expiry <= get_tick(time.expiry_clock) || is_stale(key, entry->value) ||
                has_other_data(key, entry->value, fragment))) {
    drops_.count_drop(proto::DROP_REASON_FRAGMENT_TIMEOUT, take_frames(key).size());
    entry = {};
  }
  if (const auto min_expiry = min_expiries_.find(get_port_id(port));
      entry && min_expiry != min_expiries_.end() && entry->value.expiry < min_expiry->second) {
    drops_.count_drop(proto::DROP_REASON_LINK_RESET, take_frames(key).size());
    entry = {};
  }
  if (!entry) {
    distances_.count_started_datagram(current_key);
    if (former_key != current_key) {
      distances_.count_started_datagram(former_key);
    }
  }
  PartialDatagram datagram = entry ? entry->value
                                   : PartialDatagram{.expiry = get_tick(time.clock + kTimeout) + 1,
                                                     .serial_number = ++datagram_count_};
  if (const Fit fit = add_extent(datagram, header, size); fit != Fit::kFits) {
    // A conflict discards the whole datagram (RFC 5722).
    drops_.count_drop(proto::DROP_REASON_FRAGMENT,
                      1 + (fit == Fit::kConflict ? take_frames(key).size() : 0));
    return std::nullopt;
  }
  datagram.max_fragment_size =
      std::max<size_t>(datagram.max_fragment_size, get_ip_packet_size(fragment));

  if (datagram.received_size == datagram.total_size) {
    std::vector<ByteVector> frames = take_frames(key);
    append_bytes(frames.emplace_back(), fragment.get_frame());
    std::optional<Datagram> result = join_frames(std::move(frames), datagram);
    if (!result) {
      drops_.count_drop(proto::DROP_REASON_FRAGMENT, datagram.fragment_count);
    }
    return result;
  }
  if (!reserve_memory(key, fragment.get_frame().size(), !entry)) {
    // The datagram can no longer complete, so its memory is better spent on others.
    drops_.count_drop(proto::DROP_REASON_FRAGMENT_LIMIT, 1 + take_frames(key).size());
    return std::nullopt;
  }
  store_frame(key, datagram, fragment.get_frame());
  distances_.record_fragment(key);
  if (entry) {
    datagrams_.update_entry(entry, datagram, kNoDeadline);
  } else {
    datagrams_.insert_entry(key, hash, datagram, kNoDeadline);
  }
  return std::nullopt;
}

bool Reassembler::is_stale(const Key& key, const PartialDatagram& datagram) const {
  const bool has_first_fragment = std::ranges::any_of(
      datagram.get_extents(), [](const Extent& extent) { return extent.offset == 0; });
  return distances_.get_distance(key) >=
         (has_first_fragment ? kStaleDistance : kStaleDistanceWithoutFirstFragment);
}

bool Reassembler::has_other_data(Key key, const PartialDatagram& datagram,
                                 const PacketView& fragment) const {
  const Bytes data = fragment.get_transport_bytes();
  const uint32_t offset = read_fragment_header(fragment).offset;
  const std::span<const Extent> extents = datagram.get_extents();
  const auto match = std::ranges::find_if(extents, [&](const Extent& extent) {
    return extent.offset == offset && extent.size == data.size();
  });
  if (match == extents.end()) {
    return false;
  }
  ByteVector frame;
  for (auto extent = extents.begin(); extent <= match; ++extent) {
    frame = read_frame(key);
  }
  PacketView stored;
  return stored.parse_frame(frame) != ParseResult::kOk ||
         !std::ranges::equal(stored.get_transport_bytes(), data);
}

Reassembler::Fit Reassembler::add_extent(PartialDatagram& datagram, const FragmentHeader& header,
                                         size_t size) {
  if (datagram.fragment_count >= kMaxFragmentCount) {
    return Fit::kConflict;
  }
  const size_t end = header.offset + size;
  const bool has_free_extent = datagram.fragment_count < kMaxExtentCount;
  Extent* adjacent = nullptr;
  for (Extent& extent : std::span(datagram.extents)
                            .first(has_free_extent ? datagram.fragment_count : kMaxExtentCount)) {
    if (extent.offset == header.offset && extent.size == size) {
      return Fit::kDuplicate;
    }
    const size_t extent_end = extent.offset + extent.size;
    if (extent_end > header.offset && (extent.offset < end || !header.has_more_fragments)) {
      return Fit::kConflict;
    }
    adjacent = extent_end == header.offset || extent.offset == end ? &extent : adjacent;
  }
  if ((datagram.total_size != 0 && end > datagram.total_size) ||
      (!has_free_extent && adjacent == nullptr)) {
    return Fit::kConflict;
  }
  if (!header.has_more_fragments) {
    datagram.total_size = end;
  }
  datagram.received_size += size;
  if (has_free_extent) {
    datagram.extents[datagram.fragment_count] = {static_cast<uint16_t>(header.offset),
                                                 static_cast<uint16_t>(size)};
  } else {
    adjacent->offset = std::min<size_t>(adjacent->offset, header.offset);
    adjacent->size += size;
  }
  ++datagram.fragment_count;
  return Fit::kFits;
}

// Refusing new fragments instead would let incomplete datagrams block complete ones until they
// expire (RFC 4787 REQ-14a).
bool Reassembler::reserve_memory(const Key& key, size_t frame_size, bool is_new) {
  const auto is_within_limit = [&] {
    const size_t chunk_count = chunks_.get_entry_count() + (frame_size - 1) / kChunkSize + 1;
    const size_t datagram_count = datagrams_.get_entry_count() + (is_new ? 1 : 0);
    // The second limit keeps both tables below the size at which an insertion fails.
    return chunk_count * sizeof(TableEntry<Key, Chunk>) +
               datagram_count * (sizeof(TableEntry<Key, PartialDatagram>) +
                                 DatagramDistances::kMaxBytesPerDatagram) <=
           std::min(max_bytes_, kMaxFragmentBytes);
  };
  for (size_t step = 0; step < kMaxEvictionCount && !is_within_limit(); ++step) {
    evict_datagram(key);
  }
  return is_within_limit();
}

void Reassembler::evict_datagram(const Key& protected_key) {
  const TableEntry<Key, PartialDatagram>* oldest = nullptr;
  size_t remaining_count = kEvictionSampleSize;
  // The second scan continues from the start of the table.
  for (int scan = 0; scan < 2 && remaining_count > 0; ++scan) {
    const Slot next =
        datagrams_.scan_entries(eviction_cursor_, remaining_count, [&](const auto& entry) {
          --remaining_count;
          if (entry.key != protected_key &&
              (oldest == nullptr ||
               std::tie(entry.value.expiry, entry.value.serial_number) <
                   std::tie(oldest->value.expiry, oldest->value.serial_number))) {
            oldest = &entry;
          }
        });
    eviction_cursor_ = next == kNoSlot ? 0 : next;
  }
  if (oldest != nullptr) {
    drops_.count_drop(proto::DROP_REASON_FRAGMENT_LIMIT, take_frames(oldest->key).size());
  }
}

void Reassembler::store_frame(Key key, PartialDatagram& datagram, Bytes frame) {
  while (!frame.empty()) {
    const size_t size = std::min(frame.size(), kChunkSize);
    Chunk chunk{static_cast<uint16_t>(size), static_cast<uint16_t>(size == frame.size()), {}};
    std::copy_n(frame.data(), size, chunk.bytes.data());
    key.chunk_index = datagram.chunk_count++;
    chunks_.insert_entry(key, chunks_.compute_hash(key), chunk, kNoDeadline);
    frame = frame.subspan(size);
  }
}

ByteVector Reassembler::read_frame(Key& key) const {
  ByteVector frame;
  while (const auto entry = chunks_.find_stored_entry(key)) {
    ++key.chunk_index;
    const Chunk& chunk = entry->value;
    append_bytes(frame, Bytes(chunk.bytes).first(std::min<size_t>(chunk.size, chunk.bytes.size())));
    if (chunk.is_frame_end != 0) {
      return frame;
    }
  }
  return {};
}

std::vector<ByteVector> Reassembler::take_frames(Key key) {
  if (const auto entry = datagrams_.find_stored_entry(key)) {
    datagrams_.erase_entry(entry);
  }
  distances_.erase_datagram(key);
  std::vector<ByteVector> frames;
  Key frame_key = key;
  for (ByteVector frame; !(frame = read_frame(frame_key)).empty();) {
    frames.push_back(std::move(frame));
  }
  for (; const auto entry = chunks_.find_stored_entry(key); ++key.chunk_index) {
    chunks_.erase_entry(entry);
  }
  return frames;
}

std::optional<Reassembler::Datagram> Reassembler::join_frames(std::vector<ByteVector> frames,
                                                              const PartialDatagram& datagram) {
  ByteVector payload(datagram.total_size);
  std::optional<PacketView> first;
  size_t input_size = 0;
  std::vector<PacketView> fragments;
  for (ByteVector& frame : frames) {
    // The frames are checked again because another replica may have written them.
    PacketView& view = fragments.emplace_back();
    if (view.parse_frame(frame) != ParseResult::kOk || !view.is_fragment()) {
      return std::nullopt;
    }
    const size_t offset = read_fragment_header(view).offset;
    if (offset + view.get_transport_bytes().size() > payload.size()) {
      return std::nullopt;
    }
    std::ranges::copy(view.get_transport_bytes(), payload.data() + offset);
    input_size += get_ip_packet_size(view);
    if (offset == 0) {
      first = view;
    }
  }
  if (!first) {
    return std::nullopt;
  }
  Datagram result{make_whole_datagram(*first, payload), read_fragment_header(*first).identification,
                  datagram.max_fragment_size,
                  compute_output_size(*first, payload.size(), datagram.max_fragment_size) <=
                      kMaxGrowthFactor * input_size};
  PacketView whole;
  if (whole.parse_frame(result.frame) != ParseResult::kOk || whole.is_fragment() ||
      !has_headers_in_first_fragment(whole, payload.size() - first->get_transport_bytes().size())) {
    return std::nullopt;
  }
  for (const PacketView& fragment : fragments) {
    copy_congestion_mark(fragment, whole);
  }
  return result;
}

std::vector<ByteVector> Reassembler::take_fragments(uint32_t port, Slot& cursor) {
  std::vector<Key> keys;
  cursor = datagrams_.scan_entries(cursor, kMaxScanStepCount, [&](const auto& entry) {
    if (is_id_of_port(entry.key.port, port)) {
      keys.push_back(entry.key);
    }
  });
  std::vector<ByteVector> fragments;
  for (const Key& key : keys) {
    // The next vswitch would start its distance at zero.
    if (is_stale(key, datagrams_.find_stored_entry(key)->value)) {
      drops_.count_drop(proto::DROP_REASON_FRAGMENT_TIMEOUT, take_frames(key).size());
    } else {
      std::ranges::move(take_frames(key), std::back_inserter(fragments));
    }
  }
  // Another replica may have written them.
  std::erase_if(fragments, [](const ByteVector& frame) {
    return frame.size() < kMinPacketSize || frame.size() > kMaxPacketSize;
  });
  return fragments;
}

void Reassembler::expire_datagrams(Time clock, Time watermark) {
  if (clock < get_next_expiry()) {
    return;
  }
  std::vector<Key> expired;
  const Slot next =
      datagrams_.scan_entries(scan_cursor_, kMaxScanStepCount, [&](const auto& entry) {
        if (entry.value.expiry <= get_tick(watermark)) {
          expired.push_back(entry.key);
        }
      });
  for (const Key& key : expired) {
    drops_.count_drop(proto::DROP_REASON_FRAGMENT_TIMEOUT, take_frames(key).size());
  }
  scan_cursor_ = next == kNoSlot ? 0 : next;
  next_scan_ = clock + (next == kNoSlot ? kScanInterval : kScanStepInterval);
}

}  // namespace zinnia
