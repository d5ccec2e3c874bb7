#include "store/force_token.h"

#include <absl/random/random.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

namespace zinnia::kv {
namespace {

// The inode number and creation time, which no copy of `file` shares with it. A snapshot of the
// block device does, so the result also has the ID of the machine's present boot.
std::string read_file_identity(const std::filesystem::path& file) {
  struct statx status{};
  statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return fmt::format("{}:{}:{}.{}", boot_id, status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

// An empty file in memory, which like the nonce lasts until the machine reboots.
std::string get_revocation_file(uint64_t nonce) {
  return fmt::format("/dev/shm/zinnia-revoked-nonce-{}", nonce);
}

}  // namespace

void revoke_force_nonce(uint64_t nonce) {
  mknod(get_revocation_file(nonce).c_str(), S_IFREG | 0600, 0);
}

uint64_t load_force_nonce(const std::filesystem::path& file) {
  uint64_t nonce = 0;
  std::string identity;
  std::ifstream(file) >> nonce >> identity;
  if (nonce == 0 || identity != read_file_identity(file) ||
      access(get_revocation_file(nonce).c_str(), F_OK) == 0) {
    nonce = uint64_t{1} + absl::Uniform<uint32_t>(absl::BitGen());
    std::ofstream output(file);
    output << nonce << ' ' << read_file_identity(file) << '\n';
  }
  return nonce;
}

std::string resolve_force_token(const ClusterView& view, const std::string& token) {
  std::vector<MemberReport> reports = view.peers;
  reports.push_back(view.self);
  for (const MemberReport& issuer : reports) {
    for (const MemberReport& holder : reports) {
      for (const uint64_t id : {holder.cluster.id, holder.stored_log.cluster.id}) {
        if (id != 0 && token == std::to_string(id + issuer.force_nonce)) {
          return std::to_string(id);
        }
      }
    }
  }
  return "";
}

}  // namespace zinnia::kv
