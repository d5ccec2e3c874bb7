#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <string>

#include "function/pipeline_group.h"
#include "packet/frame_builder.h"

namespace zinnia {

// The outside port comes first, so that no test depends on the order of ports.
inline constexpr uint32_t kOutside = 0;
inline constexpr uint32_t kInside = 1;

template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

// The test `function.sharded` sets the variable.
inline uint32_t get_default_shard_count() {
  const char* text = std::getenv("ZINNIA_TEST_SHARD_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoi(text) : 1;
}

// The test `function.transfers` sets the variable.
inline bool has_random_transfers() {
  return std::getenv("ZINNIA_TEST_TRANSFERS") != nullptr;  // NOLINT(concurrency-mt-unsafe)
}

struct TestVSwitch {
  absl::Status configure(const std::string& text) {
    return pipeline.apply_config(parse_message<proto::VSwitchConfig>(
        "ports {name: 'outside'} ports {name: 'inside'} " + text));
  }

  // Returns "forwarded" or the name of the drop reason.
  std::string send_frame(uint32_t port, ByteVector frame) {
    const ByteVector original = frame;
    const MutableBytes view = frame;
    drops = {};
    const auto outputs = pipeline.process_frames(port, {&view, 1}, clock);
    google::protobuf::Map<std::string, uint64_t> counts;
    drops.add_to(counts);
    EXPECT_EQ(outputs.size() + counts.size(), 1);
    if (outputs.empty()) {
      return counts.empty() ? "" : counts.begin()->first;
    }
    EXPECT_EQ(outputs[0].port, 1 - port);
    EXPECT_TRUE(std::ranges::equal(outputs[0].frame, original));
    return "forwarded";
  }
  std::string send_packet(uint32_t port, const FrameSpec& spec) {
    return send_frame(port, build_frame(spec));
  }

  void advance_clock(Duration duration) {
    const Time end = clock + duration;
    while (pipeline.get_next_timer(clock) <= end) {
      clock = pipeline.get_next_timer(clock);
      pipeline.run_timers(clock);
    }
    clock = end;
  }

  google::protobuf::RepeatedPtrField<proto::Flow> read_flows(int limit = 100) const {
    google::protobuf::RepeatedPtrField<proto::Flow> flows;
    uint64_t cursor = 0;
    do {
      const int previous_size = flows.size();
      cursor = pipeline.read_flows(cursor, limit, clock, flows);
      EXPECT_LE(flows.size() - previous_size, limit);
    } while (cursor != 0);
    return flows;
  }

  ByteVector take_changes() {
    ByteVector changes;
    store.write_changes(changes);
    return changes;
  }

  uint32_t shard_count = get_default_shard_count();
  bool has_transfers = has_random_transfers();
  HeapPageAllocator allocator;
  StateStore store{allocator};
  DropCounters drops;
  mutable PipelineGroup pipeline{store, drops, shard_count, has_transfers};
  Time clock = 0s;
};

}  // namespace zinnia
