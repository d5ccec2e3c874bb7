#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <random>
#include <set>

#include "function/nat/nat_log.h"
#include "function/nat/nat_tcp.h"
#include "function/pipeline_fixture.h"
#include "function/validation.h"
#include "packet/ip_address.h"
#include "packet/reply.h"
#include "packet/rewrite.h"

namespace zinnia::nat_test {
namespace {

using ::testing::HasSubstr;

// What became of one packet.
struct Result {
  // "forwarded", "returned" or the name of the drop reason.
  std::string verdict;
  FrameSpec packet;
};

class NatTest : public ::testing::Test {
 protected:
  void configure(const std::string& settings, const std::string& pool = "pool: '203.0.113.1'") {
    config = fmt::format("functions {{id: 1 nat {{{} {}}}}}", pool, settings);
    ASSERT_EQ(vswitch.configure(config), absl::OkStatus());
  }

  Result send_frame(uint32_t port, ByteVector frame, const FrameSpec& spec = {}) {
    const MutableBytes bytes = frame;
    vswitch.drops = {};
    const auto outputs = vswitch.pipeline.process_frames(port, {&bytes, 1}, vswitch.clock);
    google::protobuf::Map<std::string, uint64_t> counts;
    vswitch.drops.add_to(counts);
    if (!counts.empty()) {
      return {counts.begin()->first};
    }
    PacketView view;
    EXPECT_EQ(view.parse_frame(frame), ParseResult::kOk);
    EXPECT_TRUE(view.has_valid_transport_checksum());
    Result result{outputs[0].port == port ? "returned" : "forwarded", spec};
    result.packet.source = format_ip_address({view.get_source_address(), view.get_address_size()});
    result.packet.destination =
        format_ip_address({view.get_destination_address(), view.get_address_size()});
    result.packet.source_port =
        view.is_icmp() ? view.get_icmp_identifier() : view.get_source_port();
    result.packet.destination_port = view.get_destination_port();
    return result;
  }
  Result send_outbound(const FrameSpec& spec) {
    return send_frame(kInside, build_frame(spec), spec);
  }
  Result send_inbound(const FrameSpec& spec) {
    return send_frame(kOutside, build_frame(spec), spec);
  }

  Result send_segment(uint32_t port, const FrameSpec& spec, uint8_t flags, uint32_t sequence,
                      uint32_t acknowledgement = 0) {
    ByteVector frame = build_frame(spec.set_flags(flags));
    PacketView view;
    view.parse_frame(frame);
    store_be32(&view.get_transport_bytes()[4], sequence);
    store_be32(&view.get_transport_bytes()[8], acknowledgement);
    recompute_transport_checksum(view);
    return send_frame(port, frame, spec);
  }

  // Returns the server's direction.
  FrameSpec open_connection(const FrameSpec& spec = {.protocol = kProtocolTcp}) {
    FrameSpec reply = send_outbound(spec.set_flags(kTcpSyn)).packet.make_reply(kTcpAck);
    EXPECT_EQ(send_inbound(reply.set_flags(kTcpSyn | kTcpAck)).verdict, "forwarded");
    EXPECT_EQ(send_outbound(spec.set_flags(kTcpAck)).verdict, "forwarded");
    return reply;
  }

  std::string get_state() const { return vswitch.read_flows().Get(0).state(); }

  proto::MappingLogPage read_log() const {
    proto::MappingLogPage page;
    vswitch.pipeline.find_mapping_log("")->read_records(0, SIZE_MAX, vswitch.clock, page);
    return page;
  }

  TestVSwitch vswitch;
  std::string config;
  const FrameSpec tcp{.protocol = kProtocolTcp};
};

TEST_F(NatTest, MappingIsEndpointIndependent) {
  configure("");
  for (const FrameSpec& spec :
       {FrameSpec{}, tcp.set_flags(kTcpSyn), FrameSpec{.protocol = kProtocolIcmp, .flags = 8}}) {
    const FrameSpec first = send_outbound(spec).packet;
    FrameSpec other = spec;
    other.destination = "192.0.2.2";
    EXPECT_EQ(first.source, "203.0.113.1");
    EXPECT_EQ(send_outbound(other).packet.source_port, first.source_port);
    const FrameSpec reply =
        send_inbound(first.make_reply(spec.protocol == kProtocolTcp ? kTcpSyn | kTcpAck : 0))
            .packet;
    EXPECT_EQ(reply.destination, "10.0.0.1");
    EXPECT_EQ(spec.protocol == kProtocolIcmp ? reply.source_port : reply.destination_port, 1000);
  }
}

TEST_F(NatTest, RecoveryPortsAreAllocatedOnlyWhileUnknownMappingsMayExist) {
  ASSERT_EQ(vswitch.configure("has_remote_replica: true functions {id: 1 nat {pool: '203.0.113.1' "
                              "ports: '2000-2009' recovery_ports: 3 "
                              "timeouts {udp_s: 100 port_hold_s: 20}}}"),
            absl::OkStatus());
  uint16_t source_port = 0;
  const auto allocate_ports = [&](FrameSpec spec, int attempt_count) {
    std::set<uint16_t> ports;
    for (int index = 0; index < attempt_count; ++index) {
      spec.source_port = ++source_port;
      if (const Result result = send_outbound(spec); result.verdict == "forwarded") {
        ports.insert(result.packet.source_port);
      }
    }
    return ports;
  };
  using ::testing::ElementsAre;
  EXPECT_THAT(allocate_ports({.protocol = kProtocolIcmp, .flags = 8}, 10),
              ElementsAre(2000, 2001, 2002, 2003, 2004, 2005, 2006));
  vswitch.clock += 1s;
  vswitch.store.set_state_loss(vswitch.clock, 1);
  vswitch.clock += 119s;
  EXPECT_THAT(allocate_ports({}, 10), ElementsAre(2007, 2008, 2009));
  vswitch.clock += 2s;
  EXPECT_THAT(allocate_ports({}, 1), ElementsAre(::testing::Le(2006)));
  EXPECT_THAT(allocate_ports(tcp.set_flags(kTcpSyn), 10), ElementsAre(2007, 2008, 2009));
}

TEST_F(NatTest, RepeatedRecoveriesShareNoPort) {
  ASSERT_EQ(vswitch.configure("has_remote_replica: true functions {id: 1 nat {pool: '203.0.113.1' "
                              "ports: '2000-2099' recovery_ports: 64}}"),
            absl::OkStatus());
  FrameSpec spec;
  std::set<uint16_t> lost_ports;
  uint32_t loss_count = 0;
  for (const size_t expected_count : {36, 56, 7, 1, 0, 0}) {
    // The next copy lacks every mapping of this primary.
    const UndoLog::Mark copy = vswitch.store.get_undo_mark();
    vswitch.store.set_undo_recording(true);
    const size_t former_count = lost_ports.size();
    for (int index = 0; index < 100; ++index) {
      ++spec.source_port;
      if (const Result result = send_outbound(spec); result.verdict == "forwarded") {
        EXPECT_TRUE(lost_ports.insert(result.packet.source_port).second) << loss_count;
      }
    }
    EXPECT_EQ(lost_ports.size() - former_count, expected_count) << loss_count;
    vswitch.store.set_undo_recording(false);
    vswitch.store.undo_changes(copy);
    vswitch.clock += 1s;
    vswitch.store.set_state_loss(vswitch.clock, ++loss_count);
  }
  vswitch.clock += 420s;
  EXPECT_EQ(send_outbound({}).verdict, "forwarded");
}

TEST_F(NatTest, RecoveryPortsMustLeaveOthers) {
  EXPECT_THAT(
      vswitch
          .configure("functions {id: 1 nat {pool: '203.0.113.1' ports: '1-2' recovery_ports: 2}}")
          .ToString(),
      HasSubstr("must be below the number of ports"));
}

TEST_F(NatTest, FilteringModes) {
  for (const auto& [mode, other_port, other_address] :
       {std::tuple("ENDPOINT_INDEPENDENT", "forwarded", "forwarded"),
        {"ADDRESS_DEPENDENT", "forwarded", "nat_filtered"},
        {"ADDRESS_AND_PORT_DEPENDENT", "nat_filtered", "nat_filtered"}}) {
    ASSERT_EQ(vswitch.configure(""), absl::OkStatus());
    configure(fmt::format("filtering: FILTERING_{}", mode));
    FrameSpec reply = send_outbound({}).packet.make_reply();
    EXPECT_EQ(send_inbound(reply).verdict, "forwarded");
    reply.source_port = 81;
    EXPECT_EQ(send_inbound(reply).verdict, other_port);
    reply.source = "192.0.2.2";
    EXPECT_EQ(send_inbound(reply).verdict, other_address);
    reply.protocol = kProtocolTcp;
    EXPECT_EQ(send_inbound(reply.set_flags(kTcpSyn)).verdict, "nat_no_mapping");
    reply.destination_port = open_connection().destination_port;
    EXPECT_EQ(send_inbound(reply.set_flags(kTcpSyn)).verdict, other_address);
  }
}

TEST_F(NatTest, SubscribersArePairedWithAddressesOfANonContiguousPool) {
  configure("ports: '2000-2999'", "pool: ['203.0.113.8/31', '198.51.100.7']");
  std::set<std::string> addresses;
  for (int host = 1; host <= 60; ++host) {
    FrameSpec spec{.source = fmt::format("10.0.0.{}", host)};
    const std::string address = send_outbound(spec).packet.source;
    spec.protocol = kProtocolTcp;
    spec.source_port = 7;
    EXPECT_EQ(send_outbound(spec.set_flags(kTcpSyn)).packet.source, address);
    addresses.insert(address);
  }
  EXPECT_THAT(addresses, ::testing::ElementsAre("198.51.100.7", "203.0.113.8", "203.0.113.9"));
}

TEST_F(NatTest, EveryPortIsAllocatedOnceInAnUnpredictableOrder) {
  configure("");
  std::set<int> ports;
  std::map<int, int> step_counts;
  int previous_port = 0;
  for (int index = 0; index < 64512; ++index) {
    const Result result = send_outbound({.source_port = static_cast<uint16_t>(index + 1)});
    ASSERT_EQ(result.verdict, "forwarded");
    const int port = result.packet.source_port;
    ports.insert(port);
    EXPECT_LT(++step_counts[port - std::exchange(previous_port, port)], 50);
  }
  EXPECT_EQ(ports.size(), 64512);
  EXPECT_EQ(*ports.begin(), 1024);
  EXPECT_EQ(send_outbound({.source_port = 65000}).verdict, "nat_ports_exhausted");
}

TEST_F(NatTest, AFullPairedAddressRefusesWhileANewSubscriberUsesAnother) {
  configure("ports: '5000'", "pool: '203.0.113.0/31'");
  const std::string address = send_outbound({}).packet.source;
  EXPECT_EQ(send_outbound({.source_port = 1001}).verdict, "nat_ports_exhausted");
  const Result other = send_outbound({.source = "10.0.0.2"});
  EXPECT_EQ(other.verdict, "forwarded");
  EXPECT_NE(other.packet.source, address);
}

TEST_F(NatTest, QuotasRefuseWithoutEvictionAndReturnAfterExpiry) {
  configure("ports_per_subscriber: 2 sessions_per_subscriber: 3");
  const FrameSpec reply = send_outbound({}).packet.make_reply();
  EXPECT_EQ(send_outbound({.source_port = 1001}).verdict, "forwarded");
  EXPECT_EQ(send_outbound({.source_port = 1002}).verdict, "nat_quota");
  EXPECT_EQ(send_outbound({.source = "10.0.0.2"}).verdict, "forwarded");
  EXPECT_EQ(send_outbound(tcp.set_flags(kTcpSyn)).verdict, "forwarded");
  EXPECT_EQ(
      send_outbound({.protocol = kProtocolTcp, .destination_port = 81, .flags = kTcpSyn}).verdict,
      "nat_quota");
  EXPECT_EQ(send_inbound(reply).verdict, "forwarded");
  vswitch.advance_clock(312s);
  EXPECT_EQ(send_outbound({.source_port = 1002}).verdict, "forwarded");
}

TEST_F(NatTest, OnlyOutboundPacketsRefreshUdpAndIcmp) {
  configure("");
  for (const auto& [spec, timeout] :
       {std::pair(FrameSpec{}, 300s), {FrameSpec{.protocol = kProtocolIcmp, .flags = 8}, 60s}}) {
    const FrameSpec translated = send_outbound(spec).packet;
    vswitch.advance_clock(timeout - 1s);
    EXPECT_EQ(send_outbound(spec).packet.source_port, translated.source_port);
    vswitch.advance_clock(timeout - 1s);
    EXPECT_EQ(send_inbound(translated.make_reply()).verdict, "forwarded");
    ByteVector cause = build_frame(translated);
    PacketView view;
    view.parse_frame(cause);
    EXPECT_EQ(send_frame(kOutside, make_icmp_error(view, IcmpError::kPortUnreachable)).verdict,
              "forwarded");
    EXPECT_EQ(send_inbound(translated.make_reply()).verdict, "forwarded");
    vswitch.advance_clock(timeout / 20);
    EXPECT_EQ(send_inbound(translated.make_reply()).verdict, "nat_no_mapping");
  }
}

TEST_F(NatTest, TcpTimeoutsFollowThePhase) {
  configure("");
  EXPECT_EQ(send_outbound(tcp.set_flags(kTcpAck)).verdict, "no_state");
  send_outbound(tcp.set_flags(kTcpSyn));
  EXPECT_NEAR(vswitch.read_flows().Get(0).expires_in_s(), 244, 4);
  const FrameSpec reply = open_connection();
  send_outbound(tcp.set_flags(kTcpFin | kTcpAck));
  vswitch.advance_clock(7439s);
  EXPECT_EQ(get_state(), "established");
  send_inbound(reply.set_flags(kTcpFin | kTcpAck));
  vswitch.advance_clock(239s);
  EXPECT_EQ(get_state(), "closing");
  vswitch.advance_clock(10s);
  EXPECT_EQ(send_inbound(reply).verdict, "no_state");
}

TEST_F(NatTest, SimultaneousOpenAndTupleReuse) {
  configure("filtering: FILTERING_ADDRESS_AND_PORT_DEPENDENT");
  for (const uint32_t sequence : {0U, 1U << 30}) {
    const FrameSpec reply = send_segment(kInside, tcp, kTcpSyn, sequence).packet.make_reply();
    EXPECT_EQ(get_state(), "opening");
    EXPECT_EQ(send_segment(kOutside, reply, kTcpSyn, sequence).verdict, "forwarded");
    for (const uint8_t flag : {kTcpSyn, kTcpFin}) {
      EXPECT_EQ(send_segment(kInside, tcp, flag | kTcpAck, sequence, sequence + 1).verdict,
                "forwarded");
      EXPECT_EQ(send_segment(kOutside, reply, flag | kTcpAck, sequence, sequence + 1).verdict,
                "forwarded");
      EXPECT_EQ(get_state(), flag == kTcpSyn ? "established" : "closing");
    }
  }
}

TEST_F(NatTest, OnlyAResetNearTheSequenceNumberChangesTheState) {
  configure("");
  const FrameSpec reply = open_connection();
  uint32_t sequence = 0;
  for (; sequence < 100'000'000; sequence += 60'000) {
    send_segment(kOutside, reply, kTcpAck, sequence);
  }
  vswitch.take_changes();
  for (const uint8_t flags : std::array<uint8_t, 3>{kTcpAck, kTcpFin | kTcpAck, kTcpRst}) {
    EXPECT_EQ(send_segment(kOutside, reply, flags, 0).verdict, "forwarded");
  }
  EXPECT_THAT(vswitch.take_changes(), ::testing::IsEmpty());
  send_segment(kOutside, reply, kTcpRst, sequence);
  vswitch.advance_clock(239s);
  EXPECT_EQ(get_state(), "closing");
  send_segment(kOutside, reply, kTcpAck, sequence);
  EXPECT_EQ(get_state(), "closing");
  send_outbound(tcp.set_flags(kTcpAck));
  EXPECT_EQ(get_state(), "established");
}

TEST_F(NatTest, APortIsHeldAfterItsLastSession) {
  configure("ports: '5000'");
  send_outbound(tcp.set_flags(kTcpSyn));
  vswitch.advance_clock(100s);
  send_outbound({.protocol = kProtocolTcp, .destination_port = 81, .flags = kTcpSyn});
  const FrameSpec other{.protocol = kProtocolTcp, .source = "10.0.0.2", .flags = kTcpSyn};
  vswitch.advance_clock(240s + 120s);
  EXPECT_EQ(send_outbound(other).verdict, "nat_ports_exhausted");
  vswitch.advance_clock(240'000ms / 32 + 2s);
  EXPECT_EQ(send_outbound(other).verdict, "forwarded");
  const proto::MappingLogPage log = read_log();
  ASSERT_EQ(log.records_size(), 3);
  EXPECT_EQ(log.records(1).event(), "released");
  EXPECT_EQ(log.records(1).inside_address(), "10.0.0.1");
  EXPECT_NEAR(log.records(1).age_s(), 125.75, 5.75);
}

TEST_F(NatTest, TcpHairpinsWithTheOutsideSource) {
  configure("static_mappings {protocol: 'tcp' inside: '10.0.0.2:8080' outside: '203.0.113.9:80'}");
  const Result request =
      send_outbound({.protocol = kProtocolTcp, .destination = "203.0.113.9", .flags = kTcpSyn});
  EXPECT_EQ(request.verdict, "returned");
  EXPECT_EQ(request.packet.source, "203.0.113.1");
  EXPECT_EQ(request.packet.destination_port, 8080);
  const Result reply = send_outbound(request.packet.make_reply(kTcpSyn | kTcpAck));
  EXPECT_EQ(reply.packet.source, "203.0.113.9");
  EXPECT_EQ(reply.packet.destination, "10.0.0.1");
}

TEST_F(NatTest, ExemptionsAndOtherProtocols) {
  configure("exemptions {destination: '172.16.0.0/12'} exemptions {ports: '5060-5061'}");
  send_outbound({});
  for (const FrameSpec& spec :
       {FrameSpec{.destination = "172.16.0.1"},
        FrameSpec{.protocol = 47, .destination = "172.16.0.1"}, FrameSpec{.destination_port = 5061},
        FrameSpec{.source = "fd00::1", .destination = "fd01::1"}}) {
    EXPECT_EQ(vswitch.send_packet(kInside, spec), "forwarded");
    EXPECT_EQ(vswitch.send_packet(kOutside, spec.make_reply()), "forwarded");
  }
  EXPECT_EQ(send_outbound({.protocol = 47}).verdict, "nat_unsupported_protocol");
  EXPECT_EQ(send_inbound(FrameSpec{}.make_reply()).verdict, "nat_no_mapping");
}

TEST_F(NatTest, ARemovedAddressKeepsItsMappingsAndGetsNoNewOnes) {
  configure("");
  const FrameSpec reply = send_outbound({}).packet.make_reply();
  configure("", "pool: '203.0.113.2'");
  EXPECT_EQ(send_inbound(reply).verdict, "forwarded");
  EXPECT_EQ(send_outbound({}).packet.source, "203.0.113.1");
  EXPECT_EQ(send_outbound({.source_port = 1001}).packet.source, "203.0.113.2");
}

TEST_F(NatTest, StaticMappingsChangeAtOnce) {
  const auto publish_port = [&](const char* inside) {
    configure(
        fmt::format("ports: '5000-5001' static_mappings {{protocol: 'udp' inside: '{}:53' "
                    "outside: '203.0.113.1:5000'}}",
                    inside));
  };
  configure("ports: '5000'");
  const FrameSpec reply = send_outbound({}).packet.make_reply();
  publish_port("10.0.0.2");
  EXPECT_EQ(send_outbound({}).packet.source_port, 5001);
  EXPECT_EQ(send_inbound(reply).packet.destination, "10.0.0.2");
  publish_port("10.0.0.3");
  EXPECT_EQ(send_inbound(reply).packet.destination, "10.0.0.3");
  configure("");
  EXPECT_EQ(send_inbound(reply).verdict, "nat_no_mapping");
}

TEST_F(NatTest, RandomTrafficAndChangesLeakNothingAndReplicate) {
  TestVSwitch follower;
  std::mt19937 random(std::hash<std::string>()("nat"));
  for (int step = 0; step < 40'000; ++step) {
    if (step % 200 == 0) {
      configure(fmt::format(
          "ports: '5000-50{:02}' filtering: {} ports_per_subscriber: 5 "
          "timeouts {{udp_s: 20 port_hold_s: 5 tcp_opening_s: 20 tcp_established_s: 30 "
          "tcp_closing_s: 5}} "
          "static_mappings {{protocol: '{}' inside: '10.0.0.1:{}' outside: '203.0.113.1:500{}'}}",
          random() % 12, random() % 4, random() % 2 == 0 ? "tcp" : "udp", random() % 8 + 1,
          random() % 10));
      ASSERT_EQ(follower.configure(config), absl::OkStatus());
    }
    constexpr std::array<uint8_t, 5> kFlags = {kTcpSyn, kTcpSyn, kTcpAck, kTcpRst,
                                               kTcpFin | kTcpAck};
    FrameSpec spec{.protocol = random() % 2 == 0 ? kProtocolTcp : kProtocolUdp,
                   .source = fmt::format("10.0.0.{}", random() % 3 + 1),
                   .destination = random() % 4 == 0 ? "203.0.113.1" : "192.0.2.1",
                   .source_port = static_cast<uint16_t>(random() % 8 + 1),
                   .destination_port = static_cast<uint16_t>(5000 + random() % 3),
                   .flags = kFlags[random() % kFlags.size()]};
    const Result result = send_outbound(spec);
    if (result.verdict == "forwarded") {
      const FrameSpec reply = send_inbound(result.packet.make_reply(kTcpAck)).packet;
      ASSERT_EQ(std::tie(reply.destination, reply.destination_port),
                std::tie(spec.source, spec.source_port));
    }
    spec.source = "203.0.113.1";
    spec.source_port = 5000 + random() % 12;
    send_inbound(spec.make_reply(spec.flags));
    vswitch.advance_clock(random() % 1000 * 1ms);
    ASSERT_TRUE(follower.store.apply_changes(vswitch.take_changes()));
  }
  EXPECT_EQ(follower.store.compute_digest(), vswitch.store.compute_digest());
  vswitch.advance_clock(60s);
  EXPECT_EQ(vswitch.store.get_flow_count(), 0);
  const proto::MappingLogPage log = read_log();
  EXPECT_GT(log.records_size(), 1000);
  // Only these entries remain: one per 8 records of the mapping log, one for its range, and one for
  // the static mapping's port.
  if (!has_random_transfers()) {
    EXPECT_EQ(vswitch.store.get_entry_count(), (log.records_size() + 7) / 8 + 2);
  }
  EXPECT_EQ(std::ranges::count(log.records(), "created", &proto::MappingRecord::event) * 2,
            log.records_size());
}

TEST(NatSettingsTest, ErrorsNameTheField) {
  for (const auto& [text, path, message] : std::vector<std::array<const char*, 3>>{
           {"", "nat", "pool is empty"},
           {"pool: 'fd00::1'", "nat.pool[0]", "IPv4 only"},
           {"pool: '10.0.0.0/8'", "nat.pool[0]", "65536 addresses"},
           {"pool: '224.0.0.1'", "nat.pool[0]", "not unicast"},
           {"pool: ['1.0.0.0/24', '1.0.0.7']", "nat.pool[1]", "overlaps"},
           {"pool: '1.0.0.1' ports: '0-9'", "nat.ports", "includes 0"},
           {"pool: '1.0.0.1' exemptions {}", "nat.exemptions[0]", "neither"},
           {"pool: '1.0.0.1' timeouts {udp_s: -1}", "nat.timeouts.udp_s", "-1"},
           {"pool: '1.0.0.1' static_mappings {protocol: 'tcp' inside: '10.0.0.1'}",
            "nat.static_mappings[0].inside", "10.0.0.5:80"}}) {
    const FunctionError error =
        validate_function(parse_message<proto::FunctionSpec>(fmt::format("nat {{{}}}", text)))
            .value_or(FunctionError{});
    EXPECT_EQ(error.path, path);
    EXPECT_THAT(error.message, HasSubstr(message));
  }
}

TEST(NatTcpStateTest, IsEstablishedWithBothAcknowledgementsWithoutResetOrBothFins) {
  for (int bits = 0; bits < 256; ++bits) {
    const auto state = std::bit_cast<NatTcpState>(static_cast<uint8_t>(bits));
    EXPECT_EQ(state.get_phase() == NatTcpState::Phase::kEstablished,
              state.acknowledging_sides == 3 && state.reset_sides == 0 && state.fin_sides != 3)
        << bits;
  }
}

}  // namespace
}  // namespace zinnia::nat_test
