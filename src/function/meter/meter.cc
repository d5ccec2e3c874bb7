#include "function/meter/meter.h"

#include "function/common/settings.h"

namespace zinnia {

void Meter::configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  idle_timeout_ = get_timeout(spec.meter().idle_timeout_s(), 600s);
  flows_.get_limiter().set_limits(config.limits());
}

void Meter::process_batch(PacketBatch& batch) {
  const Tick deadline = get_tick(batch.get_clock() + idle_timeout_) + 1;
  flows_.visit_flows(batch, [&](Packet& packet, auto& lookup) {
    const bool is_new = !lookup.has_entry();
    Counters counters = is_new ? Counters{.originator = batch.get_side()} : lookup.get_value();
    counters.packet_count += 1;
    counters.byte_count += packet.view.get_frame().size();
    if (!lookup.write_entry(counters, deadline)) {
      batch.drop_packet(packet, flows_.get_refusal_reason());
    } else if (is_new) {
      ++created_flow_count_;
    }
  });
}

bool Meter::describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const {
  const Counters counters = FlowTable<Counters>::describe_entry(table_index, entry, flow);
  flow.set_packets(counters.packet_count);
  flow.set_bytes(counters.byte_count);
  return true;
}

void Meter::read_statistics(proto::FunctionStatistics& statistics) const {
  statistics.set_flow_count(flows_.get_flow_count());
  (*statistics.mutable_counters())["flows_created"] = created_flow_count_;
}

}  // namespace zinnia
