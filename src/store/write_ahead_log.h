#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

// Offline access to the Raft log in an etcd data directory. A log ends at its first torn or
// corrupted record. I/O errors throw.
namespace zinnia::kv {

// Ordered as Raft orders logs in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// Returns the position of the last entry, committed or not; zero if there is no log.
LogPosition read_log_position(const std::filesystem::path& data_directory);

// Copies a data directory for a start with --force-new-cluster, with two changes. Every entry is
// marked committed: etcd would discard those above the stored commit index, which lags behind the
// acknowledged writes. The member and the cluster get the ID `new_id`, so the copy starts as a
// voter even if the original was a learner, and no other member accepts its messages.
void copy_for_export(const std::filesystem::path& source, const std::filesystem::path& destination,
                     uint64_t new_id);

}  // namespace zinnia::kv
