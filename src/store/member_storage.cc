#include "store/member_storage.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <vector>

namespace zinnia::kv {
namespace {

namespace fs = std::filesystem;

constexpr char kDirectoryPrefix[] = "member-";
constexpr char kIdentityFile[] = "cluster.json";
constexpr char kUnverifiedFile[] = "unverified";
constexpr char kMemberNamesFile[] = "replica-names";
constexpr uintmax_t kMaxLogSize = 16 << 20;

void sync_path(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = descriptor >= 0 && fsync(descriptor) == 0 ? 0 : errno;
  close(descriptor);
  if (error != 0) {
    throw fs::filesystem_error("cannot sync", path, {error, std::generic_category()});
  }
}

// Atomic and durable.
void replace_file(const fs::path& file, const std::string& line) {
  const fs::path temporary_file = fs::path(file).replace_extension("tmp");
  std::ofstream output(temporary_file);
  output << line << '\n';
  output.close();
  if (!output) {
    throw fs::filesystem_error("cannot write", temporary_file, {errno, std::generic_category()});
  }
  sync_path(temporary_file);
  fs::rename(temporary_file, file);
  sync_path(file.parent_path());
}

std::vector<fs::path> list_member_directories(const fs::path& root) {
  std::vector<fs::path> directories;
  for (const fs::directory_entry& entry : fs::directory_iterator(root)) {
    if (entry.path().filename().string().starts_with(kDirectoryPrefix)) {
      directories.push_back(entry.path());
    }
  }
  return directories;
}

// The mark goes first, so that a crash cannot leave a marked directory with a partial log.
void delete_directory(const fs::path& directory) {
  fs::remove(directory / kIdentityFile);
  fs::remove_all(directory);
}

}  // namespace

absl::StatusOr<std::unique_ptr<MemberStorage>> MemberStorage::open_storage(
    const fs::path& data_directory) {
  const fs::path root = data_directory / "store";
  std::error_code error;
  fs::create_directories(root, error);
  const int descriptor = error ? -1 : open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) {
    return absl::ErrnoToStatus(error ? error.value() : errno, "cannot open " + root.string());
  }
  auto storage = std::make_unique<MemberStorage>(root, descriptor);
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    return absl::FailedPreconditionError(
        fmt::format("the data directory {} is in use by another process", data_directory.string()));
  }
  return storage;
}

MemberStorage::~MemberStorage() {
  // A child between fork() and exec shares the lock, so close() alone might not release it.
  flock(descriptor_, LOCK_UN);
  close(descriptor_);
}

void MemberStorage::limit_log_size() const {
  std::error_code error;
  if (fs::file_size(get_log_file(), error) > kMaxLogSize && !error) {
    fs::copy_file(get_log_file(), root_ / "etcd.log.1", fs::copy_options::overwrite_existing,
                  error);
    fs::resize_file(get_log_file(), 0, error);
  }
}

absl::Status MemberStorage::set_member_names(const std::set<std::string>& names) {
  member_names_ = fmt::to_string(fmt::join(names, ","));
  std::string stored_names;
  std::getline(std::ifstream(root_ / kMemberNamesFile), stored_names);
  if (stored_names.empty() || stored_names == member_names_ || find_best_log().log.is_empty()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "--cluster names {}, but {} names {}; to change the replicas, restore a backup into empty "
      "data directories",
      member_names_, (root_ / kMemberNamesFile).string(), stored_names));
}

MemberStorage::BestLog MemberStorage::find_best_log() const {
  const auto rank_log = [](const BestLog& candidate) {
    return std::tuple(candidate.log.cluster.generation, candidate.was_opened, candidate.log,
                      candidate.summary.corruption.empty());
  };
  BestLog best;
  for (const fs::path& directory : list_member_directories(root_)) {
    const fs::path identity_file = directory / kIdentityFile;
    if (!fs::exists(identity_file)) {
      // A read-only disk must still report its log, or no rebuild can start.
      std::error_code ignored;
      fs::remove_all(directory, ignored);
      continue;
    }
    const auto cluster = decode_identity(
        nlohmann::json::parse(std::ifstream(identity_file), nullptr, /*allow_exceptions=*/false));
    LogSummary summary = read_log_summary(directory);
    if (!cluster) {
      summary.corruption = fmt::format("{} is unreadable, corrupted or of another format version",
                                       identity_file.string());
    }
    const StoredLog log{cluster.value_or(kUnknownCluster), summary.position};
    // Without clients, a log stays too short for a snapshot.
    const bool was_opened =
        summary.has_generation_write || summary.first_index > 1 || !summary.corruption.empty();
    const BestLog candidate{log, directory, summary, !fs::exists(directory / kUnverifiedFile),
                            was_opened};
    if (rank_log(best) <= rank_log(candidate)) {
      best = candidate;
    }
  }
  return best;
}

fs::path MemberStorage::create_member_directory() const {
  std::string path = root_ / fmt::format("{}XXXXXX", kDirectoryPrefix);
  if (mkdtemp(path.data()) == nullptr) {
    throw fs::filesystem_error("cannot create a directory", root_,
                               {errno, std::generic_category()});
  }
  return path;
}

void MemberStorage::mark_complete(const fs::path& directory, const ClusterIdentity& cluster) const {
  replace_file(root_ / kMemberNamesFile, member_names_);
  std::ofstream(directory / kUnverifiedFile).close();
  sync_path(directory / kUnverifiedFile);
  replace_file(directory / kIdentityFile, encode_identity(cluster).dump());
  for (const fs::path& path : {root_, root_ / ".."}) {
    sync_path(path);
  }
}

void MemberStorage::mark_verified(const fs::path& directory) const {
  fs::remove(directory / kUnverifiedFile);
  for (const fs::path& other : list_member_directories(root_)) {
    if (other != directory) {
      delete_directory(other);
    }
  }
}

}  // namespace zinnia::kv
