#include "store/member_lifecycle.h"

#include <absl/random/random.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "store/backup.h"
#include "store/force_token.h"
#include "store/member_creation.h"
#include "store/member_join.h"
#include "store/member_maintenance.h"
#include "store/rebuild_history.h"
#include "store/record_checksum.h"
#include "store/stall_detector.h"

namespace zinnia::kv {
namespace {

using Action = Decision::Action;
constexpr Duration kVoterPollInterval = 200ms;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;
// How long a member defers to others that are joining, or a forced one to those still starting.
constexpr Duration kDeferralTimeout = 2s;
// A voter does not advise a forced rebuild until it has had no quorum for this long.
constexpr Duration kMaxElectionDuration = 3s;
constexpr Duration kShutdownTimeout = 300ms;
// After this many failed exports, a rebuild may proceed without the member's data.
constexpr int kExportAttemptCount = 3;
// Between further exports, while the rebuild cannot proceed.
constexpr Duration kExportRetryInterval = 5s;
// For an etcd that exports or creates a cluster, while all members wait.
constexpr Duration kMinStartStallTimeout = 10s;
constexpr Duration kMaxStartStallTimeout = 320s;

// Raft drops a membership change while another is pending, so members join in name order.
bool has_prior_joiner(const ClusterView& view) {
  return std::ranges::any_of(view.peers, [&](const MemberReport& peer) {
    return peer.phase == MemberPhase::kJoining ||
           (peer.phase == MemberPhase::kWaiting && peer.name < view.self.name);
  });
}

bool has_force_token(const MemberReport& report) { return !report.force_token.empty(); }

class MemberLifecycle {
 public:
  MemberLifecycle(MemberContext& context, std::optional<Snapshot> backup)
      : context_(context), report_(context.get_report()), backup_(std::move(backup)) {
    if (backup_) {
      report_.backup_id = fmt::format("{}.{}", backup_->generation, backup_->revision);
    }
  }

  void run_attempts() {
    while (!context_.is_stopped()) {
      absl::Status status;
      try {
        status = run_attempt();
      } catch (const std::exception& error) {
        status = absl::InternalError(error.what());
      }
      report_.phase = MemberPhase::kStarting;
      report_.member_id = 0;
      report_.has_quorum = false;
      report_.is_verified = false;
      report_.has_checksum_mismatch = false;
      context_.set_status({.description = "retrying: " + std::string(status.message())});
      context_.wait_for(retry_delay_);
      retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
    }
  }

 private:
  absl::Status run_attempt() {
    context_.get_storage().limit_log_size();
    context_.load_best_log();
    report_.export_summary = {};
    export_retry_time_ = kNever;
    report_.cluster = {};
    offer_force_token();
    report_.attempt_id = absl::Uniform<uint64_t>(absl::BitGen());
    report_.phase = MemberPhase::kWaiting;

    auto member = start_member();
    if (!member.ok()) {
      return member.status();
    }
    report_.phase = MemberPhase::kVoting;
    report_.force_token.clear();
    report_.backup_id.clear();
    backup_.reset();
    has_voted_ = true;
    retry_delay_ = kMinRetryDelay;
    join_backoff_ = {};
    start_stall_timeout_ = kMinStartStallTimeout;
    report_.needs_restart = false;
    report_.problems.clear();
    export_ = {};
    absl::Status status = supervise_voter(*member);
    if (context_.is_stopped() || report_.needs_restart) {
      stop_gracefully(*member->process);
    }
    return status;
  }

  void offer_force_token() {
    if (report_.force_nonce == 0) {
      report_.force_nonce = load_force_nonce(context_.get_storage().get_force_nonce_file());
    }
  }

  void withdraw_force_token() {
    if (const uint64_t nonce = std::exchange(report_.force_nonce, 0)) {
      if (std::exchange(was_forced_, false)) {
        revoke_force_nonce(nonce);
      }
      std::filesystem::remove(context_.get_storage().get_force_nonce_file());
    }
  }

  absl::StatusOr<RunningMember> start_member() {
    const auto start_time = read_clock();
    auto join_deadline = start_time + kDeferralTimeout;
    for (; !context_.is_stopped(); context_.wait_for(kStartPollInterval)) {
      const ClusterView view = context_.poll_peers();
      if (!has_voted_ && report_.force_token.empty() &&
          read_clock() > start_time + kDeferralTimeout) {
        report_.force_token = resolve_force_token(view, context_.get_options().force_rebuild_token);
      }
      was_forced_ |= has_force_token(view.self) || std::ranges::any_of(view.peers, has_force_token);
      const Decision decision = decide_start(view, read_unix_time() / 1s);
      context_.set_status({false, decision.description, list_unreachable_names(view)});
      if (decision.action == Action::kCreate) {
        auto member = create_member(view, decision);
        extend_expired_timeout(member.status());
        return member;
      }
      if (decision.action == Action::kExport ||
          (!decision.source.is_empty() && read_clock() >= export_retry_time_)) {
        export_source(decision);
      } else if (decision.action == Action::kWait ||
                 (read_clock() < join_backoff_.retry_time && has_non_voting_peer(view))) {
        join_deadline = read_clock() + kDeferralTimeout;
      } else if (!has_prior_joiner(view) || read_clock() > join_deadline) {
        report_.phase = MemberPhase::kJoining;
        report_.cluster = decision.cluster;
        return join_cluster(context_, view, decision.join_source_name, join_backoff_);
      }
    }
    return absl::CancelledError("the supervisor is stopping");
  }

  // An etcd that reads a large database, or waits for a name server, writes nothing meanwhile.
  void extend_expired_timeout(const absl::Status& status) {
    if (absl::IsDeadlineExceeded(status)) {
      start_stall_timeout_ = std::min(2 * start_stall_timeout_, kMaxStartStallTimeout);
    }
  }

  // A timeout is not repeated at once, because all members wait for the result.
  absl::StatusOr<ExportResult> export_with_retries(const LogTail& tail) {
    for (int attempt = 1;; ++attempt) {
      auto entries = export_entries(context_, tail, start_stall_timeout_);
      extend_expired_timeout(entries.status());
      if (entries.ok() || absl::IsDeadlineExceeded(entries.status()) ||
          attempt == kExportAttemptCount || context_.is_stopped()) {
        export_retry_time_ = entries.ok() ? kNever : read_clock() + kExportRetryInterval;
        return entries;
      }
      context_.get_storage().limit_log_size();
      context_.wait_for(kVoterPollInterval);
    }
  }

  // Applies the highest log to this member's own data, so that all members' results are comparable.
  // Leaves the report unchanged if the holder of that log does not answer.
  void export_source(const Decision& decision) {
    const MemberStorage::BestLog& own = context_.get_best_log();
    ExportSummary summary{.source = decision.source,
                          .is_from_log = own.summary.first_index == 1,
                          .is_verified = own.is_verified};
    if (own.log.cluster == decision.source.cluster && report_.corruption.empty()) {
      const absl::StatusOr<LogTail> tail =
          own.log == decision.source
              ? LogTail()
              : context_.fetch_log_tail(decision.join_source_name, decision.source,
                                        own.summary.commit_index);
      if (!tail.ok() && !absl::IsOutOfRange(tail.status())) {
        return;
      }
      auto entries = tail.ok() ? export_with_retries(*tail) : tail.status();
      if (entries.ok()) {
        export_ = std::move(entries->snapshot);
        summary.etcd_version = entries->etcd_version;
        summary.digest = compute_digest(export_.entries);
        spdlog::info("store member {}: exported {} keys with digest {:.16}", report_.name,
                     export_.entries.size(), summary.digest);
      } else {
        spdlog::warn("store member {}: cannot export its keys: {}", report_.name,
                     std::string(entries.status().message()));
      }
    }
    if (summary.digest.empty()) {
      summary.etcd_version = probe_etcd_version(context_, kMinStartStallTimeout);
    }
    report_.export_summary = summary;
  }

  absl::StatusOr<RunningMember> create_member(const ClusterView& view, const Decision& decision) {
    const ClusterIdentity& cluster = decision.cluster;
    if (!decision.join_source_name.empty() && decision.join_source_name != report_.name) {
      auto snapshot = context_.fetch_export(
          *std::ranges::find(view.peers, decision.join_source_name, &MemberReport::name));
      if (!snapshot.ok()) {
        return snapshot.status();
      }
      export_ = *std::move(snapshot);
    }
    report_.phase = MemberPhase::kCreating;
    if (!is_creation_confirmed(view, context_.poll_peers())) {
      return absl::AbortedError("another member changed its state");
    }
    ++report_.creation_count;
    report_.cluster = cluster;
    report_.cluster.id = read_unix_time() / 1us;
    if (backup_) {
      report_.cluster.generation = std::max(cluster.generation, backup_->generation + 1);
      record_rebuild(backup_->entries, report_.cluster.generation, /*is_lossless=*/false);
      return create_cluster(context_, backup_->entries, start_stall_timeout_);
    }
    if (decision.source.is_empty()) {
      return create_cluster(context_, {}, start_stall_timeout_);
    }
    // The history of an unused generation is already among the entries.
    if (cluster.generation != decision.source.cluster.generation) {
      // A client may have raised the generation above that of the cluster's identity.
      report_.cluster.generation =
          std::max(cluster.generation, get_recorded_generation(export_.entries) + 1);
      record_rebuild(export_.entries, report_.cluster.generation, decision.is_lossless,
                     export_.revision);
    }
    return create_cluster(context_, export_.entries, start_stall_timeout_);
  }

  size_t count_voters() {
    return std::ranges::count(context_.list_members(), false, &EtcdMember::is_learner);
  }

  // Clients stay out until their writes reach as many disks as in a complete cluster.
  bool open_to_clients() {
    if (count_voters() < report_.cluster.required_voter_count) {
      return false;
    }
    // MemberExclusion also closes a store whose generation a client has raised.
    const auto history =
        context_.call_etcd(kRangePath, {{"key", encode_bytes(kRebuildHistoryKey)}});
    if (!history.ok() || !verify_checksums(decode_entries(*history)).ok()) {
      return false;
    }
    const Generation generation =
        std::max(report_.cluster.generation, get_recorded_generation(decode_entries(*history)));
    return context_.call_etcd(kTransactionPath, encode_generation_creation(generation)).ok();
  }

  absl::Status supervise_voter(const RunningMember& member) {
    MemberMaintenance maintenance(context_, member.directory);
    StallDetector hang_detector(member.directory);
    auto stall_start = read_clock();
    auto quorum_time = stall_start;
    while (!context_.is_stopped() && member.process->is_running()) {
      // A creator that cannot mark its directory would refuse every promotion.
      if (!context_.get_completion_status().ok()) {
        return context_.get_completion_status();
      }
      context_.get_storage().limit_log_size();
      const auto read = context_.call_etcd(kRangePath, encode_generation_range());
      report_.has_quorum = read.ok();
      if (read.ok()) {
        withdraw_force_token();
        const std::vector<Entry> entries = decode_entries(*read);
        const bool is_open = find_entry(entries, kGenerationKey) != nullptr || open_to_clients();
        // Until then, the failure of the creator's etcd may cause the next rebuild.
        if (is_open && report_.creation_count != 0 &&
            count_voters() == context_.get_options().cluster.size()) {
          report_.creation_count = 0;
        }
        if (needs_generation_copy(entries)) {
          std::ignore =
              context_.call_etcd(kTransactionPath, encode_generation_copy(entries.front()));
        }
        if (absl::Status status = is_open ? maintenance.run_due_tasks() : absl::OkStatus();
            !status.ok()) {
          return status;
        }
        context_.set_status({is_open,
                             fmt::format("{} generation {}",
                                         is_open ? "voting in" : "waiting for more voters to open",
                                         report_.cluster.generation),
                             {},
                             maintenance.list_problems()},
                            /*is_complete=*/is_open);
        quorum_time = stall_start = read_clock();
        hang_detector.record_progress();
        context_.wait_for(is_open ? kVoterPollInterval : kStartPollInterval);
        continue;
      }
      if (context_.has_untrusted_certificate()) {
        return absl::AbortedError("etcd has not loaded the authority of the new certificate");
      }
      if (read_clock() > quorum_time + kMaxElectionDuration) {
        offer_force_token();
      }
      const Time request_time = read_clock();
      const std::vector<EtcdMember> members = context_.list_members();
      // That request needs no quorum. A refusal, such as of an expired certificate, is an answer.
      if (!members.empty() || read_clock() < request_time + kRequestTimeout) {
        hang_detector.record_progress();
      } else if (const Duration timeout = context_.get_options().hang_timeout;
                 hang_detector.measure_stall() > timeout) {
        return absl::DeadlineExceededError(
            fmt::format("etcd neither answered nor wrote for {} s", timeout / 1s));
      }
      const ClusterView view = context_.poll_peers();
      if (!is_cluster_stalled(view)) {
        stall_start = read_clock();
      }
      if (should_stop_voter(view, members, read_clock() - stall_start)) {
        return absl::UnavailableError("the quorum cannot return, so this member stopped");
      }
      context_.set_status({true, describe_missing_quorum(view), list_unreachable_names(view)});
      context_.wait_for(kStartPollInterval);
    }
    return context_.get_exit_error();
  }

  // On SIGTERM a leader hands its role over, which spares the others an election timeout.
  static void stop_gracefully(EtcdProcess& process) {
    process.send_signal(SIGTERM);
    const auto deadline = read_clock() + kShutdownTimeout;
    while (process.is_running() && read_clock() < deadline) {
      std::this_thread::sleep_for(5ms);
    }
  }

  MemberContext& context_;
  MemberReport& report_;
  std::optional<Snapshot> backup_;
  Snapshot& export_ = context_.get_export();
  Time export_retry_time_ = kNever;
  Duration retry_delay_ = kMinRetryDelay;
  JoinBackoff join_backoff_;
  Duration start_stall_timeout_ = kMinStartStallTimeout;
  // A member has accepted a force token during the present outage.
  bool was_forced_ = false;
  bool has_voted_ = false;
};

}  // namespace

void run_lifecycle(MemberContext& context, std::optional<Snapshot> backup) {
  MemberLifecycle(context, std::move(backup)).run_attempts();
}

}  // namespace zinnia::kv
