#pragma once

#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "store/store.h"
#include "store/write_ahead_log.h"

// What supervisors tell each other, and store next to etcd's data.
namespace zinnia::kv {

// One etcd cluster. First boot, rebuild and restore each create one.
struct ClusterIdentity {
  Generation generation = 0;
  // The creation time in microseconds; zero for no cluster. Interrupted creations can leave several
  // clusters of one generation, of which at most one was opened to clients.
  uint64_t id = 0;
  // The generation key, which opens the cluster to clients, is written at this number of voters.
  size_t required_voter_count = 0;
  // Names the backup that the cluster was restored from, if any.
  std::string backup_id;

  auto operator<=>(const ClusterIdentity&) const = default;
};

// Replaces an identity that cannot be read. It is higher than all others.
inline const ClusterIdentity kUnknownCluster = {.generation = UINT64_MAX, .id = UINT64_MAX};

struct StoredLog {
  ClusterIdentity cluster;
  LogPosition position;

  bool is_empty() const { return cluster.id == 0; }
  auto operator<=>(const StoredLog&) const = default;
};

// The result of applying the highest log to one member's own data, for a rebuild.
struct ExportSummary {
  StoredLog source;
  // Of the keys and values. Empty if the member's data is absent, unreadable or too old.
  std::string digest;
  // No database took part, so checksums covered every input.
  bool is_from_log = false;
  // As MemberReport::is_verified, when the member stopped.
  bool is_verified = true;
  // The major and minor version of the member's etcd. Zeros if it cannot create a cluster.
  std::array<int, 2> etcd_version{};
};

enum class MemberPhase {
  kStarting,  // no etcd runs, and the disk has not been read
  kWaiting,   // no member runs, and none will under this `attempt_id`
  kCreating,  // about to create a cluster, or loading its contents
  kJoining,   // being added to `cluster`, or a learner in it
  kVoting,    // a voter of `cluster`
};

// A voter's part in ending a NOSPACE alarm. kUnknown if its release takes no turns.
enum class Defragmentation { kUnknown, kNone, kWaiting, kRunning, kDone, kFailed };

inline constexpr int kUnknownCreationCount = -1;

struct MemberReport {
  std::string name;
  std::vector<std::string> member_names;  // sorted; must be equal on all members
  MemberPhase phase = MemberPhase::kStarting;
  // Random, and replaced each time that the member returns to kWaiting.
  uint64_t attempt_id = 0;
  StoredLog stored_log;  // as read at the start of the attempt
  ClusterIdentity cluster;
  uint64_t member_id = 0;  // of the running etcd
  bool has_quorum = false;
  std::string force_token;  // the ID of the cluster whose rebuild an operator has forced
  std::string backup_id;    // not empty: the member was started to restore that backup

  // The fields below are optional in the encoding.
  // Not empty: `stored_log` is unusable, and is an upper bound of what the member held.
  std::string corruption;
  ExportSummary export_summary;
  // A majority has confirmed the running member's keys, and no voter contradicted. Until then its
  // database may be a copy of a corrupted one.
  bool is_verified = false;
  bool needs_restart = false;  // true until the member votes again
  std::vector<std::string> problems;
  uint64_t force_nonce = 0;  // see force_token.h; zero while the member offers no token
  // False only if `stored_log` is known to end before its cluster was opened to clients.
  bool was_opened = true;
  // The running member's last comparison met a wrong checksum.
  bool has_checksum_mismatch = false;
  // The creations that the member has started since it last voted with all replicas. For a waiting
  // member, all have failed. kUnknownCreationCount if its release does not report them.
  int creation_count = 0;
  Defragmentation defragmentation = Defragmentation::kNone;
};

// Both decoders return nullopt for malformed input and for other format versions.
nlohmann::json encode_identity(const ClusterIdentity& identity);
std::optional<ClusterIdentity> decode_identity(const nlohmann::json& json);
nlohmann::json encode_report(const MemberReport& report);
std::optional<MemberReport> decode_report(const nlohmann::json& json);

}  // namespace zinnia::kv
