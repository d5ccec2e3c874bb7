#include "function/router/router_settings.h"
#include "program/program_fixture.h"

namespace zinnia::isolation_test {
namespace {

using testing::Contains;
using testing::Pair;
using testing::StartsWith;

TEST(ProgramIsolation, ATrapDropsItsPacketAndHasNoOtherEffect) {
  const std::map<std::string, std::vector<std::string>> programs = {
      {"trap memory at faulty.c:",
       {"read_after_packet", "write_before_packet", "read_after_value", "read_null",
        "read_in_callee", "read_above_stack", "write_constant", "write_context", "pass_short_key",
        "pass_short_value", "send_beyond_packet", "hash_beyond_packet", "load_into_context"}},
      {"trap map_argument at faulty.c:", {"pass_invalid_map"}},
      {"trap budget at faulty.c:", {"loop_forever", "resize_forever", "insert_forever"}},
      {"trap budget at commit", {"write_large_values"}}};
  for (const auto& [trap, names] : programs) {
    for (const std::string& name : names) {
      SCOPED_TRACE(name);
      ProgramVSwitch vswitch(make_program_config("faulty.c", name));
      // The frame lies between bytes of another tenant.
      ByteVector memory(3 * 64, 0xee);
      const MutableBytes frame = MutableBytes(memory).subspan(64, 64);
      std::ranges::fill(frame, 0x11);
      EXPECT_TRUE(vswitch.pipeline.process_frames(kInside, {&frame, 1}, 1s).empty());
      EXPECT_EQ(std::ranges::count(memory, 0xee), 2 * 64);
      EXPECT_FALSE(vswitch.store.has_changes());
      EXPECT_EQ(vswitch.drops.get_count(proto::DROP_REASON_PROGRAM_TRAP), 1);
      EXPECT_THAT(vswitch.read_counters(), Contains(Pair(StartsWith(trap), 1)));
    }
  }
}

TEST(ProgramIsolation, ATrapNamesItsSourceLine) {
  ProgramVSwitch vswitch(make_program_config("faulty.c", "read_in_callee"));
  vswitch.send_frames({build_command({}), build_command({})});
  EXPECT_THAT(vswitch.read_counters(), Contains(Pair("trap memory at faulty.c:16", 2)));
}

TEST(ProgramIsolation, APacketUsesAtMost32Entries) {
  ProgramVSwitch vswitch(
      make_program_config("faulty.c", "insert_forever", "", "program_instructions: 65536"));
  EXPECT_TRUE(vswitch.send_frames({build_command({})}).empty());
  EXPECT_THAT(vswitch.read_counters(), Contains(Pair(StartsWith("trap entry_limit"), 1)));
  EXPECT_EQ(vswitch.store.get_entry_count(), 0);
}

TEST(ProgramIsolation, NoByteOfAnEarlierProgramIsReadable) {
  const std::string limits = "program_instructions: 4096";
  ProgramVSwitch writer(make_program_config("faulty.c", "fill_memory", "", limits));
  ProgramVSwitch reader(make_program_config("faulty.c", "copy_memory", "", limits));
  const ByteVector frame(64, 0x11);
  ASSERT_EQ(writer.send_frames({frame}).at(0).second, ByteVector(128, 0xee));
  ByteVector expected(128);
  std::ranges::copy(frame, &expected[32]);
  EXPECT_EQ(reader.send_frames({frame}).at(0).second, expected);
  for (const char* name : {"read_former_value", "read_former_constant"}) {
    ProgramVSwitch stale_reader(make_program_config("faulty.c", name));
    writer.send_frames({frame});
    EXPECT_TRUE(stale_reader.send_frames({frame}).empty()) << name;
  }
}

TEST(ProgramIsolation, ABatchHasAFixedBudget) {
  for (const auto& [budget, batch_limit] :
       {std::pair(0, 32), {1, 256}, {256, 256}, {257, 128}, {3000, 21}, {65536, 1}}) {
    const ProgramVSwitch vswitch(make_program_config(
        "faulty.c", "loop_forever", "", "program_instructions: " + std::to_string(budget)));
    EXPECT_EQ(vswitch.pipeline.get_batch_limit(), batch_limit) << budget;
  }
}

TEST(ProgramIsolation, PacketsThatOtherFunctionsReturnShareOneBudget) {
  proto::VSwitchConfig config = make_program_config("commands.c", "amplify_packet");
  // A router on the outside, which answers each expired packet.
  *config.add_functions() = parse_message<proto::FunctionSpec>(
      "id: 2 router {ports {name: 'outside' addresses: '192.0.2.254/24'} "
      "ports {name: 'inside' addresses: '10.0.0.254/24'} icmp_errors_per_s: 1000000}");
  compile_routes(config);
  ProgramVSwitch vswitch(config);
  const ByteVector frame = build_frame({.source = "10.0.0.1", .destination = "10.0.0.2"});
  vswitch.send_frames(std::vector(32, frame), kOutside);
  EXPECT_GT(vswitch.drops.get_count(proto::DROP_REASON_PROGRAM_TRAP), 0);
  EXPECT_LE(vswitch.read_counters()["run instructions"], 2 * 65536);
}

}  // namespace
}  // namespace zinnia::isolation_test
