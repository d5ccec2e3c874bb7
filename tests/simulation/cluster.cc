#include "simulation/cluster.h"

#include "simulation/slice_specs.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kTickInterval = 10ms;
// Further switches may share a machine with their predecessor.
constexpr size_t kMinMachineCount = 4;

}  // namespace

Cluster::Cluster(Environment& environment)
    : environment(environment),
      network(environment, kGatewayCount + environment.profile.switch_count + kControllerCount) {
  const Profile& profile = environment.profile;
  Random& random = environment.random;
  for (size_t index = 0; index < kGatewayCount + profile.switch_count; ++index) {
    const bool shares_machine =
        index >= kGatewayCount + kMinMachineCount && random.draw_boolean(0.25);
    switches.push_back(std::make_unique<SimulatedSwitch>(
        *this, index, fmt::format("{}{}", index < kGatewayCount ? "gw" : "s", index),
        shares_machine ? switches.back()->site : random.draw_index(profile.site_count),
        shares_machine ? switches.back()->machine : index));
    switches.back()->start_process();
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    controllers.push_back(std::make_unique<SimulatedController>(*this, switches.size() + index,
                                                                index, index % profile.site_count));
    controllers.back()->start_process();
  }
  for (size_t index = 0; index < profile.slice_count; ++index) {
    Slice& slice = slices.emplace_back(Slice{.index = index});
    for (SimulatedSwitch*& gateway : slice.gateways) {
      gateway = switches[random.draw_index(kGatewayCount)].get();
    }
    slice.spec = draw_slice_spec(environment, slice);
  }
  run_tick();
}

void Cluster::handle_transaction(const std::vector<RecordWrite>& writes) {
  for (const RecordWrite& write : writes) {
    const proto::SliceRecord& record = write.after.slice();
    for (Slice& slice : slices) {
      if (slice.id == 0 && slice.spec.name() == record.spec().name()) {
        slice.id = record.id();
        std::ranges::copy(record.attachment_ids(), slice.attachment_ids.begin());
        for (const proto::SliceRecord::VSwitch& vswitch : record.vswitches()) {
          slice.vswitch_ids.push_back(vswitch.id());
          vswitch_ids.push_back(vswitch.id());
        }
        environment.write_trace("{}: lan {} on {}, vswitches {}, wan {} on {}", slice.spec.name(),
                                slice.attachment_ids[0], slice.gateways[0]->name,
                                fmt::join(slice.vswitch_ids, " "), slice.attachment_ids[1],
                                slice.gateways[1]->name);
      }
    }
  }
}

void Cluster::run_tick() {
  notify_observers(&Observer::handle_tick);
  environment.schedule_action(kTickInterval, [this] { run_tick(); });
}

}  // namespace zinnia::simulation
