#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::first_pin_test {
namespace {

// No acknowledgement of the output follows the pin, so only its creation can protect the input.
TEST(FirstPin, KeepsTheInputOfAnIdleLinkForASuccessor) {
  Scenario scenario;
  scenario.run_for(200ms);
  scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(1)}, 100ms,
                     PathDirection::kOutbound);
  scenario.tenants[0].tenant.send_packets(0, 20, 1400);
  scenario.run_for(15ms);
  scenario.crash_processes(scenario.list_hosts({0}));
  scenario.run_for(200ms);
  scenario.expect_no_loss(200ms);
}

}  // namespace
}  // namespace zinnia::simulation::first_pin_test
