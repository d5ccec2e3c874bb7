#include "function/policer/policer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace zinnia {
namespace {

constexpr uint64_t kUnitsPerToken = 1'000'000'000;
// These keep every sum of units within 64 bits.
constexpr uint64_t kMaxBurst = 1'000'000'000;
constexpr uint64_t kMaxRate = 1'000'000'000'000;
constexpr double kTypicalPacketBits = 1500 * 8;
constexpr Duration kDefaultPacketBurstTime = 100ms;
// Holds the tokens that accrue during TCP's least retransmission timeout on Linux, 200 ms.
constexpr Duration kDefaultByteBurstTime = 250ms;

std::optional<FunctionError> validate_limit(const proto::PolicerLimit& limit,
                                            std::string_view path) {
  struct Setting {
    std::string_view name;
    bool is_set;
    uint64_t value;
    uint64_t max_value;
  };
  for (const auto& [rate, burst] :
       {std::pair<Setting, Setting>(
            {"packets_per_s", limit.has_packets_per_s(), limit.packets_per_s(), kMaxRate},
            {"burst_packets", limit.has_burst_packets(), limit.burst_packets(), kMaxBurst}),
        {{"bits_per_s", limit.has_bits_per_s(), limit.bits_per_s(), kMaxRate},
         {"burst_bytes", limit.has_burst_bytes(), limit.burst_bytes(), kMaxBurst}}}) {
    for (const Setting& setting : {rate, burst}) {
      if (setting.is_set && setting.value == 0) {
        return FunctionError{
            fmt::format("{}.{}", path, setting.name),
            fmt::format("{} is 0, but must be at least 1; omit it for the default", setting.name)};
      }
      if (setting.value > setting.max_value) {
        return FunctionError{fmt::format("{}.{}", path, setting.name),
                             fmt::format("{} is {}, but the limit is {}", setting.name,
                                         setting.value, setting.max_value)};
      }
    }
    if (rate.value == 0 && burst.value != 0) {
      return FunctionError{fmt::format("{}.{}", path, burst.name),
                           fmt::format("{} has no effect without {}", burst.name, rate.name)};
    }
  }
  return std::nullopt;
}

uint64_t drain_units(uint64_t units, uint64_t rate, Duration elapsed) {
  const __uint128_t drained =
      static_cast<__uint128_t>(rate) * std::max<int64_t>(elapsed.count(), 0);
  return rate == 0 || drained >= units ? 0 : units - static_cast<uint64_t>(drained);
}

// The arrival times of one site's packets may decrease by this much.
constexpr Duration kArrivalJitter = 2ms;
// The numbers of a main bucket's related entries. A slice has at most 64 attachments.
constexpr uint64_t kFirstHistoryNumber = 1;
constexpr uint64_t kFirstSecondaryNumber = 3;
constexpr uint64_t kMaxSecondaryCount = 64;
constexpr uint64_t kFirstRangeNumber = kFirstSecondaryNumber + kMaxSecondaryCount;
constexpr uint64_t kRangeNumberCount = uint64_t{1} << 24;
// Arrival ranges that begin within one such period share a secondary bucket.
constexpr Duration kRangePeriod = 16ms;

bool is_overtaken(const TimeInterval& arrival, int64_t updated_ns) {
  return arrival.latest + kArrivalJitter < Time(updated_ns);
}

uint64_t compute_bit_units(const Packet& packet) {
  return packet.view.get_frame().size() * 8 * kUnitsPerToken;
}

}  // namespace

std::optional<FunctionError> validate_policer(const proto::PolicerSpec& spec) {
  std::optional<FunctionError> error = validate_limit(spec.from_inside(), "policer.from_inside");
  if (!error) {
    error = validate_limit(spec.from_outside(), "policer.from_outside");
  }
  if (!error && spec.from_inside().ByteSizeLong() + spec.from_outside().ByteSizeLong() == 0) {
    error = {"policer",
             "the policer has no rate: set packets_per_s or bits_per_s in from_inside "
             "or from_outside"};
  }
  return error;
}

void Policer::configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  // An established flow may need a new bucket, so the entries of other functions do not count.
  const auto get_limit = [](uint64_t value) { return value == 0 ? UINT64_MAX : value; };
  // A bucket's history counts only toward the memory limit.
  const auto compute_max_count = [&](uint64_t entries_per_bucket) {
    return std::min(get_limit(config.limits().flows() * entries_per_bucket),
                    get_limit(config.limits().memory_bytes()) / sizeof(Table<Key, Bucket>::Entry));
  };
  max_bucket_counts_ = {compute_max_count(1), compute_max_count(kFirstSecondaryNumber)};
  is_per_subscriber_ = spec.policer().per_subscriber();
  const auto make_limit = [](uint64_t rate, uint64_t burst, Duration default_time) {
    const uint64_t default_burst =
        std::min<uint64_t>(rate * (default_time / 1ms) / 1000, kMaxBurst * 8);
    return Limit{rate, (burst == 0 ? default_burst : burst) * kUnitsPerToken};
  };
  for (size_t index = 0; index < 2; ++index) {
    const proto::PolicerLimit& limit =
        index == 0 ? spec.policer().from_inside() : spec.policer().from_outside();
    packet_limits_[index] =
        make_limit(limit.packets_per_s(), limit.burst_packets(), kDefaultPacketBurstTime);
    bit_limits_[index] =
        make_limit(limit.bits_per_s(), limit.burst_bytes() * 8, kDefaultByteBurstTime);
  }
}

void Policer::process_batch(PacketBatch& batch) {
  const auto index = static_cast<size_t>(batch.get_side());
  if (packet_limits_[index].rate == 0 && bit_limits_[index].rate == 0) {
    return;
  }
  if (is_in_shard_ && !is_per_subscriber_) {
    shared_packet_rates_[index].count_demand(batch.get_packets().size());
    for (const Packet& packet : batch.get_packets()) {
      shared_bit_rates_[index].count_demand(packet.view.get_frame().size() * 8);
    }
  }
  batch.visit_chunks(kMaxProbeCount, [&](std::span<Packet> packets) {
    BatchLookup lookups(buckets_);
    for (const Packet& packet : packets) {
      lookups.add_key(make_key(packet.view, batch.get_side()));
    }
    lookups.probe_entries();
    for (size_t position = 0; position < packets.size(); ++position) {
      // An expired bucket has drained, so it is reused and not erased.
      if (const auto reason = police_packet(batch, packets[position], lookups.get_key(position),
                                            lookups.find_entry(position, 0))) {
        batch.drop_packet(packets[position], reason);
      }
    }
  });
}

void Policer::share_values(SharedValues& values, Time clock) {
  uint64_t value_id = 0;
  const auto share_rate = [&](Limit& limit, SharedRate& shared_rate, double typical_amount) {
    const SharedValueKey key{id_, value_id++};
    if (limit.total_rate == 0 || is_per_subscriber_) {
      shared_rate = {};
      return;
    }
    const double rate = shared_rate.share_rate(values, key, static_cast<double>(limit.total_rate),
                                               typical_amount, clock);
    limit.rate = static_cast<uint64_t>(std::ceil(rate));
  };
  for (size_t index = 0; index < 2; ++index) {
    share_rate(packet_limits_[index], shared_packet_rates_[index], 1);
    share_rate(bit_limits_[index], shared_bit_rates_[index], kTypicalPacketBits);
  }
}

Policer::Key Policer::make_key(const PacketView& view, Side side) const {
  const NetworkProtocol protocol = view.get_network_protocol();
  if (!is_per_subscriber_ || protocol == NetworkProtocol::kOther) {
    return make_shared_key(side);
  }
  const uint8_t* address =
      side == Side::kInside ? view.get_source_address() : view.get_destination_address();
  return {protocol == NetworkProtocol::kIpv4 ? load<uint32_t>(address) : load<uint64_t>(address),
          static_cast<uint64_t>(side) | static_cast<uint64_t>(protocol) << 8};
}

// An unused bucket admits any one packet, so a burst below the packet size blocks nothing.
Duration Policer::Limit::compute_wait(uint64_t used_units, uint64_t cost_units) const {
  const uint64_t allowed_units = burst_units - std::min(burst_units, cost_units);
  return Duration(rate == 0 || used_units <= allowed_units
                      ? 0
                      : (used_units - allowed_units + rate - 1) / rate);
}

Duration Policer::compute_drain_time(const Bucket& bucket, Side side) const {
  return std::max(packet_limits_[static_cast<size_t>(side)].compute_drain_time(bucket.packet_units),
                  bit_limits_[static_cast<size_t>(side)].compute_drain_time(bucket.bit_units));
}

void Policer::clamp_usage(Bucket& bucket, Side side) const {
  const auto index = static_cast<size_t>(side);
  bucket.packet_units = std::min(uint64_t{bucket.packet_units},
                                 std::max(packet_limits_[index].burst_units, kUnitsPerToken));
  bucket.bit_units = std::min(
      uint64_t{bucket.bit_units},
      std::max(bit_limits_[index].burst_units, uint64_t{bucket.frame_size} * 8 * kUnitsPerToken));
}

bool Policer::charge_bucket(Bucket& bucket, const PacketBatch& batch, const Packet& packet,
                            const TimeInterval& arrival) const {
  const Limit& packet_limit = packet_limits_[static_cast<size_t>(batch.get_side())];
  const Limit& bit_limit = bit_limits_[static_cast<size_t>(batch.get_side())];
  const uint64_t bit_cost = compute_bit_units(packet);
  const Time updated_time(int64_t{bucket.updated_ns});
  const Time ready_time =
      updated_time + std::max(packet_limit.compute_wait(bucket.packet_units, kUnitsPerToken),
                              bit_limit.compute_wait(bucket.bit_units, bit_cost));
  if (ready_time > std::max(arrival.latest, updated_time)) {
    return false;
  }
  const Time charge_time = std::max(arrival.earliest, ready_time);
  const auto charge_units = [&](uint64_t used_units, const Limit& limit, uint64_t cost_units) {
    return limit.rate == 0
               ? 0
               : drain_units(used_units, limit.rate, charge_time - updated_time) + cost_units;
  };
  bucket = {charge_time.count(), charge_units(bucket.packet_units, packet_limit, kUnitsPerToken),
            charge_units(bucket.bit_units, bit_limit, bit_cost),
            static_cast<uint32_t>(packet.view.get_frame().size())};
  return true;
}

std::optional<Policer::Key> Policer::select_secondary_key(const Key& key,
                                                          const TimeInterval& arrival,
                                                          bool may_create) const {
  for (uint64_t index = 0; index < kMaxSecondaryCount; ++index) {
    const Key candidate = key.make_related(kFirstSecondaryNumber + index);
    const Reference entry = buckets_.find_stored_entry(candidate);
    if (entry ? !is_overtaken(arrival, entry->value.updated_ns) : may_create) {
      return candidate;
    }
  }
  return std::nullopt;
}

std::optional<Policer::Key> Policer::select_range_key(const Key& key, const TimeInterval& arrival,
                                                      Time updated_time, bool may_create) const {
  // An `earliest` of zero is unknown.
  if (arrival.earliest + kArrivalJitter >= std::min(arrival.latest, updated_time) ||
      arrival.earliest <= 0s) {
    return std::nullopt;
  }
  const Key range_key =
      key.make_related(kFirstRangeNumber + arrival.earliest / kRangePeriod % kRangeNumberCount);
  return may_create || buckets_.find_stored_entry(range_key) ? std::optional(range_key)
                                                             : std::nullopt;
}

IdleHistory Policer::read_history(const Key& key) const {
  if (const auto entry = histories_.find_stored_entry(key)) {
    return IdleHistory(entry->value.encoding);
  }
  Level2History values{};
  for (size_t index = 0; index < values.size(); ++index) {
    if (const auto entry =
            buckets_.find_stored_entry(key.make_related(kFirstHistoryNumber + index))) {
      values[index] = entry->value;
    }
  }
  return IdleHistory(std::bit_cast<IdleHistory::Encoding>(values));
}

void Policer::write_history(const Key& key, const IdleHistory& history, Tick deadline) {
  const History value{history.encode_segments(), 0};
  if (const auto entry = histories_.find_stored_entry(key)) {
    histories_.update_entry(entry, value, deadline);
    return;
  }
  for (size_t index = 0; index < std::tuple_size_v<Level2History>; ++index) {
    if (const auto entry =
            buckets_.find_stored_entry(key.make_related(kFirstHistoryNumber + index))) {
      buckets_.erase_entry(entry);
    }
  }
  histories_.write_entry({}, key, value, deadline);
}

proto::DropReason Policer::police_packet(const PacketBatch& batch, const Packet& packet, Key key,
                                         Reference entry) {
  const bool may_be_merged = batch.get_time().may_be_merged;
  const auto is_below_limit = [&] {
    // A history counts as two buckets.
    return buckets_.get_entry_count() + 2 * histories_.get_entry_count() <
           max_bucket_counts_[may_be_merged ? 1 : 0];
  };
  bool has_capacity = is_below_limit();
  while (!entry && !has_capacity && (buckets_.reclaim_entries() || histories_.reclaim_entries())) {
    has_capacity = is_below_limit();
  }
  const Side side = batch.get_side();
  if (!entry && !has_capacity) {
    key = make_shared_key(side);
    entry = buckets_.find_stored_entry(key);
  }
  TimeInterval arrival = batch.get_time().arrival;
  const Time clock = batch.get_clock();
  const auto read_bucket = [&](Reference stored) {
    Bucket value = stored ? stored->value : Bucket{arrival.earliest.count()};
    value.updated_ns = std::min(int64_t{value.updated_ns}, clock.count());
    clamp_usage(value, side);
    return value;
  };
  // The extra second keeps the entry of a steady sender, instead of deleting and creating it.
  const auto compute_deadline = [&](const Bucket& value) {
    return get_tick(clock + compute_drain_time(value, side) + 1s);
  };
  Bucket bucket = read_bucket(entry);
  const Time updated_time(int64_t{bucket.updated_ns});
  const bool is_late = is_overtaken(arrival, bucket.updated_ns);
  std::optional<Key> secondary_key =
      may_be_merged ? select_range_key(key, arrival, updated_time, has_capacity) : std::nullopt;
  if (is_late && !secondary_key) {
    secondary_key = select_secondary_key(key, arrival, has_capacity);
  }
  Bucket secondary{};
  if (secondary_key) {
    secondary = read_bucket(buckets_.find_stored_entry(*secondary_key));
    if (!charge_bucket(secondary, batch, packet, arrival)) {
      return proto::DROP_REASON_POLICER;
    }
  }
  if (is_late) {
    // Without idle time in the history, it is charged after the packets that overtook it.
    arrival.latest = clock;
  }
  if (may_be_merged) {
    IdleHistory history = entry ? read_history(key) : IdleHistory();
    const Time drained_time = updated_time + compute_drain_time(bucket, side);
    const bool uses_history =
        secondary_key &&
        history.consume_idle_time(
            updated_time - Time(int64_t{secondary.updated_ns}),
            compute_drain_time({0, kUnitsPerToken, compute_bit_units(packet)}, side));
    if (!uses_history && !charge_bucket(bucket, batch, packet, arrival)) {
      return proto::DROP_REASON_POLICER;
    }
    const Time charge_time(int64_t{bucket.updated_ns});
    history.append_segment(charge_time - updated_time, charge_time - drained_time);
    write_history(key, history, compute_deadline(bucket));
  } else if (!charge_bucket(bucket, batch, packet, arrival)) {
    return proto::DROP_REASON_POLICER;
  }
  if (secondary_key) {
    buckets_.write_entry(buckets_.find_stored_entry(*secondary_key), *secondary_key, secondary,
                         compute_deadline(secondary));
  }
  return buckets_.write_entry(entry, key, bucket, compute_deadline(bucket))
             ? proto::DROP_REASON_UNSPECIFIED
             : proto::DROP_REASON_TABLE_FULL;
}

EntryScope Policer::get_entry_scope(uint8_t /*table_index*/, const uint8_t* entry,
                                    const EntrySteering& steering) const {
  const auto key = load<Key>(entry);
  const auto protocol = static_cast<NetworkProtocol>(key.scope >> 8);
  if (protocol == NetworkProtocol::kOther) {
    return kShardScope;
  }
  const std::array<uint64_t, 2> address = {key.subscriber, 0};
  return steering.get_address_scope(
      view_object(address).first(protocol == NetworkProtocol::kIpv4 ? 4 : 16));
}

bool Policer::import_entry(uint8_t table_index, uint8_t* entry, Bytes /*context*/,
                           const ImportTime& time) {
  // A history has only durations.
  if (const uint64_t number = load<Key>(entry).scope >> 32;
      table_index == 0 && (number < kFirstHistoryNumber || number >= kFirstSecondaryNumber)) {
    auto bucket = load<Bucket>(entry + sizeof(Key));
    bucket.updated_ns = time.shift_past_time(Time(int64_t{bucket.updated_ns})).count();
    store(entry + sizeof(Key), bucket);
  }
  return true;
}

bool Policer::describe_entry(uint8_t /*table_index*/, const uint8_t* /*entry*/,
                             proto::Flow& /*flow*/) const {
  return false;
}

void Policer::read_statistics(proto::FunctionStatistics& statistics) const {
  (*statistics.mutable_counters())["buckets"] = buckets_.get_entry_count();
}

}  // namespace zinnia
