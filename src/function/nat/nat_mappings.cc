#include "function/nat/nat_mappings.h"

#include <algorithm>

#include "function/sharding/shard.h"
#include "state/batch_lookup.h"

namespace zinnia {
namespace {

// With more entries in `static_ports_`, the port of a removed static mapping is not held.
constexpr size_t kMaxStaticPortCount = 16384;

}  // namespace

NatMappings::NatMappings(StateStore& store, uint64_t function_id, const NatSettings& settings)
    : settings_(settings),
      outside_endpoints_(store, {function_id, kNatMappings}),
      ports_(store, {function_id, kNatPorts}),
      subscribers_(store, {function_id, kNatSubscribers}),
      static_ports_(store, {function_id, kNatStaticPorts}),
      allocator_(store, function_id, settings),
      log_(store, function_id) {
  ports_.set_expiry_handler([this](const auto& entry, Tick) { allocator_.free_port(entry.key); });
  ports_.set_expiry_prefetcher([this](std::span<const uint8_t* const> entries) {
    std::array<NatEndpoint, kMaxProbeCount> endpoints;
    std::ranges::transform(entries, endpoints.begin(),
                           [](const uint8_t* entry) { return load<NatEndpoint>(entry); });
    allocator_.prefetch_blocks(std::span(endpoints).first(entries.size()));
  });
}

uint32_t& NatMappings::get_port_count(Subscriber& subscriber, uint8_t protocol) {
  if (protocol == kProtocolIcmp) {
    return subscriber.port_counts[2];
  }
  return subscriber.port_counts[protocol == kProtocolTcp ? 0 : 1];
}

std::optional<NatMapping> NatMappings::find_mapping(Side side, NatEndpoint endpoint) const {
  NatMapping mapping{endpoint, endpoint, true};
  NatEndpoint& translation = side == Side::kInside ? mapping.outside : mapping.inside;
  if (const auto found = settings_.static_mappings.find_translation(side, endpoint)) {
    translation = *found;
    return mapping;
  }
  if (side == Side::kOutside) {
    const auto port = ports_.find_stored_entry(endpoint);
    if (!port || port->value.session_count == 0) {
      return std::nullopt;
    }
    mapping.inside = std::bit_cast<NatEndpoint>(uint64_t{port->value.inside_bits});
  }
  const auto entry = outside_endpoints_.find_stored_entry(mapping.inside);
  if (!entry) {
    return std::nullopt;
  }
  mapping.outside = NatEndpoint(entry->value.address, entry->value.port, endpoint.get_protocol());
  mapping.is_static = false;
  // An inside endpoint that a static mapping displaced may still own its former port.
  const bool is_former_port = side == Side::kOutside && mapping.outside != endpoint;
  return !is_former_port && is_current(mapping) ? std::optional(mapping) : std::nullopt;
}

void NatMappings::prefetch_mappings(std::span<NatEndpoint> endpoints) {
  BatchLookup subscriber_lookups(subscribers_);
  BatchLookup mapping_lookups(outside_endpoints_);
  for (const NatEndpoint inside : endpoints) {
    subscriber_lookups.add_key(get_subscriber_key(inside));
    mapping_lookups.add_key(inside);
  }
  subscriber_lookups.probe_entries();
  mapping_lookups.probe_entries();
  BatchLookup port_lookups(ports_);
  for (size_t index = 0; index < endpoints.size(); ++index) {
    NatEndpoint& endpoint = endpoints[index];
    const auto* subscriber = subscriber_lookups.peek_entry(index);
    const auto* mapping = mapping_lookups.peek_entry(index);
    endpoint =
        mapping != nullptr
            ? NatEndpoint(mapping->value.address, mapping->value.port, endpoint.get_protocol())
            : allocator_.get_candidate(
                  make_request(endpoint, subscriber != nullptr ? subscriber->value : Subscriber{}));
    port_lookups.add_key(endpoint);
  }
  allocator_.prefetch_blocks(endpoints);
  port_lookups.probe_entries();
}

bool NatMappings::owns_address(uint32_t address) const {
  return settings_.pool.contains_address(address) &&
         (shard_ == nullptr ||
          shard_->owns_bucket(shard_->get_steering().get_address_bucket(address)));
}

NatPortAllocator::Request NatMappings::make_request(NatEndpoint inside,
                                                    const Subscriber& subscriber) const {
  // A full paired address refuses the mapping (RFC 7857, section 4). A transfer follows only the
  // addresses of sessions, so that of an ended mapping may now belong to another shard.
  const bool is_paired = subscriber.port_counts != std::array<uint32_t, 3>{} &&
                         owns_address(subscriber.outside_address);
  return {inside, is_paired ? std::optional(subscriber.outside_address) : std::nullopt};
}

proto::DropReason NatMappings::acquire_mapping(NatEndpoint inside, Time clock,
                                               bool replaces_session, NatMapping& mapping) {
  const auto entry = subscribers_.find_stored_entry(get_subscriber_key(inside));
  Subscriber subscriber = entry ? entry->value : Subscriber{};
  if (!replaces_session && subscriber.session_count >= settings_.sessions_per_subscriber) {
    return proto::DROP_REASON_NAT_QUOTA;
  }
  if (const std::optional<NatMapping> existing = find_mapping(Side::kInside, inside)) {
    mapping = *existing;
    if (const auto port = ports_.find_stored_entry(mapping.outside); port && !mapping.is_static) {
      ports_.update_entry(port, {port->value.inside_bits, port->value.session_count + 1},
                          kNoDeadline);
    }
  } else if (const proto::DropReason reason = create_mapping(inside, subscriber, clock, mapping)) {
    return reason;
  }
  ++subscriber.session_count;
  subscribers_.write_entry(entry, get_subscriber_key(inside), subscriber, kNoDeadline);
  return proto::DROP_REASON_UNSPECIFIED;
}

proto::DropReason NatMappings::create_mapping(NatEndpoint inside, Subscriber& subscriber,
                                              Time clock, NatMapping& mapping) {
  const uint8_t protocol = inside.get_protocol();
  uint32_t& port_count = get_port_count(subscriber, protocol);
  if (port_count >= settings_.ports_per_subscriber) {
    return proto::DROP_REASON_NAT_QUOTA;
  }
  const std::optional<NatEndpoint> outside =
      allocator_.allocate_port(make_request(inside, subscriber));
  if (!outside) {
    return proto::DROP_REASON_NAT_PORTS_EXHAUSTED;
  }
  if (!ports_.write_entry({}, *outside, {std::bit_cast<uint64_t>(inside), 1}, kNoDeadline)) {
    allocator_.free_port(*outside);
    return proto::DROP_REASON_TABLE_FULL;
  }
  outside_endpoints_.write_entry(outside_endpoints_.find_stored_entry(inside), inside,
                                 {outside->get_address(), outside->get_port()}, kNoDeadline);
  ++port_count;
  subscriber.outside_address = outside->get_address();
  log_.append_record(NatLog::Event::kCreated, inside, *outside, clock, settings_.log_record_count);
  mapping = {inside, *outside, false};
  return proto::DROP_REASON_UNSPECIFIED;
}

void NatMappings::record_latest_remote(const NatMapping& mapping, NatEndpoint remote) {
  if (const auto entry = outside_endpoints_.find_stored_entry(mapping.inside)) {
    outside_endpoints_.update_entry(
        entry, {entry->value.address, entry->value.port, remote.get_port(), remote.get_address()},
        kNoDeadline);
  }
}

std::optional<NatEndpoint> NatMappings::find_sole_remote(const NatMapping& mapping) const {
  const auto port = ports_.find_stored_entry(mapping.outside);
  const auto entry = outside_endpoints_.find_stored_entry(mapping.inside);
  if (!port || port->value.session_count != 1 || !entry) {
    return std::nullopt;
  }
  return NatEndpoint(entry->value.remote_address, entry->value.remote_port, kProtocolTcp)
      .replace_vlan_id(mapping.inside.get_vlan_id());
}

void NatMappings::prefetch_releases(std::span<const NatMapping> mappings) {
  BatchLookup subscriber_lookups(subscribers_);
  BatchLookup port_lookups(ports_);
  BatchLookup mapping_lookups(outside_endpoints_);
  for (const NatMapping& mapping : mappings) {
    subscriber_lookups.add_key(get_subscriber_key(mapping.inside));
    port_lookups.add_key(mapping.outside);
    mapping_lookups.add_key(mapping.inside);
  }
  subscriber_lookups.probe_entries();
  port_lookups.probe_entries();
  mapping_lookups.probe_entries();
}

void NatMappings::release_mapping(const NatMapping& mapping, Time clock, Time hold_begin) {
  const auto entry = subscribers_.find_stored_entry(get_subscriber_key(mapping.inside));
  // The tables agree unless a former primary was faulty, which must not crash this switch.
  if (!entry) {
    return;
  }
  Subscriber subscriber = entry->value;
  if (const auto port = ports_.find_stored_entry(mapping.outside); port && !mapping.is_static) {
    const uint32_t session_count = port->value.session_count - 1;
    ports_.update_entry(
        port, {port->value.inside_bits, session_count},
        session_count == 0 ? get_tick(hold_begin + settings_.port_hold) + 1 : kNoDeadline);
    if (session_count == 0) {
      const auto outside = outside_endpoints_.find_stored_entry(mapping.inside);
      if (outside && outside->value.address == mapping.outside.get_address() &&
          outside->value.port == mapping.outside.get_port()) {
        outside_endpoints_.erase_entry(outside);
      }
      if (get_held_port_count() + sibling_held_port_count_ > settings_.max_held_port_count) {
        ports_.erase_entry(port);
        allocator_.free_port(mapping.outside);
      }
      --get_port_count(subscriber, mapping.inside.get_protocol());
      log_.append_record(NatLog::Event::kReleased, mapping.inside, mapping.outside, clock,
                         settings_.log_record_count);
    }
  }
  if (--subscriber.session_count == 0) {
    subscribers_.erase_entry(entry);
  } else {
    subscribers_.update_entry(entry, subscriber, kNoDeadline);
  }
}

void NatMappings::update_static_ports(Time clock) {
  const auto& translations = settings_.static_mappings.get_translations(Side::kOutside);
  std::vector<NatEndpoint> removed_ports;
  for (Slot cursor = 0; cursor != kNoSlot;) {
    cursor = static_ports_.scan_entries(cursor, kMaxStaticPortCount, [&](const auto& entry) {
      if (!translations.contains(entry.key) && entry.deadline > get_tick(clock)) {
        removed_ports.push_back(entry.key);
      }
    });
  }
  for (const NatEndpoint outside : removed_ports) {
    const auto entry = static_ports_.find_stored_entry(outside);
    if (!entry) {
      continue;
    }
    if (entry->deadline == kNoDeadline) {
      if (static_ports_.get_entry_count() > kMaxStaticPortCount) {
        static_ports_.erase_entry(entry);
        continue;
      }
      static_ports_.update_entry(entry, 0, get_tick(clock + settings_.port_hold) + 1);
    }
    hold_port(outside, entry->deadline);
  }
  for (const auto& [outside, inside] : translations) {
    const auto entry = static_ports_.find_stored_entry(outside);
    if (!entry || entry->deadline != kNoDeadline) {
      static_ports_.write_entry(entry, outside, 0, kNoDeadline);
    }
  }
}

void NatMappings::hold_port(NatEndpoint outside, Tick deadline) {
  if (!owns_address(outside.get_address()) || outside.get_port() < settings_.ports.first ||
      outside.get_port() > settings_.ports.last) {
    return;
  }
  if (const auto port = ports_.find_stored_entry(outside)) {
    if (port->deadline < deadline) {
      ports_.update_entry(port, port->value, deadline);
    }
  } else if (get_held_port_count() + sibling_held_port_count_ < settings_.max_held_port_count &&
             allocator_.take_port(outside) && !ports_.write_entry({}, outside, {}, deadline)) {
    allocator_.free_port(outside);
  }
}

void NatMappings::read_counters(google::protobuf::Map<std::string, uint64_t>& counters) const {
  counters["mappings"] = outside_endpoints_.get_entry_count();
  counters["held_ports"] = get_held_port_count();
  counters["subscribers"] = subscribers_.get_entry_count();
}

}  // namespace zinnia
