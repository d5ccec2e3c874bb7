#include "store/member_report.h"

#include <boost/crc.hpp>

#include "store/etcd_json.h"

namespace zinnia::kv {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterIdentity, generation, id, required_voter_count, backup_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredLog, cluster, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportSummary, source, digest, is_from_log, is_verified,
                                   etcd_version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberReport, name, member_names, phase, attempt_id, stored_log,
                                   cluster, member_id, has_quorum, force_token, backup_id,
                                   corruption, export_summary, is_verified, needs_restart, problems,
                                   force_nonce, was_opened, has_checksum_mismatch, creation_count,
                                   defragmentation)

namespace {

constexpr uint64_t kFormatVersion = 1;

Json add_version(Json json) {
  json["version"] = kFormatVersion;
  return json;
}

uint32_t compute_checksum(const ClusterIdentity& identity) {
  const std::string text = Json(identity).dump();
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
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

Json encode_identity(const ClusterIdentity& identity) {
  Json json = add_version(identity);
  json["checksum"] = compute_checksum(identity);
  return json;
}

std::optional<ClusterIdentity> decode_identity(const Json& json) {
  const auto identity = decode_versioned<ClusterIdentity>(json);
  // Version 0.1.0 wrote no checksum.
  const bool is_corrupted = identity && json.contains("checksum") &&
                            get_unsigned(json, "checksum") != compute_checksum(*identity);
  return is_corrupted ? std::nullopt : identity;
}

Json encode_report(const MemberReport& report) { return add_version(report); }

std::optional<MemberReport> decode_report(const Json& json) {
  Json report = {{"corruption", ""},     {"export_summary", ExportSummary()},
                 {"is_verified", false}, {"needs_restart", false},
                 {"force_nonce", 0},     {"problems", Json::array()},
                 {"was_opened", true},   {"has_checksum_mismatch", false}};
  report["creation_count"] = kUnknownCreationCount;
  report["defragmentation"] = Defragmentation::kUnknown;
  report.merge_patch(json);
  return decode_versioned<MemberReport>(report);
}

}  // namespace zinnia::kv
