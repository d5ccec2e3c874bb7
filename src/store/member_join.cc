#include "store/member_join.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/clock.h"
#include "store/connection.h"
#include "store/stall_detector.h"

namespace zinnia::kv {
namespace {

Json encode_member_id(uint64_t member_id) { return {{"ID", std::to_string(member_id)}}; }

// Removes this member's previous identity, and a learner that its supervisor has abandoned: etcd
// allows only one learner.
absl::Status remove_stopped_members(MemberContext& context, const ClusterView& view,
                                    const std::string& join_source_name,
                                    const std::string& peer_url) {
  const auto list = context.call_membership(join_source_name, "list", Json::object());
  if (!list.ok()) {
    return list.status();
  }
  for (const EtcdMember& member : decode_members(*list)) {
    const bool is_own = member.name == view.self.name || member.peer_url == peer_url;
    if (!is_own && !member.is_learner) {
      continue;
    }
    for (const MemberReport& peer : view.peers) {
      if ((peer.phase == MemberPhase::kJoining || peer.phase == MemberPhase::kVoting) &&
          format_url(context.get_member(peer.name).peer_address, context.get_options().tls) ==
              member.peer_url) {
        return absl::UnavailableError(fmt::format("waiting for {} to finish joining", peer.name));
      }
    }
    const auto removal =
        context.call_membership(join_source_name, "remove", encode_member_id(member.id));
    if (!removal.ok()) {
      return removal.status();
    }
  }
  return absl::OkStatus();
}

std::string format_initial_cluster(const std::vector<EtcdMember>& members,
                                   const MemberReport& self) {
  std::vector<std::string> items;
  items.reserve(members.size());
  for (const EtcdMember& member : members) {
    items.push_back(fmt::format("{}={}", member.id == self.member_id ? self.name : member.name,
                                member.peer_url));
  }
  return fmt::format("--initial-cluster={}", fmt::join(items, ","));
}

absl::Status wait_until_promoted(MemberContext& context, const RunningMember& member,
                                 JoinBackoff& backoff) {
  const MemberReport& report = context.get_report();
  bool is_complete = false;
  StallDetector stall_detector(member.directory);
  while (!context.is_stopped() && member.process->is_running()) {
    const auto status = context.call_etcd(kStatusPath, Json::object());
    if (status.ok() && get_member_id(*status) != report.member_id) {
      return absl::FailedPreconditionError("etcd answers with another member's identity");
    }
    // etcd answers only after it has applied an entry of its own, and so all that precede it.
    if (status.ok() && !is_complete) {
      context.get_storage().mark_complete(member.directory, report.cluster);
      is_complete = true;
    }
    if (status.ok() && !get_flag(*status, "isLearner")) {
      return absl::OkStatus();
    }
    const ClusterView view = context.poll_peers();
    std::vector<MemberReport> voters = view.peers;
    std::erase_if(voters, [&](const MemberReport& peer) {
      return peer.phase != MemberPhase::kVoting || peer.cluster != report.cluster;
    });
    if (voters.empty()) {
      return absl::UnavailableError("no voter of the store is reachable");
    }
    // The leader refuses the promotion until the learner has caught up.
    const auto join_source = std::ranges::find_if(voters, &MemberReport::has_quorum);
    if (is_complete && join_source != voters.end() &&
        context.call_membership(join_source->name, "promote", encode_member_id(report.member_id))
            .ok()) {
      return absl::OkStatus();
    }
    if (const Duration stall = stall_detector.measure_stall();
        stall > backoff.stall_timeout && has_non_voting_peer(view)) {
      backoff.stall_timeout *= 2;
      backoff.retry_time = read_clock() + backoff.stall_timeout;
      return absl::DeadlineExceededError(fmt::format(
          "the learner wrote nothing for {} s, so other members join first", stall / 1s));
    }
    context.get_storage().limit_log_size();
    context.wait_for(kStartPollInterval);
  }
  return context.get_exit_error();
}

}  // namespace

absl::StatusOr<RunningMember> join_cluster(MemberContext& context, const ClusterView& view,
                                           const std::string& join_source_name,
                                           JoinBackoff& backoff) {
  // A joining member copies the leader's database. A corrupted leader hands its role over.
  for (const MemberReport& peer : view.peers) {
    const absl::Status status =
        peer.has_quorum ? context.verify_leader(peer.name) : absl::OkStatus();
    if (absl::IsDataLoss(status)) {
      return absl::DataLossError(fmt::format("the leader {} has a corrupted database: {}",
                                             peer.name, std::string(status.message())));
    }
  }
  EtcdConfig config = context.create_etcd_config();
  const std::string peer_url = format_url(config.peer_address, context.get_options().tls);
  if (absl::Status status = remove_stopped_members(context, view, join_source_name, peer_url);
      !status.ok()) {
    return status;
  }
  // etcd derives the ID from the peer URL and the time in seconds, and never reuses a removed ID.
  // So a second addition within one second fails with "member not found", and is retried.
  const auto addition = context.call_membership(
      join_source_name, "add", {{"peerURLs", Json::array({peer_url})}, {"isLearner", true}});
  if (!addition.ok()) {
    return addition.status();
  }
  MemberReport& report = context.get_report();
  report.member_id = get_unsigned(get_field(*addition, "member"), "ID");
  config.extra_arguments = {"--initial-cluster-state=existing",
                            format_initial_cluster(decode_members(*addition), report)};
  auto process = EtcdProcess::start_process(config);
  if (!process.ok()) {
    return process.status();
  }
  RunningMember member{config.data_directory, *std::move(process)};
  if (absl::Status status = wait_until_promoted(context, member, backoff); !status.ok()) {
    return status;
  }
  return member;
}

}  // namespace zinnia::kv
