#include "cli/format.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <map>
#include <vector>

namespace zinnia::cli {
namespace {

std::string format_scaled(double value, double base, const std::vector<std::string_view>& units) {
  size_t index = 0;
  for (; value >= base - 0.5 && index + 1 < units.size(); ++index) {
    value /= base;
  }
  return fmt::format("{:.{}f}{}", value, index == 0 ? 0 : 1, units[index]);
}

}  // namespace

std::string format_count(double count) { return format_scaled(count, 1000, {"", "k", "M", "G"}); }

std::string format_bytes(uint64_t byte_count) {
  return format_scaled(static_cast<double>(byte_count), 1024, {"B", "KiB", "MiB", "GiB", "TiB"});
}

std::string format_seconds(double seconds) {
  if (seconds < 1) {
    return fmt::format("{:.0f}ms", std::max(seconds, 0.0) * 1000);
  }
  if (seconds < 60) {
    return fmt::format("{:.3g}s", seconds);
  }
  const int64_t total_s = absl::ToInt64Seconds(absl::Seconds(seconds));
  if (total_s < 3600) {
    return fmt::format("{}m{}s", total_s / 60, total_s % 60);
  }
  if (total_s < 86400) {
    return fmt::format("{}h{}m", total_s / 3600, total_s / 60 % 60);
  }
  return fmt::format("{}d{}h", total_s / 86400, total_s / 3600 % 24);
}

std::string format_time(double unix_time_s) {
  return unix_time_s == 0 ? ""
                          : absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ",
                                             absl::UnixEpoch() + absl::Seconds(unix_time_s),
                                             absl::UTCTimeZone());
}

std::string format_bool(bool value) { return value ? "yes" : "no"; }

std::string join_names(const google::protobuf::RepeatedPtrField<std::string>& names) {
  return absl::StrJoin(names, ",");
}

std::string format_counters(const google::protobuf::Map<std::string, uint64_t>& counters) {
  std::map<std::string, uint64_t> sorted_counters(counters.begin(), counters.end());
  std::erase_if(sorted_counters, [](const auto& counter) { return counter.second == 0; });
  return absl::StrJoin(sorted_counters, " ", absl::PairFormatter("="));
}

std::string format_move_duration(const proto::MoveView& move) {
  return move.started_at_s() == 0 || move.finished_at_s() == 0
             ? ""
             : format_seconds(move.finished_at_s() - move.started_at_s());
}

std::string format_copy_progress(const proto::MoveView& move) {
  return format_count(move.entries_copied()) + "/" + format_count(move.entries_total());
}

std::string format_load(const std::string& text, bool is_incomplete) {
  return is_incomplete ? "unknown" : text;
}

std::string format_backup_count(size_t backup_count, size_t remote_replica_count) {
  return remote_replica_count == 0 ? std::to_string(backup_count)
                                   : fmt::format("{}+{}", backup_count, remote_replica_count);
}

}  // namespace zinnia::cli
