#include <gtest/gtest.h>

#include "node/test_fabric.h"
#include "packet/fragment.h"
#include "packet/frame_builder.h"

namespace zinnia::turn_budget_test {
namespace {

constexpr size_t kPrimary = 1;

// Each turn of the primary ends with a log record, which it sends before its next turn.
class TurnBudgetTest : public testing::Test {
 protected:
  TurnBudgetTest() {
    fabric.packets_per_interval = 0;
    fabric.set_contracted_rate(10'000'000'000);
    fabric.run_for(100ms);
  }

  // Returns the largest increase of `read_total` between two datagrams of the primary.
  uint64_t measure_largest_turn(const std::function<uint64_t()>& read_total) {
    uint64_t total = read_total();
    uint64_t largest = 0;
    fabric.filter = [&](size_t from, size_t /*to*/, Bytes /*datagram*/) {
      if (from == kPrimary) {
        const uint64_t former_total = std::exchange(total, read_total());
        largest = std::max(largest, total - former_total);
      }
      return true;
    };
    fabric.run_for(1s);
    fabric.filter = nullptr;
    return largest;
  }

  // The primary finds all of `frames` at once.
  void queue_frames(std::span<const ByteVector> frames) {
    ByteVector records;
    for (const ByteVector& frame : frames) {
      records.resize(records.size() + kRecordHeaderSize);
      store_be32(&records[records.size() - kRecordHeaderSize], frame.size());
      append_bytes(records, frame);
    }
    fabric.is_paused[kPrimary] = true;
    fabric.inject_records(records);
    fabric.run_for(2ms);
    fabric.is_paused[kPrimary] = false;
  }

  TestFabric fabric;
};

TEST_F(TurnBudgetTest, ASlowBatchEndsTheTurn) {
  constexpr size_t kPacketCount = 2000;
  uint64_t call_count = 0;
  fabric.select_outcome = [&] {
    ++call_count;
    fabric.guarded_time += 5ms;
    return FunctionGuard::Outcome::kCompleted;
  };
  queue_frames(std::vector(kPacketCount, build_frame({.payload_size = 20})));
  // One batch, and the timers.
  EXPECT_LE(measure_largest_turn([&] { return call_count; }), 2);
  EXPECT_EQ(fabric.delivered.size(), kPacketCount);
}

TEST_F(TurnBudgetTest, DatagramsThatCompleteTogetherLeaveInSeveralTurns) {
  constexpr uint16_t kDatagramCount = 200;
  fabric.set_fragment_limit(64 << 20);
  fabric.run_for(100ms);
  std::vector<ByteVector> last_fragments;
  size_t fragment_count = 0;
  for (uint16_t identification = 0; identification < kDatagramCount; ++identification) {
    ByteVector whole = build_frame({.payload_size = 60'000});
    PacketView view;
    ASSERT_EQ(view.parse_frame(whole), ParseResult::kOk);
    store_be16(&whole[18], identification);
    std::vector<ByteVector> fragments;
    split_datagram(view, 1500, 0, fragments);
    fragment_count += fragments.size();
    last_fragments.push_back(fragments.back());
    queue_frames(std::span(fragments).first(fragments.size() - 1));
    fabric.run_for(1ms);
  }
  queue_frames(last_fragments);
  EXPECT_LT(measure_largest_turn([&] { return fabric.get_statistics(kPrimary).bytes_out(); }),
            6 << 20);
  EXPECT_EQ(fabric.delivered.size(), fragment_count);
}

}  // namespace
}  // namespace zinnia::turn_budget_test
