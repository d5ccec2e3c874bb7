#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <set>

#include "store/member_report.h"

namespace zinnia::kv {

// The directory DATA_DIRECTORY/store, with one etcd data directory for each identity that the
// member has had. A directory counts only once it is marked complete, and is deleted only when a
// later one is a voter's and has been verified. I/O errors throw, except in open_storage().
class MemberStorage {
 public:
  struct BestLog {
    StoredLog log;
    std::filesystem::path directory;
    LogSummary summary;
    bool is_verified = false;
    bool was_opened = false;
  };

  // Creates and locks the directory.
  static absl::StatusOr<std::unique_ptr<MemberStorage>> open_storage(
      const std::filesystem::path& data_directory);

  MemberStorage(std::filesystem::path root, int descriptor)
      : root_(std::move(root)), descriptor_(descriptor) {}
  MemberStorage(const MemberStorage&) = delete;
  MemberStorage& operator=(const MemberStorage&) = delete;
  ~MemberStorage();

  std::filesystem::path get_log_file() const { return root_ / "etcd.log"; }
  void limit_log_size() const;
  std::filesystem::path get_force_nonce_file() const { return root_ / "force-nonce"; }
  std::filesystem::path get_crl_file() const { return root_ / "etcd.crl"; }
  std::filesystem::path get_key_pair_file() const { return root_ / "etcd.pem"; }

  // Fails if the directory holds a store whose replicas have other names. mark_complete() records
  // `names`.
  absl::Status set_member_names(const std::set<std::string>& names);

  // Returns the highest log, or a corrupted one that may be the highest. Deletes directories that
  // were never marked complete.
  BestLog find_best_log() const;
  std::filesystem::path create_member_directory() const;
  // Records durably that `directory` holds at least the initial contents of `cluster`.
  void mark_complete(const std::filesystem::path& directory, const ClusterIdentity& cluster) const;
  // Records that the other members have confirmed `directory`, and deletes all other directories.
  void mark_verified(const std::filesystem::path& directory) const;

 private:
  std::filesystem::path root_;
  int descriptor_;
  std::string member_names_;
};

}  // namespace zinnia::kv
