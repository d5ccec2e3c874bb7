#pragma once

#include <cstdint>
#include <string>

#include "zinnia/slice.pb.h"

namespace zinnia {

inline constexpr uint32_t kDefaultBackups = 2;
inline constexpr uint64_t kDefaultPacketsPerS = 1'000'000;
inline constexpr uint64_t kDefaultBitsPerS = 4'000'000'000;
inline constexpr uint64_t kDefaultFlows = 1'000'000;
// A slice that sets packets_per_s but not bits_per_s gets at least this many bytes per packet.
inline constexpr uint64_t kDefaultBytesPerPacket = 1000;

// Returns the name of `function`, or else its kind. Empty if it has neither.
std::string get_function_name(const proto::FunctionSpec& function);

// Fills in `backups`, `limits` and function names. Idempotent.
void apply_defaults(proto::SliceSpec& slice);

}  // namespace zinnia
