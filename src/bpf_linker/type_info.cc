#include "bpf_linker/type_info.h"

#include <absl/strings/ascii.h>
#include <bpf/libbpf.h>

#include <algorithm>
#include <bit>

#include "bpf_linker/link_error.h"

namespace zinnia::bpf {
namespace {

constexpr int kMaxTypeDepth = 32;
constexpr size_t kMaxVisitedTypeCount = 1'000'000;
// A longer array is one field of bytes.
constexpr uint32_t kMaxListedElementCount = 64;

struct ExtensionHeader {
  uint32_t magic_and_version;
  uint32_t header_size;
  uint32_t functions_offset;
  uint32_t functions_size;
  uint32_t lines_offset;
  uint32_t lines_size;
};

TableDeclaration::Kind convert_map_type(const std::string& name, uint32_t type) {
  switch (type) {
    case BPF_MAP_TYPE_HASH:
    case BPF_MAP_TYPE_PERCPU_HASH:
      return TableDeclaration::KIND_HASH;
    case BPF_MAP_TYPE_LRU_HASH:
    case BPF_MAP_TYPE_LRU_PERCPU_HASH:
      return TableDeclaration::KIND_LRU_HASH;
    case BPF_MAP_TYPE_ARRAY:
      return TableDeclaration::KIND_ARRAY;
    case BPF_MAP_TYPE_PERCPU_ARRAY:
      return TableDeclaration::KIND_COUNTERS;
    case BPF_MAP_TYPE_LPM_TRIE:
      return TableDeclaration::KIND_LPM_TRIE;
    case BPF_MAP_TYPE_ARRAY_OF_MAPS:
    case BPF_MAP_TYPE_HASH_OF_MAPS:
      return TableDeclaration::KIND_MAP_OF_MAPS;
    default:
      const char* type_name = type <= BPF_MAP_TYPE_USER_RINGBUF
                                  ? libbpf_bpf_map_type_str(static_cast<bpf_map_type>(type))
                                  : nullptr;
      throw LinkError("map {} has the unsupported type {}; use a hash, an array or an LPM trie",
                      name, type_name != nullptr ? type_name : std::to_string(type));
  }
}

void add_field(const std::string& name, uint32_t offset, uint32_t size,
               Layout::Field::Format format, Layout& layout) {
  if (size != 0) {
    Layout::Field& field = *layout.add_fields();
    field.set_name(name);
    field.set_offset(offset);
    field.set_size(size);
    field.set_format(size <= 8 && std::has_single_bit(size) ? format : Layout::Field::FORMAT_BYTES);
  }
}

// For a map with `key_size` or `value_size` instead of a type.
Layout make_untyped_layout(uint32_t size) {
  Layout layout;
  layout.set_size(size);
  add_field("", 0, size, Layout::Field::FORMAT_UNSIGNED, layout);
  return layout;
}

std::string make_file_symbol(const std::string& path) {
  std::string name = path.substr(path.rfind('/') + 1, 100);
  std::ranges::replace_if(
      name, [](char byte) { return !absl::ascii_isalnum(byte) && byte != '.' && byte != '-'; },
      '_');
  return name;
}

}  // namespace

TypeInfo::TypeInfo(const ObjectFile& object) : btf_(nullptr, btf__free) {
  const Bytes bytes = object.find_section_bytes(".BTF");
  libbpf_set_print(nullptr);
  btf_.reset(bytes.empty() ? nullptr : btf__new(bytes.data(), bytes.size()));
  if (btf_ == nullptr) {
    throw LinkError("the file has no valid BTF; compile it with -g");
  }
}

const btf_type& TypeInfo::get_type(uint32_t id) const {
  const btf_type* type = btf__type_by_id(btf_.get(), id);
  if (type == nullptr || ++visited_type_count_ > kMaxVisitedTypeCount) {
    throw LinkError("BTF type {} is missing, or the types are too large", id);
  }
  return *type;
}

std::string TypeInfo::get_string(uint32_t offset) const {
  const char* text = btf__str_by_offset(btf_.get(), offset);
  return text != nullptr ? text : "";
}

TypeInfo::ResolvedType TypeInfo::resolve_type(uint32_t id) const {
  ResolvedType result{&get_type(id)};
  for (; btf_is_mod(result.type) || btf_is_typedef(result.type);
       result.type = &get_type(result.type->type)) {
    result.is_big_endian |= get_string(result.type->name_off).starts_with("__be");
    result.is_volatile |= btf_is_volatile(result.type);
  }
  return result;
}

std::optional<uint32_t> TypeInfo::find_variable_type(const std::string& name) const {
  for (uint32_t id = 1; id < btf__type_cnt(btf_.get()); ++id) {
    if (const btf_type& type = *btf__type_by_id(btf_.get(), id);
        btf_is_var(&type) && get_string(type.name_off) == name) {
      return type.type;
    }
  }
  return std::nullopt;
}

uint32_t TypeInfo::compute_size(uint32_t id, int depth) const {
  if (depth > kMaxTypeDepth) {
    throw LinkError("a type nests more than {} levels", kMaxTypeDepth);
  }
  const btf_type* type = resolve_type(id).type;
  if (!btf_is_array(type)) {
    return btf_is_ptr(type) ? sizeof(uint64_t) : type->size;
  }
  return std::min<uint64_t>(
      uint64_t{btf_array(type)->nelems} * compute_size(btf_array(type)->type, depth + 1),
      UINT32_MAX);
}

void TypeInfo::add_fields(uint32_t id, const std::string& name, uint32_t offset, int depth,
                          Layout& layout) const {
  const uint32_t size = compute_size(id, depth);
  const auto [type, is_big_endian, is_volatile] = resolve_type(id);
  if (btf_is_struct(type) && !btf_kflag(type)) {
    for (const btf_member& member : std::span(btf_members(type), btf_vlen(type))) {
      const std::string member_name = get_string(member.name_off);
      add_fields(
          member.type,
          fmt::format("{}{}{}", name, name.empty() || member_name.empty() ? "" : ".", member_name),
          offset + member.offset / 8, depth + 1, layout);
    }
  } else if (btf_is_array(type) && btf_array(type)->nelems <= kMaxListedElementCount &&
             size > btf_array(type)->nelems) {
    const auto [element_id, index_id, count] = *btf_array(type);
    for (uint32_t index = 0; index < count; ++index) {
      add_fields(element_id, fmt::format("{}[{}]", name, index), offset + index * (size / count),
                 depth + 1, layout);
    }
  } else if (btf_is_union(type) && name.empty() && depth > 0) {
    // An anonymous union is known by its first member.
    add_field(btf_vlen(type) == 0 ? "" : get_string(btf_members(type)->name_off), offset, size,
              Layout::Field::FORMAT_BYTES, layout);
  } else if (btf_is_int(type) && (btf_int_encoding(type) & BTF_INT_SIGNED) != 0) {
    add_field(name, offset, size, Layout::Field::FORMAT_SIGNED, layout);
  } else if (btf_is_int(type) || btf_is_any_enum(type)) {
    add_field(name, offset, size,
              is_big_endian ? Layout::Field::FORMAT_BIG_ENDIAN : Layout::Field::FORMAT_UNSIGNED,
              layout);
  } else {
    // Unions, structures with bit fields and arrays of bytes. An in6_addr is known by its own name.
    add_field(name.ends_with(".in6_u") ? name.substr(0, name.rfind('.')) : name, offset, size,
              Layout::Field::FORMAT_BYTES, layout);
  }
}

Layout TypeInfo::read_layout(uint32_t id) const {
  Layout layout;
  layout.set_size(compute_size(id, 0));
  add_fields(id, "", 0, 0, layout);
  return layout.fields_size() <= kMaxFieldCount ? layout : make_untyped_layout(layout.size());
}

TableDeclaration TypeInfo::read_table(const std::string& name) const {
  const btf_type* definition = resolve_type(find_variable_type(name).value_or(0)).type;
  if (!btf_is_struct(definition)) {
    throw LinkError("map {} has no BTF definition", name);
  }
  TableDeclaration table;
  table.set_name(name);
  uint32_t map_type = 0;
  // __type(NAME, T) is a pointer to T, and __uint(NAME, N) one to an array of N elements.
  for (const btf_member& member : std::span(btf_members(definition), btf_vlen(definition))) {
    const std::string attribute = get_string(member.name_off);
    const btf_type* pointer = resolve_type(member.type).type;
    if (attribute == "values") {
      *table.mutable_value() = make_untyped_layout(sizeof(uint32_t));
    }
    if (!btf_is_ptr(pointer)) {
      continue;
    }
    const btf_type* target = resolve_type(pointer->type).type;
    const uint32_t number = btf_is_array(target) ? btf_array(target)->nelems : 0;
    if (attribute == "type") {
      map_type = number;
    } else if (attribute == "max_entries") {
      table.set_max_entries(number);
    } else if (attribute == "key" || attribute == "value") {
      *(attribute == "key" ? table.mutable_key() : table.mutable_value()) =
          read_layout(pointer->type);
    } else if (attribute == "key_size" && !table.has_key()) {
      *table.mutable_key() = make_untyped_layout(number);
    } else if (attribute == "value_size" && !table.has_value()) {
      *table.mutable_value() = make_untyped_layout(number);
    }
  }
  table.set_kind(convert_map_type(name, map_type));
  return table;
}

std::optional<Layout> TypeInfo::read_setting(const std::string& name) const {
  const uint32_t id = find_variable_type(name).value_or(0);
  ResolvedType resolved = resolve_type(id);
  // The qualifiers of an array are those of its elements.
  while (!resolved.is_volatile && btf_is_array(resolved.type)) {
    resolved = resolve_type(btf_array(resolved.type)->type);
  }
  return resolved.is_volatile ? std::optional(read_layout(id)) : std::nullopt;
}

TypeInfo::SourceLines TypeInfo::read_lines(Bytes extension) const {
  const auto header = ByteReader(extension).read_object<ExtensionHeader>();
  ByteReader outer_reader(extension);
  outer_reader.read_bytes(size_t{header.header_size} + header.lines_offset);
  ByteReader reader(outer_reader.read_bytes(header.lines_size));
  const auto record_size = reader.read_object<uint32_t>();
  SourceLines lines;
  while (!reader.is_empty() && record_size >= sizeof(bpf_line_info)) {
    const std::string section = get_string(reader.read_object<uint32_t>());
    for (auto count = reader.read_object<uint32_t>(); count > 0 && !reader.is_empty(); --count) {
      const auto line = ByteReader(reader.read_bytes(record_size)).read_object<bpf_line_info>();
      if (const uint32_t number = BPF_LINE_INFO_LINE_NUM(line.line_col); number != 0) {
        lines[{section, line.insn_off}] = {make_file_symbol(get_string(line.file_name_off)),
                                           number};
      }
    }
  }
  return lines;
}

}  // namespace zinnia::bpf
