#include <gmock/gmock.h>

#include "function/pipeline_fixture.h"
#include "function/validation.h"

namespace zinnia::pipeline_test {
namespace {

const std::string kFirewall =
    "functions {id: 9 name: 'guard' firewall {rules {action: ACTION_ALLOW from: 'inside'}}} ";
const std::string kMeter = "functions {id: 4 name: 'usage' meter {}} ";

TEST(PipelineTest, MeterCountsBothDirectionsAndFunctionsReverseForTheOutside) {
  TestVSwitch vswitch;
  ASSERT_TRUE(vswitch.configure(kFirewall + kMeter).ok());
  const FrameSpec flow;
  EXPECT_EQ(vswitch.send_packet(kOutside, flow.make_reply()), "policy");
  EXPECT_EQ(vswitch.send_packet(kInside, flow), "forwarded");
  EXPECT_EQ(vswitch.send_packet(kInside, {.protocol = kProtocolTcp, .flags = kTcpAck}), "no_state");
  auto flows = vswitch.read_flows();
  ASSERT_EQ(flows.size(), 2);
  EXPECT_NEAR(flows[1].expires_in_s(), 600, 0.1);
  flows[1].clear_expires_in_s();
  EXPECT_EQ(flows[1].ShortDebugString(),
            "function: \"usage\" protocol: \"udp\" source: \"192.0.2.1\" source_port: 80 "
            "destination: \"10.0.0.1\" destination_port: 1000 packets: 2 bytes: 106");
}

TEST(PipelineTest, MixedBatchesKeepOrderAndContinueOnALearner) {
  TestVSwitch primary;
  TestVSwitch learner;
  std::vector<ByteVector> frames;
  for (uint16_t index = 0; index < kMaxBatchSize; ++index) {
    FrameSpec spec{.source_port = static_cast<uint16_t>(index % 64)};
    if (index % 2 == 0) {
      spec.source = spec.destination = "fd00::1";
    }
    frames.push_back(build_frame(spec));
  }
  const std::vector<MutableBytes> views(frames.begin(), frames.end());
  const auto send_batch = [&](TestVSwitch& vswitch) {
    const auto outputs = vswitch.pipeline.process_frames(kInside, views, 0s);
    ASSERT_EQ(outputs.size(), frames.size());
    for (size_t index = 0; index < frames.size(); ++index) {
      ASSERT_EQ(outputs[index].frame.data(), frames[index].data());
    }
  };
  ASSERT_TRUE(primary.configure(kFirewall + kMeter).ok());
  ASSERT_TRUE(learner.configure(kFirewall + kMeter).ok());
  send_batch(primary);
  learner.store.begin_learning();
  SnapshotCursor cursor;
  for (bool finished = false; !finished;) {
    ByteVector chunk;
    finished = primary.store.read_snapshot(cursor, 500, chunk);
    ASSERT_LE(chunk.size(), 500);
    ASSERT_TRUE(learner.store.apply_snapshot(chunk));
  }
  learner.store.finish_learning();
  send_batch(learner);
  for (const int limit : {1, 7, 32, 1000}) {
    const auto flows = learner.read_flows(limit);
    ASSERT_EQ(flows.size(), 128);
    for (const proto::Flow& flow : flows) {
      ASSERT_EQ(flow.packets(), flow.function() == "usage" ? 8 : 0);
    }
  }
  learner.advance_clock(602s);
  EXPECT_EQ(learner.pipeline.get_next_timer(learner.clock), kNever);
}

TEST(PipelineTest, StateFollowsTheFunctionIdAndSurvivesAnInvalidConfiguration) {
  TestVSwitch vswitch;
  ASSERT_TRUE(vswitch.configure(kFirewall + kMeter).ok());
  vswitch.send_packet(kInside, {});
  for (const std::string& text : {kMeter + kMeter, kMeter + "ports {name: 'other'}",
                                  std::string("functions {id: 9 firewall {rules {}}}")}) {
    EXPECT_FALSE(vswitch.configure(text).ok());
  }
  EXPECT_EQ(vswitch.read_flows().size(), 2);
  ASSERT_TRUE(vswitch.configure(kMeter + "limits {flows: 1}").ok());
  EXPECT_EQ(vswitch.send_packet(kInside, {.source_port = 2}), "table_full");
  google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
  vswitch.pipeline.read_statistics(statistics);
  ASSERT_EQ(statistics.size(), 1);
  EXPECT_EQ(statistics[0].flow_count(), 1);
  EXPECT_EQ(vswitch.store.get_entry_count(), 1);
}

TEST(ValidationTest, NamesTheFieldAndTheCause) {
  const std::string rule = "firewall {rules {action: ACTION_DROP} rules {action: ACTION_ALLOW ";
  std::string many_rules = "firewall {";
  for (int index = 0; index < 4097; ++index) {
    many_rules += "rules {action: ACTION_DROP}";
  }
  const std::vector<std::array<std::string, 3>> cases = {
      {"", "", "no kind"},
      {"firewall {rules {}}", "firewall.rules[0].action", "allow, drop or reject"},
      {rule + "from: 'lan'}}", "firewall.rules[1].from", "\"lan\""},
      {rule + "protocol: '256'}}", "firewall.rules[1].protocol", "\"256\""},
      {rule + "source: ['::/0', '10.0.0.1/8']}}", "firewall.rules[1].source[1]", "non-zero bits"},
      {rule + "source: '::1' destination: '10.0.0.1'}}", "firewall.rules[1].destination", "IP ver"},
      {rule + "source_ports: '9-8'}}", "firewall.rules[1].source_ports[0]", "\"9-8\""},
      {rule + "protocol: 'icmp' source_ports: '1'}}", "firewall.rules[1].protocol", "tcp or udp"},
      {"firewall {timeouts {udp_s: -1}}", "firewall.timeouts.udp_s", "-1"},
      {"meter {idle_timeout_s: nan}", "meter.idle_timeout_s", "nan"},
      {many_rules + "}", "firewall.rules", "4096"},
  };
  for (const auto& [text, path, cause] : cases) {
    const auto error = validate_function(parse_message<proto::FunctionSpec>(text));
    ASSERT_TRUE(error) << path;
    EXPECT_EQ(error->path, path);
    EXPECT_THAT(error->message, testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace zinnia::pipeline_test
