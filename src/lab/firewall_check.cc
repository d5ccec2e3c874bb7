#include "lab/firewall_check.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>

#include "lab/slice_path.h"
#include "spec/slice_defaults.h"

namespace zinnia::lab {
namespace {

uint64_t count_excess_admissions(const proto::FunctionSpec& function,
                                 google::protobuf::Map<std::string, uint64_t> counters,
                                 const PathOpenings& openings) {
  uint64_t allowed_count = 0;
  uint64_t expected_count = openings.flow_count;
  for (int index = 0; index < function.firewall().rules_size(); ++index) {
    const proto::FirewallRule& rule = function.firewall().rules(index);
    if (rule.action() != proto::FirewallRule::ACTION_ALLOW) {
      continue;
    }
    allowed_count +=
        counters[rule.name().empty() ? absl::StrCat("rules[", index, "]") : "rule:" + rule.name()];
    if (rule.from() != "inside") {
      expected_count = openings.flow_count + openings.unsolicited_count;
    }
  }
  return allowed_count - std::min(allowed_count, expected_count);
}

}  // namespace

uint64_t count_recreated_entries(const proto::SliceSpec& slice,
                                 const proto::SliceStatistics& statistics,
                                 const std::vector<PathOpenings>& paths) {
  std::map<std::string, PathOpenings> openings_by_vswitch;
  for (const PathOpenings& openings : paths) {
    for (const std::string& vswitch : list_path_vswitches(slice, openings.path)) {
      openings_by_vswitch[vswitch].flow_count += openings.flow_count;
      openings_by_vswitch[vswitch].unsolicited_count += openings.unsolicited_count;
    }
  }
  std::map<std::pair<std::string, std::string>, proto::FunctionStatistics> functions;
  for (const proto::SliceStatistics::Endpoint& endpoint : statistics.endpoints()) {
    for (const proto::FunctionStatistics& function : endpoint.statistics().functions()) {
      functions[{endpoint.name(), function.name()}] = function;
    }
  }
  uint64_t count = 0;
  for (const proto::VSwitchSpec& vswitch : slice.vswitches()) {
    if (!openings_by_vswitch.contains(vswitch.name())) {
      continue;
    }
    for (const proto::FunctionSpec& function : vswitch.functions()) {
      count += count_excess_admissions(
          function, functions[{vswitch.name(), get_function_name(function)}].counters(),
          openings_by_vswitch[vswitch.name()]);
    }
  }
  return count;
}

}  // namespace zinnia::lab
