// The state of a bucket passes between two shards under traffic. Links and markers take no part.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "function/forwarding_fixture.h"
#include "packet/ip_address.h"

namespace zinnia::bucket_copy_test {
namespace {

constexpr const char* kConfig = R"(
    ports {name: 'outside' link_id: 1} ports {name: 'inside' link_id: 2}
    functions {id: 1 meter {}}
    functions {id: 2 policer {per_subscriber: true from_inside {packets_per_s: 100 burst_packets: 50}}}
    functions {id: 3 nat {pool: '203.0.113.0/30' ports: '2000-2099' timeouts {udp_s: 1 port_hold_s: 1}
                          static_mappings {protocol: 'udp' inside: '10.0.0.1:1' outside: '203.0.113.1:53'}
                          static_mappings {protocol: 'udp' inside: '10.0.0.1:2' outside: '203.0.113.2:53'}}}
    functions {id: 4 firewall {rules {action: ACTION_ALLOW from: 'inside'}
                               timeouts {udp_s: 1 udp_stream_s: 1}}})";

class BucketCopyTest : public testing::Test {
 protected:
  struct TestShard {
    Duration clock_offset;
    HeapPageAllocator allocator;
    StateStore store{allocator};
    DropCounters drops;
    Pipeline pipeline{store, drops};
  };
  struct Flow {
    FrameSpec reply;
    Time sent_at = -1h;
  };

  BucketCopyTest() {
    auto config = parse_message<proto::VSwitchConfig>(kConfig);
    derive_steering(config.functions(), 2, *group.mutable_steering());
    group.set_bucket_owners(std::string(4, '\0'));
    for (uint32_t index = 0; index < 2; ++index) {
      specialize_config(config, 1, group, index);
      EXPECT_EQ(shards[index].pipeline.apply_config(config), absl::OkStatus());
      shards[index].pipeline.set_bucket_owners(group.bucket_owners());
    }
  }

  std::vector<SentFrame> process_input(uint32_t shard_index, uint32_t port, MutableBytes input) {
    TestShard& shard = shards[shard_index];
    std::vector<SentFrame> outputs =
        copy_outputs(shard.pipeline.process_frames(port, {&input, 1}, clock + shard.clock_offset));
    constexpr uint32_t kSiblingPort = 2;
    return outputs.size() == 1 && outputs[0].first == kSiblingPort
               ? process_input(1 - shard_index, kSiblingPort, outputs[0].second)
               : outputs;
  }
  std::vector<SentFrame> send_packet(uint32_t port, const FrameSpec& spec) {
    ByteVector frame = build_frame(spec);
    ++packet_count;
    return process_input(ShardSelector(group, port + 1).select_member(frame), port, frame);
  }

  void run_timers(Duration duration) {
    clock += duration;
    for (TestShard& shard : shards) {
      shard.pipeline.run_timers(clock + shard.clock_offset);
    }
  }

  // A flow that has not expired first gets a reply, which depends on its earlier entries.
  void use_random_flow() {
    const uint32_t number = random() % flows.size();
    const FrameSpec spec{.source = fmt::format("10.0.0.{}", number / 4 + 1),
                         .source_port = static_cast<uint16_t>(number % 4 + 1)};
    Flow& flow = flows[number];
    if (clock - flow.sent_at < 1s) {
      ASSERT_THAT(send_packet(kOutside, flow.reply),
                  testing::ElementsAre(SentFrame(kInside, build_frame(spec.make_reply()))));
    }
    const ByteVector frame = send_packet(kInside, spec).at(0).second;
    flow = {FrameSpec{.source = format_ip_address(Bytes(frame).subspan(26, 4)),
                      .source_port = load_be16(&frame[34])}
                .make_reply(),
            clock};
    run_timers(10ms);
  }

  void transfer_buckets(const BucketSet& buckets, uint32_t target_index, bool has_traffic = true) {
    TestShard& source = shards[1 - target_index];
    TestShard& target = shards[target_index];
    PipelineTransfer transfer({source.pipeline, source.store, source.clock_offset},
                              {target.pipeline, target.store, target.clock_offset}, buckets, [&] {
                                for (size_t bucket = 0; bucket < 4; ++bucket) {
                                  if (buckets[bucket]) {
                                    (*group.mutable_bucket_owners())[bucket] =
                                        static_cast<char>(target_index);
                                  }
                                }
                                source.pipeline.set_bucket_owners(group.bucket_owners());
                                target.pipeline.set_bucket_owners(group.bucket_owners());
                                return true;
                              });
    while (transfer.get_phase() != PipelineTransfer::Phase::kFinished) {
      if (has_traffic) {
        use_random_flow();
      }
      transfer.run_step(2, clock);
      target.pipeline.share_values(clock + target.clock_offset, false);
    }
  }

  std::array<TestShard, 2> shards{{{1h}, {12345ms}}};
  proto::EndpointGroup group =
      parse_message<proto::EndpointGroup>("members {} members {index: 1} inside_link_ids: 2");
  std::array<Flow, 100> flows;
  std::mt19937 random{1};
  Time clock{};
  uint64_t packet_count = 0;
};

TEST_F(BucketCopyTest, FlowsMappingsAndCountersSurviveSplitsAndMerges) {
  for (uint32_t mask = 1; mask < 16; ++mask) {
    transfer_buckets(mask, 1);
    transfer_buckets(mask, 0);
  }
  EXPECT_EQ(shards[0].drops.get_total() + shards[1].drops.get_total(), 0);
  EXPECT_EQ(shards[1].store.get_flow_count(), 0);
  for (int step = 0; step < 1000; ++step) {
    run_timers(10ms);
  }
  // Only the meter has entries left, so no mapping, port or subscriber has leaked.
  EXPECT_EQ(shards[0].store.get_flow_count(), flows.size());
  google::protobuf::RepeatedPtrField<proto::Flow> metered;
  shards[0].pipeline.read_flows(0, 1000, clock + shards[0].clock_offset, metered);
  uint64_t metered_count = 0;
  for (const proto::Flow& flow : metered) {
    metered_count += flow.packets();
  }
  EXPECT_EQ(metered_count, packet_count);
  EXPECT_GT(packet_count, 10000);
}

TEST_F(BucketCopyTest, APolicerKeepsItsUsageOnAnotherClock) {
  const auto count_admitted = [&] {
    size_t admitted_count = 0;
    for (int index = 0; index < 100; ++index) {
      admitted_count += send_packet(kInside, {}).size();
    }
    return admitted_count;
  };
  EXPECT_EQ(count_admitted(), 50);
  for (const uint32_t target_index : {1, 0}) {
    transfer_buckets(15, target_index, false);
    run_timers(100ms);
    EXPECT_EQ(count_admitted(), 10);
  }
}

}  // namespace
}  // namespace zinnia::bucket_copy_test
