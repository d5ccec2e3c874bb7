#include "store/force_token.h"

#include <absl/random/random.h>

#include <fstream>

namespace zinnia::kv {

uint64_t load_force_nonce(const std::filesystem::path& file) {
  uint64_t nonce = 0;
  std::ifstream(file) >> nonce;
  if (nonce == 0) {
    nonce = uint64_t{1} + absl::Uniform<uint32_t>(absl::BitGen());
    std::ofstream(file) << nonce << '\n';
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
