// Splits and merges of a slice whose tenant offers more than its egress carries.

#include <gtest/gtest-spi.h>

#include "packet/traffic_class.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/tenant_frame.h"

namespace zinnia::simulation::transfer_overload_test {
namespace {

constexpr Duration kTick = 1ms;
constexpr size_t kBulkFrameSize = 1350;
constexpr uint32_t kBulkFramesPerTick = 8;
constexpr uint32_t kFlowCount = 16;
constexpr uint8_t kExpeditedForwarding = 46 << 2;

// Each of kFlowCount subscribers has a bulk flow and a priority flow. They take turns.
class FloodingTenant : public Observer {
 public:
  explicit FloodingTenant(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void send_frames(Duration duration) {
    const Slice& slice = cluster_.slices[0];
    for (; duration > 0ms; duration -= kTick) {
      ByteVector records;
      for (uint32_t count = 0; count < kBulkFramesPerTick; ++count) {
        append_frame(false, bulk_count_++, records);
      }
      append_frame(true, send_times.size(), records);
      send_times.push_back(cluster_.environment.get_time());
      slice.gateways[0]->send_ingress(slice.get_attachment_id(0), records);
      cluster_.environment.run_for(kTick);
    }
  }

  // Of the priority frames.
  size_t frame_size = kMinFrameSize;
  uint32_t flow_count = kFlowCount;
  std::vector<Time> send_times;
  size_t received_count = 0;
  Duration max_delay{};
  // Of all frames.
  size_t inversion_count = 0;

 private:
  void append_frame(bool has_priority, uint32_t sequence, ByteVector& records) const {
    const uint16_t port = has_priority ? 5060 : 7000;
    const size_t size = has_priority ? frame_size : kBulkFrameSize;
    const uint32_t subscriber_index = sequence % (has_priority ? flow_count : kFlowCount);
    append_frame_record({0x0a000001 + subscriber_index, 0xc0000201, port, port}, {0, 0, sequence},
                        size, records);
    PacketView view;
    ASSERT_EQ(view.parse_frame(MutableBytes(records).last(size)), ParseResult::kOk);
    set_traffic_class(view, has_priority ? kExpeditedForwarding : 0);
  }

  void handle_egress(EndpointId, Bytes frame) override {
    const uint32_t sequence = read_tag(frame).sequence;
    const bool has_priority = frame.size() == frame_size;
    uint32_t& next = next_sequences_[sequence % kFlowCount + (has_priority ? kFlowCount : 0)];
    inversion_count += sequence < std::exchange(next, sequence + 1) ? 1 : 0;
    if (has_priority) {
      ++received_count;
      max_delay = std::max(max_delay, cluster_.environment.get_time() - send_times.at(sequence));
    }
  }

  Cluster& cluster_;
  uint32_t bulk_count_ = 0;
  std::array<uint32_t, 2 * kFlowCount> next_sequences_{};
};

// The scenario's checkers know none of these frames, so only the tenant's record decides.
TEST(TransferOverload, PriorityFramesPassAFloodDuringSplitsAndMerges) {
  const auto edit_spec = [](proto::SliceSpec& spec) {
    spec.mutable_attachments(0)->set_queue_delay_ms(5);
    spec.mutable_vswitches(0)->clear_functions();
    // Each subscriber sends 562.5 packets/s.
    add_function(
        *spec.mutable_vswitches(0),
        "policer { per_subscriber: true from_inside { packets_per_s: 570 burst_packets: 10 } }");
    allow_resharding(*spec.mutable_vswitches(0));
  };
  ScenarioOptions options{.edit_spec = edit_spec, .host_sites = std::vector<size_t>(8)};
  options.chain.bits_per_s = 1'000'000'000;
  options.profile.slow_reader_bytes_per_s = 6'000'000;
  Scenario scenario(options);
  scenario.run_for(50ms);
  scenario.start_fault(create_slow_reader(scenario.get_gateway(1)), 100s);
  FloodingTenant tenant(scenario.cluster);
  tenant.send_frames(5s);
  for (const int shard_count : {3, 1, 2, 1}) {
    SCOPED_TRACE(shard_count);
    tenant.max_delay = {};
    scenario.submit_move(build_resharding(scenario.get_slice_view(), "v0", shard_count));
    // The next change then finds a backlog that is still exempt from drops.
    tenant.send_frames(3s);
    ASSERT_EQ(scenario.get_slice_view().vswitches_size(), shard_count);
    EXPECT_LT(tenant.max_delay / 1ms, 500);
  }
  scenario.run_for(20s);
  EXPECT_EQ(tenant.received_count, tenant.send_times.size());
  EXPECT_EQ(tenant.inversion_count, 0);
}

// One priority flow offers 43% of the egress's rate. Returns its worst delay after 10 s.
int64_t measure_priority_delay_ms(uint32_t shard_count) {
  const auto edit_spec = [&](proto::SliceSpec& spec) {
    spec.mutable_attachments(0)->set_queue_delay_ms(5);
    spec.mutable_vswitches(0)->clear_functions();
    add_function(*spec.mutable_vswitches(0), "meter {}");
    allow_resharding(*spec.mutable_vswitches(0));
    spec.mutable_vswitches(0)->mutable_sharding()->set_min_shards(shard_count);
  };
  ScenarioOptions options{.edit_spec = edit_spec, .host_sites = std::vector<size_t>(8)};
  options.chain.bits_per_s = 1'000'000'000;
  options.profile.slow_reader_bytes_per_s = 3'000'000;
  Scenario scenario(options);
  scenario.run_for(50ms);
  scenario.start_fault(create_slow_reader(scenario.get_gateway(1)), 100s);
  FloodingTenant tenant(scenario.cluster);
  tenant.frame_size = 1300;
  tenant.flow_count = 1;
  tenant.send_frames(10s);
  tenant.max_delay = {};
  tenant.send_frames(1s);
  return tenant.max_delay / 1ms;
}

TEST(ShardedOverload, KnownBugPriorityGetsOnlyTheShareOfItsShard) {
  ASSERT_LT(measure_priority_delay_ms(1), 500);
  const int64_t delay_ms = measure_priority_delay_ms(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_ms, 500) << "GW-529", "GW-529");
}

}  // namespace
}  // namespace zinnia::simulation::transfer_overload_test
