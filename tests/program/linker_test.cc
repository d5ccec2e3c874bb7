#include "bpf/record_text.h"
#include "program/program_fixture.h"
#include "spec/program_validation.h"

namespace zinnia::linker_test {
namespace {

using namespace bpf;
using testing::HasSubstr;

TEST(ProgramLinker, RefusalsNameTheCauseAndItsLine) {
  for (const auto& [function, message] : std::map<std::string, std::string>{
           {"count_in_global", "unsupported.c:16: \"packet_count\" is a writable global variable"},
           {"read_route", "unsupported.c:17: helper bpf_fib_lookup is unsupported"},
           {"use_device_map", "unsupported.c:18: map devices has the unsupported type devmap"},
           {"use_large_key", "map large_keys: its key has 65 bytes; expected 1 to 64"},
           {"call_recursively", "unsupported.c:13: the call of \"count_down\" is recursive"},
           {"call_undefined", "unsupported.c:21: function \"undefined_function\" is not defined"},
           {"classify_packet", "select one of the XDP functions \"count_in_global\", "},
           {"", "select one of the XDP functions"}}) {
    EXPECT_THAT(link_test_program("unsupported.c", function).status().ToString(),
                HasSubstr(message));
  }
  EXPECT_THAT(link_object(view_string("text"), "").status().ToString(),
              HasSubstr("not an object file"));
  EXPECT_THAT(build_module("/missing.c", "").status().ToString(),
              HasSubstr("cannot read /missing.c: No such file"));
}

TEST(ProgramValidator, RefusesWhatTheMachineCodeDoesNotCheck) {
  constexpr Instruction kReturn{kExitOpcode};
  constexpr Instruction kCallNext{kCallOpcode, 0, kLocalCallSource, 0, 1};
  constexpr uint8_t kStore64 = kStx | kModeMemory | 0x18;
  std::vector<Instruction> nested_calls;
  for (int depth = 0; depth < kMaxFrameCount; ++depth) {
    nested_calls.insert(nested_calls.end(), {kCallNext, kReturn});
  }
  nested_calls.push_back(kReturn);
  for (const auto& [instructions, message] :
       std::vector<std::pair<std::vector<Instruction>, std::string>>{
           {{}, "0 instructions"},
           {std::vector(kMaxInstructionCount + 1, kReturn), "16385 instructions"},
           {{{kMov | kAlu64}}, "neither an exit nor a jump"},
           {{{kMov | kAlu64, kFrameRegister}, kReturn}, "opcode 0xb7"},
           {{{kMov | kAlu64, 11}, kReturn}, "opcode 0xb7"},
           {{{kStore64, kFrameRegister, 0, -7}, kReturn}, "offset -7 is outside"},
           {{{kStore64, kFrameRegister, 0, -513}, kReturn}, "offset -513 is outside"},
           {{{kJumpOpcode, 0, 0, 1}, kReturn}, "jump's target"},
           {{{kJumpOpcode, 0, 0, -2}, kReturn}, "jump's target"},
           {{{kJumpOpcode, 0, 0, 1}, {kLoadImmediate64}, {}, kReturn}, "jump's target"},
           {{kCallNext, {kJumpOpcode}, kReturn}, "jump's target"},
           {{kCallNext, {kMov | kAlu64}, kReturn}, "neither an exit nor a jump"},
           {{kCallNext, {kLoadImmediate64}, {}, kReturn}, "target is not an instruction"},
           {{{kCallOpcode, 0, kLocalCallSource, 0, -1}, kReturn}, "recursive"},
           {nested_calls, "more than 8 frames"},
           {{{kCallOpcode, 0, 0, 0, 12}, kReturn}, "helper 12"},
           {{kReturn, {kLoadImmediate64}}, "second half"}}) {
    const auto result = ValidCode::validate_instructions(instructions);
    ASSERT_TRUE(std::holds_alternative<CodeError>(result)) << message;
    EXPECT_THAT(std::get<CodeError>(result).message, HasSubstr(message));
  }
  nested_calls.erase(nested_calls.begin(), nested_calls.begin() + 2);
  EXPECT_EQ(std::get<ValidCode>(ValidCode::validate_instructions(nested_calls)).get_frame_count(),
            kMaxFrameCount);
}

TEST(ProgramRecords, TextUsesTheFieldsOfTheSource) {
  const proto::ProgramModule module = link_test_program("commands.c", "read_environment").value();
  const Layout layout =
      std::ranges::find(module.variables(), "settings", &proto::ProgramModule::Variable::name)
          ->layout();
  const std::string text = "delta=-32768 port=80 mac=02:00:00:00:00:ff weights[0]=0 weights[1]=7";
  ByteVector record(layout.size());
  ASSERT_EQ(parse_record(layout, text, record), absl::OkStatus());
  EXPECT_EQ(record, (ByteVector{0, 0x80, 0, 80, 2, 0, 0, 0, 0, 0xff, 0, 0, 7, 0}));
  EXPECT_EQ(format_record(layout, record), text);
  for (const char* invalid :
       {"delta=32768", "port=65536", "port=-1", "port=10.0.0.1", "mac=02:00", "port", "prot=1"}) {
    EXPECT_FALSE(parse_record(layout, invalid, record).ok()) << invalid;
  }
}

TEST(ProgramSettings, ErrorsNameTheirField) {
  for (const auto& [settings, message] : std::map<std::string, std::string>{
           {"constants {name: 'limit'}", "constants[0].name: the program uses no `const volatile`"},
           {"tables {name: 'hush'}", "tables[0].name: the program uses no map \"hush\""},
           {"tables {name: 'hash'} tables {name: 'hash'}", "tables[1].name: \"hash\" is listed"},
           {"tables {name: 'hash' idle_timeout_s: 0}", "tables[0].idle_timeout_s: "},
           {"tables {name: 'array' idle_timeout_s: 1}", "tables[0].idle_timeout_s: only a hash"},
           {"tables {name: 'hash' value_capacity: 7}", "tables[0].value_capacity: "},
           {"tables {name: 'hash' value_capacity: 257}", "tables[0].value_capacity: "},
           {"tables {name: 'hash' entries {key: '1' value: 'x'}}",
            "entries[0].value: \"x\" is not"},
           {"tables {name: 'array' entries {key: '1000' value: '1'}}",
            "entries[0].key: index 1000"},
           {"tables {name: 'hash' entries: [{key: '1' value: '1'}, {key: '0x1' value: '2'}]}",
            "entries[1].key: an earlier entry"},
           {"tables {name: 'routes' entries {key: 'length=33' value: '1'}}", "prefix length 33"},
           {"tables {name: 'routes' entries {key: 'length=8 address=10.1.0.0' value: '1'}}",
            "bits set after its prefix length"},
           {"file: 'commands.c'", "program.file: only `zinnia` reads files"},
           {"table_ids: 1", "an own ID for each map"}}) {
    EXPECT_THAT(compile_config(make_program_config("commands.c", "access_map", settings))
                    .status()
                    .ToString(),
                HasSubstr(message));
  }
}

// Their region could not hold much more.
TEST(ProgramSettings, TheDecodedEntriesAreBounded) {
  proto::VSwitchConfig config =
      make_program_config("faulty.c", "write_large_values", "tables {name: 'large_values'}");
  proto::ProgramTableSpec& table =
      *config.mutable_functions(0)->mutable_program()->mutable_tables(0);
  int key_count = 0;
  const auto add_entry = [&] { table.add_entries()->set_key(std::to_string(key_count++)); };
  while (table.entries_size() < (4 << 20) / (8 + 256)) {
    add_entry();
  }
  EXPECT_EQ(ProgramVSwitch(config).send_frames({build_command({})}).size(), 1);
  add_entry();
  EXPECT_THAT(compile_config(config).status().ToString(), HasSubstr("exceed 4194304 bytes"));
}

TEST(ProgramSettings, ASliceKeepsItsLimitsAndSetsNoIds) {
  const auto validate_text = [](const std::string& limits, const std::string& functions) {
    return validate_program_limits(parse_message<proto::SliceSpec>(
                                       "limits {" + limits + "} vswitches {" + functions + "}"))
        .ToString();
  };
  const std::string program = "functions {program {module: '0123456789'}} ";
  for (const auto& [limits, functions, message] :
       std::vector<std::tuple<std::string, std::string, std::string>>{
           {"program_cpu: 1 program_bytes: 12", program, "OK"},
           {"", program, "needs limits.program_cpu"},
           {"program_cpu: nan", "", "limits.program_cpu: nan"},
           {"program_cpu: 1.1", "", "limits.program_cpu: 1.1"},
           {"program_instructions: 65537", "", "limits.program_instructions"},
           {"program_bytes: 1048577", "", "limits.program_bytes"},
           {"program_cpu: 1 program_bytes: 11", program, "programs have 12 bytes"},
           {"program_cpu: 1", program + program, "functions[1].program: a vswitch has at most one"},
           {"program_cpu: 1", "functions {program {table_ids: 1}}", "the controller assigns"},
           {"program_cpu: 1", "functions {program {secret: 1}}", "the controller assigns"}}) {
    EXPECT_THAT(validate_text(limits, functions), HasSubstr(message));
  }
}

}  // namespace
}  // namespace zinnia::linker_test
