#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "link/test_stream.h"
#include "zinnia/restart.pb.h"

namespace zinnia::detour_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr size_t kDirect = 0;

// Switches 0 and 1 are the ends of a tunnel, and 2 and 3 its relays. Each hop takes 15 ms.
class DetourTest : public testing::Test {
 protected:
  using Hop = std::pair<size_t, size_t>;

  DetourTest() {
    network_.set_rtt(30ms);
    network_.filter = [this](size_t from, size_t to, Bytes datagram) {
      ++datagram_counts_[{from, to}];
      last_datagrams_[{from, to}].assign(datagram.begin(), datagram.end());
      return (to < 2 || datagram.size() <= max_relayed_size_) &&
             !std::bernoulli_distribution(loss_ratios_[{from, to}])(network_.random);
    };
    send_tickets({2, 3});
  }

  RelayKey derive_key(size_t relay) {
    return derive_relay_key(network_[relay].outbox.get_relay_secret(), TestNetwork::get_address(0),
                            TestNetwork::get_address(1));
  }

  void send_tickets(const std::vector<size_t>& relays) {
    for (const size_t end : {0, 1}) {
      proto::RelayTickets tickets;
      tickets.set_peer_address(TestNetwork::get_address(1 - end).value);
      for (const size_t relay : relays) {
        proto::RelayTickets::Ticket& ticket = *tickets.add_tickets();
        ticket.set_relay_address(TestNetwork::get_address(relay).value);
        ticket.set_key(derive_key(relay).data(), sizeof(RelayKey));
      }
      network_[end].monitor.set_relay_tickets(tickets);
    }
  }

  void set_loss(size_t first, size_t second, double ratio) {
    loss_ratios_[{first, second}] = loss_ratios_[{second, first}] = ratio;
  }

  size_t get_route(size_t end) {
    const auto& detour = network_[end].outbox.get_tunnel(TestNetwork::get_address(1 - end)).detour;
    return detour.has_value() ? detour->relay.get_port() : kDirect;
  }

  void start_traffic() {
    stream_.start_traffic(200us);
    network_.run_for(1s);
  }

  Duration wait_for_return() {
    return network_.run_until([&] { return get_route(0) == kDirect && get_route(1) == kDirect; },
                              30s);
  }

  TestNetwork network_{4};
  TestStream stream_{network_, 0, TrafficClass::kPackets};
  std::map<Hop, double> loss_ratios_;
  std::map<Hop, size_t> datagram_counts_;
  std::map<Hop, ByteVector> last_datagrams_;
  size_t max_relayed_size_ = SIZE_MAX;
};

TEST_F(DetourTest, HealthyPathSendsNothingToRelays) {
  start_traffic();
  network_.run_for(5s);
  EXPECT_THAT(datagram_counts_,
              ElementsAre(Pair(Hop(0, 1), testing::_), Pair(Hop(1, 0), testing::_)));
}

class CutDirectionTest : public DetourTest,
                         public testing::WithParamInterface<std::pair<double, double>> {};

TEST_P(CutDirectionTest, TrafficTakesRelayAndReturns) {
  start_traffic();
  std::tie(loss_ratios_[{0, 1}], loss_ratios_[{1, 0}]) = GetParam();
  const uint64_t former_bytes = stream_.get_delivered_bytes();
  network_.run_for(5s);
  EXPECT_GT(stream_.get_delivered_bytes() - former_bytes, 24'000'000);
  EXPECT_EQ(network_[0].monitor.list_detours().size(), 1);

  set_loss(0, 1, 0);
  const Duration return_delay = wait_for_return();
  EXPECT_GT(return_delay, 3s);
  EXPECT_LT(return_delay, 4s);
  network_.run_for(1s);
  EXPECT_LT(stream_.max_delay_ms, 250);
  EXPECT_THAT(network_[0].monitor.list_detours(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Detour, CutDirectionTest,
                         testing::Values(std::pair(1.0, 1.0), std::pair(1.0, 0.0),
                                         std::pair(0.0, 1.0)));

TEST_F(DetourTest, FirstContactPassesCutPath) {
  set_loss(0, 1, 1);
  stream_.queue_bytes(100'000);
  EXPECT_LT(network_.run_until([&] { return stream_.is_delivered(); }, 5s), 1s);
}

TEST_F(DetourTest, FailedRelayIsReplaced) {
  start_traffic();
  set_loss(0, 1, 1);
  network_.run_for(10s);
  const size_t relay = get_route(0);
  set_loss(relay, 1, 1);
  network_.run_for(2s);
  EXPECT_EQ(get_route(0), 5 - relay);
  EXPECT_EQ(get_route(1), 5 - relay);
  EXPECT_LT(stream_.max_delay_ms, 300);
}

TEST_F(DetourTest, LossOfAllRelaysEndsHysteresis) {
  const PeerMonitor::Watch watch = network_[1].watch_peer(0, 1);
  start_traffic();
  set_loss(0, 1, 1);
  network_.run_for(10s);
  set_loss(0, 1, 0);
  set_loss(0, 2, 1);
  set_loss(0, 3, 1);
  EXPECT_LT(wait_for_return(), 300ms);
}

// Switch 1 only acknowledges, so it does not notice the loss of its relay.
TEST_F(DetourTest, ReceiverFollowsItsPeerBackFromAFailedRelay) {
  start_traffic();
  set_loss(0, 1, 1);
  network_.run_for(2s);
  set_loss(0, 1, 0);
  network_.run_for(1s);
  set_loss(0, 2, 1);
  set_loss(0, 3, 1);
  ASSERT_LT(network_.run_until([&] { return get_route(0) == kDirect; }, 1s), 1s);
  EXPECT_LT(wait_for_return(), 20ms);
}

// Each end probes a withdrawn relay until it leaves, which must not draw the other end back.
TEST_F(DetourTest, EndThatHasLeftAWithdrawnRelayDoesNotFollowItsPeerThere) {
  start_traffic();
  for (Duration delay = 300ms; delay < 400ms; delay += 20ms) {
    send_tickets({2});
    set_loss(0, 1, 1);
    network_.run_for(2s);
    ASSERT_EQ(get_route(0), 2);
    set_loss(0, 1, 0);
    network_.run_for(800ms + delay);
    send_tickets({});
    ASSERT_LT(
        network_.run_until([&] { return get_route(0) == kDirect || get_route(1) == kDirect; }, 2s),
        2s);
    const size_t first_end = get_route(0) == kDirect ? 0 : 1;
    EXPECT_GE(network_.run_until([&] { return get_route(first_end) != kDirect; }, 1s), 1s)
        << "withdrawn after " << delay / 1ms << " ms";
    wait_for_return();
  }
}

TEST_F(DetourTest, ProbesBackOffIfAllRoutesShareTheLoss) {
  start_traffic();
  for (const size_t other : {1, 2, 3}) {
    set_loss(0, other, 0.4);
  }
  network_.run_for(10s);
  datagram_counts_.clear();
  network_.run_for(10s);
  EXPECT_LT((datagram_counts_[{0, 2}]), 400);
  set_loss(0, 2, 0);
  set_loss(1, 2, 0);
  EXPECT_LT(network_.run_until([&] { return get_route(0) == 2; }, 20s), 10s);
}

TEST_F(DetourTest, LossyPathIsAvoided) {
  start_traffic();
  loss_ratios_[{0, 1}] = 0.3;
  EXPECT_LT(network_.run_until([&] { return get_route(0) != kDirect; }, 10s), 5s);
  network_.run_for(5s);
  stream_.max_delay_ms = 0;
  EXPECT_GE(network_.run_until([&] { return get_route(0) == kDirect; }, 10s), 10s);
  EXPECT_GT(stream_.max_delay_ms, 0);
  EXPECT_LT(stream_.max_delay_ms, 35);
}

TEST_F(DetourTest, RecurringCutDoublesHysteresis) {
  start_traffic();
  std::vector<Duration> delays;
  for (int index = 0; index < 3; ++index) {
    set_loss(0, 1, 1);
    network_.run_for(1s);
    set_loss(0, 1, 0);
    delays.push_back(wait_for_return());
  }
  EXPECT_GT(delays[1], delays[0] * 1.9);
  EXPECT_GT(delays[2], delays[1] * 1.9);
  EXPECT_LT(delays[2], 15s);
}

TEST_F(DetourTest, DetourWithMinimumMtuCarriesTraffic) {
  start_traffic();
  stream_.queue_bytes(100'000);
  network_.run_for(1s);
  ASSERT_EQ(network_[0].get_path(1).get_mtu_search().get_datagram_size(),
            TestNetwork::kMaxDatagramSize);
  max_relayed_size_ = kMinDatagramSize;
  set_loss(0, 1, 1);
  const uint64_t former_bytes = stream_.get_delivered_bytes();
  network_.run_for(3s);
  EXPECT_GT(stream_.get_delivered_bytes() - former_bytes, 14'000'000);
  EXPECT_LT(stream_.max_delay_ms, 250);

  set_loss(0, 1, 0);
  wait_for_return();
  network_.run_for(1s);
  EXPECT_EQ(network_[0].get_path(1).get_mtu_search().get_datagram_size(),
            TestNetwork::kMaxDatagramSize);
}

TEST_F(DetourTest, RouteChangeEndsProofAndHidesRttFromPlacement) {
  PeerMonitor& monitor = network_[0].monitor;
  const Address peer = TestNetwork::get_address(1);
  start_traffic();
  for (const double loss_ratio : {0, 1}) {
    set_loss(0, 1, loss_ratio);
    network_.run_for(1s);
    EXPECT_EQ(monitor.get_proof_time(peer), Time::min());
    const Time request_time = network_.now;
    monitor.request_proof(peer, request_time);
    network_.run_for(200ms);
    EXPECT_GE(monitor.get_proof_time(peer), request_time);
  }
  EXPECT_NEAR(monitor.get_rtt(peer).value_or(0ms) / 1.0ms, 60, 1);
  EXPECT_THAT(monitor.list_rtts(), ElementsAre(Pair(peer, 0ns)));
}

TEST_F(DetourTest, WithdrawnRelayIsLeftWithoutPause) {
  start_traffic();
  set_loss(0, 1, 1);
  network_.run_for(2s);
  const size_t other_relay = 5 - get_route(0);
  stream_.max_delay_ms = 0;
  send_tickets({other_relay});
  network_.run_for(1s);
  EXPECT_EQ(get_route(0), other_relay);
  EXPECT_EQ(get_route(1), other_relay);
  EXPECT_LT(stream_.max_delay_ms, 35);
}

TEST_F(DetourTest, WithdrawnLastRelayIsLeftOnceTheDirectRouteWorks) {
  start_traffic();
  set_loss(0, 1, 1);
  network_.run_for(2s);
  send_tickets({});
  network_.run_for(5s);
  ASSERT_NE(get_route(0), kDirect);
  set_loss(0, 1, 0);
  EXPECT_LT(wait_for_return(), 1500ms);
}

TEST_F(DetourTest, SearchForDeadPeerBacksOff) {
  start_traffic();
  network_.pause_switch(1, 1min);
  EXPECT_LT(
      network_.run_until([&] { return network_[0].get_state(1) != PathState::kReachable; }, 1s),
      70ms);
  network_.run_for(2s);
  datagram_counts_.clear();
  network_.run_for(10s);
  EXPECT_LE((datagram_counts_[{0, 2}]), 21);
  EXPECT_EQ(get_route(0), kDirect);
}

TEST_F(DetourTest, SavedStateKeepsDetour) {
  start_traffic();
  set_loss(0, 1, 1);
  network_.run_for(1s);
  proto::SavedGateway saved;
  network_[0].monitor.save_state(saved);
  TestSwitch successor(network_, 0, 1);
  successor.monitor.restore_state(saved, network_.now);
  EXPECT_EQ(
      successor.outbox.get_tunnel(TestNetwork::get_address(1)).detour.value_or(RelayTicket{}).key,
      derive_key(get_route(0)));
}

TEST_F(DetourTest, RelayForwardsOnlyAuthorizedDatagrams) {
  send_tickets({2});
  set_loss(0, 1, 1);
  start_traffic();
  const auto deliver_to_relay = [&](size_t relay, ByteVector datagram) {
    datagram_counts_.clear();
    network_[relay].inbox.handle_datagram(datagram, network_.now);
    network_[relay].poll(network_.now);
    return datagram_counts_;
  };
  const ByteVector valid = last_datagrams_[{0, 2}];
  EXPECT_THAT(deliver_to_relay(2, valid), ElementsAre(Pair(Hop(2, 1), 1)));
  EXPECT_THAT(deliver_to_relay(3, valid), IsEmpty());
  for (size_t index = 0; index < valid.size(); ++index) {
    ByteVector forged = valid;
    forged[index] ^= 2;
    EXPECT_THAT(deliver_to_relay(2, forged), IsEmpty()) << "byte " << index;
  }
  // Neither a relay's output nor a nested header passes a second relay.
  EXPECT_THAT(deliver_to_relay(2, last_datagrams_[{2, 1}]), IsEmpty());
  ByteVector nested;
  append_object(nested, make_relay_header(RelayHeader::Hop::kFirst, TestNetwork::get_address(0),
                                          compute_relay_tag(derive_key(2), valid)));
  append_bytes(nested, valid);
  EXPECT_THAT(deliver_to_relay(2, nested), IsEmpty());
}

TEST_F(DetourTest, EchoShowsTheRelaysThatRun) {
  const Address address = TestNetwork::get_address(0);
  proto::RelayTickets tickets;
  tickets.set_peer_address(address.value);
  for (const size_t relay : {2, 3}) {
    const RelayKey key =
        derive_relay_key(network_[relay].outbox.get_relay_secret(), address, address);
    proto::RelayTickets::Ticket& ticket = *tickets.add_tickets();
    ticket.set_relay_address(TestNetwork::get_address(relay).value);
    ticket.set_key(key.data(), key.size());
  }
  set_loss(0, 3, 1);
  network_[0].outbox.set_time(network_.now);
  network_[0].monitor.set_relay_tickets(tickets);
  network_.run_for(100ms);
  EXPECT_THAT(network_[0].monitor.take_echo_rtts(),
              ElementsAre(Pair(TestNetwork::get_address(2), testing::Ge(30ms))));
  EXPECT_GT(network_[2].inbox.get_relay_time(), Time::min());
  EXPECT_EQ(network_[3].inbox.get_relay_time(), Time::min());
}

// The relay serves slice 1 too.
TEST_F(DetourTest, RelayCannotReadMessages) {
  send_tickets({2});
  const PeerMonitor::Watch watch = network_[0].watch_peer(1, 1);
  set_loss(0, 1, 1);
  network_.run_for(2s);
  const ByteVector plaintext(64, 'x');
  network_[0].get_writer(1, 1).send_message(MessageType::kLinkData, plaintext);
  network_[0].outbox.flush();
  ByteVector datagram = last_datagrams_[{0, 2}];
  EXPECT_TRUE(std::ranges::search(datagram, plaintext).empty());
  network_[2].inbox.handle_datagram(MutableBytes(datagram).subspan(sizeof(RelayHeader)),
                                    network_.now);
  network_.run_for(100ms);
  EXPECT_EQ(network_[1].message_counts[1], 1);
  EXPECT_THAT(network_[2].message_counts, IsEmpty());
}

}  // namespace
}  // namespace zinnia::detour_test
