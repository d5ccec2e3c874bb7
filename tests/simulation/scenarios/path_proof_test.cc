#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::path_proof_test {
namespace {

TEST(PathProof, FindsAnMtuThatHasJustFallen) {
  Scenario scenario({.profile = {.reduced_datagram_size = 600}});
  for (const size_t target : {3, 0}) {
    scenario.request_move({target, 1, 2});
    ASSERT_TRUE(scenario.wait_for_move());
  }
  scenario.start_fault(create_path_fault(scenario.cluster, kReducedMtu, scenario.list_hosts({3}),
                                         {&scenario.get_gateway(1)}),
                       8s);
  scenario.request_move({3, 1, 2});
  EXPECT_FALSE(scenario.wait_for_move());
  scenario.expect_no_violation();
}

}  // namespace
}  // namespace zinnia::simulation::path_proof_test
