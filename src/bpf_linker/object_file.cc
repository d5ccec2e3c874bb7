#include "bpf_linker/object_file.h"

#include <libelf.h>

#include <algorithm>
#include <memory>

#include "bpf_linker/link_error.h"

namespace zinnia::bpf {
namespace {

template <typename Result>
Result* check_elf_result(Result* result) {
  if (result == nullptr) {
    throw LinkError("the ELF file is malformed: {}", elf_errmsg(-1));
  }
  return result;
}

template <typename Element>
std::vector<Element> read_elements(Bytes bytes) {
  std::vector<Element> elements;
  for (; bytes.size() >= sizeof(Element); bytes = bytes.subspan(sizeof(Element))) {
    elements.push_back(load<Element>(bytes.data()));
  }
  return elements;
}

}  // namespace

ObjectFile ObjectFile::parse_file(Bytes file) {
  std::string image(file.begin(), file.end());
  elf_version(EV_CURRENT);
  const std::unique_ptr<Elf, decltype(&elf_end)> elf(elf_memory(image.data(), image.size()),
                                                     elf_end);
  const Elf64_Ehdr* header = elf64_getehdr(elf.get());
  if (header == nullptr || header->e_machine != EM_BPF || header->e_ident[EI_DATA] != ELFDATA2LSB) {
    throw LinkError("the file is not an object file of `clang -target bpfel`");
  }
  ObjectFile object;
  object.sections.emplace_back();
  std::vector<Elf64_Shdr> headers(1);
  size_t total_size = 0;
  for (Elf_Scn* source = nullptr; (source = elf_nextscn(elf.get(), source)) != nullptr;) {
    headers.push_back(
        load<Elf64_Shdr>(reinterpret_cast<uint8_t*>(check_elf_result(elf64_getshdr(source)))));
    Section& section = object.sections.emplace_back();
    section.name =
        check_elf_result(elf_strptr(elf.get(), header->e_shstrndx, headers.back().sh_name));
    section.is_code = (headers.back().sh_flags & SHF_EXECINSTR) != 0;
    if (const Elf_Data& data = *check_elf_result(elf_rawdata(source, nullptr));
        data.d_buf != nullptr) {
      append_bytes(section.bytes, {static_cast<const uint8_t*>(data.d_buf), data.d_size});
    }
    if (total_size += section.bytes.size(); total_size > file.size()) {
      throw LinkError("the ELF file is malformed: its sections overlap");
    }
  }
  const auto table = std::ranges::find(headers, SHT_SYMTAB, &Elf64_Shdr::sh_type);
  if (table == headers.end()) {
    throw LinkError("the file has no symbol table");
  }
  for (const auto& symbol :
       read_elements<Elf64_Sym>(object.sections[table - headers.begin()].bytes)) {
    object.symbols.push_back(
        {check_elf_result(elf_strptr(elf.get(), table->sh_link, symbol.st_name)),
         symbol.st_shndx < headers.size() ? symbol.st_shndx : 0U, symbol.st_value, symbol.st_size,
         ELF64_ST_TYPE(symbol.st_info) == STT_FUNC});
  }
  for (size_t index = 0; index < headers.size(); ++index) {
    if (headers[index].sh_type != SHT_REL) {
      continue;
    }
    for (const auto& relocation : read_elements<Elf64_Rel>(object.sections[index].bytes)) {
      if (headers[index].sh_info >= headers.size() ||
          ELF64_R_SYM(relocation.r_info) >= object.symbols.size()) {
        throw LinkError("the ELF file is malformed: a relocation has an invalid index");
      }
      object.sections[headers[index].sh_info].relocations[relocation.r_offset] =
          ELF64_R_SYM(relocation.r_info);
    }
  }
  return object;
}

Bytes ObjectFile::find_section_bytes(std::string_view name) const {
  const auto section = std::ranges::find(sections, name, &Section::name);
  return section == sections.end() ? Bytes() : Bytes(section->bytes);
}

}  // namespace zinnia::bpf
