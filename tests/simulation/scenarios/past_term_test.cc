// A primary returns after the election of its successor.

#include "failover/replica.h"
#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::past_term_test {
namespace {

// The former primary reaches only the backup, so no other switch can tell it of the later term.
TEST(Partition, BackupRefusesThePrimaryOfAPastTerm) {
  Scenario scenario;
  const auto get_replica = [&](size_t host_index) -> const Replica& {
    return *scenario.get_host(host_index).find_replica(scenario.get_vswitch_view().id());
  };
  const auto is_primary = [&](size_t host_index) {
    return get_replica(host_index).get_term() != nullptr;
  };
  scenario.isolate_controllers(5s);
  scenario.start_traffic(1ms);
  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({1, 2}), 500ms);
  scenario.run_for(5ms);
  scenario.cut_paths(scenario.list_hosts({0}), {&scenario.get_gateway(0), &scenario.get_gateway(1)},
                     3s);
  scenario.run_for(300ms);
  const auto [successor_index, backup_index] =
      is_primary(1) ? std::pair(1U, 2U) : std::pair(2U, 1U);
  ASSERT_TRUE(is_primary(0) && is_primary(successor_index));
  const View view = get_replica(backup_index).get_log().get_view();

  scenario.cut_paths(scenario.list_hosts({0}), scenario.list_hosts({successor_index}), 3s);
  EXPECT_FALSE(scenario.run_until(
      [&] { return get_replica(backup_index).get_log().get_view() < view; }, 2s));
  EXPECT_FALSE(is_primary(0));
  scenario.expect_no_loss(300ms);
}

}  // namespace
}  // namespace zinnia::simulation::past_term_test
