// Object files through the linker, and modules through a pipeline.
#include "base/protocol.h"
#include "bpf/record_text.h"
#include "bpf_linker/linker.h"
#include "bpf_linker/program_files.h"
#include "function/pipeline.h"
#include "function/program/program_config.h"
#include "fuzz/pipelines.h"
#include "jit/program_compiler.h"
#include "packet/packet_view.h"
#include "paths/paths.h"

namespace zinnia::fuzz {
namespace {

std::vector<ByteVector> make_object_seeds() {
  std::vector<ByteVector> seeds;
  for (const char* path : {"examples/programs/dns_rate_limit.c", "examples/programs/gtp_u.c",
                           "examples/programs/syn_proxy.c", "tests/fuzz/random_helper_calls.c"}) {
    const absl::StatusOr<std::string> object = bpf::read_object_file(get_source_path(path));
    check_invariant(object.ok(), path);
    seeds.emplace_back(object->begin(), object->end());
  }
  return seeds;
}

void check_record_text(const bpf::Layout& layout) {
  const ByteVector record(layout.size(), 0x81);
  ByteVector parsed(layout.size());
  // Anonymous members can give two fields the same name.
  bpf::parse_record(layout, bpf::format_record(layout, record), parsed).IgnoreError();
}

void link_input(Bytes input) {
  if (const absl::StatusOr<proto::ProgramModule> module = bpf::link_object(input, "");
      module.ok()) {
    check_invariant(bpf::validate_module(*module).ok(), "a linked module is valid");
    for (const bpf::TableDeclaration& table : module->tables()) {
      check_record_text(table.key());
      check_record_text(table.value());
    }
  }
}

// Returns null if the module is invalid.
ConfigPointer compile_module(const proto::ProgramModule& module) {
  auto config = parse_text<proto::VSwitchConfig>(R"(
      ports { name: "inside" } ports { name: "outside" }
      limits { program_cpu: 1 program_instructions: 8192 flows: 40 }
      functions { id: 1 program { secret: [1, 2] } } functions { id: 2 meter {} })");
  proto::ProgramSpec& program = *config.mutable_functions(0)->mutable_program();
  program.set_module(bpf::encode_module(module));
  for (int index = 0; index < module.tables_size(); ++index) {
    program.add_table_ids(3 + index);
  }
  return compile_config(config).value_or(nullptr);
}

// Returns every output, and then the digest of the tables.
ByteVector run_conversations(const ConfigPointer& config) {
  HeapPageAllocator allocator;
  StateStore store(allocator);
  StateStore follower_store(allocator, 1);
  DropCounters drops;
  Pipeline pipeline(store, drops);
  Pipeline follower(follower_store, drops);
  pipeline.install_config(config);
  follower.install_config(config);
  ByteVector transcript;
  Time clock{};
  for (const ByteVector& conversation : get_conversations()) {
    for (Step& step : parse_steps(conversation)) {
      const MutableBytes frame = step.bytes;
      for (const Pipeline::Output& output :
           pipeline.process_frames(step.control % 2, {&frame, 1}, clock += 10s)) {
        ByteVector copy(output.frame.begin(), output.frame.end());
        check_invariant(PacketView().parse_frame(copy) != ParseResult::kMalformed &&
                            copy.size() >= kMinPacketSize && copy.size() <= kMaxPacketSize,
                        "an output is well-formed and fits a link");
        append_bytes(transcript, copy);
      }
      ByteVector changes;
      store.write_changes(changes);
      check_invariant(follower_store.apply_changes(changes), "a follower accepts the changes");
    }
  }
  check_invariant(store.compute_digest() == follower_store.compute_digest(),
                  "a follower equals its primary");
  google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
  pipeline.read_statistics(statistics);
  append_object(transcript, store.compute_digest());
  return transcript;
}

void run_module(Bytes input) {
  static bpf::ProgramCompiler compiler;
  proto::ProgramModule module;
  const ConfigPointer config = module.ParseFromArray(input.data(), static_cast<int>(input.size()))
                                   ? compile_module(module)
                                   : nullptr;
  if (config != nullptr) {
    // The second run also finds what the first has left in the thread's memory.
    const ByteVector expected = run_conversations(config);
    const LoadedProgram& program = *find_loaded_program(*config);
    program.machine_code = compiler.compile_code(*program.code).value();
    check_invariant(run_conversations(config) == expected,
                    "the machine code has the interpreter's effects");
  }
  compiler.free_unused_code();
}

std::vector<ByteVector> make_module_seeds() {
  std::vector<ByteVector> seeds;
  for (const ByteVector& object : make_object_seeds()) {
    append_bytes(seeds.emplace_back(),
                 view_string(bpf::link_object(object, "").value().SerializeAsString()));
  }
  return seeds;
}

}  // namespace

const FuzzTarget kBpfObjectsTarget = {"bpf_objects", link_input, make_object_seeds, 2000};
const FuzzTarget kBpfModulesTarget = {"bpf_modules", run_module, make_module_seeds, 400};

}  // namespace zinnia::fuzz
