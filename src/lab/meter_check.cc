#include "lab/meter_check.h"

#include <map>

#include "lab/console.h"
#include "lab/status_macros.h"
#include "spec/slice_defaults.h"

namespace zinnia::lab {
namespace {

constexpr uint64_t kPageFlowCount = 10'000;
constexpr uint64_t kMaxPrintedMismatchCount = 3;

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
    for (const proto::FunctionSpec& function : vswitch.functions()) {
      if (function.has_meter()) {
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
