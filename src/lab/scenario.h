#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "lab/network_plan.h"
#include "lab/topology.h"
#include "zinnia/scenario.pb.h"

namespace zinnia::lab {

// A validated scenario with its counts and patterns expanded.
struct Scenario {
  proto::Scenario file;
  std::vector<NodeSpec> nodes;
  // One per slice, with `links` and `paths` filled in. Sockets depend on the cluster and are not.
  std::vector<proto::Tenant> tenants;
  // By slice name, for the tenants with a `zipf_exponent`: their share of their group's traffic.
  std::map<std::string, double> traffic_shares;
  std::vector<int> traffic_cpus;
  // For the lab's other threads. Empty leaves them unrestricted.
  std::vector<int> shared_cpus;
  NetworkPlan network;
  Duration timeout{};
  // The silence after which missing packets count as lost.
  Duration delivery_timeout{};
  // If false, the traffic stops with the last event. The verdict is then complete, but the report
  // lacks the control and steady figures.
  bool measures_steady_state = true;
};

// Errors have the form "FILE:LINE: PATH: CAUSE".
absl::StatusOr<Scenario> parse_scenario(std::string_view text, const std::string& file_name);
absl::StatusOr<Scenario> load_scenario(const std::string& path);

// Unless `slice` has links, puts its vswitches in series between its two attachments.
void add_default_links(proto::SliceSpec& slice);

// SLICE[/VSWITCH[:SHARD]].
struct VSwitchName {
  std::string slice;
  std::string vswitch;
};
VSwitchName parse_vswitch_name(const std::string& text);
// Returns the slice, its vswitches or its shards, whichever the shell patterns in `pattern` name.
std::vector<VSwitchName> list_matching_vswitches(const VSwitchName& pattern,
                                                 const proto::SliceSpec& slice);

// The events of `file`, each followed by those of its cycle.
std::vector<const proto::Event*> list_actions(const proto::Scenario& file);

// The fault that `event` injects, or null.
const proto::Event::Fault* find_fault(const proto::Event& event);

}  // namespace zinnia::lab
