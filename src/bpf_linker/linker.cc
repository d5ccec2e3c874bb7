#include "bpf_linker/linker.h"

#include <fmt/format.h>
#include <linux/bpf.h>

#include <algorithm>

#include "bpf/module.h"
#include "bpf_linker/link_error.h"
#include "bpf_linker/type_info.h"

namespace zinnia::bpf {
namespace {

using Symbol = ObjectFile::Symbol;

#define ZINNIA_HELPER_NAME(name) "bpf_" #name
constexpr std::array kLinuxHelperNames = {__BPF_FUNC_MAPPER(ZINNIA_HELPER_NAME)};
#undef ZINNIA_HELPER_NAME

class Linker {
 public:
  explicit Linker(Bytes file)
      : object_(ObjectFile::parse_file(file)),
        types_(object_),
        lines_(types_.read_lines(object_.find_section_bytes(".BTF.ext"))) {}

  proto::ProgramModule link_function(const std::string& name) {
    const Symbol& entry = find_entry_function(name);
    module_.set_name(entry.name);
    add_callees(entry, 1);
    std::ranges::reverse(functions_);
    size_t count = 0;
    for (const Symbol* function : functions_) {
      first_indexes_[function] = count;
      count += function->size / sizeof(Instruction);
    }
    for (const Symbol* function : functions_) {
      append_function(*function);
    }
    return std::move(module_);
  }

 private:
  const ObjectFile::Section& get_section(const Symbol& symbol) const {
    return object_.sections[symbol.section_index];
  }

  const Symbol& find_entry_function(const std::string& name) const {
    std::vector<std::string> names;
    const Symbol* selected = nullptr;
    for (const Symbol& symbol : object_.symbols) {
      if (symbol.is_function && get_section(symbol).name.starts_with("xdp")) {
        names.push_back(fmt::format("{:?}", symbol.name));
        selected = name.empty() || symbol.name == name ? &symbol : selected;
      }
    }
    if (names.empty()) {
      throw LinkError("the file has no function in SEC(\"xdp\"); other program types cannot run");
    }
    if (selected == nullptr || (name.empty() && names.size() > 1)) {
      throw LinkError("select one of the XDP functions {} with `function`", fmt::join(names, ", "));
    }
    return *selected;
  }

  std::vector<Instruction> read_instructions(const Symbol& function) const {
    ByteReader reader(get_section(function).bytes);
    reader.read_bytes(function.offset);
    const Bytes bytes = reader.read_bytes(function.size);
    if (bytes.empty() || bytes.size() % sizeof(Instruction) != 0) {
      throw LinkError("function {:?} is outside its section", function.name);
    }
    std::vector<Instruction> instructions(bytes.size() / sizeof(Instruction));
    std::ranges::copy(bytes, reinterpret_cast<uint8_t*>(instructions.data()));
    return instructions;
  }

  // These take the index of an instruction in `function`. The first returns null without lines.
  const TypeInfo::SourceLine* find_line(const Symbol& function, size_t index) const {
    const std::string& section = get_section(function).name;
    const auto next = lines_.upper_bound({section, function.offset + index * sizeof(Instruction)});
    return next == lines_.begin() || std::prev(next)->first.first != section
               ? nullptr
               : &std::prev(next)->second;
  }

  std::string format_line(const Symbol& function, size_t index) const {
    const TypeInfo::SourceLine* line = find_line(function, index);
    return line != nullptr ? fmt::format("{}:{}", line->file, line->number)
                           : fmt::format("function {:?}", function.name);
  }

  const Symbol* find_relocation(const Symbol& function, size_t index) const {
    const auto& relocations = get_section(function).relocations;
    const auto relocation = relocations.find(function.offset + index * sizeof(Instruction));
    return relocation == relocations.end() ? nullptr : &object_.symbols[relocation->second];
  }

  const Symbol& find_callee(const Symbol& function, size_t index, const Instruction& call) const {
    const Symbol* base = find_relocation(function, index);
    const uint64_t offset =
        (base != nullptr ? base->offset : function.offset + index * sizeof(Instruction)) +
        (int64_t{call.immediate} + 1) * sizeof(Instruction);
    const size_t section_index = (base != nullptr ? *base : function).section_index;
    const auto callee = std::ranges::find_if(object_.symbols, [&](const Symbol& symbol) {
      return symbol.is_function && symbol.section_index == section_index && symbol.offset == offset;
    });
    if (callee == object_.symbols.end() || section_index == 0) {
      throw LinkError("{}: function {:?} is not defined in the file", format_line(function, index),
                      base != nullptr ? base->name : "");
    }
    return *callee;
  }

  // Appends `function` to `functions_` after its callees.
  void add_callees(const Symbol& function, int frame_count) {
    const std::vector<Instruction> instructions = read_instructions(function);
    if (instruction_count_ += instructions.size(); instruction_count_ > kMaxInstructionCount) {
      throw LinkError("the program has more than {} instructions", kMaxInstructionCount);
    }
    for (size_t index = 0; index < instructions.size(); ++index) {
      if (!instructions[index].is_local_call()) {
        continue;
      }
      const Symbol& callee = find_callee(function, index, instructions[index]);
      if (std::ranges::count(functions_, &callee) != 0) {
        continue;
      }
      if (frame_count == kMaxFrameCount) {
        throw LinkError("{}: the call of {:?} is recursive, or nests more than {} frames",
                        format_line(function, index), callee.name, kMaxFrameCount);
      }
      add_callees(callee, frame_count + 1);
    }
    functions_.push_back(&function);
  }

  // Adds the section and its settings to the module at its first use.
  uint32_t get_constants_address(size_t section_index) {
    std::string& constants = *module_.mutable_constants();
    const auto [entry, is_new] = constant_offsets_.emplace(section_index, constants.size());
    const ObjectFile::Section& section = object_.sections[section_index];
    if (is_new) {
      if (!section.relocations.empty()) {
        throw LinkError("a constant holds a pointer, which is unsupported");
      }
      constants.append(section.bytes.begin(), section.bytes.end());
      for (const Symbol& symbol : object_.symbols) {
        const bool is_candidate = symbol.section_index == section_index && !symbol.name.empty();
        if (auto layout = is_candidate ? types_.read_setting(symbol.name) : std::nullopt) {
          proto::ProgramModule::Variable& variable = *module_.add_variables();
          variable.set_name(symbol.name);
          variable.set_offset(entry->second + symbol.offset);
          *variable.mutable_layout() = *std::move(layout);
        }
      }
    }
    return get_region_address(kConstantRegion) + entry->second;
  }

  // Returns what the program gets as the address of `base` plus `addend`.
  uint32_t resolve_address(const Symbol& base, int32_t addend) {
    const std::string& section_name = get_section(base).name;
    if (section_name.starts_with(".rodata")) {
      return get_constants_address(base.section_index) + base.offset + addend;
    }
    // A reference to a static variable is relative to the section's unnamed symbol.
    const auto variable = std::ranges::find_if(object_.symbols, [&](const Symbol& symbol) {
      return symbol.section_index == base.section_index && !symbol.name.empty() &&
             base.offset + addend - symbol.offset < symbol.size;
    });
    const std::string& name = variable != object_.symbols.end() ? variable->name : base.name;
    if (section_name == "maps") {
      throw LinkError("map {:?} has a legacy definition; declare it in SEC(\".maps\")", name);
    }
    if (section_name != ".maps") {
      throw LinkError("{:?} is {}", name,
                      base.section_index == 0     ? "not defined in the file"
                      : get_section(base).is_code ? "a function, whose address cannot be taken"
                                                  : "a writable global variable, which would not "
                                                    "be replicated; use an array map");
    }
    const auto index = std::ranges::find(module_.tables(), name, &TableDeclaration::name) -
                       module_.tables().begin();
    if (index == module_.tables_size()) {
      *module_.add_tables() = types_.read_table(name);
    }
    return kFirstTableHandle + index;
  }

  void link_instruction(const Symbol& function, size_t index, Instruction& instruction) {
    const Symbol* base = find_relocation(function, index);
    const int32_t number = instruction.immediate;
    if (instruction.is_local_call()) {
      instruction.immediate =
          static_cast<int32_t>(first_indexes_.at(&find_callee(function, index, instruction)) -
                               (first_indexes_.at(&function) + index + 1));
    } else if (instruction.opcode == kLoadImmediate64 && base != nullptr) {
      instruction.immediate = static_cast<int32_t>(resolve_address(*base, number));
    } else if (instruction.opcode == kCallOpcode &&
               find_helper_index(number) == kHelperIds.size() &&
               static_cast<size_t>(number) < kLinuxHelperNames.size()) {
      throw LinkError("helper {} is unsupported", kLinuxHelperNames[number]);
    }
  }

  void append_line(const TypeInfo::SourceLine& line) {
    proto::ProgramModule::Lines& lines = *module_.mutable_lines();
    const auto file_index = std::ranges::find(lines.files(), line.file) - lines.files().begin();
    if (file_index == lines.files_size()) {
      lines.add_files(line.file);
    }
    lines.add_instruction_indexes(module_.instructions().size() / sizeof(Instruction));
    lines.add_file_indexes(file_index);
    lines.add_numbers(line.number);
  }

  void append_function(const Symbol& function) {
    std::vector<Instruction> instructions = read_instructions(function);
    const TypeInfo::SourceLine* previous_line = nullptr;
    for (size_t index = 0; index < instructions.size(); ++index) {
      try {
        link_instruction(function, index, instructions[index]);
      } catch (const LinkError& error) {
        throw LinkError("{}: {}", format_line(function, index), error.what());
      }
      const TypeInfo::SourceLine* line = find_line(function, index);
      if (line != nullptr && (previous_line == nullptr || *line != *previous_line)) {
        append_line(*line);
      }
      previous_line = line;
      const Bytes bytes = view_object(instructions[index]);
      module_.mutable_instructions()->append(bytes.begin(), bytes.end());
    }
  }

  const ObjectFile object_;
  const TypeInfo types_;
  const TypeInfo::SourceLines lines_;
  proto::ProgramModule module_;
  std::vector<const Symbol*> functions_;
  size_t instruction_count_ = 0;
  std::map<const Symbol*, size_t> first_indexes_;
  // By section.
  std::map<size_t, size_t> constant_offsets_;
};

}  // namespace

absl::StatusOr<proto::ProgramModule> link_object(Bytes file, const std::string& function_name) {
  try {
    proto::ProgramModule module = Linker(file).link_function(function_name);
    if (const absl::StatusOr<ValidCode> code = validate_module(module); !code.ok()) {
      return code.status();
    }
    return module;
  } catch (const LinkError& error) {
    return absl::InvalidArgumentError(error.what());
  }
}

}  // namespace zinnia::bpf
