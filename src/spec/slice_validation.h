#pragma once

#include <absl/status/status.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "zinnia/slice.pb.h"

namespace zinnia {

inline constexpr size_t kMaxNameLength = 63;
inline constexpr size_t kMaxDescriptionBytes = 1024;
inline constexpr int kMaxAttachmentsPerSlice = 64;
// Each shard counts as one.
inline constexpr uint32_t kMaxQueueDelayMs = 100;
inline constexpr int kMaxVSwitchesPerSlice = 64;
inline constexpr int kMaxFunctionsPerVSwitch = 16;
inline constexpr uint32_t kMaxBackups = 2;
inline constexpr uint64_t kMaxSlicePacketsPerS = 100'000'000;
inline constexpr uint64_t kMaxSliceBitsPerS = 1'000'000'000'000;
inline constexpr uint64_t kMaxSliceFlows = 100'000'000;
// Has room for 100,000 routes, and keeps a slice's stored record, which also holds them compiled,
// below kMaxTransactionBytes.
inline constexpr size_t kMaxSliceBytes = 2560 << 10;

// Checks the name of a slice, vswitch, attachment, function, switch or site: 1 to kMaxNameLength
// ASCII letters, digits, '-' and '_', starting with a letter or digit.
absl::Status validate_name(std::string_view name);

// Returns the first error as INVALID_ARGUMENT with the message "PATH: CAUSE", where PATH is a field
// path such as vswitches[0].name. Accepts `slice` before and after apply_defaults. Does not check
// that the switches and sites which it names exist.
absl::Status validate_slice(const proto::SliceSpec& slice);

}  // namespace zinnia
