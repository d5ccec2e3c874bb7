#include "store/space_recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/clock.h"

namespace zinnia::kv {
namespace {

constexpr std::string_view kAlarmPath = "/v3/maintenance/alarm";
constexpr Duration kRetryInterval = 5s;
// Above this share of the quota, the alarm would return at once.
constexpr uint64_t kMaxUsagePercent = 90;

// A member without a quorum takes no step, so nobody waits for it.
bool is_unfinished(const MemberReport& report) {
  return report.has_quorum && report.defragmentation != Defragmentation::kUnknown &&
         report.defragmentation != Defragmentation::kDone &&
         report.defragmentation != Defragmentation::kFailed;
}

}  // namespace

bool is_defragmentation_due(const ClusterView& view, uint64_t leader_id) {
  const auto get_rank = [&](const MemberReport& report) {
    return std::tuple(report.defragmentation != Defragmentation::kRunning,
                      report.member_id == leader_id, report.name);
  };
  return std::ranges::none_of(view.peers, [&](const MemberReport& peer) {
    return is_unfinished(peer) && get_rank(peer) < get_rank(view.self);
  });
}

void SpaceRecovery::run_next_step() {
  const auto status = context_.call_etcd(kStatusPath, Json::object());
  if (!status.ok()) {
    return;
  }
  Defragmentation& state = context_.get_report().defragmentation;
  if (std::ranges::count(decode_alarms(*status), "NOSPACE") == 0) {
    record_result(absl::OkStatus(), Defragmentation::kNone);
  } else if (state == Defragmentation::kNone ||
             (state == Defragmentation::kFailed && read_clock() >= next_attempt_time_)) {
    state = Defragmentation::kWaiting;
  } else if (state == Defragmentation::kWaiting &&
             is_defragmentation_due(context_.poll_peers(), get_unsigned(*status, "leader"))) {
    state = Defragmentation::kRunning;
    // A peer that has started since the poll shows in this one, or sees this member in its own.
    if (std::ranges::any_of(context_.poll_peers().peers, [](const MemberReport& peer) {
          return peer.has_quorum && peer.defragmentation == Defragmentation::kRunning;
        })) {
      state = Defragmentation::kWaiting;
      return;
    }
    record_result(defragment_database(*status), Defragmentation::kDone);
  }
  if (state == Defragmentation::kDone &&
      std::ranges::none_of(context_.poll_peers().peers, is_unfinished)) {
    record_result(clear_alarms(), Defragmentation::kNone);
  }
}

void SpaceRecovery::record_result(const absl::Status& status, Defragmentation next_state) {
  context_.get_report().defragmentation = status.ok() ? next_state : Defragmentation::kFailed;
  problem_ = status.ok() ? "" : "cannot free space: " + std::string(status.message());
  next_attempt_time_ = read_clock() + kRetryInterval;
}

absl::Status SpaceRecovery::defragment_database(const Json& etcd_status) {
  spdlog::warn("the store raised NOSPACE at {} bytes; compacting and defragmenting",
               get_unsigned(etcd_status, "dbSize"));
  // This fails if another member has compacted to the same revision. The size below decides.
  std::ignore = context_.call_etcd(
      "/v3/kv/compaction", {{"revision", get_header_revision(etcd_status)}, {"physical", true}},
      kLoadTimeout);
  auto status = context_.call_etcd("/v3/maintenance/defragment", Json::object(), kLoadTimeout);
  if (status.ok()) {
    status = context_.call_etcd(kStatusPath, Json::object());
  }
  if (!status.ok()) {
    return status.status();
  }
  const uint64_t size = get_unsigned(*status, "dbSize");
  spdlog::info("defragmented the store to {} bytes", size);
  const uint64_t quota_bytes = context_.get_options().quota_bytes;
  return size > quota_bytes / 100 * kMaxUsagePercent
             ? absl::ResourceExhaustedError(fmt::format(
                   "the current keys take {} bytes, and the quota is {}", size, quota_bytes))
             : absl::OkStatus();
}

absl::Status SpaceRecovery::clear_alarms() {
  const auto list = context_.call_etcd(kAlarmPath, {{"action", "GET"}, {"alarm", "NOSPACE"}});
  if (!list.ok()) {
    return list.status();
  }
  // An alarm outlasts the member that raised it. A member that is still full raises a new one.
  absl::Status result;
  for (Json alarm : get_field(*list, "alarms")) {
    alarm["action"] = "DEACTIVATE";
    result.Update(context_.call_etcd(kAlarmPath, alarm).status());
  }
  return result;
}

}  // namespace zinnia::kv
