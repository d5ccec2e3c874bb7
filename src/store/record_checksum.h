#pragma once

#include "store/store.h"

// etcd's database has no checksums, so each stored record starts with one of its key and value.
//
// A record is a protobuf message that starts with its field 1, a varint. The checksum is encoded as
// an earlier occurrence of that field. A parser keeps only the last occurrence, so release 0.2.0
// reads such a record, and writes it back without a checksum instead of with a stale one.
namespace zinnia::kv {

inline constexpr std::string_view kRecordPrefix = "/zinnia/state/";

// Whether `value` is a record without a checksum.
bool needs_checksum(const std::string& key, const std::string& value);
// Does nothing unless needs_checksum().
void add_checksum(const std::string& key, std::string& value);
// Does nothing to a value without a checksum.
void remove_checksum(std::string& value);

// For the value of kRebuildHistoryKey: returns `text`, a space and its decimal checksum.
std::string append_text_checksum(std::string_view text);

// Whether `entries` has kGenerationKey, but no kGenerationCopyKey that is as recent.
bool needs_generation_copy(const std::vector<Entry>& entries);

// The error is DATA_LOSS. Accepts the records that releases up to 0.2.0 write without a checksum.
absl::Status verify_checksum(const std::string& key, const std::string& value);
// Also compares the generation with its copy.
absl::Status verify_checksums(const std::vector<Entry>& entries);

}  // namespace zinnia::kv
