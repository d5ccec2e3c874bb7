#include <gmock/gmock.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::relay_tickets_test {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Not;

// The vswitch is on w1 and w2 in site `west`, and its gateways are in `east`.
class RelayTicketsTest : public FakeCluster {
 public:
  RelayTicketsTest() {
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

TEST_F(RelayTicketsTest, RestoreSendsNoKeyOfARelayThatHasRestartedSinceTheBackup) {
  const FakeStore backup = store;
  start_relay("m1", "metro");
  switches.at("m1").hello.mutable_registration();
  run_for(2s);
  const auto tickets = read_tickets("w1", "gw1");
  store = backup;
  store.generation = 1'800'000'000;
  store.lossless_rebuild_count = 0;
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  EXPECT_FALSE(run_until([&] { return read_tickets("w1", "gw1") != tickets; }, 4s));
}

// The tunnel between w1 and gw1 takes a detour through m1.
class RelayDrainTest : public RelayTicketsTest {
 public:
  RelayDrainTest() { set_relay("m1"); }

  void set_relay(const std::string& name) {
    switches.at("w1").relays_by_peer["gw1"] = name;
    run_for(1s);
  }

  uint64_t start_drain() {
    proto::OperationRequest request;
    request.mutable_drain()->mutable_of()->set_name("m1");
    const uint64_t id = start_operation(request);
    run_for(5s);
    return id;
  }

  proto::OperationView get_operation(uint64_t id) { return *get_core().get_operation(id); }
};

TEST_F(RelayDrainTest, RelayIsSafeToStopOnlyWithoutDetours) {
  const uint64_t id = start_drain();
  EXPECT_THAT(get_operation(id).safe_to_stop(), IsEmpty());
  EXPECT_THAT(get_operation(id).blockers(),
              ElementsAre("switch m1 relays the detours of w1 until another route works"));
  set_relay("m2");
  EXPECT_THAT(get_operation(id).safe_to_stop(), ElementsAre("m1"));
  set_relay("m1");
  EXPECT_THAT(get_operation(id).safe_to_stop(), IsEmpty());
}

TEST_F(RelayDrainTest, DrainOfOnlyRelayFails) {
  const uint64_t id = start_drain();
  run_for(90s);
  EXPECT_EQ(get_operation(id).state(), proto::OperationView::STATE_FAILED);
}

TEST_F(RelayDrainTest, DisconnectedRelayBlocksOnlyWhileItsDetourWorks) {
  disconnect_switch("m1");
  const uint64_t id = start_drain();
  EXPECT_THAT(get_operation(id).safe_to_stop(), IsEmpty());
  switches.at("w1").suspects.insert("gw1");
  run_for(1s);
  EXPECT_THAT(get_operation(id).safe_to_stop(), ElementsAre("m1"));
}

}  // namespace
}  // namespace zinnia::testing::relay_tickets_test
