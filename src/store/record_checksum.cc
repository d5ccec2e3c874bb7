#include "store/record_checksum.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/crc.hpp>

#include "store/etcd_json.h"
#include "store/rebuild_history.h"

namespace zinnia::kv {
namespace {

// The tag of field 1, and the first four bytes of a varint whose last five hold the CRC-32.
constexpr std::string_view kHeaderMagic = "\x08\xda\xc9\xce\xb5";
constexpr size_t kHeaderSize = kHeaderMagic.size() + 5;

uint32_t compute_checksum(std::string_view key, std::string_view record) {
  boost::crc_32_type crc;
  crc.process_bytes(key.data(), key.size());
  crc.process_bytes(record.data(), record.size());
  return crc.checksum();
}

std::string encode_header(std::string_view key, std::string_view record) {
  std::string header(kHeaderMagic);
  for (uint32_t bits = compute_checksum(key, record); header.size() < kHeaderSize; bits >>= 7) {
    header += static_cast<char>(header.size() + 1 < kHeaderSize ? bits | 0x80 : bits);
  }
  return header;
}

bool is_intact(std::string_view key, std::string_view value) {
  if (key == kRebuildHistoryKey) {
    const bool lacks_checksum = std::ranges::count(value, ' ') == 1 &&
                                value.find_first_not_of("0123456789 ") == std::string_view::npos;
    return lacks_checksum || value == append_text_checksum(value.substr(0, value.rfind(' ')));
  }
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

std::string append_text_checksum(std::string_view text) {
  return fmt::format("{} {}", text, compute_checksum("", text));
}

bool needs_generation_copy(const std::vector<Entry>& entries) {
  const Entry* generation = find_entry(entries, kGenerationKey);
  const Entry* copy = find_entry(entries, kGenerationCopyKey);
  return generation != nullptr && (copy == nullptr || copy->revision < generation->revision);
}

absl::Status verify_checksum(const std::string& key, const std::string& value) {
  return is_intact(key, value)
             ? absl::OkStatus()
             : absl::DataLossError(
                   fmt::format("record {} does not match its checksum", absl::CHexEscape(key)));
}

absl::Status verify_checksums(const std::vector<Entry>& entries) {
  const Entry* generation = find_entry(entries, kGenerationKey);
  if (generation != nullptr && !needs_generation_copy(entries) &&
      generation->value != find_entry(entries, kGenerationCopyKey)->value) {
    return absl::DataLossError(
        fmt::format("key {} differs from {}", kGenerationKey, kGenerationCopyKey));
  }
  absl::Status status;
  for (const Entry& entry : entries) {
    status.Update(verify_checksum(entry.key, entry.value));
  }
  return status;
}

}  // namespace zinnia::kv
