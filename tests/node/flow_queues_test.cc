#include "gateway/core/flow_queues.h"

#include <gtest/gtest.h>

#include <random>

#include "gateway/core/ingress_policer.h"
#include "packet/fragment.h"
#include "packet/frame_builder.h"
#include "packet/traffic_class.h"

namespace zinnia::flow_queues_test {
namespace {

constexpr uint8_t kExpeditedForwarding = 46 << 2;

ByteVector build_classified_frame(const FrameSpec& spec, uint8_t traffic_class) {
  ByteVector frame = build_frame(spec);
  PacketView view;
  EXPECT_EQ(view.parse_frame(frame), ParseResult::kOk);
  set_traffic_class(view, traffic_class);
  return frame;
}

TEST(FlowQueues, KeepTheOrderOfAFlowWithFragmentsAndMixedDscps) {
  std::mt19937 random(1);
  const auto queues = std::make_unique<FlowQueues>();
  // By the sequence of each frame.
  std::vector<uint16_t> ports;
  for (uint32_t id = 0; id < 1000; ++id) {
    const auto port = static_cast<uint16_t>(random() % 5);
    ByteVector frame = build_classified_frame({.source = "2001:db8::1",
                                               .destination = "2001:db8::2",
                                               .source_port = port,
                                               .payload_size = random() % 4000},
                                              random() % 2 == 0 ? kExpeditedForwarding : 0);
    std::vector<ByteVector> frames;
    if (PacketView view; frame.size() > 1514 && view.parse_frame(frame) == ParseResult::kOk) {
      split_datagram(view, 1500, id, frames);
    } else {
      frames = {frame};
    }
    for (const ByteVector& part : frames) {
      queues->add_frame(part, {});
      ports.push_back(port);
    }
  }
  std::vector<uint64_t> sequences;
  std::array<std::vector<uint64_t>, 5> sequences_by_port;
  while (queues->get_byte_count() != 0) {
    sequences.push_back(queues->take_frame(5ms, /*may_drop=*/false, {}).value().sequence);
    sequences_by_port[ports[sequences.back()]].push_back(sequences.back());
  }
  EXPECT_EQ(sequences.size(), ports.size());
  EXPECT_FALSE(std::ranges::is_sorted(sequences));
  EXPECT_TRUE(std::ranges::all_of(sequences_by_port, std::ranges::is_sorted));
}

std::vector<ByteVector> build_fragments(FrameSpec spec, uint32_t identification) {
  spec.source = "2001:db8::1";
  spec.destination = "2001:db8::2";
  ByteVector frame = build_frame(spec);
  std::vector<ByteVector> frames;
  if (PacketView view; frame.size() > 1514 && view.parse_frame(frame) == ParseResult::kOk) {
    split_datagram(view, 1500, identification, frames);
    return frames;
  }
  return {frame};
}

// Returns the sequences of all waiting frames, in the order in which they leave.
std::vector<uint64_t> take_sequences(FlowQueues& queues) {
  std::vector<uint64_t> sequences;
  while (queues.get_frame_count() != 0) {
    sequences.push_back(queues.take_frame(5ms, /*may_drop=*/false, {}).value().sequence);
  }
  return sequences;
}

TEST(FlowQueues, KeepTheOrderOfAFlowWhoseFirstFragmentsComeLateOrNever) {
  std::mt19937 random(1);
  const auto queues = std::make_unique<FlowQueues>();
  // By the sequence of each frame.
  std::vector<uint16_t> ports;
  std::array<std::vector<uint64_t>, 5> sequences_by_port;
  const auto take_frame = [&] {
    const uint64_t sequence = queues->take_frame(5ms, /*may_drop=*/false, {}).value().sequence;
    sequences_by_port[ports[sequence]].push_back(sequence);
  };
  for (uint32_t id = 0; id < 5000; ++id) {
    const auto port = static_cast<uint16_t>(random() % 5);
    std::vector<ByteVector> frames =
        build_fragments({.source_port = port, .payload_size = random() % 4000}, id);
    if (id % 50 == 0) {
      std::ranges::reverse(frames);
    } else if (id % 50 == 25) {
      frames.erase(frames.begin());
    }
    for (const ByteVector& frame : frames) {
      queues->add_frame(frame, {});
      ports.push_back(port);
    }
    while (queues->get_frame_count() > id % 64) {
      take_frame();
    }
  }
  while (queues->get_frame_count() != 0) {
    take_frame();
  }
  EXPECT_TRUE(std::ranges::all_of(sequences_by_port, std::ranges::is_sorted));
}

TEST(FlowQueues, SeparateTheFlowsOfTwoHostsAfterAFragmentWithoutPorts) {
  const auto queues = std::make_unique<FlowQueues>();
  queues->add_frame(build_fragments({.source_port = 1, .payload_size = 2000}, 1).back(), {});
  for (int index = 0; index <= 100; ++index) {
    const uint16_t port = index < 100 ? 1 : 2;
    queues->add_frame(build_fragments({.source_port = port, .payload_size = 1000}, 0).back(), {});
  }
  const std::vector<uint64_t> sequences = take_sequences(*queues);
  EXPECT_EQ(sequences.front(), 0);
  EXPECT_LT(std::ranges::find(sequences, 101) - sequences.begin(), 5);
}

TEST(FlowQueues, SeparateFlowsByProtocolAndVlan) {
  for (const FrameSpec& sparse : {FrameSpec{.protocol = kProtocolTcp}, FrameSpec{.vlan_id = 20}}) {
    const auto queues = std::make_unique<FlowQueues>();
    for (int index = 0; index < 100; ++index) {
      queues->add_frame(build_frame({.payload_size = 1000}), {});
    }
    queues->add_frame(build_frame(sparse), {});
    const std::vector<uint64_t> sequences = take_sequences(*queues);
    EXPECT_LT(std::ranges::find(sequences, 100) - sequences.begin(), 5);
  }
}

TEST(FlowQueues, GiveNoSparseFlowTheQueueOfABulkFlow) {
  const auto queues = std::make_unique<FlowQueues>();
  constexpr int kBulkFrameCount = 64 * 20;
  for (int index = 0; index < kBulkFrameCount + 200; ++index) {
    const auto port = static_cast<uint16_t>(index < kBulkFrameCount ? index % 64 : index);
    queues->add_frame(build_frame({.source_port = port, .payload_size = 1472}), {});
  }
  const std::vector<uint64_t> sequences = take_sequences(*queues);
  EXPECT_EQ(std::count_if(sequences.begin(), sequences.begin() + 264,
                          [](uint64_t sequence) { return sequence >= kBulkFrameCount; }),
            200);
}

ByteVector build_arp_frame(uint8_t sender) {
  ByteVector frame(60);
  frame[11] = sender;
  store_be16(&frame[12], kEtherTypeArp);
  return frame;
}

// Each of 2,000 flows offers twice its share for 2 s. Returns the delivered bytes of `frame`, which
// is offered `count` times beside each round, as a share of the offered and of all delivered bytes.
std::pair<double, double> measure_shares(const ByteVector& frame, int count) {
  const auto queues = std::make_unique<FlowQueues>();
  double offered_size = 0;
  double delivered_size = 0;
  double total_size = 0;
  uint16_t port = 0;
  for (Time now{}; now < 2s; now += 1ms) {
    for (int index = 0; index < 20 + count; ++index) {
      port = (port + 1) % 2000;
      queues->add_frame(
          index < 20 ? build_frame({.source_port = port, .payload_size = 958}) : frame, {now, now});
    }
    offered_size += static_cast<double>(count * frame.size());
    for (const double end = total_size + 10'000; total_size < end && queues->get_frame_count();) {
      if (const auto taken = queues->take_frame(5ms, /*may_drop=*/true, now)) {
        total_size += static_cast<double>(taken->bytes.size());
        delivered_size += taken->bytes == frame ? static_cast<double>(frame.size()) : 0;
      }
    }
  }
  return {delivered_size / offered_size, delivered_size / total_size};
}

TEST(FlowQueues, PassControlFramesBesideManyOverloadedFlows) {
  EXPECT_EQ(measure_shares(build_arp_frame(1), 1).first, 1);
}

TEST(FlowQueues, LimitAFloodOfControlFramesToTheirShare) {
  EXPECT_LT(measure_shares(build_arp_frame(1), 200).second, 0.22);
}

TEST(FlowQueues, CreditThePriorityClassOnlyForDeliveredFrames) {
  const ByteVector frame =
      build_classified_frame({.source = "10.9.9.9", .payload_size = 958}, kExpeditedForwarding);
  EXPECT_NEAR(measure_shares(frame, 20).second, 0.75, 0.01);
}

TEST(FlowQueues, PriorityFlowsShareNoQueueWithBulkFlows) {
  const auto queues = std::make_unique<FlowQueues>();
  for (uint16_t port = 0; port < 5020; ++port) {
    queues->add_frame(
        build_classified_frame({.source_port = port}, port < 5000 ? 0 : kExpeditedForwarding), {});
  }
  int priority_count = 0;
  for (int index = 0; index < 30; ++index) {
    priority_count +=
        queues->take_frame(5ms, /*may_drop=*/false, {}).value().sequence >= 5000 ? 1 : 0;
  }
  EXPECT_EQ(priority_count, 20);
}

TEST(TrafficClass, OnlyAnEcnCapablePacketIsMarked) {
  for (const FrameSpec& spec :
       {FrameSpec{}, FrameSpec{.source = "2001:db8::1", .destination = "2001:db8::2"}}) {
    ByteVector frame = build_classified_frame(spec, kExpeditedForwarding);
    EXPECT_FALSE(mark_congestion(frame));
    frame = build_classified_frame(spec, kExpeditedForwarding | 1);
    EXPECT_TRUE(mark_congestion(frame));
    EXPECT_EQ(frame, build_classified_frame(spec, kExpeditedForwarding | 3));
  }
}

// Returns the admitted priority and bulk frames of 10 s, under a contract of 1,000 packets/s.
std::array<int, 2> police_frames(int priority_count_per_10_ms) {
  proto::SliceLimits limits;
  limits.set_packets_per_s(1000);
  IngressPolicer policer;
  policer.set_limits(limits);
  policer.set_priority_class(true);
  const std::array frames{build_classified_frame({}, kExpeditedForwarding), build_frame({})};
  std::array<int, 2> admitted_counts{};
  for (Time now{}; now < 10s; now += 10ms) {
    policer.refill_tokens(now);
    for (int index = 0; index < 50 + priority_count_per_10_ms; ++index) {
      const size_t kind = index < 50 ? 1 : 0;
      admitted_counts[kind] += policer.admit_frame(frames[kind]) ? 1 : 0;
    }
  }
  return admitted_counts;
}

TEST(PriorityClass, LosesNothingWhileBulkTrafficExceedsTheContract) {
  const auto [priority_count, bulk_count] = police_frames(8);
  EXPECT_EQ(priority_count, 8000);
  EXPECT_NEAR(bulk_count, 2400, 20);
}

TEST(PriorityClass, LosesNothingInTheBacklogOfAPause) {
  proto::SliceLimits limits;
  limits.set_packets_per_s(1000);
  IngressPolicer policer;
  policer.set_limits(limits);
  policer.set_priority_class(true);
  policer.refill_tokens(1s);
  policer.credit_pause({1s, 4s});
  policer.refill_tokens(4s);
  int admitted_count = 0;
  for (int index = 0; index < 2700; ++index) {
    for (int bulk_index = 0; bulk_index < 5; ++bulk_index) {
      policer.admit_frame(build_frame({}));
    }
    admitted_count += policer.admit_frame(build_classified_frame({}, kExpeditedForwarding)) ? 1 : 0;
  }
  EXPECT_EQ(admitted_count, 2700);
}

TEST(PriorityClass, GetsNoMoreThanTheContractAndTwoBursts) {
  const auto [priority_count, bulk_count] = police_frames(50);
  EXPECT_NEAR(priority_count + bulk_count, 10'800, 20);
}

}  // namespace
}  // namespace zinnia::flow_queues_test
