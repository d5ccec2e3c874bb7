#include "gateway/protocol/vxlan_batch.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace zinnia::vxlan_batch_test {
namespace {

using testing::ElementsAre;

// Each frame is a size and its fields. Returns the number of frames in each aggregate.
std::vector<size_t> count_frames(const std::vector<std::pair<size_t, OuterFields>>& frames,
                                 bool may_aggregate = true) {
  const ByteVector bytes(1500, 0);
  VxlanBatch batch;
  for (const auto& [size, fields] : frames) {
    batch.add_frame(Bytes(bytes).first(size), fields, may_aggregate);
  }
  std::vector<size_t> counts;
  for (const VxlanBatch::Aggregate& aggregate : batch.get_aggregates()) {
    counts.push_back(aggregate.frames.size());
  }
  return counts;
}

TEST(VxlanBatchTest, AShorterFrameEndsTheAggregateOfItsFlow) {
  EXPECT_THAT(count_frames({{1400, {}}, {1400, {}}, {90, {}}, {1400, {}}}), ElementsAre(3, 1));
  EXPECT_THAT(count_frames({{1400, {}}, {1400, {}}}, false), ElementsAre(1, 1));
}

TEST(VxlanBatchTest, AFrameOvertakesOnlyOtherFlows) {
  const OuterFields first{1 << 24};
  const OuterFields second{2 << 24};
  EXPECT_THAT(count_frames({{64, first}, {590, second}, {64, first}}), ElementsAre(2, 1));
  EXPECT_THAT(count_frames({{64, first}, {590, first}, {590, second}, {64, first}}),
              ElementsAre(1, 2, 1));
}

TEST(VxlanBatchTest, AFragmentOfAnUnknownFlowKeepsItsPositionAmongAllFrames) {
  const OuterFields known{1 << 24};
  const OuterFields unknown{.flow_hash = 200U << 24, .has_unknown_flow = true};
  EXPECT_THAT(count_frames({{64, unknown}, {64, known}, {64, unknown}, {64, known}}),
              ElementsAre(1, 1, 1, 1));
}

TEST(VxlanBatchTest, RandomFramesFormValidSendsAndKeepTheOrderOfEachFlow) {
  constexpr size_t kFrameCount = 512;
  constexpr std::array<size_t, 4> kSizes{64, 1464, 590, 9000};
  const ByteVector bytes(kFrameCount + kSizes.back(), 0);
  VxlanBatch batch;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<OuterFields> fields(kFrameCount);
    batch.clear_frames();
    // A frame's offset in `bytes` is its index.
    for (size_t index = 0; index < kFrameCount; ++index) {
      fields[index].flow_hash = random() % (1 + seed / 4) * 0x9e3779b1U;
      fields[index].traffic_class = random() % 200 == 0 ? 2 : 0;
      batch.add_frame(Bytes(bytes).subspan(index, kSizes[(seed + random() % (1 + seed % 3)) % 4]),
                      fields[index], true);
    }
    std::map<uint32_t, size_t> min_indexes;
    size_t frame_count = 0;
    for (const VxlanBatch::Aggregate& aggregate : batch.get_aggregates()) {
      size_t total_size = 0;
      for (const Bytes& frame : aggregate.frames) {
        const size_t index = frame.data() - bytes.data();
        ASSERT_GE(index, std::exchange(min_indexes[fields[index].flow_hash], index + 1));
        ASSERT_EQ(fields[index].get_source_port_index(), aggregate.fields.get_source_port_index());
        ASSERT_EQ(fields[index].traffic_class, aggregate.fields.traffic_class);
        ASSERT_LE(frame.size(), aggregate.frames[0].size());
        ASSERT_TRUE(frame.size() == aggregate.frames[0].size() ||
                    &frame == &aggregate.frames.back());
        total_size += kVxlanHeaderSize + frame.size();
      }
      ASSERT_LE(total_size, VxlanBatch::kMaxAggregateSize);
      ASSERT_LE(aggregate.frames.size(), VxlanBatch::kMaxAggregateFrameCount);
      frame_count += aggregate.frames.size();
    }
    ASSERT_EQ(frame_count, kFrameCount);
  }
}

}  // namespace
}  // namespace zinnia::vxlan_batch_test
