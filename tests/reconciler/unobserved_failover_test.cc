#include "reconciler/fake_cluster.h"

namespace zinnia::testing::unobserved_failover_test {
namespace {

class UnobservedFailoverTest : public FakeCluster {
 protected:
  // Reports one further term for each of `names` at once, and returns the number of failovers.
  uint64_t report_terms(const std::vector<std::string>& names) {
    uint32_t term = get_status("s1").log_term();
    for (const std::string& name : names) {
      proto::ReplicaStatus::TermPrimary& entry = *get_status("s1").add_term_primaries();
      entry.set_term(++term);
      entry.set_replica_id(get_status(name).replica_id());
    }
    for (const char* name : {"s1", "s2", "s3"}) {
      get_status(name).set_log_term(term);
    }
    run_for(1s);
    EXPECT_EQ(read_placement().current().term(), term);
    return get_core().get_slice("acme")->vswitches(0).failover_count();
  }
};

TEST_F(UnobservedFailoverTest, CountsEachFailoverOnceAndNoReelection) {
  create_slice();
  EXPECT_EQ(report_terms({"s1", "s1"}), 0);
  EXPECT_EQ(report_terms({"s2", "s1"}), 1);
  EXPECT_EQ(report_terms({"s2", "s3", "s1"}), 3);
}

}  // namespace
}  // namespace zinnia::testing::unobserved_failover_test
