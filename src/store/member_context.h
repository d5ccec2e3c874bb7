#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "store/etcd_client.h"
#include "store/etcd_process.h"
#include "store/http_client.h"
#include "store/member_policy.h"
#include "store/member_storage.h"
#include "store/peer_proxy.h"
#include "store/supervisor.h"
#include "store/supervisor_server.h"

namespace zinnia::kv {

inline constexpr Duration kRequestTimeout = 1s;
// For a request whose duration grows with the size of the store.
inline constexpr Duration kLoadTimeout = 60s;
inline constexpr Duration kStartPollInterval = 20ms;

// An etcd child process and its data directory.
struct RunningMember {
  std::filesystem::path directory;
  std::unique_ptr<EtcdProcess> process;
};

// What all phases of a supervisor share. It answers the other supervisors during every wait. Only
// get_status(), request_comparison() and request_stop() may be called from other threads.
class MemberContext {
 public:
  // `options` has numeric listen addresses and includes this member in `cluster`.
  MemberContext(SupervisorOptions options, std::unique_ptr<MemberStorage> storage);
  absl::Status start_server();

  const SupervisorOptions& get_options() const { return options_; }
  const ClusterMember& get_member(const std::string& name) const;
  const MemberStorage& get_storage() const { return *storage_; }
  boost::asio::io_context& get_io_context() { return io_context_; }
  // Peers see each change at once.
  MemberReport& get_report() { return report_; }

  SupervisorStatus get_status() const;
  // Logs the description if it changed. `is_complete` says that the problems include the peers'.
  // After a change of the trust, get_status() has a problem until the first such call.
  void set_status(SupervisorStatus status, bool is_complete = false);

  void request_comparison() { is_comparison_requested_ = true; }
  bool take_comparison_request() { return is_comparison_requested_.exchange(false); }

  void request_stop() { io_context_.stop(); }
  bool is_stopped() const { return io_context_.stopped(); }
  void wait_for(Duration duration) { io_context_.run_for(duration); }

  ClusterView poll_peers();
  absl::StatusOr<Json> call_etcd(std::string_view path, const Json& body,
                                 Duration timeout = kRequestTimeout);
  // Sends `count` equal requests at once, and ignores their results.
  void call_etcd_concurrently(std::string_view path, const Json& body, size_t count);
  // Empty if this member's etcd does not answer.
  std::vector<EtcdMember> list_members();
  // Calls /v3/cluster/member/OPERATION on the etcd of `peer_name`, if that is a voter of this
  // member's cluster. Members' client addresses need not be reachable from other machines.
  absl::StatusOr<Json> call_membership(const std::string& peer_name, std::string_view operation,
                                       const Json& body);

  // Returns the entries above `index` of `source`, the stored log of the waiting `peer_name`. The
  // error is OUT_OF_RANGE if that log cannot supply them.
  absl::StatusOr<LogTail> fetch_log_tail(const std::string& peer_name, const StoredLog& source,
                                         uint64_t index);
  // The keys of the report's `export_summary`, which peers can fetch.
  Snapshot& get_export() { return export_; }
  // Returns the keys that have the digest in the `export_summary` of the waiting `peer`.
  absl::StatusOr<Snapshot> fetch_export(const MemberReport& peer);
  // Returns all keys at `version` in this member's database, as they are stored.
  absl::StatusOr<Snapshot> read_snapshot(const StoreVersion& version);
  // Returns the digest of the same in the database of the voter `peer_name`. `expected_duration`
  // extends the timeout.
  absl::StatusOr<std::string> read_digest(const std::string& peer_name, const StoreVersion& version,
                                          Duration expected_duration);

  // Makes the voter `peer_name` verify its checksums if it is the leader. The error is DATA_LOSS
  // after a mismatch.
  absl::Status verify_leader(const std::string& peer_name);

  // Marks the `directory` of a new cluster complete before the first promotion, when another disk
  // holds that cluster too. Otherwise, interrupted rebuilds could leave one disk generations ahead
  // of a store that the others create without it. load_best_log() cancels this.
  void set_incomplete_directory(std::filesystem::path directory) {
    incomplete_directory_ = std::move(directory);
  }
  // The result of the last attempt to mark that directory.
  const absl::Status& get_completion_status() const { return completion_status_; }

  // Reads the disk, and updates the report.
  void load_best_log();
  const MemberStorage::BestLog& get_best_log() const { return best_log_; }

  // Whether etcd's authorities or revocations have changed since create_etcd_config().
  bool has_trust_changed() const;
  // Whether that change has removed an authority or added a revocation.
  bool has_trust_narrowed() const;
  // Whether etcd needs a restart to accept this controller's own certificate.
  bool has_untrusted_certificate() const;
  // The configuration of this member's etcd, with a new, empty data directory.
  EtcdConfig create_etcd_config();
  // Includes the last fatal error that etcd has logged since create_etcd_config().
  absl::Status get_exit_error() const;

 private:
  // Reloads the TLS directory periodically, which updates etcd's copies of its files.
  void update_tls_files();
  void handle_request(const std::string& path, const Json& body, JsonCallback callback);
  absl::StatusOr<Json> handle_tail_request(const Json& body) const;
  // Sets `completion_status_`, and returns whether it is OK.
  bool complete_directory();
  void handle_digest_request(const Json& body, JsonCallback callback);
  void handle_verification_request(JsonCallback callback);

  SupervisorOptions options_;
  std::unique_ptr<MemberStorage> storage_;
  EventLoop loop_;
  boost::asio::io_context& io_context_ = loop_.get_context();
  EtcdClient etcd_client_;
  std::map<std::string, HttpClient> peer_clients_;
  std::unique_ptr<Acceptor> acceptor_;
  PeerProxy peer_proxy_;
  MemberReport report_;
  MemberStorage::BestLog best_log_;
  Snapshot export_;
  std::filesystem::path incomplete_directory_;
  absl::Status completion_status_;
  // At the start of etcd.
  std::shared_ptr<const Trust> loaded_trust_;
  std::streamoff initial_log_size_ = 0;
  Timer tls_timer_{loop_};
  std::atomic<bool> is_comparison_requested_ = false;
  mutable std::mutex status_mutex_;
  SupervisorStatus status_;
  // `loaded_trust_` at the last complete status.
  std::shared_ptr<const Trust> reported_trust_;
};

}  // namespace zinnia::kv
