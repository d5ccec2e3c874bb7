#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "tls/identity.h"
#include "transport/host_port.h"

namespace zinnia::kv {

// etcd raises NOSPACE when its database, with the history of its keys, reaches this size.
inline constexpr uint64_t kDefaultQuotaBytes = uint64_t{8} << 30;
// etcd takes a snapshot, and shortens its Raft log, after this many entries.
inline constexpr uint64_t kSnapshotEntryCount = 1000;

struct EtcdConfig {
  std::string name;
  std::filesystem::path data_directory;
  std::filesystem::path log_file;
  HostPort client_listen;
  HostPort peer_listen;
  HostPort peer_address;
  std::vector<std::string> extra_arguments;  // override the standard ones
  TlsIdentityPointer tls;
  // With `tls`, these must exist. etcd reads them for each connection.
  std::filesystem::path key_pair_file;
  std::filesystem::path crl_file;
  uint64_t quota_bytes = kDefaultQuotaBytes;
  // etcd inherits no variable, because it reads settings from ETCD_* and a proxy from HTTP_PROXY.
  std::vector<std::string> environment;
};

absl::StatusOr<std::filesystem::path> find_etcd_program();

// A child process that is killed on destruction, and when the thread that started it ends.
class EtcdProcess {
 public:
  static absl::StatusOr<std::unique_ptr<EtcdProcess>> start_process(const EtcdConfig& config);

  explicit EtcdProcess(pid_t process_id) : process_id_(process_id) {}
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess();

  bool is_running();
  void send_signal(int signal_number);

 private:
  pid_t process_id_;  // zero once the process has been reaped
};

}  // namespace zinnia::kv
