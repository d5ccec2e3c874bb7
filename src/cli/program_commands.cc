// `program build` and `program entries`.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <fstream>

#include "base/suggestion.h"
#include "bpf/record_text.h"
#include "bpf_linker/linker.h"
#include "bpf_linker/program_files.h"
#include "cli/commands.h"
#include "cli/program_entries.h"
#include "function/program/loaded_program.h"
#include "function/program/program_limits.h"

namespace zinnia::cli {
namespace {

constexpr uint64_t kEntriesPerPage = 1000;
constexpr uint64_t kMaxListedEntryCount = 1'000'000;

struct BuildOptions {
  std::string path;
  std::string function;
  std::string object_path;
};

struct EntriesOptions {
  std::string slice;
  std::string vswitch;
  std::string table;
  uint64_t limit = 100;
  uint64_t cursor = 0;
};

std::string describe_layout(const bpf::Layout& layout) {
  std::string text = fmt::format("{}B", layout.size());
  for (const bpf::Layout::Field& field : layout.fields()) {
    text += field.name().empty() ? "" : " " + field.name();
  }
  return text;
}

void print_module(const proto::ProgramModule& module, const proto::ProgramBuildOutput& output,
                  Console& console) {
  console.print_line(fmt::format("{}: {} instructions, {} bytes of limits.program_bytes",
                                 output.function(), output.instruction_count(),
                                 output.module().size()));
  std::vector<Row> tables{{"NAME", "TYPE", "MAX_ENTRIES", "KEY", "VALUE"}};
  for (const bpf::TableDeclaration& table : module.tables()) {
    const std::string kind = bpf::TableDeclaration::Kind_Name(table.kind());
    tables.push_back({table.name(), absl::AsciiStrToLower(kind.substr(kind.find('_') + 1)),
                      std::to_string(table.max_entries()), describe_layout(table.key()),
                      describe_layout(table.value())});
  }
  console.print_section("Maps", tables);
  std::vector<Row> constants{{"NAME", "DEFAULT"}};
  for (const proto::ProgramModule::Variable& variable : module.variables()) {
    constants.push_back(
        {variable.name(),
         bpf::format_record(variable.layout(),
                            view_string(module.constants())
                                .subspan(variable.offset(), variable.layout().size()))});
  }
  console.print_section("Constants", constants);
}

absl::Status build_program(const BuildOptions& options, ApiClient& /*client*/, Console& console) {
  const absl::StatusOr<std::string> object = bpf::read_object_file(options.path);
  const absl::StatusOr<proto::ProgramModule> module =
      object.ok() ? bpf::link_object(view_string(*object), options.function) : object.status();
  if (!module.ok()) {
    return module.status();
  }
  if (!options.object_path.empty() &&
      !(std::ofstream(options.object_path, std::ios::binary) << *object << std::flush)) {
    return absl::InternalError(fmt::format("cannot write {}: {}", options.object_path,
                                           std::generic_category().message(errno)));
  }
  proto::ProgramBuildOutput output;
  output.set_function(module->name());
  output.set_instruction_count(module->instructions().size() / sizeof(bpf::Instruction));
  output.set_module(bpf::encode_module(*module));
  if (!console.print_if_structured(output)) {
    print_module(*module, output, console);
  }
  return absl::OkStatus();
}

// Returns the modules of the selected vswitches, by their names.
absl::StatusOr<std::map<std::string, proto::ProgramModule>> fetch_modules(
    const EntriesOptions& options, ApiClient& client) {
  const absl::StatusOr<proto::SliceView> slice = client.get_slice(options.slice);
  if (!slice.ok()) {
    return slice.status();
  }
  std::map<std::string, proto::ProgramModule> modules;
  std::vector<std::string> table_names;
  const std::string name = options.vswitch.substr(0, options.vswitch.find(':'));
  for (const proto::VSwitchSpec& vswitch : slice->spec().vswitches()) {
    const proto::FunctionSpec* function = find_program(vswitch.functions());
    if (LoadedProgram program; function != nullptr && (name.empty() || name == vswitch.name()) &&
                               !load_program(function->program(), program)) {
      for (const ProgramTableSettings& table : program.tables) {
        if (!table.constant_table) {
          table_names.push_back(table.declaration.name());
        }
      }
      modules[vswitch.name()] = std::move(program.module);
    }
  }
  if (modules.empty()) {
    return absl::NotFoundError(fmt::format("slice {} has no program{}", options.slice,
                                           name.empty() ? "" : " in a vswitch named " + name));
  }
  if (!options.table.empty() && std::ranges::count(table_names, options.table) == 0) {
    return absl::NotFoundError(fmt::format("the program writes no map {:?}; {}", options.table,
                                           suggest_name(options.table, table_names)));
  }
  return modules;
}

absl::StatusOr<proto::ProgramEntryList> read_entries(const EntriesOptions& options,
                                                     ApiClient& client) {
  auto modules = fetch_modules(options, client);
  if (!modules.ok()) {
    return modules.status();
  }
  proto::ProgramEntryList list;
  list.set_next_cursor(options.cursor);
  do {
    // A small limit would make the scan for one map slow, so the last page may exceed it then.
    const uint64_t page_size = options.table.empty()
                                   ? std::min(kEntriesPerPage, options.limit - list.entries_size())
                                   : kEntriesPerPage;
    const auto page =
        client.list_flows(options.slice, options.vswitch, page_size, list.next_cursor());
    if (!page.ok()) {
      return page.status();
    }
    for (const proto::Flow& flow : page->flows()) {
      if (flow.table().empty() || (!options.table.empty() && flow.table() != options.table)) {
        continue;
      }
      if (absl::Status status =
              append_program_entry((*modules)[flow.vswitch().substr(0, flow.vswitch().find(':'))],
                                   flow, *list.mutable_entries());
          !status.ok()) {
        return status;
      }
    }
    list.set_next_cursor(page->next_cursor());
  } while (list.next_cursor() != 0 && std::cmp_less(list.entries_size(), options.limit));
  return list;
}

void print_entries(const proto::ProgramEntryList& list, Console& console) {
  if (list.entries().empty()) {
    console.print_note("There are no entries.");
    return;
  }
  console.print_table(make_entry_rows(list.entries()));
  if (list.next_cursor() != 0) {
    console.print_note(fmt::format("More entries may follow: raise --limit, or add --cursor {}.",
                                   list.next_cursor()));
  }
}

void add_entries_command(CommandTable& commands, CLI::App& group) {
  const auto options = std::make_shared<EntriesOptions>();
  const auto list_entries = [options](ApiClient& client, Console& console) {
    return console.print_reply(read_entries(*options, client), print_entries);
  };
  CLI::App& command = commands.add_command("entries", "List the map entries of a running program",
                                           {list_entries}, &group);
  add_vswitch_argument(command, options->slice, options->vswitch);
  command.add_option("--map", options->table, "List only this map")->type_name("NAME");
  add_integer_option(command, "--limit", options->limit, 1, kMaxListedEntryCount,
                     "Stop after the page that has this many entries")
      ->default_str(std::to_string(options->limit));
  add_integer_option(command, "--cursor", options->cursor, 0, UINT64_MAX,
                     "Continue from the cursor that an earlier listing ended with");
}

}  // namespace

void add_program_commands(CommandTable& commands) {
  CLI::App& group = commands.add_group("program", "Build, test and inspect XDP programs");
  const auto options = std::make_shared<BuildOptions>();
  CLI::App& build =
      commands.add_command("build", "Check a program, and list its maps and constants",
                           {bind_options(build_program, options), false}, &group);
  build.add_option("FILE", options->path, "A C source or an object file")->required();
  build.add_option("--function", options->function, "The XDP function, if the file has several")
      ->type_name("NAME");
  build.add_option("--object", options->object_path, "Write the object file, which needs no clang")
      ->type_name("FILE");
  add_program_test_command(commands, group);
  add_entries_command(commands, group);
}

}  // namespace zinnia::cli
