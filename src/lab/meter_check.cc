#include "lab/meter_check.h"

#include <map>

#include "bpf/record_text.h"
#include "lab/console.h"
#include "lab/status_macros.h"
#include "packet/packet_view.h"
#include "spec/slice_defaults.h"

namespace zinnia::lab {
namespace {

constexpr uint64_t kPageFlowCount = 10'000;
constexpr uint64_t kMaxPrintedMismatchCount = 3;

// A program is a meter if it has maps like those of scenarios/programs/flow_meter.c.
bool is_metering_table(const bpf::TableDeclaration& table) {
  return table.name().starts_with("metered") && table.key().fields_size() == 5 &&
         table.value().fields_size() == 2;
}

// Gives an entry of such a map the fields of a meter's flow.
void decode_metered_entry(const proto::ProgramModule& module, proto::Flow& flow) {
  const auto table = std::ranges::find(module.tables(), flow.table(), &bpf::TableDeclaration::name);
  if (table == module.tables().end() || !is_metering_table(*table) ||
      table->key().size() != flow.key().size() || table->value().size() != flow.value().size()) {
    return;
  }
  const Bytes key = view_string(flow.key());
  flow.set_source(bpf::format_field(table->key().fields(0), key));
  flow.set_destination(bpf::format_field(table->key().fields(1), key));
  flow.set_source_port(bpf::read_integer(table->key().fields(2), key));
  flow.set_destination_port(bpf::read_integer(table->key().fields(3), key));
  const uint64_t protocol = bpf::read_integer(table->key().fields(4), key);
  flow.set_protocol(protocol == kProtocolTcp ? "tcp" : protocol == kProtocolUdp ? "udp" : "icmp");
  flow.set_packets(bpf::read_integer(table->value().fields(0), view_string(flow.value())));
  flow.set_bytes(bpf::read_integer(table->value().fields(1), view_string(flow.value())));
}

}  // namespace

bool MeterCheck::compare_flow(const proto::Flow& flow, const traffic::FlowTotals& sent) {
  ++checked;
  if (flow.packets() == sent.packets && flow.bytes() == sent.bytes) {
    return true;
  }
  ++mismatched;
  if (flow.packets() > sent.packets || flow.bytes() > sent.bytes) {
    ++overcounted;
  } else if (sent.packets - flow.packets() > sent.undelivered_packets ||
             sent.undelivered_packets == 0) {
    ++undercounted;
  }
  return false;
}

absl::StatusOr<MeterCheck> check_meters(Lab& lab, const proto::SliceSpec& slice,
                                        traffic::Engine& engine, uint32_t tenant_id,
                                        uint64_t min_flow_count) {
  MeterCheck check;
  for (const proto::VSwitchSpec& vswitch : slice.vswitches()) {
    std::map<std::string, uint64_t> flow_counts_by_meter;
    proto::ProgramModule module;
    for (const proto::FunctionSpec& function : vswitch.functions()) {
      if (function.has_program()) {
        ZINNIA_ASSIGN_OR_RETURN(module, bpf::decode_module(function.program().module()));
      }
      if (function.has_meter() ||
          (function.has_program() && std::ranges::any_of(module.tables(), is_metering_table))) {
        flow_counts_by_meter[get_function_name(function)] = 0;
      }
    }
    if (flow_counts_by_meter.empty()) {
      continue;
    }
    if (min_flow_count >= kPageFlowCount) {
      print_progress("comparing the meter of {}/{} with what was sent", slice.name(),
                     vswitch.name());
    }
    proto::FlowList page;
    do {
      ZINNIA_ASSIGN_OR_RETURN(page, lab.fetch_value([&](ApiClient& api) {
        return api.list_flows(slice.name(), vswitch.name(), kPageFlowCount, page.next_cursor());
      }));
      for (proto::Flow& flow : *page.mutable_flows()) {
        decode_metered_entry(module, flow);
      }
      const auto totals = engine.get_flow_totals(tenant_id, page.flows());
      for (int index = 0; index < page.flows_size(); ++index) {
        const proto::Flow& flow = page.flows(index);
        const auto meter = flow_counts_by_meter.find(flow.function());
        if (meter == flow_counts_by_meter.end() || !totals[index].has_value()) {
          continue;
        }
        const traffic::FlowTotals& expected = *totals[index];
        meter->second += expected.is_permanent ? 1 : 0;
        if (!check.compare_flow(flow, expected) && check.mismatched <= kMaxPrintedMismatchCount) {
          print_progress("{} packets and {} bytes were sent, but the meter has {}",
                         expected.packets, expected.bytes, flow.ShortDebugString());
        }
      }
    } while (page.next_cursor() != 0);
    for (const auto& [name, flow_count] : flow_counts_by_meter) {
      check.mismatched += min_flow_count - std::min(min_flow_count, flow_count);
    }
  }
  if (check.mismatched > 0) {
    print_progress("meters of {}: {} entries found, {} wrong or missing, {} too high", slice.name(),
                   check.checked, check.mismatched, check.overcounted);
  }
  return check;
}

}  // namespace zinnia::lab
