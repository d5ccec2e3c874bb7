#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "zinnia/scenario.pb.h"

namespace zinnia::lab {

// One daemon of the cluster.
struct NodeSpec {
  enum class Kind { kController, kSwitch, kGateway };

  Kind kind;
  std::string name;
  std::string site;
  std::string machine;
  // Empty if the machine shares no rack.
  std::string rack;
  std::vector<int> cpus;
  // Command-line options that the topology determines.
  std::vector<std::string> options;
  double clock_offset_s = 0;
  int nice_increment = 0;
};

// Expands counts into the switches and then the controllers. Error messages start with the path of
// the field at fault.
absl::StatusOr<std::vector<NodeSpec>> expand_topology(const proto::Topology& topology);

bool shares_failure_domain(const NodeSpec& first, const NodeSpec& second,
                           proto::Event::Fault::Scope scope);

// Parses a list such as "0-3,8" of indexes into `allowed_cpus`. An index past the end wraps around,
// so a scenario written for a large machine still starts on a small one.
absl::StatusOr<std::vector<int>> parse_cpu_set(std::string_view text,
                                               const std::vector<int>& allowed_cpus);

// Matches `name` against a shell pattern. An empty pattern matches everything.
bool matches_pattern(const std::string& pattern, const std::string& name);

}  // namespace zinnia::lab
