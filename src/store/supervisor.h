#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "store/etcd_process.h"
#include "tls/identity.h"
#include "transport/host_port.h"

namespace zinnia::kv {

// The advertised addresses of one controller replica.
struct ClusterMember {
  std::string name;
  HostPort peer_address;        // etcd's Raft traffic
  HostPort supervisor_address;  // the supervisors' channel
};

// Parses NAME=HOST:PEER_PORT[:SUPERVISOR_PORT],... SUPERVISOR_PORT defaults to PEER_PORT + 1.
absl::StatusOr<std::vector<ClusterMember>> parse_cluster(std::string_view text);

struct SupervisorOptions {
  std::string name;
  std::filesystem::path data_directory;  // the supervisor uses its subdirectory `store`
  std::vector<ClusterMember> cluster;
  HostPort client_listen;
  // Both default to this member's entry in `cluster`.
  std::optional<HostPort> peer_listen;
  std::optional<HostPort> supervisor_listen;
  // --store-force-rebuild: the token that a waiting supervisor prints. Rebuilds without the
  // unreachable members, which may lose writes. A token is valid for one rebuild.
  std::string force_rebuild_token;
  // --store-restore: a file from encode_backup(). Used only if all members' disks are empty.
  std::filesystem::path restore_file;
  TlsIdentityPointer tls;
  uint64_t quota_bytes = kDefaultQuotaBytes;
  // Between two comparisons of a voter's keys with those of the others.
  Duration comparison_interval = 300s;
  // A voter's etcd that neither answers nor writes for this long is replaced.
  Duration hang_timeout = 30s;
};

struct SupervisorStatus {
  bool is_voter = false;
  // For the operator, such as "waiting for c2, c3 ...".
  std::string description;
  // Members whose supervisors did not answer. Empty with a quorum.
  std::vector<std::string> unreachable_names;
  // Of all reachable members. Empty without a quorum.
  std::vector<std::string> problems;
};

// Runs this replica's etcd member as a child process, from its own thread. A member that has
// stopped never votes again; docs/store.md describes how it is replaced.
class Supervisor {
 public:
  // Stops etcd.
  virtual ~Supervisor() = default;

  // Thread-safe.
  virtual SupervisorStatus get_status() const = 0;
  // Thread-safe. Starts the next comparison of the keys early, which replaces a corrupted member.
  virtual void request_comparison() = 0;
};

// Returns without waiting for the other members. Fails on invalid options, an address in use, a
// locked data directory or a missing etcd program.
absl::StatusOr<std::unique_ptr<Supervisor>> start_supervisor(const SupervisorOptions& options);

}  // namespace zinnia::kv
