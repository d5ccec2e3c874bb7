#pragma once

// The generator and the checker as separate commands, for a cluster that the lab did not start.

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "zinnia/report.pb.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::lab {

// Both sides of a run need the same values, except for `is_server` and `output_path`.
struct GeneratorOptions {
  // YAML files with one TenantTraffic per document.
  std::vector<std::string> traffic_paths;
  bool is_server = false;
  // Unix time of the run's origin. The sides exchange no control messages and follow this clock.
  double start_time_s = 0;
  // From the origin until the traffic starts. The clients open their flows meanwhile.
  double setup_s = 10;
  double duration_s = 10;
  // The silence after which a side expects no further packet.
  double idle_timeout_s = 3;
  uint64_t seed = 1;
  std::string output_path;
};

// Runs one side and writes its TrafficResults to `options.output_path`.
absl::Status run_generator(const GeneratorOptions& options);

// Joins the files that run_generator() wrote. A tenant that lacks a side is an error, or is omitted
// if `is_partial`.
absl::StatusOr<proto::TrafficResults> load_result_files(const std::vector<std::string>& paths,
                                                        bool is_partial);

proto::Report check_results(proto::TrafficResults results);

// A name, and the beginning and end in seconds from GeneratorOptions::start_time_s.
using NamedWindow = std::tuple<std::string, double, double>;

// The same with a tenant's ID in place of the name.
using TenantWindow = std::tuple<uint32_t, double, double>;

// Returns a table with the delay and the excess delay in each of `windows`, of which the first is
// the baseline. A second table has the largest excess delay in each of `tenant_windows`.
absl::StatusOr<std::string> format_window_delays(const proto::TrafficResults& results,
                                                 const std::vector<NamedWindow>& windows,
                                                 const std::vector<TenantWindow>& tenant_windows);

}  // namespace zinnia::lab
