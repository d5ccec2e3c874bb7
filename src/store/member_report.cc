#include "store/member_report.h"

#include "store/etcd_json.h"

namespace zinnia::kv {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterIdentity, generation, id, required_voter_count, backup_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredLog, cluster, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberReport, name, member_names, phase, attempt_id, stored_log,
                                   cluster, member_id, has_quorum, force_token, backup_id)

namespace {

constexpr uint64_t kFormatVersion = 1;

Json add_version(Json json) {
  json["version"] = kFormatVersion;
  return json;
}

template <typename T>
std::optional<T> decode_versioned(const Json& json) {
  if (get_unsigned(json, "version") != kFormatVersion) {
    return std::nullopt;
  }
  try {
    return json.get<T>();
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

}  // namespace

Json encode_identity(const ClusterIdentity& identity) { return add_version(identity); }

std::optional<ClusterIdentity> decode_identity(const Json& json) {
  return decode_versioned<ClusterIdentity>(json);
}

Json encode_report(const MemberReport& report) { return add_version(report); }

std::optional<MemberReport> decode_report(const Json& json) {
  return decode_versioned<MemberReport>(json);
}

}  // namespace zinnia::kv
