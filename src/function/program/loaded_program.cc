#include "function/program/loaded_program.h"

#include <fmt/format.h>

#include <set>

#include "base/suggestion.h"
#include "bpf/record_text.h"
#include "function/program/program_limits.h"

namespace zinnia {
namespace {

// An LRU map evicts no entry, because that would depend on the order of all earlier packets.
constexpr Duration kLruIdleTimeout = 300s;
// A short entry can stand for a long key and value.
constexpr size_t kMaxConstantTableBytes = size_t{4} * kMaxProgramBytes;

FunctionError make_program_error(const std::string& path, const absl::Status& status) {
  return {"program." + path, std::string(status.message())};
}

// Returns the index of the element of `items` that `name` selects, and adds it to `used_indexes`.
template <typename Item>
absl::StatusOr<int> select_symbol(const google::protobuf::RepeatedPtrField<Item>& items,
                                  const std::string& name, std::string_view kind,
                                  std::set<int>& used_indexes) {
  const auto index = static_cast<int>(std::ranges::find(items, name, &Item::name) - items.begin());
  if (index == items.size()) {
    std::vector<std::string> names;
    std::ranges::transform(items, std::back_inserter(names), &Item::name);
    return absl::InvalidArgumentError(
        fmt::format("the program uses no {} {:?}{}", kind, name,
                    names.empty() ? "" : "; " + suggest_name(name, names)));
  }
  if (!used_indexes.insert(index).second) {
    return absl::InvalidArgumentError(fmt::format("{:?} is listed twice", name));
  }
  return index;
}

std::optional<FunctionError> apply_constants(const proto::ProgramSpec& spec,
                                             proto::ProgramModule& module) {
  const MutableBytes constants(reinterpret_cast<uint8_t*>(module.mutable_constants()->data()),
                               module.constants().size());
  std::set<int> used_indexes;
  for (int index = 0; index < spec.constants_size(); ++index) {
    const absl::StatusOr<int> selected =
        select_symbol(module.variables(), spec.constants(index).name(), "`const volatile` variable",
                      used_indexes);
    if (!selected.ok()) {
      return make_program_error(fmt::format("constants[{}].name", index), selected.status());
    }
    const proto::ProgramModule::Variable& variable = module.variables(*selected);
    if (const absl::Status status =
            bpf::parse_record(variable.layout(), spec.constants(index).value(),
                              constants.subspan(variable.offset(), variable.layout().size()));
        !status.ok()) {
      return make_program_error(fmt::format("constants[{}].value", index), status);
    }
  }
  return std::nullopt;
}

// The paths of these two are relative to `spec`.
std::optional<FunctionError> add_constant_entries(const proto::ProgramTableSpec& spec,
                                                  ProgramTableSettings& table, ByteVector& values) {
  const bpf::TableDeclaration& declaration = table.declaration;
  if (declaration.kind() == bpf::TableDeclaration::KIND_MAP_OF_MAPS) {
    return FunctionError{"entries", "a map of maps stays empty"};
  }
  if (std::cmp_greater(spec.entries_size(), declaration.max_entries())) {
    return FunctionError{"entries", fmt::format("{} entries exceed the map's max_entries of {}",
                                                spec.entries_size(), declaration.max_entries())};
  }
  if (values.size() +
          size_t{declaration.key().size() + declaration.value().size()} * spec.entries_size() >
      kMaxConstantTableBytes) {
    return FunctionError{"entries", fmt::format("the entries of the program exceed {} bytes",
                                                kMaxConstantTableBytes)};
  }
  table.constant_table.emplace(declaration, values);
  for (int index = 0; index < spec.entries_size(); ++index) {
    ByteVector key(declaration.key().size());
    ByteVector value(declaration.value().size());
    const absl::Status value_status =
        bpf::parse_record(declaration.value(), spec.entries(index).value(), value);
    absl::Status status = bpf::parse_record(declaration.key(), spec.entries(index).key(), key);
    status.Update(value_status);
    if (status.ok()) {
      status = table.constant_table->add_entry(key, value, values);
    }
    if (!status.ok()) {
      return FunctionError{
          fmt::format("entries[{}].{}", index, status == value_status ? "value" : "key"),
          std::string(status.message())};
    }
  }
  return std::nullopt;
}

std::optional<FunctionError> apply_table_spec(const proto::ProgramTableSpec& spec,
                                              ProgramTableSettings& table, ByteVector& values) {
  table.generation = spec.generation();
  if (!spec.entries().empty()) {
    if (std::optional<FunctionError> error = add_constant_entries(spec, table, values)) {
      return error;
    }
  }
  if (spec.has_idle_timeout_s()) {
    if (table.constant_table || bpf::is_array(table.declaration)) {
      return FunctionError{"idle_timeout_s", "only a hash map without `entries` has a timeout"};
    }
    if (!(spec.idle_timeout_s() > 0 && spec.idle_timeout_s() <= kMaxTimeoutSeconds)) {
      return FunctionError{
          "idle_timeout_s",
          fmt::format("idle_timeout_s is {}, but must be above 0 and at most {} seconds",
                      spec.idle_timeout_s(), kMaxTimeoutSeconds)};
    }
    table.idle_timeout = convert_timeout(spec.idle_timeout_s());
  }
  if (spec.has_value_capacity()) {
    if (spec.value_capacity() < table.value_capacity ||
        spec.value_capacity() > bpf::kMaxValueSize) {
      return FunctionError{
          "value_capacity",
          fmt::format("value_capacity is {}, but must be from the value's size of {} to {} bytes",
                      spec.value_capacity(), table.value_capacity, bpf::kMaxValueSize)};
    }
    table.value_capacity = spec.value_capacity();
  }
  return std::nullopt;
}

std::optional<FunctionError> load_tables(const proto::ProgramSpec& spec, LoadedProgram& program) {
  for (const bpf::TableDeclaration& declaration : program.module.tables()) {
    ProgramTableSettings& table = program.tables.emplace_back();
    table.declaration = declaration;
    table.value_capacity = declaration.value().size();
    if (declaration.kind() == bpf::TableDeclaration::KIND_LPM_TRIE ||
        declaration.kind() == bpf::TableDeclaration::KIND_MAP_OF_MAPS) {
      table.constant_table.emplace(declaration, program.table_values);
    } else if (!bpf::is_array(declaration)) {
      table.shard_key = spec.shard_key();
    }
    if (declaration.kind() == bpf::TableDeclaration::KIND_LRU_HASH) {
      table.idle_timeout = kLruIdleTimeout;
    }
  }
  std::set<int> used_indexes;
  for (int index = 0; index < spec.tables_size(); ++index) {
    const absl::StatusOr<int> selected =
        select_symbol(program.module.tables(), spec.tables(index).name(), "map", used_indexes);
    if (!selected.ok()) {
      return make_program_error(fmt::format("tables[{}].name", index), selected.status());
    }
    if (const std::optional<FunctionError> error =
            apply_table_spec(spec.tables(index), program.tables[*selected], program.table_values)) {
      return FunctionError{fmt::format("program.tables[{}].{}", index, error->path),
                           error->message};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<FunctionError> load_program(const proto::ProgramSpec& spec, LoadedProgram& program) {
  if (!spec.file().empty()) {
    return FunctionError{"program.file",
                         "only `zinnia` reads files; give the API the `module` that `zinnia "
                         "program build` prints"};
  }
  if (spec.module().empty() || !spec.function().empty()) {
    return FunctionError{"program", "expected `file`, or else `module` without `function`"};
  }
  if (!proto::ProgramSpec::ShardKey_IsValid(spec.shard_key())) {
    return FunctionError{"program.shard_key", "the value is unknown"};
  }
  absl::StatusOr<proto::ProgramModule> module = bpf::decode_module(spec.module());
  absl::StatusOr<bpf::ValidCode> code =
      module.ok() ? bpf::validate_module(*module) : module.status();
  if (!code.ok()) {
    return make_program_error("module", code.status());
  }
  program = {.module = *std::move(module), .code = *std::move(code)};
  const std::optional<FunctionError> error = apply_constants(spec, program.module);
  return error ? error : load_tables(spec, program);
}

}  // namespace zinnia
