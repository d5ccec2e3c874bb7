#include "function/function_chain.h"

#include <gmock/gmock.h>

#include <functional>

namespace zinnia::function_chain_test {
namespace {

using testing::ElementsAre;

// Frames are not IP. Byte 0 is a label, and byte 1 has a bit for each function that saw the frame.
ByteVector make_frame(char label) {
  ByteVector frame(14);
  frame[0] = label;
  return frame;
}

struct ScriptedFunction final : Function {
  void configure(const proto::FunctionSpec&, const proto::VSwitchConfig&) override {}
  void process_batch(PacketBatch& batch) override {
    for (Packet& packet : batch.get_packets()) {
      packet.view.get_frame()[1] |= mark;
      handle_packet(batch, packet, static_cast<char>(packet.view.get_frame()[0]));
    }
  }
  void run_timer(PacketBatch& batch) override {
    batch.originate_packet(make_frame('i'), Side::kInside);
    batch.originate_packet(make_frame('o'), Side::kOutside);
  }
  Time get_next_timer() const override { return next_timer; }
  bool describe_entry(uint8_t, const uint8_t*, proto::Flow&) const override { return false; }
  void read_statistics(proto::FunctionStatistics&) const override {}

  uint8_t mark = 0;
  Time next_timer = kNever;
  std::function<void(PacketBatch&, Packet&, char)> handle_packet = [](auto&, auto&, char) {};
};

class FunctionChainTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < functions.size(); ++index) {
      functions[index].mark = 1 << index;
    }
    chain.configure({&functions[0], &functions[1], &functions[2]}, 0, 1);
  }

  // Each string is the label, the marks, ">" and the port.
  static std::vector<std::string> format_outputs(std::span<const PipelineOutput> outputs) {
    std::vector<std::string> texts;
    for (const PipelineOutput& output : outputs) {
      texts.push_back(static_cast<char>(output.frame[0]) + std::to_string(output.frame[1]) + ">" +
                      std::to_string(output.port));
    }
    return texts;
  }

  std::vector<std::string> send_frames(std::string_view labels) {
    std::vector<ByteVector> frames;
    std::ranges::transform(labels, std::back_inserter(frames), make_frame);
    const std::vector<MutableBytes> views(frames.begin(), frames.end());
    return format_outputs(chain.process_frames(0, views, 0s));
  }

  std::array<ScriptedFunction, 3> functions;
  DropCounters drops;
  HeapPageAllocator allocator;
  StateStore store{allocator};
  ChainScratch scratch;
  FunctionChain chain{store, drops, scratch};
};

TEST_F(FunctionChainTest, FunctionsRedirectConsumeAndOriginate) {
  functions[1].handle_packet = [](PacketBatch& batch, Packet& packet, char label) {
    if (label == 'a') {
      packet.output_port = 5;
    } else if (label == 'b') {
      batch.consume_packet(packet);
      batch.originate_packet(make_frame('f'), Side::kInside, &packet);
      batch.originate_packet(make_frame('r'), Side::kOutside, &packet);
    }
  };
  EXPECT_THAT(send_frames("abc"), ElementsAre("f4>1", "c7>1", "a3>5", "r1>0"));
}

TEST_F(FunctionChainTest, TimersOriginateInBothDirections) {
  functions[1].next_timer = 2s;
  EXPECT_TRUE(chain.run_timers(1s).empty());
  EXPECT_THAT(format_outputs(chain.run_timers(2s)), ElementsAre("i4>1", "o1>0"));
}

TEST_F(FunctionChainTest, LoopsAndUnlinkedPortsAreCountedDrops) {
  chain.configure({&functions[0], &functions[1]}, 0, kNoPort);
  EXPECT_TRUE(send_frames("a").empty());
  functions[0].handle_packet =
      functions[1].handle_packet = [&](PacketBatch& batch, Packet& packet, char label) {
        // The first function lets the original packet reach the second.
        if (label != 'a' || packet.view.get_frame()[1] == 3) {
          batch.consume_packet(packet);
          batch.originate_packet(make_frame('r'), get_opposite_side(batch.get_side()));
        }
      };
  EXPECT_TRUE(send_frames("a").empty());
  EXPECT_EQ(drops.get_count(proto::DROP_REASON_NO_ROUTE), 2);
}

}  // namespace
}  // namespace zinnia::function_chain_test
