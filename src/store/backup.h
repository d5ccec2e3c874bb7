#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "store/store.h"

namespace zinnia::kv {

// Returns the contents of a backup file for `snapshot`, the result of Store::read_prefix("").
// The store's own keys are left out. The format has a version and a checksum.
std::string encode_backup(const Snapshot& snapshot);

// SHA-256 of the keys and values, in hexadecimal.
std::string compute_digest(const std::vector<Entry>& entries);

absl::StatusOr<Snapshot> decode_backup(std::string_view contents);

}  // namespace zinnia::kv
