#include <set>

#include "function/pipeline_fixture.h"
#include "packet/rewrite.h"

namespace zinnia::firewall_test {
namespace {

constexpr uint8_t kSynAck = kTcpSyn | kTcpAck;
constexpr uint8_t kFinAck = kTcpFin | kTcpAck;

// The parameter selects IPv6.
class FirewallTest : public testing::TestWithParam<bool>, public TestVSwitch {
 protected:
  void SetUp() override { configure_firewall(""); }

  void configure_firewall(const std::string& settings, const std::string& limits = "") {
    ASSERT_TRUE(configure("functions {id: 1 firewall {" + settings +
                          " rules {action: ACTION_ALLOW from: 'inside'}}} " + limits)
                    .ok());
  }

  static FrameSpec make_flow(uint8_t protocol, uint16_t port = 1000) {
    FrameSpec spec{.protocol = protocol, .source_port = port};
    if (GetParam()) {
      spec.source = "fd00::1";
      spec.destination = "2001:db8::1";
    }
    return spec;
  }

  void expect_state(uint32_t port, const FrameSpec& spec, const std::string& state) {
    EXPECT_EQ(send_packet(port, spec), "forwarded");
    EXPECT_EQ(read_flows().at(0).state(), state);
  }

  void open_connection() {
    expect_state(kInside, tcp.set_flags(kTcpSyn), "syn_sent");
    expect_state(kOutside, tcp.make_reply(kSynAck), "syn_received");
    expect_state(kInside, tcp.set_flags(kTcpAck), "established");
  }

  const FrameSpec tcp = make_flow(kProtocolTcp);
  const FrameSpec udp = make_flow(kProtocolUdp);
};

INSTANTIATE_TEST_SUITE_P(IpVersions, FirewallTest, testing::Bool());

TEST_P(FirewallTest, RepliesPassOnlyWithState) {
  EXPECT_EQ(send_packet(kOutside, udp.make_reply()), "policy");
  expect_state(kInside, udp, "unreplied");
  expect_state(kOutside, udp.make_reply(), "replied");
  EXPECT_EQ(send_packet(kOutside, make_flow(kProtocolUdp, 1001).make_reply()), "policy");
  EXPECT_EQ(send_packet(kOutside, udp), "policy") << "an inside source address from the outside";
  FrameSpec tagged = udp.make_reply();
  tagged.vlan_id = 7;
  EXPECT_EQ(send_packet(kOutside, tagged), "policy");
}

TEST_P(FirewallTest, TracksCloseAndTupleReuse) {
  open_connection();
  expect_state(kInside, tcp.set_flags(kFinAck), "closing");
  expect_state(kOutside, tcp.make_reply(kTcpAck), "closing");
  expect_state(kOutside, tcp.make_reply(kFinAck), "time_wait");
  expect_state(kInside, tcp.set_flags(kTcpAck), "time_wait");
  EXPECT_EQ(send_packet(kOutside, tcp.make_reply(kTcpSyn)), "policy");
  open_connection();
  advance_clock(1h);
  expect_state(kOutside, tcp.make_reply(kTcpRst), "reset");
  advance_clock(12s);
  EXPECT_EQ(store.get_flow_count(), 0);
}

TEST_P(FirewallTest, ConnectionMayPassItsWindowOnlyAfterStateLoss) {
  open_connection();
  const auto is_forwarded = [&](uint8_t flags, uint32_t distance) {
    ByteVector frame = build_frame(tcp.make_reply(flags));
    PacketView view;
    view.parse_frame(frame);
    uint8_t* sequence = &view.get_transport_bytes()[4];
    store_be32(sequence, load_be32(sequence) + distance);
    recompute_transport_checksum(view);
    const MutableBytes bytes = frame;
    return !pipeline.process_frames(kOutside, {&bytes, 1}, clock).empty();
  };
  EXPECT_FALSE(is_forwarded(kTcpAck, 50 << 20));
  advance_clock(1s);
  store.set_state_loss(clock, 1);
  advance_clock(3h);
  EXPECT_FALSE(is_forwarded(kTcpAck, 50 << 20));
  store.set_state_loss(clock, 1);
  EXPECT_FALSE(is_forwarded(kTcpRst, 50 << 20));
  EXPECT_FALSE(is_forwarded(kTcpAck, 1 << 30));
  EXPECT_TRUE(is_forwarded(kTcpAck, 50 << 20));
  advance_clock(3h);
  EXPECT_TRUE(is_forwarded(kTcpAck, 51 << 20));
}

TEST_P(FirewallTest, TracksSimultaneousOpen) {
  expect_state(kInside, tcp.set_flags(kTcpSyn), "syn_sent");
  expect_state(kOutside, tcp.make_reply(kTcpSyn), "syn_received");
  expect_state(kInside, tcp.set_flags(kSynAck), "established");
  expect_state(kOutside, tcp.make_reply(kSynAck), "established");
}

TEST_P(FirewallTest, MidstreamPickupIsOffByDefault) {
  EXPECT_EQ(send_packet(kInside, tcp.set_flags(kTcpAck)), "no_state");
  configure_firewall("midstream_pickup: true");
  EXPECT_EQ(send_packet(kOutside, tcp.make_reply(kTcpAck)), "policy");
  expect_state(kInside, tcp.set_flags(kTcpAck), "established");
}

TEST_P(FirewallTest, InvalidPacketsChangeNoState) {
  expect_state(kInside, tcp.set_flags(kTcpSyn), "syn_sent");
  take_changes();
  for (const int flags : {0, kTcpSyn | kTcpFin, kTcpSyn | kTcpRst, int{kTcpFin}, int{kTcpAck}}) {
    EXPECT_EQ(send_packet(kInside, tcp.set_flags(flags)), "invalid_tcp") << flags;
  }
  for (const FrameSpec& spec : {udp, tcp.set_flags(kTcpRst)}) {
    ByteVector frame = build_frame(spec);
    frame.back() ^= 1;
    EXPECT_EQ(send_frame(kInside, frame), "bad_checksum");
    frame.pop_back();
    EXPECT_EQ(send_frame(kInside, frame), "malformed");
  }
  ByteVector bad_header = build_frame({});
  bad_header[22] ^= 1;
  EXPECT_EQ(send_frame(kInside, bad_header), "bad_checksum");
  FrameSpec fragment = udp;  // Its size is not a multiple of 8.
  fragment.fragment_field = 0x2000;
  fragment.extensions = {{44, 1}};
  EXPECT_EQ(send_packet(kInside, fragment), "fragment");
  EXPECT_FALSE(store.has_changes());
}

TEST_P(FirewallTest, EchoAdmitsOnlyItsReplies) {
  const FrameSpec query = GetParam() ? make_flow(kProtocolIcmpv6).set_flags(128)
                                     : make_flow(kProtocolIcmp).set_flags(8);
  const FrameSpec reply = query.make_reply(GetParam() ? 129 : 0);
  EXPECT_EQ(send_packet(kOutside, reply), "no_state");
  expect_state(kInside, query, "unreplied");
  expect_state(kOutside, reply, "replied");
  EXPECT_EQ(send_packet(kOutside, query.make_reply(query.flags)), "policy");
  EXPECT_EQ(send_packet(kOutside, query.make_reply(3)), "malformed");
}

TEST_P(FirewallTest, AddressResolutionPassesWithoutState) {
  ByteVector arp(42);
  store_be16(&arp[12], 0x0806);
  EXPECT_EQ(send_frame(kOutside, arp), "forwarded");
  FrameSpec solicitation{
      .protocol = kProtocolIcmpv6, .source = "fe80::1", .destination = "ff02::1", .flags = 135};
  EXPECT_EQ(send_packet(kOutside, solicitation), "no_state");
  solicitation.hop_limit = 255;
  EXPECT_EQ(send_packet(kOutside, solicitation), "forwarded");
  EXPECT_FALSE(store.has_changes());
}

TEST_P(FirewallTest, BusyFlowWritesRarelyAndExpiresOnTime) {
  configure_firewall("timeouts {tcp_established_s: 300}");
  open_connection();
  take_changes();
  int write_count = 0;
  for (int step = 0; step < 9000; ++step) {
    advance_clock(100ms);
    ASSERT_EQ(send_packet(kOutside, tcp.make_reply(kTcpAck)), "forwarded");
    write_count += take_changes().empty() ? 0 : 1;
  }
  EXPECT_LE(write_count, 3 * 32);
  advance_clock(300s);
  EXPECT_EQ(read_flows().size(), 1);
  // No sweep runs: the lookup alone must see that the entry has expired.
  clock += 10s;
  EXPECT_EQ(read_flows().size(), 0);
  EXPECT_EQ(send_packet(kOutside, tcp.make_reply(kTcpAck)), "no_state");
}

TEST_P(FirewallTest, FullTableRefusesNewFlowsAndEvictsNone) {
  configure_firewall("", "limits {flows: 2}");
  open_connection();
  EXPECT_EQ(send_packet(kInside, {}), "forwarded");
  EXPECT_EQ(send_packet(kInside, make_flow(kProtocolUdp, 2)), "table_full");
  EXPECT_EQ(send_packet(kOutside, tcp.make_reply(kTcpAck)), "forwarded");
  advance_clock(33s);
  EXPECT_EQ(send_packet(kInside, make_flow(kProtocolUdp, 2)), "forwarded");
}

TEST_P(FirewallTest, MemoryAndRateLimitsRefuseOnlyNewFlows) {
  for (const auto& [limit, reason] : {std::pair("memory_bytes: 960", "memory_limit"),
                                      std::pair("new_flows_per_s: 20", "new_flow_rate")}) {
    configure_firewall("", std::string("limits {") + limit + "}");
    uint16_t port = 0;
    while (port < 100 && send_packet(kInside, make_flow(kProtocolUdp, port)) == "forwarded") {
      ++port;
    }
    // An IPv4 entry is charged 48 bytes, and an IPv6 entry 72.
    EXPECT_EQ(port, GetParam() && limit[0] == 'm' ? 14 : 20) << limit;
    EXPECT_EQ(send_packet(kInside, udp), reason);
    EXPECT_EQ(send_packet(kOutside, make_flow(kProtocolUdp, 0).make_reply()), "forwarded");
    advance_clock(200s);
    EXPECT_EQ(send_packet(kInside, udp), "forwarded");
    advance_clock(200s);
  }
}

TEST_P(FirewallTest, CountersFollowTheirRulesThroughChanges) {
  const auto format_counters = [&] {
    advance_clock(1ms);
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    pipeline.read_statistics(statistics);
    std::set<std::string> texts;
    for (const auto& [name, count] : statistics[0].counters()) {
      texts.insert(name + "=" + std::to_string(count));
    }
    return texts;
  };
  configure_firewall("rules {name: 'web' action: ACTION_DROP protocol: 'tcp'}");
  send_packet(kInside, tcp.set_flags(kTcpSyn));
  send_packet(kInside, udp);
  send_packet(kInside, udp);
  EXPECT_EQ(format_counters(),
            (std::set<std::string>{"flows_created=1", "rule:web=1", "rules[1]=1"}));
  configure_firewall("");
  EXPECT_EQ(format_counters(), (std::set<std::string>{"flows_created=1", "rules[0]=1"}));
  EXPECT_EQ(store.get_entry_count(), 2) << "the flow and one counter";
}

TEST_P(FirewallTest, RuleChangeAffectsNewFlowsOnly) {
  open_connection();
  configure_firewall("rules {action: ACTION_DROP destination_ports: '80'}");
  EXPECT_EQ(send_packet(kInside, tcp.set_flags(kTcpAck)), "forwarded");
  EXPECT_EQ(send_packet(kInside, udp), "policy");
  EXPECT_EQ(send_packet(kInside, make_flow(47)), "forwarded");
}

}  // namespace
}  // namespace zinnia::firewall_test
