#include "store/record_checksum.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/crc.hpp>

namespace zinnia::kv {
namespace {

// The tag of field 1, and the first four bytes of a varint whose last five hold the CRC-32.
constexpr std::string_view kHeaderMagic = "\x08\xda\xc9\xce\xb5";
constexpr size_t kHeaderSize = kHeaderMagic.size() + 5;

std::string encode_header(std::string_view key, std::string_view record) {
  boost::crc_32_type crc;
  crc.process_bytes(key.data(), key.size());
  crc.process_bytes(record.data(), record.size());
  std::string header(kHeaderMagic);
  for (uint32_t bits = crc.checksum(); header.size() < kHeaderSize; bits >>= 7) {
    header += static_cast<char>(header.size() + 1 < kHeaderSize ? bits | 0x80 : bits);
  }
  return header;
}

bool is_intact(std::string_view key, std::string_view value) {
  if (value.starts_with(kHeaderMagic)) {
    return value.size() >= kHeaderSize &&
           value.starts_with(encode_header(key, value.substr(kHeaderSize)));
  }
  return !key.starts_with(kRecordPrefix) || value.starts_with("\x08\x01") ||
         value.starts_with("\x08\x02");
}

}  // namespace

bool needs_checksum(const std::string& key, const std::string& value) {
  return key.starts_with(kRecordPrefix) && !value.starts_with(kHeaderMagic);
}

void add_checksum(const std::string& key, std::string& value) {
  if (needs_checksum(key, value)) {
    value.insert(0, encode_header(key, value));
  }
}

void remove_checksum(std::string& value) {
  if (value.starts_with(kHeaderMagic)) {
    value.erase(0, kHeaderSize);
  }
}

absl::Status verify_checksum(const std::string& key, const std::string& value) {
  return is_intact(key, value)
             ? absl::OkStatus()
             : absl::DataLossError(
                   fmt::format("record {} does not match its checksum", absl::CHexEscape(key)));
}

absl::Status verify_checksums(const std::vector<Entry>& entries) {
  absl::Status status;
  for (const Entry& entry : entries) {
    status.Update(verify_checksum(entry.key, entry.value));
  }
  return status;
}

}  // namespace zinnia::kv
