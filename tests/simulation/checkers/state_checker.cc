#include "simulation/checkers/state_checker.h"

#include "simulation/checkers/meter_totals.h"
#include "simulation/slice_specs.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {

StateChecker::StateChecker(Cluster& cluster, const Tenant& tenant,
                           const ProtectionTracker& protection, const DeliveryChecker& delivery)
    : cluster_(cluster), tenant_(tenant), protection_(protection), delivery_(delivery) {
  cluster.add_observer(*this);
}

void StateChecker::handle_egress(EndpointId attachment_id, Bytes frame) {
  const std::optional<PacketTag> tag = tenant_.identify_packet(attachment_id, frame);
  if (!tag.has_value()) {
    return;
  }
  const size_t flow_index = tenant_.get_packets(tag->side)[tag->sequence].flow_index;
  const Tenant::Flow& flow = tenant_.get_flows()[flow_index];
  if (flow_index >= tenant_.get_first_valid_flow() &&
      read_tuple(frame) != (tag->side == 0 ? flow.translated_tuple : flow.tuple.get_reverse())) {
    cluster_.environment.report_violation(
        "P1.translation_change",
        "packet {} from side {} of {} shows a second translation of flow {}", tag->sequence,
        tag->side, tenant_.get_slice().spec.name(), flow_index);
  }
}

void StateChecker::handle_state_loss(const Slice& slice, int vswitch_index) {
  if (&slice != &tenant_.get_slice()) {
    return;
  }
  if (protection_.has_double_fault(vswitch_index)) {
    ++cluster_.environment.counters["state_losses.after_double_fault"];
    return;
  }
  ++cluster_.environment.counters["state_losses.without_double_fault"];
  cluster_.environment.report_violation("P1.state_lost",
                                        "{}/{} raised StateLost without a double fault",
                                        slice.spec.name(), slice.list_shard_names()[vswitch_index]);
}

std::vector<StateChecker::MeterBounds> StateChecker::compute_meter_bounds() const {
  std::vector<MeterBounds> bounds(tenant_.get_flows().size());
  for (size_t side = 0; side < 2; ++side) {
    for (size_t sequence = 0; sequence < tenant_.get_packets(side).size(); ++sequence) {
      const Tenant::Packet& packet = tenant_.get_packets(side)[sequence];
      const auto add_packet = [&](MeterTotals& totals) {
        totals = {totals.packet_count + 1, totals.byte_count + packet.size};
      };
      if (delivery_.is_delivered(side, sequence)) {
        add_packet(bounds[packet.flow_index].delivered);
      }
      if (!packet.is_overflow) {
        add_packet(bounds[packet.flow_index].accepted);
      }
    }
  }
  return bounds;
}

void StateChecker::add_meter_totals(const proto::VSwitchView& vswitch, FlowTotals& totals) const {
  for (const proto::Flow& flow : list_function_flows(cluster_, vswitch, kExactMeterName)) {
    MeterTotals& total = totals[fmt::format("{}:{}", flow.source(), flow.source_port())];
    total = {total.packet_count + flow.packets(), total.byte_count + flow.bytes()};
  }
}

void StateChecker::check_final_state() {
  const std::vector<MeterBounds> bounds = compute_meter_bounds();
  std::map<std::string_view, FlowTotals> totals_by_vswitch;
  for (const proto::VSwitchView& vswitch : tenant_.get_slice().view.vswitches()) {
    add_meter_totals(vswitch, totals_by_vswitch[strip_shard_index(vswitch.name())]);
  }
  for (auto& [name, metered] : totals_by_vswitch) {
    for (size_t index = tenant_.get_first_valid_flow(); index < bounds.size(); ++index) {
      const FlowTuple& tuple = tenant_.get_flows()[index].tuple;
      const MeterTotals actual =
          metered[format_address(Address::from_parts(tuple.source, tuple.source_port))];
      const auto& [delivered, accepted] = bounds[index];
      const bool is_missing =
          actual.packet_count < delivered.packet_count || actual.byte_count < delivered.byte_count;
      if (is_missing || actual.packet_count > accepted.packet_count ||
          actual.byte_count > accepted.byte_count) {
        cluster_.environment.report_violation(
            is_missing ? "P1.missing_state" : "P3.repeated_processing",
            "{}/{} metered {} packets and {} bytes of flow {}; expected {} to {} packets",
            tenant_.get_slice().spec.name(), name, actual.packet_count, actual.byte_count, index,
            delivered.packet_count, accepted.packet_count);
      }
    }
  }
}

}  // namespace zinnia::simulation
