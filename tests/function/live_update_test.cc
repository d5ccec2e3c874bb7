// An update affects only what it names, and what it ends is released.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "function/forwarding_fixture.h"
#include "function/nat/nat_log.h"
#include "function/reassembler.h"
#include "function/router/router_settings.h"
#include "packet/fragment.h"

namespace zinnia::live_update_test {
namespace {

class LiveUpdateTest : public testing::Test, public TestVSwitch {
 protected:
  void configure_nat(const std::string& settings) {
    ASSERT_EQ(configure("functions {id: 1 nat {pool: '203.0.113.1' " + settings + "}}"),
              absl::OkStatus());
    advance_clock(10ms);
  }

  // Returns 0 if the NAT refuses the packet.
  uint16_t translate_port(uint16_t inside_port) {
    const auto outputs = process_frame(*this, kInside, build_frame({.source_port = inside_port}));
    return !outputs.empty() && outputs[0].first == kOutside ? load_be16(&outputs[0].second[34]) : 0;
  }
};

TEST_F(LiveUpdateTest, AChangeOfFilteringKeepsMappingsAtTheSessionQuota) {
  configure_nat("sessions_per_subscriber: 2");
  const std::array ports = {translate_port(1000), translate_port(1001)};
  for (const char* mode :
       {"ADDRESS_DEPENDENT", "ADDRESS_AND_PORT_DEPENDENT", "ENDPOINT_INDEPENDENT"}) {
    configure_nat(fmt::format("sessions_per_subscriber: 2 filtering: FILTERING_{}", mode));
    EXPECT_THAT(ports, testing::ElementsAre(translate_port(1000), translate_port(1001))) << mode;
    EXPECT_EQ(translate_port(1002), 0);
    EXPECT_EQ(read_flows().size(), 2);
  }
}

TEST_F(LiveUpdateTest, ARemovedStaticMappingReturnsItsQuota) {
  configure_nat(
      "sessions_per_subscriber: 1 "
      "static_mappings {protocol: 'udp' inside: '10.0.0.1:1000' outside: '203.0.113.1:80'}");
  ASSERT_EQ(translate_port(1000), 80);
  configure_nat("sessions_per_subscriber: 1");
  EXPECT_NE(translate_port(1001), 0);
}

TEST_F(LiveUpdateTest, AStaticMappingReleasesTheDynamicMappingOfItsPort) {
  configure_nat("ports: '5000'");
  ASSERT_EQ(translate_port(1000), 5000);
  configure_nat(
      "static_mappings {protocol: 'udp' inside: '10.0.0.2:1' outside: '203.0.113.1:5000'}");
  proto::MappingLogPage page;
  pipeline.find_mapping_log("")->read_records(0, 10, clock, page);
  ASSERT_EQ(page.records_size(), 2);
  EXPECT_EQ(page.records(1).event(), "released");
  configure_nat("");
  EXPECT_TRUE(read_flows().empty());
}

TEST(FlowScanTest, ListsEachFlowOnceWhileFunctionsAreInsertedAndRemoved) {
  // The low bits of the two IDs are equal.
  const std::string meters =
      "functions {id: 5 name: 'a' meter {}} functions {id: 65541 name: 'b' meter {}}";
  const std::string policer = "functions {id: 2 policer {from_outside {packets_per_s: 1}}} ";
  TestVSwitch vswitch;
  ASSERT_TRUE(vswitch.configure(meters).ok());
  for (uint16_t port = 1; port <= 50; ++port) {
    vswitch.send_packet(kInside, {.source_port = port});
  }
  google::protobuf::RepeatedPtrField<proto::Flow> flows;
  uint64_t cursor = 0;
  for (int page = 0;
       page < 100 && (cursor = vswitch.pipeline.read_flows(cursor, 14, vswitch.clock, flows)) != 0;
       ++page) {
    ASSERT_TRUE(vswitch.configure(page % 4 < 2 ? policer + meters : meters).ok());
  }
  std::set<std::pair<std::string, uint32_t>> distinct_flows;
  for (const proto::Flow& flow : flows) {
    distinct_flows.emplace(flow.function(), flow.source_port());
  }
  EXPECT_EQ(flows.size(), 100);
  EXPECT_EQ(distinct_flows.size(), 100);
}

TEST_F(LiveUpdateTest, InsertingARouterPortKeepsWaitingFragments) {
  const auto apply_ports = [&](std::string_view names) {
    std::string ports;
    for (const char name : names) {
      ports += fmt::format("ports {{name: '{}'}} ", name);
    }
    auto config = parse_message<proto::VSwitchConfig>(fmt::format(
        "{0} functions {{id: 1 router {{{0} routes {{prefixes: '0.0.0.0/0' port: 'c'}}}}}}",
        ports));
    compile_routes(config);
    return pipeline.apply_config(config);
  };
  ByteVector frame = build_frame({.payload_size = 1000});
  PacketView view;
  ASSERT_EQ(view.parse_frame(frame), ParseResult::kOk);
  std::vector<ByteVector> fragments;
  split_datagram(view, 600, 1, fragments);
  ASSERT_EQ(apply_ports("bc"), absl::OkStatus());
  EXPECT_EQ(process_frame(*this, 0, fragments.at(0)).size(), 0);
  ASSERT_EQ(apply_ports("abc"), absl::OkStatus());
  EXPECT_EQ(process_frame(*this, 0, fragments.at(1)).size(), 0);
  EXPECT_EQ(process_frame(*this, 1, fragments.at(1)).size(), 2);
}

}  // namespace
}  // namespace zinnia::live_update_test
