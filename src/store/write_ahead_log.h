#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

// Offline access to the Raft log in an etcd data directory.
namespace zinnia::kv {

// Ordered as Raft orders logs in an election.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogSummary {
  // Of the last entry, committed or not. For a corrupted log, an upper bound.
  LogPosition position;
  uint64_t commit_index = 0;
  // The log holds every entry from this index on. At 1, it does not depend on the database.
  uint64_t first_index = 1;
  // An entry writes the generation key, which opens the cluster to clients.
  bool has_generation_write = false;
  // Empty if the log is intact, apart from a torn tail.
  std::string corruption;
};

// Serialized Raft entries with consecutive indexes.
using LogTail = std::vector<std::string>;

// Reports an I/O error as corruption.
LogSummary read_log_summary(const std::filesystem::path& data_directory);

// Returns the entries above `index`, or nullopt if the log lacks some or they exceed `max_bytes`.
// Throws on corruption.
std::optional<LogTail> read_log_tail(const std::filesystem::path& data_directory, uint64_t index,
                                     size_t max_bytes);

// Copies a data directory for a start with --force-new-cluster, with these changes:
// - `tail` replaces the entries from its first index on.
// - Every entry is marked committed: etcd would discard those above the stored commit index, which
//   lags behind the acknowledged writes.
// - The member and the cluster get the ID `new_id`, so the copy starts as a voter even if the
//   original was a learner, and no other member accepts its messages.
// - The database, which has no checksums, is left out if the log's `first_index` is 1.
// Throws on corruption and on I/O errors.
void copy_for_export(const std::filesystem::path& source, const LogTail& tail,
                     const std::filesystem::path& destination, uint64_t new_id);

}  // namespace zinnia::kv
