#pragma once

#include <gmock/gmock.h>

#include "bpf_linker/linker.h"
#include "bpf_linker/program_files.h"
#include "function/pipeline_fixture.h"
#include "function/program/program_config.h"
#include "jit/program_compiler.h"
#include "paths/paths.h"

namespace zinnia {

// The payload of a command.
using Words = std::array<int64_t, 5>;
inline constexpr size_t kPayloadOffset = 42;

// `file` is in tests/program/programs.
inline absl::StatusOr<proto::ProgramModule> link_test_program(const std::string& file,
                                                              const std::string& function = "") {
  static std::map<std::string, std::string> objects;
  if (!objects.contains(file)) {
    objects[file] =
        bpf::read_object_file(get_source_path("tests/program/programs/" + file)).value();
  }
  return bpf::link_object(view_string(objects[file]), function);
}

// The program has the function ID 1, and its maps the IDs from `first_table_id` on.
inline proto::VSwitchConfig make_program_config(const std::string& file,
                                                const std::string& function,
                                                const std::string& settings = "",
                                                const std::string& limits = "",
                                                uint64_t first_table_id = 100) {
  auto config = parse_message<proto::VSwitchConfig>(
      "ports {name: 'outside'} ports {name: 'inside'} limits {program_cpu: 1 " + limits +
      "} functions {id: 1 name: 'program' program {secret: [0x0706050403020100, "
      "0x0f0e0d0c0b0a0908] " +
      settings + "}}");
  const proto::ProgramModule module = link_test_program(file, function).value();
  proto::ProgramSpec& program = *config.mutable_functions(0)->mutable_program();
  program.set_module(bpf::encode_module(module));
  for (int index = 0; index < module.tables_size(); ++index) {
    program.add_table_ids(first_table_id + index);
  }
  return config;
}

inline ByteVector build_command(const Words& words, const std::string& source = "10.0.0.1") {
  ByteVector frame = build_frame({.source = source, .payload_size = sizeof(words)});
  store(&frame[kPayloadOffset], words);
  return frame;
}

inline Words read_words(Bytes frame) { return load<Words>(&frame[kPayloadOffset]); }

// A primary that runs machine code, and a follower that gets its changes.
struct ProgramVSwitch {
  using Output = std::pair<uint32_t, ByteVector>;

  explicit ProgramVSwitch(const proto::VSwitchConfig& config) { install_config(config); }
  ~ProgramVSwitch() { EXPECT_EQ(store.compute_digest(), follower_store.compute_digest()); }

  void install_config(const proto::VSwitchConfig& config) {
    const ConfigPointer compiled = compile_config(config).value();
    if (const LoadedProgram* program = find_loaded_program(*compiled)) {
      program->machine_code = compiler.compile_code(*program->code).value();
    }
    pipeline.install_config(compiled);
    follower.install_config(compiled);
  }

  std::vector<Output> send_frames(std::vector<ByteVector> frames, uint32_t port = kInside) {
    const std::vector<MutableBytes> views(frames.begin(), frames.end());
    std::vector<Output> outputs;
    for (const Pipeline::Output& output : pipeline.process_frames(port, views, time)) {
      outputs.emplace_back(output.port, ByteVector(output.frame.begin(), output.frame.end()));
    }
    ship_changes();
    return outputs;
  }
  // Expects one output.
  Words run_command(const Words& words, uint32_t port = kInside) {
    return read_words(send_frames({build_command(words)}, port).at(0).second);
  }

  void ship_changes() {
    changes.clear();
    store.write_changes(changes);
    EXPECT_TRUE(follower_store.apply_changes(changes));
  }

  std::map<std::string, uint64_t> read_counters() const {
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    pipeline.read_statistics(statistics);
    const auto program = std::ranges::find(statistics, "program", &proto::FunctionStatistics::name);
    return {program->counters().begin(), program->counters().end()};
  }

  bpf::ProgramCompiler compiler;
  HeapPageAllocator allocator;
  StateStore store{allocator};
  StateStore follower_store{allocator, 1};
  DropCounters drops;
  Pipeline pipeline{store, drops};
  Pipeline follower{follower_store, drops};
  BatchTime time{1s};
  // Of the latest call.
  ByteVector changes;
};

}  // namespace zinnia
