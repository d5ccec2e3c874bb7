#include "simulation/profile.h"

#include <fmt/format.h>

namespace zinnia::simulation {

bool Profile::has_data_plane_faults() const {
  return loss_probability > 0 || std::ranges::any_of(fault_kinds, [](FaultKind kind) {
           return kind < FaultKind::kControllerCrash;
         });
}

std::string Profile::format_summary() const {
  std::vector<std::string_view> names;
  names.reserve(fault_kinds.size());
  for (const FaultKind kind : fault_kinds) {
    names.emplace_back(kFaultNames[static_cast<size_t>(kind)]);
  }
  return fmt::format(
      "{} switches, {} sites, WAN delay {} us, jitter {} us, loss {}, at most {} faults of: {}",
      switch_count, site_count, wan_delay / 1us, jitter / 1us, loss_probability,
      max_concurrent_faults, fmt::join(names, " "));
}

Profile draw_profile(Random& random) {
  Profile profile;
  profile.switch_count = random.draw_integer(3, 8);
  profile.site_count = random.draw_option<size_t>({1, 1, 2, 3});
  profile.slice_count = random.draw_integer(2, 3);
  profile.datagram_size = random.draw_option<size_t>({1252, 1372, 8972});
  profile.max_copied_bytes_per_s = random.draw_option<uint64_t>({0, 0, 20'000, 1 << 20});
  profile.max_flow_count = random.draw_option<size_t>({10, 100, 100, 1000});
  profile.wan_delay = random.draw_scaled_duration(500us, 30ms);
  profile.jitter = random.draw_option<Duration>({0us, 20us, 200us, 2ms});
  profile.store_delay = random.draw_scaled_duration(100us, 4ms);
  profile.packet_interval = random.draw_scaled_duration(1ms, 30ms);
  profile.duplication_probability = random.draw_option({0.0, 0.01, 0.1});
  profile.long_delay_probability = random.draw_option({0.0, 0.001, 0.02});
  profile.unknown_result_probability = random.draw_option({0.0, 0.01, 0.1});
  profile.cancel_probability = random.draw_option({0.0, 0.1, 0.4});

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
  profile.fault_interval = random.draw_scaled_duration(20ms, 500ms);
  profile.max_fault_duration =
      random.draw_boolean(0.02) ? 80s : random.draw_option<Duration>({20ms, 200ms, 200ms, 2s, 8s});
  profile.targeted_fault_probability = random.draw_option({0.01, 0.05, 0.3});
  profile.max_control_backoff = random.draw_option<Duration>({20ms, 200ms, 2s});
  return profile;
}

}  // namespace zinnia::simulation
