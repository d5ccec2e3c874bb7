#include <gtest/gtest.h>

#include "bpf/module.h"
#include "node/test_fabric.h"

namespace zinnia::program_test {
namespace {

constexpr size_t kPrimary = 1;
constexpr Duration kBatchDuration = 100us;

// Sends `nodes` an update that adds a program, which has a tenth of the thread and batches of one
// packet.
void add_program(TestFabric& fabric, const std::vector<size_t>& nodes, int32_t added_bytes = 0) {
  const std::array<bpf::Instruction, 4> instructions = {
      {{bpf::kMov | bpf::kAlu64, 2, 0, 0, added_bytes},
       {bpf::kCallOpcode, 0, 0, 0, static_cast<int32_t>(bpf::HelperId::kAdjustTail)},
       {bpf::kMov | bpf::kAlu64, 0, 0, 0, 2},
       {bpf::kExitOpcode}}};
  proto::ProgramModule module;
  module.set_instructions(instructions.data(), sizeof(instructions));
  proto::ControllerMessage message;
  fabric.placement.set_version(fabric.placement.version() + 1);
  *message.add_vswitches()->mutable_placement() = fabric.placement;
  *message.mutable_vswitches(0)->mutable_keys() = TestFabric::create_keys();
  proto::VSwitchConfig& config = *message.mutable_vswitches(0)->mutable_config();
  config = fabric.get_config(kPrimary)->spec;
  config.set_version(config.version() + 1);
  config.mutable_limits()->set_program_cpu(0.1);
  config.mutable_limits()->set_program_instructions(65536);
  proto::FunctionSpec& function = *config.add_functions();
  function.set_id(100);
  function.mutable_program()->set_module(bpf::encode_module(module));
  function.mutable_program()->mutable_secret()->Resize(2, 0);
  for (const size_t node : nodes) {
    fabric.inject_control_message(node, message);
  }
  EXPECT_TRUE(
      fabric.run_until([&] { return fabric.get_config(2)->spec.version() == config.version(); }));
}

// The program has more input than the whole thread takes.
class ProgramBudgetTest : public testing::Test {
 protected:
  ProgramBudgetTest() {
    fabric.run_for(100ms);
    add_program(fabric, {1, 2, 3});
    fabric.select_outcome = [this] {
      fabric.guarded_time += kBatchDuration;
      return FunctionGuard::Outcome::kCompleted;
    };
  }

  // Returns the share of the time that the functions have used.
  double measure_share(bool has_other_slice) {
    constexpr int kStepCount = 100;
    Duration former_time{};
    for (int step = -kStepCount / 4; step < kStepCount; ++step) {
      former_time = step == 0 ? fabric.guarded_time : former_time;
      if (Time window = Time::min(); has_other_slice) {
        const_cast<ActivityMeter&>(fabric.get_activity(kPrimary)).add_slice(window);
      }
      fabric.run_for(1ms);
    }
    return (fabric.guarded_time - former_time) / (kStepCount * 1.0ms);
  }

  TestFabric fabric;
};

TEST_F(ProgramBudgetTest, AProgramKeepsItsShareOnlyWhileAnotherSliceIsActive) {
  EXPECT_GT(measure_share(false), 0.9);
  EXPECT_NEAR(measure_share(true), 0.1, 0.005);
  EXPECT_GT(measure_share(false), 0.9);
  // The input has waited without a loss or an election.
  fabric.packets_per_interval = 0;
  fabric.run_for(100ms);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
  EXPECT_EQ(fabric.get_status(kPrimary).role(), proto::ReplicaStatus::ROLE_PRIMARY);
}

TEST_F(ProgramBudgetTest, ATurnEndsAfterItsBurst) {
  fabric.packets_per_interval = 10;
  Duration former_time = fabric.guarded_time;
  Duration longest_turn{};
  fabric.filter = [&](size_t from, size_t /*to*/, Bytes /*datagram*/) {
    if (from == kPrimary) {
      longest_turn = std::max(
          longest_turn, fabric.guarded_time - std::exchange(former_time, fabric.guarded_time));
    }
    return true;
  };
  fabric.run_for(10ms);
  // Two batches, and the timers.
  EXPECT_LE(longest_turn, 3 * kBatchDuration);
}

// ISO-1852
TEST(ProgramRateTest, AProgramAddsAtMostTheBitRateOfItsSlice) {
  constexpr int32_t kAddedBytes = 8000;
  constexpr uint64_t kBytesPerS = 1'000'000;
  TestFabric fabric;
  fabric.packet_interval = 2ms;
  fabric.set_contracted_rate(8 * kBytesPerS);
  fabric.run_for(100ms);
  add_program(fabric, {1, 2, 3}, kAddedBytes);
  fabric.run_for(1s);
  const uint64_t former_count = fabric.get_statistics(kPrimary).packets_out();
  fabric.run_for(4s);
  EXPECT_NEAR(fabric.get_statistics(kPrimary).packets_out() - former_count,
              4.0 * kBytesPerS / kAddedBytes, 100);
}

TEST(ProgramFailoverTest, ASuccessorRunsAProgramThatItHasOnlyFromTheLog) {
  TestFabric fabric;
  fabric.run_for(100ms);
  add_program(fabric, {kPrimary});
  fabric.is_paused[kPrimary] = true;
  ASSERT_TRUE(fabric.wait_for_primary({2, 3}));
  fabric.run_for(100ms);
  fabric.packets_per_interval = 0;
  fabric.run_for(100ms);
  EXPECT_EQ(fabric.delivered.size(), fabric.sent_count);
  uint64_t interpreted_count = 0;
  for (const size_t node : {2, 3}) {
    interpreted_count += fabric.get_statistics(node).functions(1).counters().at("run interpreted");
  }
  EXPECT_GE(interpreted_count, 100ms / fabric.packet_interval);
}

}  // namespace
}  // namespace zinnia::program_test
