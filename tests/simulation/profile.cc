#include "simulation/profile.h"

#include <fmt/format.h>

#include "simulation/slice_specs.h"

namespace zinnia::simulation {
namespace {

// Further switches may share a machine with their predecessor.
constexpr size_t kMinMachineCount = kGatewayCount + 4;

void draw_topology(Random& random, Profile& profile) {
  const size_t switch_count = kGatewayCount + random.draw_integer(3, 8);
  const auto site_count = random.draw_option<size_t>({1, 1, 2, 3});
  std::vector<ProcessLocation>& locations = profile.switch_locations;
  for (size_t index = 0; index < switch_count; ++index) {
    locations.push_back(index >= kMinMachineCount && random.draw_boolean(0.25)
                            ? locations.back()
                            : ProcessLocation{random.draw_index(site_count), index});
  }
  const bool shares_machines = random.draw_boolean(0.3);
  for (size_t index = 0; index < kControllerCount; ++index) {
    profile.controller_locations[index] =
        shares_machines ? locations[kGatewayCount + index]
                        : ProcessLocation{index % site_count, switch_count + index};
  }
  for (size_t index = 0, count = random.draw_integer(2, 3); index < count; ++index) {
    const ChainOptions chain{
        .backup_count = random.draw_option<size_t>({1, 2, 2}),
        .vswitch_count = random.draw_integer(1, 3),
        .gateway_indexes = {random.draw_index(kGatewayCount), random.draw_index(kGatewayCount)}};
    profile.slice_specs.push_back(draw_slice_spec(random, index, chain));
  }
}

void draw_network(Random& random, Profile& profile) {
  profile.datagram_size = random.draw_option<size_t>({1252, 1372, 8972});
  profile.reduced_datagram_size = random.draw_option<size_t>({1272, 1352});
  profile.wan_delay = random.draw_scaled_duration(500us, 30ms);
  profile.jitter = random.draw_option<Duration>({0us, 20us, 200us, 2ms});
  profile.wan_bytes_per_s = random.draw_option({0, 0, 2'500'000, 20'000'000});
  profile.lan_bytes_per_s = random.draw_option({0, 0, 5'000'000, 125'000'000});
  profile.max_queueing_delay = random.draw_option<Duration>({5ms, 20ms, 100ms});
  profile.burst_loss_probability = random.draw_option({0.5, 0.8});
  profile.duplication_probability = random.draw_option({0.0, 0.01, 0.1});
  profile.long_delay_probability = random.draw_option({0.0, 0.001, 0.02});
  profile.max_control_backoff = random.draw_option<Duration>({20ms, 200ms, 2s});
  profile.store_delay = random.draw_scaled_duration(100us, 4ms);
  profile.unknown_result_probability = random.draw_option({0.0, 0.01, 0.1});
}

void draw_workload(Random& random, Profile& profile) {
  profile.max_flow_count = random.draw_option<size_t>({10, 100, 100, 1000});
  profile.packet_interval = random.draw_scaled_duration(1ms, 30ms);
  profile.busy_period_probability = random.draw_option({0.0, 0.0, 0.02});
  profile.max_burst_packet_count = random.draw_option<size_t>({0, 0, 0, 100, 1000});
  profile.slow_reader_bytes_per_s = random.draw_option({20'000, 1'000'000});
  profile.cancel_probability = random.draw_option({0.0, 0.1, 0.4});
}

void draw_faults(Random& random, Profile& profile) {
  const bool spares_data_plane = random.draw_boolean(0.1);
  if (!spares_data_plane) {
    profile.loss_probability = random.draw_option({0.0, 0.0, 0.001, 0.02, 0.08});
  }
  const size_t first_kind =
      spares_data_plane ? static_cast<size_t>(FaultKind::kControllerCrash) : 0;
  const double kind_probability = random.draw_option({0.15, 0.4, 0.8});
  while (profile.fault_kinds.empty()) {
    for (size_t kind = first_kind; kind < kFaultNames.size(); ++kind) {
      if (random.draw_boolean(kind_probability)) {
        profile.fault_kinds.push_back(static_cast<FaultKind>(kind));
      }
    }
  }
  profile.max_concurrent_faults = random.draw_option<size_t>({1, 2, 3, 6});
  profile.allows_fault_windows = random.draw_boolean(0.5);
  profile.fault_interval = random.draw_scaled_duration(20ms, 500ms);
  profile.max_fault_duration =
      random.draw_boolean(0.02) ? 80s : random.draw_option<Duration>({20ms, 200ms, 200ms, 2s, 8s});
  profile.targeted_fault_probability = random.draw_option({0.005, 0.02, 0.1});
}

}  // namespace

std::string format_switch_name(size_t index) {
  return fmt::format("{}{}", index < kGatewayCount ? "gw" : "s", index);
}

std::string Profile::format_summary() const {
  std::vector<std::string_view> names;
  names.reserve(fault_kinds.size());
  for (const FaultKind kind : fault_kinds) {
    names.emplace_back(kFaultNames[static_cast<size_t>(kind)]);
  }
  std::string locations;
  for (size_t index = 0; index < switch_locations.size(); ++index) {
    locations += fmt::format("{} (site {}, machine {}), ", format_switch_name(index),
                             switch_locations[index].site, switch_locations[index].machine);
  }
  return fmt::format(
      "{}WAN delay {} us, jitter {} us, loss {}, WAN {} bytes/s, LAN {} bytes/s, datagrams of {} "
      "bytes, bursts of {} packets, at most {} faults of: {}",
      locations, wan_delay / 1us, jitter / 1us, loss_probability, wan_bytes_per_s, lan_bytes_per_s,
      datagram_size, max_burst_packet_count, max_concurrent_faults, fmt::join(names, " "));
}

Profile draw_profile(uint64_t seed) {
  // The complement keeps these draws independent of the run's own.
  Random random(~seed);
  Profile profile;
  draw_topology(random, profile);
  draw_network(random, profile);
  draw_workload(random, profile);
  draw_faults(random, profile);
  return profile;
}

}  // namespace zinnia::simulation
