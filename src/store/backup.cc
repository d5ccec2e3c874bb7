#include "store/backup.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <boost/crc.hpp>
#include <memory>

#include "store/etcd_json.h"

namespace zinnia::kv {
namespace {

constexpr char kFormatName[] = "zinnia-store-backup";
constexpr uint64_t kFormatVersion = 1;

// Covers the decoded contents, so that a change of line endings or indentation is harmless.
uint32_t compute_checksum(const Snapshot& snapshot) {
  boost::crc_32_type crc;
  auto add_field = [&crc](const std::string& field) {
    const std::string framed = fmt::format("{}:{}", field.size(), field);
    crc.process_bytes(framed.data(), framed.size());
  };
  add_field(std::to_string(snapshot.generation));
  for (const Entry& entry : snapshot.entries) {
    add_field(entry.key);
    add_field(entry.value);
  }
  return crc.checksum();
}

}  // namespace

std::string encode_backup(const Snapshot& snapshot) {
  Snapshot contents = snapshot;
  remove_reserved_entries(contents.entries);
  Json entries = Json::array();
  for (const Entry& entry : contents.entries) {
    entries.push_back({{"key", encode_bytes(entry.key)}, {"value", encode_bytes(entry.value)}});
  }
  const Json file = {{"format", kFormatName},
                     {"version", kFormatVersion},
                     {"generation", contents.generation},
                     {"revision", contents.revision},
                     {"checksum", compute_checksum(contents)},
                     {"entries", std::move(entries)}};
  return file.dump() + "\n";
}

std::string compute_digest(const std::vector<Entry>& entries) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr);
  for (const Entry& entry : entries) {
    const std::string input =
        fmt::format("{}:{}:", entry.key.size(), entry.value.size()) + entry.key + entry.value;
    EVP_DigestUpdate(context.get(), input.data(), input.size());
  }
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  EVP_DigestFinal_ex(context.get(), digest.data(), nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

absl::StatusOr<Snapshot> decode_backup(std::string_view contents) {
  const Json file = Json::parse(contents, nullptr, /*allow_exceptions=*/false);
  if (get_string(file, "format") != kFormatName) {
    return absl::InvalidArgumentError("the file is truncated or is not a store backup");
  }
  if (const uint64_t version = get_unsigned(file, "version"); version != kFormatVersion) {
    return absl::InvalidArgumentError(
        fmt::format("the backup has format version {}, expected {}", version, kFormatVersion));
  }
  Snapshot snapshot{get_unsigned(file, "generation"), get_integer(file, "revision"), {}};
  for (const Json& entry : get_field(file, "entries")) {
    snapshot.entries.push_back(decode_entry(entry));
  }
  if (compute_checksum(snapshot) != get_unsigned(file, "checksum")) {
    return absl::DataLossError("the backup is corrupted: its checksum does not match");
  }
  return snapshot;
}

}  // namespace zinnia::kv
