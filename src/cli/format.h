// The text of table cells.
#pragma once

#include <google/protobuf/map.h>
#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <string>

#include "spec/request_text.h"
#include "zinnia/api.pb.h"

namespace zinnia::cli {

// Rounds: 999, 1.2k, 4.5M.
std::string format_count(double count);
// Rounds: 512B, 1.5KiB, 3.0GiB.
std::string format_bytes(uint64_t byte_count);
// Rounds: 250ms, 1.25s, 4m10s, 3h5m, 2d4h.
std::string format_seconds(double seconds);
// RFC 3339 in UTC. Empty for zero.
std::string format_time(double unix_time_s);
std::string format_bool(bool value);
std::string join_names(const google::protobuf::RepeatedPtrField<std::string>& names);
// NAME=VALUE pairs of the non-zero counters, sorted by name.
std::string format_counters(const google::protobuf::Map<std::string, uint64_t>& counters);

// Empty until the move has finished.
std::string format_move_duration(const proto::MoveView& move);
std::string format_copy_progress(const proto::MoveView& move);

// Returns `text`, or "unknown" for a view with is_load_incomplete.
std::string format_load(const std::string& text, bool is_incomplete);
// Such as "2", or "2+1" with one remote replica.
std::string format_backup_count(size_t backup_count, size_t remote_replica_count);

}  // namespace zinnia::cli
