#include "store/member_maintenance.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/clock.h"
#include "store/backup.h"
#include "store/log_compaction.h"
#include "store/record_checksum.h"

namespace zinnia::kv {
namespace {

constexpr Duration kRunInterval = 1s;
constexpr Duration kRetryInterval = 5s;
// A transaction that adds checksums ends at either limit. One concurrent write fails all of it.
constexpr size_t kChecksumBatchCount = 64;
constexpr size_t kChecksumBatchBytes = 512 << 10;
// After this many incomplete comparisons in a row, the status has a problem.
constexpr int kMaxFailedComparisonCount = 3;

// Rewrites the records that a release up to 0.2.0 wrote, unless they have changed since `entries`
// were read. Returns whether all transactions succeeded. Records above kChecksumBatchBytes are
// skipped, because etcd's repetitions of a large entry can saturate a narrow link.
bool add_missing_checksums(MemberContext& context, std::vector<Entry> entries) {
  std::erase_if(entries, [](const Entry& entry) {
    return !needs_checksum(entry.key, entry.value) || entry.value.size() > kChecksumBatchBytes;
  });
  bool is_complete = true;
  for (auto entry = entries.begin(); entry != entries.end();) {
    Json request;
    for (size_t byte_count = 0; entry != entries.end() && byte_count < kChecksumBatchBytes &&
                                request["success"].size() < kChecksumBatchCount;
         ++entry) {
      add_checksum(entry->key, entry->value);
      byte_count += entry->value.size();
      request["compare"].push_back(encode_condition({entry->key, entry->revision}));
      request["success"].push_back(encode_write({entry->key, entry->value}));
    }
    const auto response = context.call_etcd(kTransactionPath, request, kLoadTimeout);
    if (!response.ok()) {
      return false;
    }
    is_complete = is_complete && get_flag(*response, "succeeded");
  }
  return is_complete;
}

// A member that has copied a corrupted database fails its first comparison.
bool has_failed_verification(const MemberReport& report) {
  return !report.is_verified && !report.problems.empty();
}

// Selects the one of the equally corrupted voters `names` that joins again next. The leader comes
// first, because a joining member copies its database. Empty if the leader is unknown.
std::string select_corrupted_voter(MemberContext& context, const ClusterView& view,
                                   const std::vector<std::string>& names) {
  const auto status = context.call_etcd(kStatusPath, Json::object());
  std::vector<MemberReport> reports = view.peers;
  reports.push_back(view.self);
  const auto leader = std::ranges::find(reports, status.ok() ? get_unsigned(*status, "leader") : 0,
                                        &MemberReport::member_id);
  if (leader == reports.end()) {
    return "";
  }
  return std::ranges::count(names, leader->name) != 0 ? leader->name : std::ranges::min(names);
}

// Makes a voter without a checksum mismatch the leader. etcd refuses this on a follower.
void transfer_leadership(MemberContext& context, const ClusterView& view) {
  const auto successor = std::ranges::find_if(view.peers, [](const MemberReport& peer) {
    return peer.has_quorum && !peer.has_checksum_mismatch;
  });
  if (successor != view.peers.end()) {
    std::ignore = context.call_etcd("/v3/maintenance/transfer-leadership",
                                    {{"targetID", std::to_string(successor->member_id)}});
  }
}

}  // namespace

bool is_restart_due(const ClusterView& view, Duration wait_duration) {
  // A peer may have begun its restart just before `needs_restart` reached it. That shows in its
  // report by the next run.
  return wait_duration >= kRunInterval && can_restart_voter(view, wait_duration);
}

absl::Status MemberMaintenance::run_due_tasks() {
  // A joining member needs the entries that follow the snapshot that it is receiving.
  if (std::ranges::count(peers_, MemberPhase::kJoining, &MemberReport::phase) == 0) {
    pad_log(context_, directory_);
  }
  if (read_clock() < next_run_time_) {
    return absl::OkStatus();
  }
  MemberReport& report = context_.get_report();
  if (!report.needs_restart && context_.has_trust_changed()) {
    report.needs_restart = true;
    trust_change_time_ = read_clock();
  }
  space_recovery_.run_next_step();
  const Time poll_time = read_clock();
  const ClusterView view = context_.poll_peers();
  if (std::ranges::count_if(view.peers, has_failed_verification) >
      std::ranges::count_if(peers_, has_failed_verification)) {
    next_comparison_time_ = {};
  }
  peers_ = view.peers;
  exclusion_.record_reachability(view);
  const ClusterView remaining =
      context_.has_trust_narrowed() ? exclusion_.exclude_unreachable_members(view) : view;
  exclusion_.restart_other_voter(view);
  const bool is_restarted_by_peer = view.peers.size() == 1;
  if (report.needs_restart && !is_restarted_by_peer &&
      is_restart_due(remaining, poll_time - trust_change_time_)) {
    return absl::AbortedError("the trusted authorities or the revoked controllers have changed");
  }
  // A failed comparison is repeated soon in any case.
  if (context_.take_comparison_request() && failed_comparison_count_ == 0) {
    next_comparison_time_ = {};
  }
  absl::Status status =
      read_clock() < next_comparison_time_ ? absl::OkStatus() : compare_contents(view);
  report.problems.clear();
  const std::string trust_problem =
      report.needs_restart
          ? "has not loaded the changed ca.crt or ca.crl; it does once every replica votes"
          : "";
  for (const std::string& problem :
       {comparison_problem_, space_recovery_.get_problem(), trust_problem}) {
    if (!problem.empty()) {
      report.problems.push_back(fmt::format("store member {} {}", report.name, problem));
    }
  }
  next_run_time_ = read_clock() + kRunInterval;
  return status;
}

std::vector<std::string> MemberMaintenance::list_problems() const {
  std::vector<std::string> problems = context_.get_report().problems;
  for (const MemberReport& peer : peers_) {
    if (peer.phase == MemberPhase::kVoting) {
      problems.insert(problems.end(), peer.problems.begin(), peer.problems.end());
    } else if (peer.needs_restart) {
      problems.push_back(fmt::format("store member {} is restarting", peer.name));
    }
  }
  return problems;
}

absl::Status MemberMaintenance::compare_contents(const ClusterView& view) {
  next_comparison_time_ = read_clock() + kRetryInterval;
  const auto read = context_.call_etcd(kRangePath, {{"key", encode_bytes(kGenerationKey)}});
  if (!read.ok()) {
    return absl::OkStatus();
  }
  const StoreVersion version{get_cluster_id(*read), 0, get_header_revision(*read)};
  const Time start_time = read_clock();
  auto snapshot = context_.read_snapshot(version);
  comparison_problem_.clear();
  ++failed_comparison_count_;
  const auto report_failure = [this](const std::string& name, const absl::Status& status) {
    if (failed_comparison_count_ >= kMaxFailedComparisonCount) {
      comparison_problem_ = fmt::format("cannot read the keys of {} for a comparison: {}", name,
                                        std::string(status.message()));
    }
  };
  if (!snapshot.ok()) {
    report_failure(view.self.name, snapshot.status());
    return absl::OkStatus();
  }
  const std::string own_digest = compute_digest(snapshot->entries);
  const Duration digest_duration = read_clock() - start_time;
  const absl::Status checksum_status = verify_checksums(snapshot->entries);
  context_.get_report().has_checksum_mismatch = !checksum_status.ok();
  if (!checksum_status.ok()) {
    transfer_leadership(context_, view);
  }
  std::map<std::string, std::vector<std::string>> names_by_digest;
  std::map<std::string, size_t> verified_counts;
  names_by_digest[own_digest].push_back(view.self.name);
  // A voter has no digest until it has applied `version`.
  bool has_all_digests = true;
  for (const MemberReport& peer : view.peers) {
    if (!peer.has_quorum) {
      continue;
    }
    if (const auto digest = context_.read_digest(peer.name, version, digest_duration);
        digest.ok()) {
      names_by_digest[*digest].push_back(peer.name);
      verified_counts[*digest] += peer.is_verified ? 1 : 0;
    } else {
      has_all_digests = false;
      report_failure(peer.name, digest.status());
    }
  }
  const size_t majority = view.self.member_names.size() / 2 + 1;
  const std::vector<std::string> equal_names = names_by_digest.extract(own_digest).mapped();
  if (equal_names.size() >= majority && names_by_digest.empty() && has_all_digests &&
      checksum_status.ok()) {
    context_.get_report().is_verified = true;
    context_.get_storage().mark_verified(directory_);
    failed_comparison_count_ = 0;
    if (add_missing_checksums(context_, std::move(snapshot->entries))) {
      next_comparison_time_ = read_clock() + context_.get_options().comparison_interval;
    }
    return absl::OkStatus();
  }
  for (const auto& [digest, names] : names_by_digest) {
    comparison_problem_ =
        fmt::format("holds other keys than {}, so a database is corrupted", fmt::join(names, ", "));
    if ((checksum_status.ok() ? verified_counts[digest] : names.size()) >= majority) {
      return absl::DataLossError("this member " + comparison_problem_);
    }
  }
  if (!checksum_status.ok()) {
    comparison_problem_ = "has a corrupted database: " + std::string(checksum_status.message());
    next_comparison_time_ = read_clock() + digest_duration;
    const auto intact_peer = std::ranges::find_if(view.peers, [&](const MemberReport& peer) {
      return peer.is_verified && std::ranges::count(equal_names, peer.name) == 0;
    });
    // Without an intact majority, one voter joins again at a time, and the others keep the quorum.
    if (has_all_digests && view.peers.size() >= majority &&
        std::ranges::all_of(view.peers, &MemberReport::has_quorum) &&
        intact_peer != view.peers.end() && equal_names.size() >= majority &&
        select_corrupted_voter(context_, view, equal_names) == view.self.name) {
      return absl::DataLossError("this member " + comparison_problem_);
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::kv
