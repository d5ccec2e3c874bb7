#include <gmock/gmock.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Not;

// The vswitch is on w1 and w2 in site `west`, and its gateways are in `east`.
class RelayTicketsTest : public FakeCluster {
 public:
  explicit RelayTicketsTest(FeatureLevel level = kMaxFeatureLevel) : FakeCluster(level) {
    records_messages = true;
    for (const char* name : {"w1", "w2"}) {
      start_relay(name, "west");
    }
    for (const char* name : {"m1", "m2"}) {
      start_relay(name, "metro");
    }
    run_for(3s);
    proto::SliceSpec spec = make_spec();
    spec.set_backups(1);
    spec.mutable_vswitches(0)->set_initial_switch("w1");
    spec.mutable_vswitches(0)->clear_initial_backups();
    create_slice(spec);
  }

  void start_relay(const std::string& name, const std::string& site) {
    proto::Hello& hello = start_switch(name, site).hello;
    hello.set_relay_secret(hello.incarnation());
  }

  // The key of each candidate, by its name.
  std::map<std::string, std::string> read_tickets(const std::string& name,
                                                  const std::string& peer) {
    proto::ControllerMessage messages;
    EXPECT_TRUE(messages.ParseFromString(switches.at(name).received_bytes));
    proto::RelayTickets latest;
    for (const proto::RelayTickets& tickets : messages.relay_tickets()) {
      if (tickets.peer_address() == switches.at(peer).hello.address()) {
        latest = tickets;
      }
    }
    std::map<std::string, std::string> keys;
    for (const auto& [relay_name, relay] : switches) {
      for (const proto::RelayTickets::Ticket& ticket : latest.tickets()) {
        if (ticket.relay_address() == relay.hello.address()) {
          keys[relay_name] = ticket.key();
        }
      }
    }
    return keys;
  }
};

TEST_F(RelayTicketsTest, OnlyTunnelsBetweenSitesGetKeysOfTheirOwn) {
  const auto tickets = read_tickets("w1", "gw1");
  ASSERT_THAT(tickets, ElementsAre(Key("m1"), Key("m2")));
  EXPECT_EQ(read_tickets("gw1", "w1"), tickets);
  EXPECT_NE(read_tickets("w2", "gw1").at("m1"), tickets.at("m1"));
  EXPECT_THAT(read_tickets("w1", "w2"), IsEmpty());
  EXPECT_THAT(read_tickets("w1", "s1"), IsEmpty());
}

TEST_F(RelayTicketsTest, CandidatesFollowRestartsAndCordons) {
  const std::string former_key = read_tickets("w1", "gw1").at("m1");
  start_relay("m1", "metro");
  run_for(2s);
  EXPECT_NE(read_tickets("w1", "gw1").at("m1"), former_key);

  proto::OperationRequest request;
  request.mutable_cordon()->set_name("m2");
  wait_for_operation(start_operation(request));
  run_for(2s);
  EXPECT_THAT(read_tickets("w1", "gw1"), Not(Contains(Key("m2"))));

  const size_t message_count = switches.at("w1").message_count;
  run_for(5s);
  EXPECT_EQ(switches.at("w1").message_count, message_count);
}

class FormerLevelRelayTest : public RelayTicketsTest {
 public:
  FormerLevelRelayTest() : RelayTicketsTest(kMinFeatureLevel) {}
};

TEST_F(FormerLevelRelayTest, TicketsFollowFinalization) {
  EXPECT_THAT(read_tickets("w1", "gw1"), IsEmpty());
  ASSERT_EQ(send_request(FinalizeUpgradeRequest{}).status, absl::OkStatus());
  run_for(2s);
  EXPECT_THAT(read_tickets("w1", "gw1"), ElementsAre(Key("m1"), Key("m2")));
}

}  // namespace
}  // namespace zinnia::testing
