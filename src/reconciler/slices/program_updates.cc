#include "reconciler/slices/program_updates.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include "function/program/loaded_program.h"
#include "reconciler/slices/function_matching.h"

namespace zinnia::reconciler {
namespace {

using ProgramTables = std::vector<ProgramTableSettings>;

// Returns none for an empty `spec`. The outline spares the event loop the code and the entries.
ProgramTables load_program_tables(const proto::ProgramSpec& spec) {
  LoadedProgram program;
  load_program(make_program_outline(spec), program);
  return std::move(program.tables);
}

// Returns the element of `tables` that has the name and generation of `table`, or null.
const ProgramTableSettings* find_same_table(const ProgramTables& tables,
                                            const ProgramTableSettings& table) {
  const auto found = std::ranges::find_if(tables, [&](const ProgramTableSettings& other) {
    return other.declaration.name() == table.declaration.name() &&
           other.generation == table.generation;
  });
  return found == tables.end() ? nullptr : &*found;
}

// True if `layout` is `former` with any fields behind its end, which are zero in stored entries.
bool is_layout_extension(const bpf::Layout& former, bpf::Layout layout) {
  auto& fields = *layout.mutable_fields();
  while (!fields.empty() && fields.rbegin()->offset() >= former.size()) {
    fields.RemoveLast();
  }
  layout.set_size(std::min(layout.size(), former.size()));
  return google::protobuf::util::MessageDifferencer::Equals(former, layout);
}

// Returns why `table` cannot have the entries of `former`, or an empty string.
std::string_view find_incompatibility(const ProgramTableSettings& former,
                                      const ProgramTableSettings& table) {
  const bpf::TableDeclaration& before = former.declaration;
  const bpf::TableDeclaration& after = table.declaration;
  if (former.constant_table.has_value() != table.constant_table.has_value()) {
    return "gains or loses `entries`";
  }
  if (bpf::is_array(before) != bpf::is_array(after) ||
      (bpf::is_array(before) && before.kind() != after.kind())) {
    return "changes its type";
  }
  if (before.key().size() != after.key().size() ||
      !is_layout_extension(before.key(), after.key())) {
    return "changes its key";
  }
  if (former.value_capacity != table.value_capacity) {
    return "changes the size of its value, or its `value_capacity`";
  }
  if (!is_layout_extension(before.value(), after.value())) {
    return "changes its value other than by appended fields";
  }
  if (bpf::is_array(before) && after.max_entries() < before.max_entries()) {
    return "is an array that shrinks";
  }
  if ((former.idle_timeout == Duration{}) != (table.idle_timeout == Duration{})) {
    return "gains or loses its idle timeout";
  }
  return former.shard_key != table.shard_key ? "gets another `shard_key`" : "";
}

absl::Status check_kept_tables(const ProgramTables& former_tables, const ProgramTables& tables,
                               const std::string& path) {
  for (const ProgramTableSettings& table : tables) {
    const ProgramTableSettings* same = find_same_table(former_tables, table);
    if (same == nullptr || same->constant_table) {
      continue;
    }
    if (const std::string_view cause = find_incompatibility(*same, table); !cause.empty()) {
      return absl::FailedPreconditionError(fmt::format(
          "{0}: map {1} {2}, so it cannot keep its entries; to discard them, set `tables: [{{name: "
          "{1}, generation: {3}}}]`",
          path, table.declaration.name(), cause, table.generation + 1));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<std::string>> check_program_updates(const Step& step,
                                                               const proto::SliceSpec& spec,
                                                               const proto::SliceRecord& previous) {
  std::vector<std::string> discarded_names;
  const proto::SliceLimits& limits = spec.limits();
  // Each program needs the first of these.
  if (limits.program_cpu() == 0 && limits.program_instructions() == 0 &&
      limits.program_bytes() == 0) {
    return discarded_names;
  }
  absl::Status status = step.state.check_feature_level(5, "a limit for programs");
  for (const proto::SliceRecord::VSwitch& entry : previous.vswitches()) {
    const auto vswitch =
        std::ranges::find(spec.vswitches(), entry.config().name(), &proto::VSwitchSpec::name);
    if (vswitch == spec.vswitches().end()) {
      continue;
    }
    for (const auto& [index, former] :
         match_functions(entry.config().functions(), vswitch->functions())) {
      const ProgramTables former_tables = load_program_tables(former->program());
      const ProgramTables tables = load_program_tables(vswitch->functions(index).program());
      status.Update(check_kept_tables(former_tables, tables,
                                      fmt::format("vswitches[{}].functions[{}].program",
                                                  vswitch - spec.vswitches().begin(), index)));
      for (const ProgramTableSettings& table : former_tables) {
        if (!table.constant_table && find_same_table(tables, table) == nullptr) {
          discarded_names.push_back(
              fmt::format("{}/{}/{}", vswitch->name(), former->name(), table.declaration.name()));
        }
      }
    }
  }
  if (!status.ok()) {
    return status;
  }
  return discarded_names;
}

void assign_program_ids(const StoreCache& store, const ReconcilerOptions& options,
                        const proto::ProgramSpec& former, proto::ProgramSpec& program,
                        proto::SliceRecord::VSwitch& entry) {
  const ProgramTables former_tables = load_program_tables(former);
  for (const ProgramTableSettings& table : load_program_tables(program)) {
    const ProgramTableSettings* same = find_same_table(former_tables, table);
    if (same != nullptr && find_incompatibility(*same, table).empty()) {
      program.add_table_ids(former.table_ids(static_cast<int>(same - former_tables.data())));
    } else {
      entry.set_last_function_id(store.get_successor(entry.last_function_id()));
      program.add_table_ids(entry.last_function_id());
    }
  }
  *program.mutable_secret() = former.secret();
  while (program.secret_size() < 2) {
    program.add_secret(
        load<uint64_t>(view_string(options.generate_random_bytes(sizeof(uint64_t))).data()));
  }
}

proto::ProgramSpec make_program_outline(const proto::ProgramSpec& program) {
  proto::ProgramModule module;
  *module.mutable_tables() =
      bpf::decode_module(program.module()).value_or(proto::ProgramModule()).tables();
  const bpf::Instruction exit_instruction{.opcode = bpf::kExitOpcode};
  module.set_instructions(&exit_instruction, sizeof(exit_instruction));
  proto::ProgramSpec outline;
  outline.set_module(bpf::encode_module(module));
  outline.set_shard_key(program.shard_key());
  *outline.mutable_table_ids() = program.table_ids();
  *outline.mutable_secret() = program.secret();
  for (const proto::ProgramTableSpec& table : program.tables()) {
    proto::ProgramTableSpec& stub = *outline.add_tables();
    stub.set_name(table.name());
    stub.set_generation(table.generation());
    if (table.has_idle_timeout_s()) {
      stub.set_idle_timeout_s(table.idle_timeout_s());
    }
    if (table.has_value_capacity()) {
      stub.set_value_capacity(table.value_capacity());
    }
    if (!table.entries().empty()) {
      *stub.add_entries() = table.entries(0);
    }
  }
  return outline;
}

}  // namespace zinnia::reconciler
