#include "bpf/module.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <set>

namespace zinnia::bpf {
namespace {

constexpr size_t kMaxSymbolLength = 128;
constexpr int kMaxVariableCount = 256;

// Names reach terminals and the labels of metrics.
bool is_valid_symbol(std::string_view name) {
  return name.size() <= kMaxSymbolLength && std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) ||
                  std::string_view("_.[]-+").find(character) != std::string_view::npos;
         });
}

// The fields are ascending and disjoint.
bool is_valid_layout(const Layout& layout) {
  uint64_t end = 0;
  for (const Layout::Field& field : layout.fields()) {
    const bool is_integer = field.size() <= 8 && std::has_single_bit(field.size());
    if (!is_valid_symbol(field.name()) || field.offset() < end || field.size() == 0 ||
        !Layout::Field::Format_IsValid(field.format()) ||
        (field.format() != Layout::Field::FORMAT_BYTES && !is_integer)) {
      return false;
    }
    end = uint64_t{field.offset()} + field.size();
  }
  return end <= layout.size() && layout.fields_size() <= kMaxFieldCount;
}

bool are_valid_lines(const proto::ProgramModule::Lines& lines) {
  return lines.file_indexes_size() == lines.instruction_indexes_size() &&
         lines.numbers_size() == lines.instruction_indexes_size() &&
         std::ranges::is_sorted(lines.instruction_indexes()) &&
         std::ranges::all_of(lines.files(), is_valid_symbol) &&
         std::ranges::all_of(lines.file_indexes(), [&](uint32_t index) {
           return std::cmp_less(index, lines.files_size());
         });
}

// Returns an empty string if `table` is valid.
std::string find_table_error(const TableDeclaration& table) {
  const uint32_t key_size = table.key().size();
  if (key_size == 0 || key_size > kMaxKeySize) {
    return fmt::format("its key has {} bytes; expected 1 to {}", key_size, kMaxKeySize);
  }
  if (const uint32_t size = table.value().size(); size == 0 || size > kMaxValueSize) {
    return fmt::format("its value has {} bytes; expected 1 to {}", size, kMaxValueSize);
  }
  if (is_array(table) && key_size != sizeof(uint32_t)) {
    return fmt::format("its key has {} bytes, but that of an array has 4", key_size);
  }
  if (table.kind() == TableDeclaration::KIND_LPM_TRIE && key_size <= sizeof(uint32_t)) {
    return "the key of an LPM trie needs data after its 4-byte prefix length";
  }
  if (table.max_entries() == 0) {
    return "max_entries is 0";
  }
  return TableDeclaration::Kind_IsValid(table.kind()) && is_valid_layout(table.key()) &&
                 is_valid_layout(table.value())
             ? ""
             : "its kind or layout is malformed";
}

absl::Status validate_declarations(const proto::ProgramModule& module) {
  if (module.tables_size() > kMaxTableCount) {
    return absl::InvalidArgumentError(fmt::format("the program uses {} maps; the maximum is {}",
                                                  module.tables_size(), kMaxTableCount));
  }
  if (module.constants().size() > kMaxConstantBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the program has {} bytes of constants; the maximum is {}",
                    module.constants().size(), kMaxConstantBytes));
  }
  if (module.variables_size() > kMaxVariableCount) {
    return absl::InvalidArgumentError(
        fmt::format("the program has {} `const volatile` variables; the maximum is {}",
                    module.variables_size(), kMaxVariableCount));
  }
  std::set<std::string_view> names;
  for (const TableDeclaration& table : module.tables()) {
    if (table.name().empty() || !is_valid_symbol(table.name()) ||
        !names.insert(table.name()).second) {
      return absl::InvalidArgumentError("the name of a map is malformed or repeated");
    }
    if (const std::string error = find_table_error(table); !error.empty()) {
      return absl::InvalidArgumentError(fmt::format("map {}: {}", table.name(), error));
    }
  }
  const bool are_variables_valid =
      std::ranges::all_of(module.variables(), [&](const proto::ProgramModule::Variable& variable) {
        return is_valid_symbol(variable.name()) && is_valid_layout(variable.layout()) &&
               uint64_t{variable.offset()} + variable.layout().size() <= module.constants().size();
      });
  return are_variables_valid && is_valid_symbol(module.name()) && are_valid_lines(module.lines()) &&
                 module.instructions().size() % sizeof(Instruction) == 0
             ? absl::OkStatus()
             : absl::InvalidArgumentError(
                   "the module's name, variables, lines or instructions are malformed");
}

}  // namespace

std::string encode_module(const proto::ProgramModule& module) {
  return absl::Base64Escape(module.SerializeAsString());
}

absl::StatusOr<proto::ProgramModule> decode_module(std::string_view text) {
  std::string bytes;
  proto::ProgramModule module;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes) || !module.ParseFromString(bytes)) {
    return absl::InvalidArgumentError("the text is not an output of `zinnia program build`");
  }
  return module;
}

absl::StatusOr<ValidCode> validate_module(const proto::ProgramModule& module) {
  if (absl::Status status = validate_declarations(module); !status.ok()) {
    return status;
  }
  std::vector<Instruction> instructions(module.instructions().size() / sizeof(Instruction));
  std::ranges::copy(module.instructions(), reinterpret_cast<char*>(instructions.data()));
  auto result = ValidCode::validate_instructions(std::move(instructions));
  if (const auto* error = std::get_if<CodeError>(&result)) {
    return absl::InvalidArgumentError(
        fmt::format("{}: {}", format_location(module, error->index), error->message));
  }
  return std::get<ValidCode>(std::move(result));
}

std::string format_location(const proto::ProgramModule& module, size_t index) {
  const proto::ProgramModule::Lines& lines = module.lines();
  const auto count = static_cast<int>(std::ranges::upper_bound(lines.instruction_indexes(), index) -
                                      lines.instruction_indexes().begin());
  return count == 0
             ? fmt::format("instruction {}", index)
             : fmt::format("{}:{}", lines.files(static_cast<int>(lines.file_indexes(count - 1))),
                           lines.numbers(count - 1));
}

}  // namespace zinnia::bpf
