#include "gateway/protocol/routed_interface.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attachment/frames.h"

namespace zinnia::routed_interface_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr MacAddress kGatewayMac = {2, 0, 0, 0, 0, 1};
constexpr MacAddress kHostMac = {2, 0, 0, 0, 0, 2};

ByteVector decode_hex(const std::string& text) {
  const std::string bytes = absl::HexStringToBytes(text);
  return {bytes.begin(), bytes.end()};
}

// Built with Scapy. The gateway is 10.0.0.1 and fd00::1; the host is 10.0.0.2 and fd00::2.
const ByteVector kHostArpRequest = decode_hex(
    "ffffffffffff020000000002080600010800060400010200000000020a0000020000000000000a000001");
const ByteVector kHostArpReply = decode_hex(
    "020000000001020000000002080600010800060400020200000000020a0000020200000000010a000001");
const ByteVector kHostSolicitation = decode_hex(
    "3333ff00000102000000000286dd6000000000203afffd000000000000000000000000000002ff0200000000"
    "000000000001ff00000187007d9700000000fd0000000000000000000000000000010101020000000002");
const ByteVector kHostAdvertisement = decode_hex(
    "02000000000102000000000286dd6000000000203afffd000000000000000000000000000002fd0000000000"
    "0000000000000000000188001c9a60000000fd0000000000000000000000000000020201020000000002");
const ByteVector kGatewayArpRequest = decode_hex(
    "ffffffffffff020000000001080600010800060400010200000000010a0000010000000000000a000002");
const ByteVector kGatewayArpReply = decode_hex(
    "020000000002020000000001080600010800060400020200000000010a0000010200000000020a000002");
const ByteVector kGatewaySolicitation = decode_hex(
    "3333ff00000202000000000186dd6000000000203afffd000000000000000000000000000001ff0200000000"
    "000000000001ff00000287007d9700000000fd0000000000000000000000000000020101020000000001");
const ByteVector kGatewayAdvertisement = decode_hex(
    "02000000000202000000000186dd6000000000203afffd000000000000000000000000000001fd0000000000"
    "0000000000000000000288009c9be0000000fd0000000000000000000000000000010201020000000001");

HostAddress parse_host(const std::string& text) {
  const IpPrefix prefix = *parse_ip_prefix(text);
  return {prefix.first, prefix.is_ipv6};
}

ByteVector make_packet(const std::string& destination, size_t payload_size = 10) {
  return build_frame({.source = parse_host(destination).is_ipv6 ? "fd00:9::1" : "192.0.2.1",
                      .destination = destination,
                      .payload_size = payload_size});
}

ByteVector set_mac_addresses(ByteVector frame, const MacAddress& destination = kHostMac) {
  store(frame.data(), destination);
  store(&frame[6], kGatewayMac);
  return frame;
}

class RoutedInterfaceTest : public testing::Test {
 protected:
  static RoutingConfig make_config() {
    proto::AttachmentSpec spec;
    spec.add_addresses("10.0.0.1/16");
    spec.add_addresses("fd00::1/64");
    spec.add_next_hops("10.0.0.2");
    spec.add_next_hops("10.0.200.0/24 via 10.0.0.3");
    spec.add_proxy_prefixes("203.0.113.0/28");
    spec.set_mac_address("02:00:00:00:00:01");
    return *parse_routing_config(spec, 1);
  }

  Frames take_output() { return split_records(std::exchange(interface.get_output(), {})); }

  Frames route_frames(const Frames& frames) {
    ByteVector records = join_records(frames);
    return split_records(interface.route_egress(records, now));
  }

  void receive_message(bool is_request, const std::string& sender, const std::string& target,
                       const MacAddress& mac_address = kHostMac) {
    EXPECT_FALSE(interface.filter_ingress(
        make_neighbor_frame({is_request, parse_host(sender), mac_address, parse_host(target)},
                            kBroadcastAddress),
        now));
  }

  uint64_t get_unresolved_count() const {
    return drops.get_count(proto::DROP_REASON_NEIGHBOR_UNRESOLVED);
  }

  DropCounters drops;
  RoutedInterface interface{make_config(), drops};
  Time now = 1s;
};

TEST_F(RoutedInterfaceTest, AnswersRequestsAndLearnsTheirSender) {
  EXPECT_FALSE(interface.filter_ingress(kHostArpRequest, now));
  EXPECT_FALSE(interface.filter_ingress(kHostSolicitation, now));
  EXPECT_THAT(take_output(), ElementsAre(kGatewayArpReply, kGatewayAdvertisement));
  EXPECT_THAT(route_frames({make_packet("10.0.0.2"), make_packet("fd00::2")}),
              ElementsAre(set_mac_addresses(make_packet("10.0.0.2")),
                          set_mac_addresses(make_packet("fd00::2"))));
}

TEST_F(RoutedInterfaceTest, AnswersForProxyPrefixesAndNothingElse) {
  receive_message(true, "10.0.0.2", "203.0.113.15");
  EXPECT_EQ(take_output().size(), 1);
  receive_message(true, "10.0.0.2", "203.0.113.16");
  receive_message(true, "10.0.0.2", "10.0.0.7");
  receive_message(true, "0.0.0.0", "203.0.113.15");
  receive_message(true, "10.0.0.2", "10.0.0.1", kBroadcastAddress);
  ByteVector forwarded = kHostSolicitation;
  forwarded[21] = 254;
  EXPECT_FALSE(interface.filter_ingress(forwarded, now));
  EXPECT_THAT(take_output(), IsEmpty());
}

TEST_F(RoutedInterfaceTest, FramesWaitInOrderForTheirNeighbor) {
  const Frames frames = {make_packet("10.0.0.2", 1), make_packet("fd00::2"),
                         make_packet("198.51.100.1", 2)};
  EXPECT_THAT(route_frames(frames), IsEmpty());
  EXPECT_THAT(take_output(), ElementsAre(kGatewayArpRequest, kGatewaySolicitation));
  interface.filter_ingress(kHostArpReply, now);
  EXPECT_THAT(take_output(),
              ElementsAre(set_mac_addresses(frames[0]), set_mac_addresses(frames[2])));
  EXPECT_THAT(route_frames({frames[1], make_packet("10.0.200.9"), frames[0]}),
              ElementsAre(set_mac_addresses(frames[0])));
  EXPECT_EQ(take_output().at(0).back(), 3);
  interface.filter_ingress(kHostAdvertisement, now);
  EXPECT_EQ(take_output(), Frames(2, set_mac_addresses(frames[1])));
}

TEST_F(RoutedInterfaceTest, ResolutionFailsAfterThreeRequests) {
  route_frames(Frames(2, make_packet("10.0.0.2")));
  while (interface.get_deadline() != kNever) {
    now = interface.get_deadline();
    interface.run_timers(now);
  }
  EXPECT_EQ(now, 4s);
  EXPECT_EQ(take_output(), Frames(3, kGatewayArpRequest));
  EXPECT_EQ(get_unresolved_count(), 2);
}

TEST_F(RoutedInterfaceTest, AnOldAddressIsUsedWhileItIsVerified) {
  const Frames frames = {make_packet("10.0.0.2")};
  interface.filter_ingress(kHostArpRequest, now);
  take_output();
  now += 1h;
  for (int count = 0; count < NeighborCache::kMaxRequestCount; ++count, now += 1s) {
    EXPECT_EQ(route_frames(frames).size(), 1);
    EXPECT_THAT(take_output(), ElementsAre(kGatewayArpRequest));
  }
  EXPECT_THAT(route_frames(frames), IsEmpty());
  constexpr MacAddress kNewMac = {2, 0, 0, 0, 0, 9};
  receive_message(false, "10.0.0.2", "10.0.0.1", kNewMac);
  EXPECT_THAT(take_output(),
              ElementsAre(kGatewayArpRequest, set_mac_addresses(frames[0], kNewMac)));
}

TEST_F(RoutedInterfaceTest, QueuesAreBoundedAndAScanEvictsNoLiveNeighbor) {
  interface.filter_ingress(kHostArpRequest, now);
  for (int index = 0; index < 20000; ++index) {
    route_frames({make_packet(fmt::format("10.0.{}.{}", 1 + index / 256, index % 256))});
  }
  EXPECT_EQ(get_unresolved_count(), 20000 - NeighborCache::kMaxUnresolvedCount);
  EXPECT_EQ(route_frames({make_packet("10.0.0.2")}).size(), 1);
  route_frames(Frames(2000, make_packet("10.0.0.9", 1024 - 46)));
  take_output();
  receive_message(false, "10.0.0.9", "10.0.0.1");
  EXPECT_EQ(take_output().size(), NeighborCache::kMaxQueuedBytesPerNeighbor / 1024);
}

TEST_F(RoutedInterfaceTest, AFullCacheReplacesItsLeastRecentlyUsedNeighbor) {
  const auto format_host = [](size_t index) { return fmt::format("fd00::1:{:x}", index); };
  for (size_t index = 0; index <= NeighborCache::kMaxResolvedCount; ++index) {
    route_frames({make_packet(format_host(index)), make_packet(format_host(0))});
    receive_message(false, format_host(index), "fd00::1");
  }
  EXPECT_EQ(route_frames({make_packet(format_host(0)), make_packet(format_host(2))}).size(), 2);
  EXPECT_THAT(route_frames({make_packet(format_host(1))}), IsEmpty());
}

TEST_F(RoutedInterfaceTest, OnlyRoutableIpPacketsPass) {
  const ByteVector packet = make_packet("198.51.100.1");
  EXPECT_TRUE(interface.filter_ingress(set_mac_addresses(packet, kGatewayMac), now));
  for (const ByteVector& frame :
       {set_mac_addresses(packet), set_mac_addresses(packet, kBroadcastAddress),
        set_mac_addresses(build_frame({.vlan_id = 5}), kGatewayMac)}) {
    EXPECT_FALSE(interface.filter_ingress(frame, now));
  }
  EXPECT_EQ(drops.get_count(proto::DROP_REASON_NOT_FOR_GATEWAY), 3);
  EXPECT_THAT(route_frames({make_packet("224.0.0.1"), kHostArpRequest, make_packet("fd00:7::1"),
                            make_packet("10.0.0.1")}),
              IsEmpty());
  EXPECT_EQ(drops.get_count(proto::DROP_REASON_NOT_ROUTABLE), 2);
  EXPECT_EQ(drops.get_count(proto::DROP_REASON_NO_ROUTE), 2);
}

TEST_F(RoutedInterfaceTest, AnErrorHasNoLinkLocalSourceIfThereIsAnotherAddress) {
  proto::AttachmentSpec spec;
  spec.add_addresses("fe80::1/64");
  spec.add_addresses("fd00::1/64");
  spec.set_mtu(1280);
  interface.set_config(parse_routing_config(spec, 1).value());
  route_frames({make_packet("fd00::2", 1400)});
  EXPECT_EQ(load_host_address(&interface.take_errors().at(0).at(22), 16), parse_host("fd00::1"));
}

ByteVector add_priority_tag(ByteVector frame) {
  frame.insert(frame.begin() + 12, {0x81, 0x00, 0xa0, 0x00});
  return frame;
}

TEST_F(RoutedInterfaceTest, AFrameWithVlanIdZeroCountsAsUntagged) {
  interface.filter_ingress(add_priority_tag(kHostArpRequest), now);
  interface.filter_ingress(add_priority_tag(kHostSolicitation), now);
  EXPECT_THAT(take_output(), ElementsAre(kGatewayArpReply, kGatewayAdvertisement));
  for (const char* address : {"10.0.0.2", "fd00::2"}) {
    const ByteVector packet = make_packet(address);
    const ByteVector tagged = add_priority_tag(set_mac_addresses(packet, kGatewayMac));
    EXPECT_TRUE(interface.filter_ingress(tagged, now));
    EXPECT_EQ(route_frames({tagged, packet, tagged}), Frames(3, set_mac_addresses(packet)));
  }
}

class AnnouncementTest : public RoutedInterfaceTest {
 protected:
  void start_announcements(const std::vector<std::string>& proxy_prefixes) {
    RoutingConfig config = make_config();
    config.proxy_prefixes.clear();
    for (const std::string& prefix : proxy_prefixes) {
      config.proxy_prefixes.push_back(*parse_ip_prefix(prefix));
    }
    interface.set_config(config);
    interface.announce_addresses();
  }

  // It has a hop-by-hop header.
  static bool is_group_management(const ByteVector& frame) {
    return load_be16(&frame[12]) == 0x86dd && frame[20] == 0;
  }

  // Runs all timers. Returns the ICMPv6 type and the end of the MAC address of each such frame.
  std::vector<std::pair<int, uint32_t>> collect_group_messages() {
    std::vector<std::pair<int, uint32_t>> messages;
    while (interface.get_deadline() != kNever) {
      now = std::max(now, interface.get_deadline());
      interface.run_timers(now);
      for (const ByteVector& frame : take_output()) {
        if (is_group_management(frame)) {
          messages.emplace_back(frame[62], load_be32(&frame[2]));
        }
      }
    }
    return messages;
  }

  std::vector<HostAddress> take_announced_addresses() {
    std::vector<HostAddress> addresses;
    for (ByteVector& frame : take_output()) {
      PacketView view;
      view.parse_frame(frame);
      if (is_group_management(frame)) {
        continue;
      }
      const NeighborMessage message = parse_neighbor_message(view).value_or(NeighborMessage{});
      EXPECT_EQ(message.sender_mac, kGatewayMac);
      addresses.push_back(message.sender);
    }
    return addresses;
  }
};

TEST_F(AnnouncementTest, OwnAndProxiedAddressesAreAnnouncedInPacedRounds) {
  start_announcements({"203.0.113.0/24", "fd00::80", "10.0.0.2"});
  std::vector<HostAddress> addresses;
  while (interface.get_deadline() != kNever) {
    now = std::max(now, interface.get_deadline());
    interface.run_timers(now);
    const std::vector<HostAddress> burst = take_announced_addresses();
    EXPECT_LE(burst.size(), 32);
    addresses.insert(addresses.end(), burst.begin(), burst.end());
  }
  EXPECT_GT(now, 31s);
  for (const char* address : {"10.0.0.1", "fd00::1", "203.0.113.0", "203.0.113.255", "fd00::80"}) {
    EXPECT_EQ(std::ranges::count(addresses, parse_host(address)), 6) << address;
  }
  EXPECT_EQ(std::ranges::count(addresses, parse_host("10.0.0.2")), 0) << "it is a next hop";
}

TEST_F(AnnouncementTest, SolicitedNodeGroupsAreReportedInEachRoundAndAfterAQuery) {
  start_announcements({"fd00::100/120", "fd00:9::/64"});
  const auto expect_reports = [&](int count) {
    const auto messages = collect_group_messages();
    for (const auto& expected :
         {std::pair<int, uint32_t>{131, 0xff000001}, {131, 0xff0001ff}, {151, 0x6a}}) {
      EXPECT_EQ(std::ranges::count(messages, expected), count) << expected.second;
    }
  };
  expect_reports(AddressAnnouncer::kRoundCount);
  ByteVector query = make_listener_report({2, 0, 0, 0, 0, 9}, parse_host("fd00::1"));
  query[62] = 130;
  EXPECT_FALSE(interface.filter_ingress(query, now));
  expect_reports(1);
}

TEST_F(AnnouncementTest, AnAddressOfALargePrefixIsAnnouncedWhenItSends) {
  interface.filter_ingress(kHostSolicitation, now);
  start_announcements({"fd00:9::/64"});
  interface.run_timers(now);
  take_output();
  EXPECT_EQ(route_frames(Frames(3, make_packet("fd00::2"))).size(), 3);
  EXPECT_THAT(take_announced_addresses(), ElementsAre(parse_host("fd00:9::1")));
}

TEST_F(AnnouncementTest, ASenderWithAnOutdatedMacAddressIsCorrectedOncePerSecond) {
  for (int second = 0; second < 2; ++second) {
    for (int count = 0; count < 10; ++count, now += 100ms) {
      EXPECT_FALSE(interface.filter_ingress(make_packet("203.0.113.5"), now));
    }
    EXPECT_THAT(take_announced_addresses(),
                ElementsAre(parse_host("203.0.113.5"), parse_host("10.0.0.1")));
  }
}

TEST(RoutingConfigTest, TheDefaultMacAddressDependsOnlyOnTheAttachmentId) {
  proto::AttachmentSpec spec;
  spec.add_addresses("10.0.0.1/24");
  const MacAddress address = parse_routing_config(spec, 7)->mac_address;
  EXPECT_EQ(address[0], 0x02);
  spec.add_addresses("10.0.1.1/24");
  EXPECT_EQ(parse_routing_config(spec, 7)->mac_address, address);
  EXPECT_NE(parse_routing_config(spec, 8)->mac_address, address);
}

}  // namespace
}  // namespace zinnia::routed_interface_test
