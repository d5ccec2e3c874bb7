#pragma once

#include <bpf/btf.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "bpf/module.h"
#include "bpf_linker/object_file.h"

namespace zinnia::bpf {

// The BTF of an object file. Every method throws LinkError for what is malformed or unsupported.
class TypeInfo {
 public:
  struct SourceLine {
    // Without its directory.
    std::string file;
    uint32_t number;

    bool operator==(const SourceLine&) const = default;
  };
  // By the name of a code section and an offset in it.
  using SourceLines = std::map<std::pair<std::string, uint64_t>, SourceLine>;

  explicit TypeInfo(const ObjectFile& object);

  // For a variable of the section .maps.
  TableDeclaration read_table(const std::string& name) const;
  // Returns nothing unless the variable is `const volatile`. The compiler inlines other constants.
  std::optional<Layout> read_setting(const std::string& name) const;
  SourceLines read_lines(Bytes extension) const;

 private:
  struct ResolvedType {
    const btf_type* type;
    // One of its typedefs is __be16, __be32 or __be64.
    bool is_big_endian = false;
    bool is_volatile = false;
  };

  const btf_type& get_type(uint32_t id) const;
  std::string get_string(uint32_t offset) const;
  // Skips typedefs and qualifiers.
  ResolvedType resolve_type(uint32_t id) const;
  std::optional<uint32_t> find_variable_type(const std::string& name) const;
  uint32_t compute_size(uint32_t id, int depth) const;
  Layout read_layout(uint32_t id) const;
  void add_fields(uint32_t id, const std::string& name, uint32_t offset, int depth,
                  Layout& layout) const;

  std::unique_ptr<btf, void (*)(btf*)> btf_;
  // Bounds the work for types that contain each other many times.
  mutable size_t visited_type_count_ = 0;
};

}  // namespace zinnia::bpf
