#include "state/section_codec.h"

#include <algorithm>

#include "base/copy_bytes.h"
#include "state/changed_words.h"
#include "state/table_section.h"

namespace zinnia {
namespace {

struct ArrayLayout {
  size_t size;
  size_t row_size;
};

std::array<ArrayLayout, 2> get_array_layouts(const SectionHeader& header) {
  const size_t write_size = sizeof(Slot) + header.entry_size;
  return {{{header.write_count * write_size, std::max(write_size, kWordVectorSize)},
           {header.deletion_count * sizeof(Slot), kWordVectorSize}}};
}

// Returns the end of the output.
[[gnu::target("sse4.2")]] uint8_t* compress_array(Bytes rows, size_t row_size, uint8_t* output) {
  size_t offset = std::min(row_size, rows.size());
  output = copy_bytes(rows.first(offset), output);
  for (; offset + kWordVectorSize <= rows.size(); offset += kWordVectorSize) {
    uint8_t& mask = *output++;
    mask = gather_changed_words(&rows[offset], &rows[offset - row_size], output);
  }
  return copy_bytes(rows.subspan(offset), output);
}

[[gnu::target("sse4.2")]] void decompress_array(ByteReader& reader, size_t row_size,
                                                MutableBytes rows) {
  size_t offset = std::min(row_size, rows.size());
  copy_bytes(reader.read_bytes(offset), rows.data());
  const Bytes remaining = reader.get_remaining();
  size_t input_size = 0;
  std::array<uint8_t, 1 + kWordVectorSize> padded{};
  for (; offset + kWordVectorSize <= rows.size() && input_size <= remaining.size();
       offset += kWordVectorSize) {
    const uint8_t* begin = remaining.data() + input_size;
    if (remaining.size() - input_size < padded.size()) [[unlikely]] {
      copy_bytes(remaining.subspan(input_size), padded.data());
      begin = padded.data();
    }
    const uint8_t* end = begin + 1;
    scatter_changed_words(end, *begin, &rows[offset - row_size], &rows[offset]);
    input_size += end - begin;
  }
  reader.read_bytes(input_size);
  copy_bytes(reader.read_bytes(rows.size() - offset), rows.data() + offset);
}

}  // namespace

Bytes compress_sections(ByteVector& buffer) {
  const size_t size = buffer.size();
  buffer.resize(2 * size + size / kWordVectorSize);
  uint8_t* end = buffer.data() + size;
  for (ByteReader reader(Bytes(buffer).first(size)); !reader.is_empty();) {
    const auto header = reader.read_object<SectionHeader>();
    end = copy_bytes(view_object(header), end);
    for (const ArrayLayout& layout : get_array_layouts(header)) {
      end = compress_array(reader.read_bytes(layout.size), layout.row_size, end);
    }
  }
  return {buffer.data() + size, end};
}

bool decompress_sections(Bytes input, ByteVector& sections) {
  sections.clear();
  ByteReader reader(input);
  while (!reader.is_empty()) {
    const auto header = reader.read_object<SectionHeader>();
    append_object(sections, header);
    for (const ArrayLayout& layout : get_array_layouts(header)) {
      if (layout.size > reader.get_remaining().size() * kWordVectorSize) {
        return false;
      }
      sections.resize(sections.size() + layout.size);
      decompress_array(reader, layout.row_size, MutableBytes(sections).last(layout.size));
    }
  }
  return !reader.has_failed();
}

}  // namespace zinnia
