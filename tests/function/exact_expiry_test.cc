// The exact deadlines of a NAT and a load balancer, and their replication.
#include "function/forwarding_fixture.h"
#include "state/table_section.h"

namespace zinnia::exact_expiry_test {
namespace {

constexpr int kFlowCount = 1000;

struct ExpiryCase {
  const char* name;
  const char* function;
  const char* source = "10.0.0.1";
  const char* destination = "192.0.2.1";
};

class ExactExpiryTest : public testing::TestWithParam<ExpiryCase> {
 protected:
  void SetUp() override {
    for (TestVSwitch* vswitch : {&primary, &follower}) {
      ASSERT_EQ(vswitch->configure(std::string("functions {id: 1 ") + GetParam().function + "}"),
                absl::OkStatus());
    }
  }

  // Sends one packet of each flow a second later, and returns the changes.
  ByteVector send_packets() {
    primary.advance_clock(1s);
    for (uint16_t port = 1; port <= kFlowCount; ++port) {
      process_frame(primary, kInside,
                    build_frame({.source = GetParam().source,
                                 .destination = GetParam().destination,
                                 .source_port = port}));
    }
    return primary.take_changes();
  }

  void expect_exact_expiry_on_follower() {
    EXPECT_EQ(follower.store.compute_digest(), primary.store.compute_digest());
    follower.clock = primary.clock;
    follower.advance_clock(300s);
    EXPECT_EQ(follower.read_flows().size(), kFlowCount);
    follower.advance_clock(140ms);
    EXPECT_EQ(follower.read_flows().size(), 0);
  }

  TestVSwitch primary;
  TestVSwitch follower;
};

TEST_P(ExactExpiryTest, ARefreshLogsOnlyItsSlots) {
  ASSERT_TRUE(follower.store.apply_changes(send_packets()));
  const ByteVector changes = send_packets();
  EXPECT_LE(changes.size(), 2 * sizeof(Slot) * kFlowCount + 200);
  ASSERT_TRUE(follower.store.apply_changes(changes));
  expect_exact_expiry_on_follower();
}

TEST_P(ExactExpiryTest, ALearnerKeepsARefreshThatOvertakesItsEntry) {
  send_packets();
  follower.store.begin_learning();
  ByteVector chunks;
  for (SnapshotCursor cursor; !primary.store.read_snapshot(cursor, 1 << 16, chunks);) {
  }
  ASSERT_TRUE(follower.store.apply_changes(send_packets()));
  ASSERT_TRUE(follower.store.apply_snapshot(chunks).has_value());
  follower.store.finish_learning();
  expect_exact_expiry_on_follower();
}

TEST_P(ExactExpiryTest, AnUndoneRefreshRestoresTheDeadline) {
  ASSERT_TRUE(follower.store.apply_changes(send_packets()));
  primary.store.set_undo_recording(true);
  const UndoLog::Mark mark = primary.store.get_undo_mark();
  send_packets();
  ASSERT_NE(follower.store.compute_digest(), primary.store.compute_digest());
  primary.store.undo_changes(mark);
  EXPECT_EQ(follower.store.compute_digest(), primary.store.compute_digest());
}

INSTANTIATE_TEST_SUITE_P(
    Functions, ExactExpiryTest,
    testing::Values(ExpiryCase{"Nat", "nat {pool: '203.0.113.1'}"},
                    ExpiryCase{"NatIpv6", "nat {pool: '203.0.113.1'}", "2001:db8::1",
                               "2001:db8::2"},
                    ExpiryCase{"LoadBalancer",
                               "load_balancer {backend_port: 'outside' timeouts {udp_s: 300} "
                               "services {protocol: 'udp' address: '192.0.2.1' port: 80 "
                               "backends {address: '10.9.0.1'}}}"}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace zinnia::exact_expiry_test
