#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "store/store.h"

namespace zinnia::kv {

// Returns the contents of a backup file for `snapshot`, the result of Store::read_prefix("").
// The store's own keys are left out. The format has a version and a checksum.
std::string encode_backup(const Snapshot& snapshot);

absl::StatusOr<Snapshot> decode_backup(std::string_view contents);

}  // namespace zinnia::kv
