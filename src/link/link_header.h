#pragma once

// Every datagram of a busy link has a LinkHeader, which would take 5% of it. Each of its 64-bit
// words is therefore a varint.

#include <google/protobuf/io/coded_stream.h>

#include <array>

#include "base/bytes.h"
#include "link/wire.h"

namespace zinnia {

using LinkHeaderWords = std::array<uint64_t, sizeof(LinkHeader) / sizeof(uint64_t)>;

class EncodedLinkHeader {
 public:
  explicit EncodedLinkHeader(const LinkHeader& header) {
    uint8_t* end = bytes_.data();
    for (const uint64_t word : std::bit_cast<LinkHeaderWords>(header)) {
      end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(word, end);
    }
    size_ = end - bytes_.data();
  }

  Bytes get_bytes() const { return Bytes(bytes_).first(size_); }

 private:
  static constexpr size_t kMaxVarintSize = 10;

  std::array<uint8_t, kMaxVarintSize * LinkHeaderWords().size()> bytes_;
  size_t size_;
};

// Makes `reader` fail if the header is malformed.
inline LinkHeader read_link_header(ByteReader& reader) {
  const Bytes bytes = reader.get_remaining();
  google::protobuf::io::CodedInputStream input(bytes.data(), static_cast<int>(bytes.size()));
  LinkHeaderWords words{};
  bool is_valid = true;
  for (uint64_t& word : words) {
    is_valid &= input.ReadVarint64(&word);
  }
  reader.read_bytes(is_valid ? input.CurrentPosition() : SIZE_MAX);
  return std::bit_cast<LinkHeader>(words);
}

}  // namespace zinnia
