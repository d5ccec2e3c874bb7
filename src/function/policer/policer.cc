#include "function/policer/policer.h"

#include <fmt/format.h>

#include <algorithm>

namespace zinnia {
namespace {

constexpr uint64_t kUnitsPerToken = 1'000'000'000;
// These keep every sum of units within 64 bits.
constexpr uint64_t kMaxBurst = 1'000'000'000;
constexpr uint64_t kMaxRate = 1'000'000'000'000;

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

// A bucket as one packet finds it.
struct BucketTimes {
  Time updated;
  // When the packet conforms.
  Time ready;
  Time drained;
};

// Merged input is not in order of arrival, but a bucket's time cannot go back. An offset therefore
// moves a packet that was overtaken as far behind the last charge as it arrived before it. Later
// packets keep the offset, and so their spacing, until the bucket has idle time to absorb it.
Duration compute_arrival_offset(Duration previous_offset, const TimeInterval& arrival,
                                const BucketTimes& times) {
  const Duration lateness = times.updated - (arrival.latest + previous_offset);
  return lateness > 0ns
             ? std::clamp(times.updated + lateness, times.ready, times.drained) - arrival.latest
             : std::clamp(times.drained - arrival.earliest, 0ns, previous_offset);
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
  max_bucket_count_ =
      std::min(get_limit(config.limits().flows()),
               get_limit(config.limits().memory_bytes()) / sizeof(Table<Key, Bucket>::Entry));
  is_per_subscriber_ = spec.policer().per_subscriber();
  const auto make_limit = [](uint64_t rate, uint64_t burst) {
    return Limit{rate, (burst == 0 ? std::min(rate / 10, kMaxBurst * 8) : burst) * kUnitsPerToken};
  };
  for (size_t index = 0; index < 2; ++index) {
    const proto::PolicerLimit& limit =
        index == 0 ? spec.policer().from_inside() : spec.policer().from_outside();
    packet_limits_[index] = make_limit(limit.packets_per_s(), limit.burst_packets());
    bit_limits_[index] = make_limit(limit.bits_per_s(), limit.burst_bytes() * 8);
  }
}

void Policer::process_batch(PacketBatch& batch) {
  const auto index = static_cast<size_t>(batch.get_side());
  if (packet_limits_[index].rate == 0 && bit_limits_[index].rate == 0) {
    return;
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

proto::DropReason Policer::police_packet(const PacketBatch& batch, const Packet& packet, Key key,
                                         Table<Key, Bucket>::Reference entry) {
  if (!entry && buckets_.get_entry_count() >= max_bucket_count_) {
    key = make_shared_key(batch.get_side());
    entry = buckets_.find_stored_entry(key);
  }
  const Limit& packet_limit = packet_limits_[static_cast<size_t>(batch.get_side())];
  const Limit& bit_limit = bit_limits_[static_cast<size_t>(batch.get_side())];
  const uint64_t bit_cost = packet.view.get_frame().size() * 8 * kUnitsPerToken;
  const TimeInterval arrival = batch.get_time().get_arrival(packet.order);
  const Time clock = batch.get_clock();
  const auto compute_drain_time = [&](const Bucket& bucket) {
    return std::max(packet_limit.compute_drain_time(bucket.packet_units),
                    bit_limit.compute_drain_time(bucket.bit_units));
  };
  const Bucket previous = entry ? entry->value : Bucket{arrival.earliest.count()};
  const Time updated_time = std::min(Time(int64_t{previous.updated_ns}), clock);
  const Time ready_time =
      updated_time + std::max(packet_limit.compute_wait(previous.packet_units, kUnitsPerToken),
                              bit_limit.compute_wait(previous.bit_units, bit_cost));
  const Duration offset = compute_arrival_offset(
      previous.arrival_offset_us * 1us, arrival,
      {updated_time, ready_time, updated_time + compute_drain_time(previous)});
  if (ready_time > std::min(arrival.latest + offset, clock)) {
    return proto::DROP_REASON_POLICER;
  }
  // The earliest time at which the packet may have arrived and conformed.
  const Time charge_time = std::clamp(arrival.earliest + offset, ready_time, clock);
  const auto charge_units = [&](uint64_t used_units, const Limit& limit, uint64_t cost_units) {
    return limit.rate == 0
               ? 0
               : drain_units(used_units, limit.rate, charge_time - updated_time) + cost_units;
  };
  // Rounding down would make the next packet with the same arrival time count as overtaken.
  const int64_t offset_us = std::chrono::ceil<std::chrono::microseconds>(offset).count();
  const Bucket bucket{charge_time.count(),
                      charge_units(previous.packet_units, packet_limit, kUnitsPerToken),
                      charge_units(previous.bit_units, bit_limit, bit_cost),
                      static_cast<uint32_t>(std::min<int64_t>(offset_us, UINT32_MAX))};
  // The extra second keeps the entry of a steady sender, instead of deleting and creating it.
  return buckets_.write_entry(entry, key, bucket, get_tick(clock + compute_drain_time(bucket) + 1s))
             ? proto::DROP_REASON_UNSPECIFIED
             : proto::DROP_REASON_TABLE_FULL;
}

bool Policer::describe_entry(uint8_t /*table_index*/, const uint8_t* /*entry*/,
                             proto::Flow& /*flow*/) const {
  return false;
}

void Policer::read_statistics(proto::FunctionStatistics& statistics) const {
  (*statistics.mutable_counters())["buckets"] = buckets_.get_entry_count();
}

}  // namespace zinnia
