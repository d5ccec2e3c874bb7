#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "bpf/valid_code.h"
#include "zinnia/program_module.pb.h"

namespace zinnia::bpf {

inline constexpr int kMaxTableCount = 32;
inline constexpr uint32_t kMaxKeySize = 64;
inline constexpr uint32_t kMaxValueSize = 256;
inline constexpr int kMaxFieldCount = 256;
inline constexpr size_t kMaxConstantBytes = 65536;
// A program refers to the table with index `i` as `kFirstTableHandle + i`. No region has that
// address, and a null pointer is no table.
inline constexpr uint32_t kFirstTableHandle = 0x1000;

using Layout = proto::ProgramModule::Layout;
using TableDeclaration = proto::ProgramModule::Table;

inline bool is_array(const TableDeclaration& table) {
  return table.kind() == TableDeclaration::KIND_ARRAY ||
         table.kind() == TableDeclaration::KIND_COUNTERS;
}

// Converts between a module and ProgramSpec.module. Decoding does not validate it.
std::string encode_module(const proto::ProgramModule& module);
absl::StatusOr<proto::ProgramModule> decode_module(std::string_view text);

// Checks every field of `module` in linear time, and returns its code.
absl::StatusOr<ValidCode> validate_module(const proto::ProgramModule& module);

// Returns the source line of the instruction at `index`, such as "limiter.c:41", or else its index.
// `module.lines()` is valid.
std::string format_location(const proto::ProgramModule& module, size_t index);

}  // namespace zinnia::bpf
