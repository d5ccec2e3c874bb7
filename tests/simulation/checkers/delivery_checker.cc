#include "simulation/checkers/delivery_checker.h"

#include "node/attachment.h"
#include "reconciler/state/records.h"
#include "simulation/slice_specs.h"

namespace zinnia::simulation {
namespace {

// A former primary that is paused or cut off for less than this loses nothing.
constexpr Duration kHarmlessImpairment = 1s;
// Applies to runs without faults of the data plane. Two things do need the controllers: the slice's
// creation, and a new backup for a lone one that has replaced its suspected primary.
constexpr Duration kMaxUndisturbedDelay = 2s;
// At least the number of vswitches of any slice.
constexpr size_t kAllHops = 1000;

}  // namespace

void DeliveryChecker::handle_egress(EndpointId attachment_id, Bytes frame) {
  // IsolationChecker reports foreign and damaged packets.
  if (std::ranges::count(slice_.attachment_ids, attachment_id) == 0 ||
      !cluster_.environment.get_violation().empty()) {
    return;
  }
  const PacketTag tag = read_tag(frame);
  Direction& direction = directions_[tag.side];
  if (tag.sequence < direction.next_sequence) {
    cluster_.environment.report_violation(
        "P2: packet {} from side {} of {} was {}", tag.sequence, tag.side, slice_.spec.name(),
        direction.lost.contains(tag.sequence) ? "reordered" : "duplicated");
    return;
  }
  account_for_gap(tag);
  check_packet(tag, frame);
  direction.next_sequence = tag.sequence + 1;
  direction.droppable.erase(direction.droppable.begin(),
                            direction.droppable.upper_bound(tag.sequence));
  if (tag.sequence >= direction.reset_sequence) {
    direction.reset_hops = {};
  }
}

void DeliveryChecker::account_for_gap(const PacketTag& tag) {
  Direction& direction = directions_[tag.side];
  for (uint32_t sequence = direction.next_sequence; sequence < tag.sequence; ++sequence) {
    HopRange& hops = direction.lost[sequence] = direction.droppable[sequence];
    hops.add_range(direction.reset_hops);
    if (hops.is_empty()) {
      cluster_.environment.report_violation(
          "P2: packet {} from side {} of {}, sent at {} us, was lost, and no fault explains it",
          sequence, tag.side, slice_.spec.name(),
          tenant_.get_packets(tag.side)[sequence].sent_at / 1us);
    }
  }
}

void DeliveryChecker::check_packet(const PacketTag& tag, Bytes frame) {
  Environment& environment = cluster_.environment;
  const Tenant::Packet& packet = tenant_.get_packets(tag.side).at(tag.sequence);
  const Tenant::Flow& flow = tenant_.get_flows()[packet.flow_index];
  if (frame.size() != packet.size ||
      (packet.flow_index >= tenant_.get_first_valid_flow() &&
       read_tuple(frame) != (tag.side == 0 ? flow.translated_tuple : flow.tuple.get_reverse()))) {
    environment.report_violation("P2: the size or translation of flow {} of {} changed",
                                 packet.flow_index, slice_.spec.name());
  }
  if (exempt_until_ == kNever || !lone_successor_ids_.empty()) {
    exempt_until_ = environment.get_time();
  }
  const Duration delay = environment.get_time() - std::max(packet.sent_at, exempt_until_);
  if (delay > kMaxUndisturbedDelay && !environment.profile.has_data_plane_faults()) {
    environment.report_violation("P3: faults of the controllers delayed a packet of {} by {} ms",
                                 slice_.spec.name(), delay / 1ms);
  }
}

size_t DeliveryChecker::count_hops(size_t side, size_t vswitch_index) const {
  return side == 0 ? vswitch_index + 1 : slice_.vswitch_ids.size() - vswitch_index;
}

void DeliveryChecker::mark_packets_droppable(const LinkSender& sender,
                                             std::optional<size_t> vswitch_index) {
  const ByteQueue& queue = sender.get_queue();
  std::array<uint8_t, kMinFrameSize> frame{};
  for (uint64_t offset = queue.get_begin(); offset < queue.get_end();
       offset += queue.read_record_size(offset)) {
    const bool is_long_enough = queue.read_record_size(offset) >= kRecordHeaderSize + frame.size();
    if (is_long_enough) {
      queue.read(offset + kRecordHeaderSize, frame);
    }
    const PacketTag tag = read_tag(frame);
    if (!is_long_enough || tag.side > 1 || tag.slice_index != slice_.index) {
      cluster_.environment.report_violation("P4: a link of {} holds a damaged or foreign frame",
                                            slice_.spec.name());
      return;
    }
    const size_t hop_count = vswitch_index ? count_hops(tag.side, *vswitch_index) : 0;
    directions_[tag.side].droppable[tag.sequence].add_range({hop_count, hop_count});
  }
}

void DeliveryChecker::mark_outputs_droppable(const SimulatedSwitch& host, size_t vswitch_index,
                                             bool includes_primary) {
  const HostedVSwitch* vswitch = host.find_vswitch(slice_.vswitch_ids[vswitch_index]);
  if (vswitch == nullptr) {
    return;
  }
  for (const auto& retired : vswitch->get_retired_primaries()) {
    for (const auto& sender : retired->get_senders()) {
      mark_packets_droppable(*sender, vswitch_index);
    }
  }
  const Replica* replica = vswitch->get_replica();
  if (includes_primary && replica != nullptr && replica->get_primary() != nullptr) {
    for (const auto& port : replica->get_primary()->get_ports()) {
      mark_packets_droppable(port->get_sender(), vswitch_index);
    }
  }
}

void DeliveryChecker::start_link_reset(size_t side, HopRange hops) {
  directions_[side].reset_hops.add_range(hops);
  directions_[side].reset_sequence = tenant_.get_packets(side).size();
}

void DeliveryChecker::handle_crash(const SimulatedSwitch& crashing) {
  const size_t vswitch_count = slice_.vswitch_ids.size();
  for (size_t index = 0; index < vswitch_count; ++index) {
    mark_outputs_droppable(crashing, index, true);
  }
  for (size_t side = 0; side < 2; ++side) {
    if (slice_.gateways[side] != &crashing) {
      continue;
    }
    start_link_reset(1 - side, {kAllHops, kAllHops});
    if (const Attachment* attachment = crashing.find_attachment(slice_.attachment_ids[side])) {
      mark_packets_droppable(attachment->get_link().get_sender(), std::nullopt);
    }
  }
}

void DeliveryChecker::handle_transaction(const std::vector<RecordWrite>& writes) {
  for (const RecordWrite& write : writes) {
    const proto::Placement& before = write.before.vswitch().placement();
    const proto::Placement& after = write.after.vswitch().placement();
    const proto::ReplicaSet& announced = reconciler::get_announced_set(after);
    if (!write.before.has_vswitch() || after.slice_id() != slice_.id ||
        announced.epoch() == reconciler::get_announced_set(before).epoch()) {
      continue;
    }
    if (after.generation() != before.generation()) {
      for (size_t side = 0; side < 2; ++side) {
        start_link_reset(side, {0, kAllHops});
      }
    }
    if (announced.members_size() > 1 && lone_successor_ids_.erase(after.vswitch_id()) > 0) {
      exempt_until_ = std::max(exempt_until_, cluster_.environment.get_time());
    }
    const SimulatedSwitch& primary = cluster_.get_switch(announced.members(0));
    const Replica* replica = primary.find_replica(after.vswitch_id());
    if ((after.has_proposal() || after.origin() == proto::Placement::ORIGIN_RECOVERY) &&
        (replica == nullptr || replica->get_primary() == nullptr)) {
      if (announced.members_size() == 1) {
        lone_successor_ids_.insert(after.vswitch_id());
      }
      const size_t index =
          std::ranges::find(slice_.vswitch_ids, after.vswitch_id()) - slice_.vswitch_ids.begin();
      for (const auto& host : cluster_.switches) {
        mark_outputs_droppable(*host, index, true);
      }
    }
  }
}

bool DeliveryChecker::is_impaired(const SimulatedSwitch& host) const {
  return !host.is_running() || std::ranges::any_of(cluster_.switches, [&](const auto& peer) {
    return cluster_.network.is_dropping_datagrams(host, *peer) ||
           cluster_.network.is_dropping_datagrams(*peer, host);
  });
}

void DeliveryChecker::handle_tick() {
  const Time now = cluster_.environment.get_time();
  for (const auto& host : cluster_.switches) {
    if (!is_impaired(*host)) {
      impaired_since_.erase(host->index);
    } else if (now - impaired_since_.try_emplace(host->index, now).first->second >=
               kHarmlessImpairment) {
      for (size_t index = 0; index < slice_.vswitch_ids.size(); ++index) {
        mark_outputs_droppable(*host, index, false);
      }
    }
  }
}

std::vector<std::array<DeliveryChecker::MeterTotals, 2>> DeliveryChecker::compute_meter_bounds(
    size_t vswitch_index) const {
  std::vector<std::array<MeterTotals, 2>> bounds(tenant_.get_flows().size());
  for (size_t side = 0; side < 2; ++side) {
    const size_t hop_count = count_hops(side, vswitch_index);
    const std::vector<Tenant::Packet>& packets = tenant_.get_packets(side);
    for (uint32_t sequence = 0; sequence < packets.size(); ++sequence) {
      const auto lost = directions_[side].lost.find(sequence);
      const HopRange hops =
          lost == directions_[side].lost.end() ? HopRange{hop_count, hop_count} : lost->second;
      for (size_t bound = 0; bound < 2; ++bound) {
        if ((bound == 0 ? hops.minimum : hops.maximum) >= hop_count) {
          MeterTotals& totals = bounds[packets[sequence].flow_index][bound];
          totals.packets += 1;
          totals.bytes += packets[sequence].size;
        }
      }
    }
  }
  return bounds;
}

void DeliveryChecker::check_meter(size_t vswitch_index) {
  const EndpointId id = slice_.vswitch_ids[vswitch_index];
  const SimulatedSwitch& primary =
      cluster_.get_switch(cluster_.store.get_vswitch(id).placement().current().members(0));
  const ReplicaState& state = primary.find_replica(id)->get_state();
  google::protobuf::RepeatedPtrField<proto::Flow> entries;
  uint64_t cursor = 0;
  do {
    cursor = state.get_pipeline().read_flows(cursor, 256, state.get_clock(primary.read_clock()),
                                             entries);
  } while (cursor != 0 && (entries.empty() || entries.rbegin()->function() == kExactMeterName));

  std::map<std::string, MeterTotals> metered;
  for (const proto::Flow& entry : entries) {
    if (entry.function() == kExactMeterName) {
      metered[fmt::format("{}:{}", entry.source(), entry.source_port())] = {entry.packets(),
                                                                            entry.bytes()};
    }
  }
  const auto bounds = compute_meter_bounds(vswitch_index);
  for (size_t index = tenant_.get_first_valid_flow(); index < bounds.size(); ++index) {
    const FlowTuple& tuple = tenant_.get_flows()[index].tuple;
    const MeterTotals actual =
        metered[format_address(Address::from_parts(tuple.source, tuple.source_port))];
    const auto& [lowest, highest] = bounds[index];
    if (actual.packets < lowest.packets || actual.packets > highest.packets ||
        actual.bytes < lowest.bytes || actual.bytes > highest.bytes) {
      cluster_.environment.report_violation(
          "P2: vswitch {} metered {} packets and {} bytes of flow {}; expected {} to {} packets",
          id, actual.packets, actual.bytes, index, lowest.packets, highest.packets);
    }
  }
}

void DeliveryChecker::check_final_state() {
  for (size_t index = 0; index < slice_.vswitch_ids.size(); ++index) {
    check_meter(index);
  }
  for (const Direction& direction : directions_) {
    cluster_.environment.counters["packets"] += direction.next_sequence;
    cluster_.environment.counters["packets.lost_to_faults"] += direction.lost.size();
  }
}

}  // namespace zinnia::simulation
