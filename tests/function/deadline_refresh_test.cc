// The deadlines of a NAT and a load balancer, and their replication.
#include "function/forwarding_fixture.h"
#include "state/table_section.h"

namespace zinnia::deadline_refresh_test {
namespace {

constexpr int kFlowCount = 1000;

struct ExpiryCase {
  const char* name;
  const char* function;
  // The bytes that one refresh may log.
  size_t refresh_size;
  const char* source = "10.0.0.1";
  const char* destination = "192.0.2.1";
};

class DeadlineRefreshTest : public testing::TestWithParam<ExpiryCase> {
 protected:
  void SetUp() override {
    for (TestVSwitch* vswitch : {&primary, &follower}) {
      ASSERT_EQ(vswitch->configure(std::string("functions {id: 1 ") + GetParam().function + "}"),
                absl::OkStatus());
    }
  }

  // Sends one packet of each flow after `delay`, and returns the changes. The default exceeds 1/32
  // of the timeout.
  ByteVector send_packets(Duration delay = 10s) {
    primary.advance_clock(delay);
    for (uint16_t port = 1; port <= kFlowCount; ++port) {
      process_frame(primary, kInside,
                    build_frame({.source = GetParam().source,
                                 .destination = GetParam().destination,
                                 .source_port = port}));
    }
    return primary.take_changes();
  }

  void expect_expiry_on_follower() {
    EXPECT_EQ(follower.store.compute_digest(), primary.store.compute_digest());
    follower.clock = primary.clock;
    follower.advance_clock(300s);
    EXPECT_EQ(follower.read_flows().size(), kFlowCount);
    follower.advance_clock(300000ms / 32 + 140ms);
    EXPECT_EQ(follower.read_flows().size(), 0);
  }

  TestVSwitch primary;
  TestVSwitch follower;
};

TEST_P(DeadlineRefreshTest, BusyFlowsWriteRarelyAtDifferentTimesAndNeverExpireEarly) {
  const ByteVector insertions = send_packets();
  ASSERT_TRUE(follower.store.apply_changes(insertions));
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(follower.store.apply_changes(send_packets(500ms)));
  }
  size_t log_size = 0;
  for (int round = 0; round < 80; ++round) {
    const ByteVector changes = send_packets(500ms);
    log_size += changes.size();
    ASSERT_TRUE(follower.store.apply_changes(changes));
    EXPECT_LE(changes.size(), insertions.size() / 4);
  }
  // Each flow has a refresh every 9.4 s.
  EXPECT_LE(log_size, GetParam().refresh_size * kFlowCount * 6);
  expect_expiry_on_follower();
}

TEST_P(DeadlineRefreshTest, ALearnerKeepsARefreshThatOvertakesItsEntry) {
  send_packets();
  follower.store.begin_learning();
  ByteVector chunks;
  for (SnapshotCursor cursor; !primary.store.read_snapshot(cursor, 1 << 16, chunks);) {
  }
  ASSERT_TRUE(follower.store.apply_changes(send_packets()));
  ASSERT_TRUE(follower.store.apply_snapshot(chunks).has_value());
  follower.store.finish_learning();
  expect_expiry_on_follower();
}

TEST_P(DeadlineRefreshTest, AnUndoneRefreshRestoresTheDeadline) {
  ASSERT_TRUE(follower.store.apply_changes(send_packets()));
  primary.store.set_undo_recording(true);
  const UndoLog::Mark mark = primary.store.get_undo_mark();
  send_packets();
  ASSERT_NE(follower.store.compute_digest(), primary.store.compute_digest());
  primary.store.undo_changes(mark);
  EXPECT_EQ(follower.store.compute_digest(), primary.store.compute_digest());
}

INSTANTIATE_TEST_SUITE_P(
    Functions, DeadlineRefreshTest,
    testing::Values(ExpiryCase{"Nat", "nat {pool: '203.0.113.1'}", 2 * sizeof(Slot)},
                    ExpiryCase{"NatIpv6", "nat {pool: '203.0.113.1'}", 60, "2001:db8::1",
                               "2001:db8::2"},
                    ExpiryCase{"LoadBalancer",
                               "load_balancer {backend_port: 'outside' timeouts {udp_s: 300} "
                               "services {protocol: 'udp' address: '192.0.2.1' port: 80 "
                               "backends {address: '10.9.0.1'}}}",
                               136}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace zinnia::deadline_refresh_test
