#include "spec/slice_validation.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/yaml_message.h"
#include "spec/slice_defaults.h"

namespace zinnia::slice_validation_test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr char kSlice[] = R"(name: acme
attachments:
  - {name: lan, gateway: gw1, stream: {listen: "unix:/run/lan.sock"}}
  - {name: wan, gateway: gw1, stream: {listen: "127.0.0.1:7001"}}
vswitches:
  - {name: edge, functions: [{firewall: {rules: [{action: allow}]}}, {meter: {}}]}
links:
  - {from: lan, to: edge.inside}
  - {from: edge.outside, to: wan}
)";

proto::SliceSpec parse_slice(const std::string& text) {
  proto::SliceSpec slice;
  EXPECT_EQ(parse_yaml_message(text, "f.yaml", slice).status(), absl::OkStatus()) << text;
  return slice;
}

std::string get_error(const proto::SliceSpec& slice) {
  return std::string(validate_slice(slice).message());
}

TEST(SliceValidation, AcceptsASliceBeforeAndAfterDefaults) {
  proto::SliceSpec slice = parse_slice(kSlice);
  slice.mutable_limits()->set_packets_per_s(kMaxSlicePacketsPerS);
  EXPECT_EQ(get_error(slice), "");
  apply_defaults(slice);
  EXPECT_EQ(get_error(slice), "");
}

TEST(SliceValidation, LimitsTheQueueDelayOfAFixedAttachment) {
  proto::SliceSpec slice = parse_slice(kSlice);
  slice.mutable_attachments(0)->set_queue_delay_ms(101);
  EXPECT_THAT(get_error(slice), HasSubstr("queue_delay_ms: 101 is above the maximum of 100"));
}

TEST(SliceValidation, ShardingErrorsNameTheAlternative) {
  const auto parse_sharded = [](const std::string& sharding) {
    return parse_slice(
        absl::StrReplaceAll(kSlice, {{"edge, ", "edge, sharding: {" + sharding + "}, "}}));
  };
  EXPECT_THAT(get_error(parse_sharded("max_shards: 4")),
              StartsWith("vswitches[0].sharding.min_shards: a number from 1 to 16"));
  EXPECT_THAT(get_error(parse_sharded("min_shards: 17, max_shards: 17")),
              HasSubstr("17 is above the maximum of 16"));
  EXPECT_THAT(get_error(parse_sharded("min_shards: 4, max_shards: 1")),
              HasSubstr("1 is below min_shards 4"));
  proto::SliceSpec slice = parse_sharded("min_shards: 16, max_shards: 16");
  EXPECT_EQ(get_error(slice), "");
  slice.mutable_attachments(0)->clear_gateway();
  slice.mutable_attachments(0)->set_site("east");
  EXPECT_THAT(get_error(slice), StartsWith("links[0]: attachment \"lan\" moves between gateways"));
  for (const char* name : {"a", "b", "c", "d"}) {
    (*slice.add_vswitches() = slice.vswitches(0)).set_name(name);
  }
  EXPECT_THAT(get_error(slice), HasSubstr("in the slice is above the maximum of 64"));
}

TEST(SliceValidation, LanesNeedSeveralGatewaysAndABridgedStreamOrAnAnycastAddress) {
  proto::SliceSpec slice = parse_slice(kSlice);
  proto::AttachmentSpec& attachment = *slice.mutable_attachments(0);
  attachment.set_all_active(true);
  EXPECT_THAT(get_error(slice), StartsWith("attachments[0].all_active: lanes need `gateways`"));
  attachment.clear_gateway();
  attachment.set_site("east");
  EXPECT_EQ(get_error(slice), "");
  attachment.add_addresses("10.0.0.1/24");
  EXPECT_THAT(get_error(slice), HasSubstr("cannot have `addresses`"));
  proto::VxlanAttachment& vxlan = *attachment.mutable_vxlan();
  vxlan.set_vni(7);
  vxlan.set_remote("172.16.0.2");
  for (const char* listen : {"", "127.0.0.1", "172.16.0.2"}) {
    vxlan.set_listen(listen);
    EXPECT_THAT(get_error(slice), HasSubstr("vxlan.listen: expected the anycast address"));
  }
  vxlan.set_listen("172.31.0.1");
  attachment.set_queue_delay_ms(10);
  EXPECT_EQ(get_error(slice), "");
  vxlan.set_floating_interface("eth1");
  EXPECT_THAT(get_error(slice), HasSubstr("vxlan.floating_interface: omit it"));
  attachment.mutable_tap();
  EXPECT_THAT(get_error(slice), HasSubstr("only `stream` and `vxlan` can have lanes"));
}

TEST(SliceValidation, LimitsTheLinksToShards) {
  proto::SliceSpec slice = parse_slice(kSlice);
  slice.clear_vswitches();
  slice.clear_links();
  for (const char* name : {"a", "b"}) {
    proto::VSwitchSpec& vswitch = *slice.add_vswitches();
    vswitch.set_name(name);
    vswitch.mutable_sharding()->set_min_shards(16);
    vswitch.mutable_sharding()->set_max_shards(16);
    vswitch.add_functions();
  }
  for (int index = 0; index < 16; ++index) {
    const std::string name = "p" + std::to_string(index);
    for (proto::VSwitchSpec& vswitch : *slice.mutable_vswitches()) {
      auto& port = *vswitch.mutable_functions(0)->mutable_router()->add_ports();
      port.set_name(name);
      port.add_addresses("10.0." + std::to_string(index) + ".1/24");
    }
    slice.add_links()->set_from("a." + name);
    slice.mutable_links(index)->set_to("b." + name);
  }
  EXPECT_THAT(get_error(slice), StartsWith("links[15]: 256 links of \"a\""));
}

TEST(SliceValidation, AttachmentErrorsNameFieldAndCause) {
  // The first attachment's kind, the second one's fields, and the error after "attachments[1].".
  const std::string tap = "tap: {name: t0}";
  const std::string routed = "tap: {name: t1}, addresses: [10.0.0.1/24, 'fd00::1/64'], ";
  const std::string vxlan = "vxlan: {vni: 7, remote: 192.0.2.1}";
  const std::vector<std::array<std::string, 3>> cases{
      {tap, tap, "tap.name: attachments[0] already uses TAP device t0"},
      {tap, "tap: {name: 'tap%d'}", "tap.name: expected 1 to 15 letters"},
      {vxlan, "vxlan: {vni: 7, remote: '192.0.2.1:9'}", "vxlan.vni: attachments[0] already uses"},
      {vxlan, "vxlan: {vni: 8, remote: 192.0.2.1, listen: 10.0.0.1}", "vxlan.listen: attachments"},
      {vxlan, "vxlan: {vni: 8, remote: 192.0.2.1}", ""},
      {vxlan, "vxlan: {vni: 7, remote: 192.0.2.2}", ""},
      {tap, "vxlan: {vni: 16777216, remote: 192.0.2.1}", "vxlan.vni: expected 1 to 16777215"},
      {tap, "vxlan: {vni: 1, remote: 239.1.1.1}", "vxlan.remote: expected a unicast"},
      {tap, "vxlan: {vni: 1, remote: 192.0.2.1, mtu: 100}", "vxlan.mtu: expected 576 to 9216"},
      {"stream: {listen: '0.0.0.0:1', peers: 10.0.0.2}", "stream: {listen: '10.0.0.1:1'}",
       "stream.listen: attach"},
      {tap, "stream: {listen: '0.0.0.0:1'}", "stream.peers: required, because any host"},
      {tap, "stream: {listen: '10.0.0.1:1'}", "stream.peers: required, because any host"},
      {tap, "stream: {listen: '10.0.0.1:1', peers: 10.0.0.2}", ""},
      {tap, "stream: {listen: '127.1.2.3:1'}", ""},
      {tap, "stream: {listen: '127.1.2.3:1', memif: true}", "stream.memif: needs a Unix socket"},
      {tap, "stream: {listen: 'unix:/run/ring', memif: true}", ""},
      {tap, vxlan + ", addresses: 10.0.0.1", "addresses[0]: expected a unicast ADDRESS/LENGTH"},
      {tap, vxlan + ", next_hops: 10.0.0.1", "addresses: next_hops, proxy_prefixes, mac_address"},
      {tap, routed + "next_hops: [10.0.0.2, '::/0 via fe80::1']", ""},
      {tap, routed + "next_hops: 10.0.1.2", "next_hops[0]: 10.0.1.2 is not another host"},
      {tap, routed + "next_hops: '::/0 via 10.0.0.2'", "next_hops[0]: \"::/0 via 10.0.0.2\" mixes"},
      {tap, routed + "proxy_prefixes: 10.0.0.1/8", "proxy_prefixes[0]: invalid prefix"},
      {tap, routed + "mac_address: '01:00:5e:00:00:01'", "mac_address: expected a unicast"},
  };
  for (const auto& [first, second, expected] : cases) {
    const std::string error = get_error(parse_slice(
        absl::StrReplaceAll(kSlice, {{R"(stream: {listen: "unix:/run/lan.sock"})", first},
                                     {R"(stream: {listen: "127.0.0.1:7001"})", second}})));
    EXPECT_EQ(error.empty(), expected.empty()) << second << ": " << error;
    EXPECT_THAT(error, StartsWith(expected.empty() ? "" : "attachments[1]." + expected));
  }
}

TEST(SliceValidation, ErrorsNameFieldAndCause) {
  struct Case {
    std::string old_text;
    std::string new_text;
    std::string expected_error;
  };
  const std::vector<Case> cases{
      {"name: acme\n", "", "name: a name is required"},
      {"acme", "a/b", R"(name: invalid name "a/b")"},
      {"acme", "-a", "name: invalid name"},
      {"acme", std::string(64, 'a'), "name: the name has 64 bytes; the maximum is 63"},
      {"acme", "a\ndescription: " + std::string(1025, 'x'), "description: 1025 bytes is above"},
      {"acme", "a\nbackups: 3", "backups: 3 is above the maximum of 2"},
      {"acme", "a\nlimits: {flows: 100000001}", "limits.flows: 100000001 is above"},
      {"acme", "a\nlimits: {packets_per_s: 1e9}", "limits.packets_per_s: 1000000000 is above"},
      {"acme", "a\nlimits: {bits_per_s: 2e12}", "limits.bits_per_s: 2000000000000 is above"},
      {"name: wan", "name: lan", R"(attachments[1].name: "lan" is already the name of)"},
      {"name: edge", "name: lan", R"(vswitches[0].name: "lan" is already the name of)"},
      {"wan, gateway: gw1", "wan", "attachments[1].gateway: a name is required"},
      {R"(, stream: {listen: "127.0.0.1:7001"})", "", "attachments[1]: the attachment has no kind"},
      {"127.0.0.1:7001", "7001", "attachments[1].stream.listen: expected A.B.C.D:PORT"},
      {":7001", ":0", "attachments[1].stream.listen: expected A.B.C.D:PORT"},
      {"/run/", "", "attachments[0].stream.listen: expected the absolute path"},
      {"run", std::string(100, 'r'), "attachments[0].stream.listen: the socket path has 110 bytes"},
      {"127.0.0.1:7001", "unix:/run//lan.sock",
       "attachments[1].stream.listen: attachments[0] already listens"},
      {"edge,", "edge, site: a b,", "vswitches[0].site: invalid name"},
      {"edge,", "edge, initial_switch: s1, initial_backups: [s2, s1],",
       R"(vswitches[0].initial_backups[1]: switch "s1" is already named)"},
      {"edge,", "edge, initial_backups: [a, b, c],", "vswitches[0].initial_backups: 3 items"},
      {"{meter: {}}", "{meter: {}}, {meter: {}}",
       R"(vswitches[0].functions[2].name: two functions are named "meter")"},
      {"{meter: {}}", "{name: f}", "vswitches[0].functions[1]: "},
      {"allow", "allow, source: 10.0.0.0/33",
       "vswitches[0].functions[0].firewall.rules[0].source[0]: "},
      {"from: lan", "from: lam",
       R"(links[0].from: unknown attachment or vswitch "lam"; did you mean "lan"?)"},
      {"edge.inside", "edge.insde",
       R"(links[0].to: vswitch "edge" has no port "insde"; did you mean "inside"?)"},
      {"edge.inside", "edge", R"(links[0].to: vswitch "edge" needs a port)"},
      {"edge.inside", "edge.", "links[0].to: expected ATTACHMENT or VSWITCH.PORT"},
      {"from: lan, ", "", "links[0].from: expected ATTACHMENT or VSWITCH.PORT"},
      {"from: lan", "from: lan.inside", R"(links[0].from: attachment "lan" has no ports)"},
      {"edge.outside", "edge.inside",
       R"(links[1].from: "edge.inside" is already linked by links[0].to)"},
      {"edge.inside", "wan", "links[0]: a link cannot join two attachments"},
      {"from: lan", "from: edge.outside", "links[0]: a link cannot join vswitch"},
      {"  - {from: edge.outside, to: wan}\n", "", R"(vswitches[0]: port "edge.outside" is in no)"},
      {"vswitches:", "  - {name: dmz, gateway: g, stream: {listen: 'unix:/d'}}\nvswitches:",
       R"(attachments[2]: attachment "dmz" is in no link)"},
      {"links:",
       "  - name: a\n  - name: b\nlinks:\n  - {from: a.inside, to: b.outside}\n"
       "  - {from: b.inside, to: a.outside}",
       R"(vswitches[1]: no attachment can reach vswitch "a")"},
  };
  for (const auto& [old_text, new_text, expected_error] : cases) {
    ASSERT_THAT(kSlice, HasSubstr(old_text));
    EXPECT_THAT(get_error(parse_slice(absl::StrReplaceAll(kSlice, {{old_text, new_text}}))),
                StartsWith(expected_error));
  }
}

TEST(SliceValidation, LimitsTheVSwitchCount) {
  proto::SliceSpec slice = parse_slice("name: acme");
  EXPECT_EQ(get_error(slice), "vswitches: a slice needs at least one vswitch");
  while (slice.vswitches_size() <= kMaxVSwitchesPerSlice) {
    slice.add_vswitches();
  }
  EXPECT_EQ(get_error(slice), "vswitches: 65 items is above the maximum of 64");
}

TEST(SliceDefaults, FillsInUnsetFields) {
  proto::SliceSpec slice = parse_slice(kSlice);
  apply_defaults(slice);
  EXPECT_EQ(slice.backups(), 2);
  EXPECT_EQ(slice.limits().ShortDebugString(),
            "packets_per_s: 1000000 bits_per_s: 4000000000 flows: 1000000");
  EXPECT_EQ(slice.vswitches(0).functions(0).name(), "firewall");
  EXPECT_EQ(slice.vswitches(0).functions(1).name(), "meter");
}

TEST(SliceDefaults, ScalesOnlyAnUnsetBitRate) {
  for (const auto& [limits, expected_bits_per_s] :
       std::vector<std::pair<std::string, uint64_t>>{{"{packets_per_s: 2e6}", 16'000'000'000},
                                                     {"{packets_per_s: 10}", 4'000'000'000},
                                                     {"{packets_per_s: 2e6, bits_per_s: 5}", 5}}) {
    proto::SliceSpec slice = parse_slice("limits: " + limits);
    apply_defaults(slice);
    apply_defaults(slice);
    EXPECT_EQ(slice.limits().bits_per_s(), expected_bits_per_s) << limits;
  }
}

}  // namespace
}  // namespace zinnia::slice_validation_test
