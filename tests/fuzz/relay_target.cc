// Datagrams with a RelayHeader, at a relay and at both ends of a tunnel.
#include "fuzz/fuzz_target.h"
#include "link/test_network.h"

namespace zinnia::fuzz {
namespace {

constexpr size_t kRelay = 2;
// In a step's control byte, whose other bits select the receiver: the sender has the ticket.
constexpr uint8_t kHasTicket = 0x80;

// Gives switches 0 and 1 a ticket for kRelay, and returns its key.
RelayKey send_tickets(TestNetwork& network) {
  const RelayKey key = derive_relay_key(network[kRelay].outbox.get_relay_secret(),
                                        TestNetwork::get_address(0), TestNetwork::get_address(1));
  for (const size_t end : {0, 1}) {
    proto::RelayTickets tickets;
    tickets.set_peer_address(TestNetwork::get_address(1 - end).value);
    proto::RelayTickets::Ticket& ticket = *tickets.add_tickets();
    ticket.set_relay_address(TestNetwork::get_address(kRelay).value);
    ticket.set_key(key.data(), key.size());
    network[end].monitor.set_relay_tickets(tickets);
  }
  return key;
}

void run_relay_input(Bytes input) {
  TestNetwork network(3);
  const RelayKey key = send_tickets(network);
  const PeerMonitor::Watch watch = network[0].watch_peer(1, 1);
  size_t forwarded_count = 0;
  network.filter = [&](size_t from, size_t to, Bytes datagram) {
    if (from == kRelay) {
      ++forwarded_count;
      check_invariant(to < kRelay, "a relay sends only to the ends of a ticket");
      check_invariant(
          ByteReader(datagram).read_object<RelayHeader>().hop == RelayHeader::Hop::kLast,
          "no relay forwards the output of another");
    }
    return from == kRelay || to == kRelay;
  };
  network.run_for(500ms);
  for (Step& step : parse_steps(input)) {
    bool is_authentic = false;
    if (step.bytes.size() >= sizeof(RelayHeader)) {
      const uint64_t tag = compute_relay_tag(key, Bytes(step.bytes).subspan(sizeof(RelayHeader)));
      if ((step.control & kHasTicket) != 0) {
        store(&step.bytes[offsetof(RelayHeader, tag)], tag);
      }
      is_authentic = load<RelayHeader>(step.bytes.data()).tag == tag;
    }
    TestSwitch& receiver = network[(step.control & ~kHasTicket) % 3];
    forwarded_count = 0;
    receiver.inbox.handle_datagram(step.bytes, network.now);
    receiver.poll(network.now);
    check_invariant(forwarded_count <= (is_authentic ? 1 : 0),
                    "a relay forwards only an authentic datagram, and only once");
    network.run_for(200us);
  }
  network[0].send_message(1, 1);
  network.run_for(10ms);
  check_invariant(network[1].message_counts[1] == 1, "the tunnel delivers exactly its own message");
}

std::vector<ByteVector> make_relay_seeds() {
  TestNetwork network(3);
  send_tickets(network);
  const PeerMonitor::Watch watch = network[0].watch_peer(1, 1);
  std::vector<ByteVector> seeds;
  network.filter = [&](size_t from, size_t to, Bytes datagram) {
    if (datagram.front() == kRelayVersion) {
      append_step(seeds.emplace_back(), to, datagram);
      append_step(seeds.emplace_back(), to | kHasTicket, datagram);
    }
    return from == kRelay || to == kRelay;
  };
  network.run_for(600ms);
  return seeds;
}

}  // namespace

const FuzzTarget kRelaysTarget = {"relays", run_relay_input, make_relay_seeds, 2000};

}  // namespace zinnia::fuzz
