#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bpf/module.h"
#include "function/common/settings.h"
#include "function/program/constant_table.h"
#include "zinnia/program.pb.h"

namespace zinnia {

// A map of a program, with what ProgramSpec.tables says about it.
struct ProgramTableSettings {
  bpf::TableDeclaration declaration;
  uint32_t generation = 0;
  uint32_t value_capacity = 0;
  // Zero if the entries do not expire.
  Duration idle_timeout{};
  // That of the program for a writable hash map, whose stored keys then end with their bucket.
  proto::ProgramSpec::ShardKey shard_key = proto::ProgramSpec::SHARD_KEY_UNSPECIFIED;
  // Set if the map is part of the configuration, and not of the replicated state.
  std::optional<ConstantTable> constant_table;
};

// A valid ProgramSpec, decoded.
struct LoadedProgram {
  // Its `constants` have the values of the spec.
  proto::ProgramModule module;
  std::optional<bpf::ValidCode> code;
  // In the order of `module.tables()`.
  std::vector<ProgramTableSettings> tables;
  // Of the constant tables.
  ByteVector table_values;
  // Until the thread that owns this object sets it, the interpreter runs `code`.
  mutable std::shared_ptr<const bpf::MachineCode> machine_code;
};

// Takes linear time, and ignores the fields that the controller assigns.
std::optional<FunctionError> load_program(const proto::ProgramSpec& spec, LoadedProgram& program);

}  // namespace zinnia
