#include "function/forwarding_fixture.h"
#include "function/nat/nat_log.h"

namespace zinnia::nat_vlan_test {
namespace {

// The controller gives only the NATs of earlier releases such a configuration.
class NatVlanTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1'}}"), absl::OkStatus());
  }

  // Returns the outside port.
  uint16_t send_syn(uint16_t vlan_id) {
    const ByteVector syn =
        build_frame({.protocol = kProtocolTcp, .flags = kTcpSyn, .vlan_id = vlan_id});
    return load_be16(&process_frame(vswitch, kInside, syn).at(0).second.at(38));
  }

  TestVSwitch vswitch;
};

TEST_F(NatVlanTest, AReplyMayArriveOnAnotherVlan) {
  const FrameSpec reply{.protocol = kProtocolTcp,
                        .source = "192.0.2.1",
                        .destination = "203.0.113.1",
                        .source_port = 80,
                        .destination_port = send_syn(5),
                        .flags = kTcpSyn | kTcpAck,
                        .vlan_id = 6};
  EXPECT_EQ(process_frame(vswitch, kOutside, build_frame(reply)).size(), 1);
}

TEST_F(NatVlanTest, AHostKeepsItsMappingWhenItsVlanChanges) {
  const uint16_t port = send_syn(10);
  EXPECT_EQ(send_syn(20), port);
  EXPECT_EQ(vswitch.read_flows().size(), 1);
}

class SeparateVlansTest : public testing::TestWithParam<FrameSpec> {
 protected:
  absl::Status configure_nat(const std::string& settings) {
    return vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1' " + settings + "}}");
  }

  // Returns the outside port or ICMP identifier.
  uint16_t send_request(uint16_t vlan_id) {
    FrameSpec request = GetParam();
    request.vlan_id = vlan_id;
    const auto [port, frame] = process_frame(vswitch, kInside, build_frame(request)).at(0);
    EXPECT_EQ(port, kOutside);
    return load_be16(&frame.at((vlan_id != 0 ? 38 : 34) + (is_icmp ? 4 : 0)));
  }

  bool is_reply_delivered(uint16_t outside_port, uint16_t vlan_id) {
    FrameSpec expected = GetParam().make_reply(is_icmp ? 0 : kTcpSyn | kTcpAck);
    expected.vlan_id = vlan_id;
    FrameSpec reply = expected;
    reply.destination = "203.0.113.1";
    (is_icmp ? reply.source_port : reply.destination_port) = outside_port;
    const std::vector<SentFrame> outputs = process_frame(vswitch, kOutside, build_frame(reply));
    EXPECT_TRUE(outputs.empty() || outputs[0] == SentFrame(kInside, build_frame(expected)));
    return !outputs.empty();
  }

  const bool is_icmp = GetParam().protocol == kProtocolIcmp;
  TestVSwitch vswitch;
};

TEST_P(SeparateVlansTest, EachVlanHasItsOwnMappingQuotaAndReplies) {
  ASSERT_EQ(configure_nat("separate_vlans: true ports_per_subscriber: 1"), absl::OkStatus());
  std::map<uint16_t, uint16_t> vlan_ids_by_port;
  for (const uint16_t vlan_id : {0, 5, 6, 261, 4094}) {
    EXPECT_TRUE(vlan_ids_by_port.emplace(send_request(vlan_id), vlan_id).second);
  }
  for (const auto& [port, vlan_id] : vlan_ids_by_port) {
    EXPECT_EQ(send_request(vlan_id), port);
    for (const auto& [other_port, reply_vlan_id] : vlan_ids_by_port) {
      EXPECT_EQ(is_reply_delivered(port, reply_vlan_id), reply_vlan_id == vlan_id);
    }
  }
  proto::MappingLogPage page;
  vswitch.pipeline.find_mapping_log("")->read_records(1, 100, vswitch.clock, page);
  ASSERT_EQ(page.records_size(), vlan_ids_by_port.size());
  for (const proto::MappingRecord& record : page.records()) {
    EXPECT_EQ(record.vlan_id(), vlan_ids_by_port.at(record.outside_port()));
  }
}

TEST_P(SeparateVlansTest, AllMappingsEndAfterChangesOfTheSetting) {
  for (const char* separates_vlans : {"false", "true", "false"}) {
    ASSERT_EQ(configure_nat(std::string("static_mappings {protocol: 'udp' inside: '10.0.0.1:1000' "
                                        "outside: '203.0.113.1:53'} separate_vlans: ") +
                            separates_vlans),
              absl::OkStatus());
    EXPECT_TRUE(is_reply_delivered(send_request(5), 5));
    EXPECT_TRUE(is_reply_delivered(send_request(6), 6));
  }
  vswitch.advance_clock(3h);
  google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
  vswitch.pipeline.read_statistics(statistics);
  for (const char* name : {"mappings", "held_ports", "subscribers"}) {
    EXPECT_EQ(statistics[0].counters().at(name), 0) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Protocols, SeparateVlansTest,
                         testing::Values(FrameSpec{.protocol = kProtocolTcp, .flags = kTcpSyn},
                                         FrameSpec{.protocol = kProtocolUdp},
                                         FrameSpec{.protocol = kProtocolIcmp, .flags = 8}),
                         [](const auto& test) { return std::to_string(test.param.protocol); });

}  // namespace
}  // namespace zinnia::nat_vlan_test
