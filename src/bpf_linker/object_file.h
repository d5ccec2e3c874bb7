#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace zinnia::bpf {

// The contents of an ELF file for the BPF target.
struct ObjectFile {
  struct Section {
    std::string name;
    ByteVector bytes;
    bool is_code = false;
    // Indexes into `symbols`, by the offset of the reference.
    std::map<uint64_t, size_t> relocations;
  };
  struct Symbol {
    std::string name;
    // Valid, and 0 for an undefined symbol.
    size_t section_index;
    // These two are not checked.
    uint64_t offset;
    uint64_t size;
    bool is_function;
  };

  // Accepts any bytes, or throws LinkError.
  static ObjectFile parse_file(Bytes file);

  // Returns no bytes if there is no such section.
  Bytes find_section_bytes(std::string_view name) const;

  std::vector<Section> sections;
  std::vector<Symbol> symbols;
};

}  // namespace zinnia::bpf
