#include "store/member_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace zinnia::kv {
namespace {

using Action = Decision::Action;

// Ten times the longest election timeout.
constexpr Duration kMaxStallDuration = 10s;
// A restarted member cannot join voters that do not trust its new certificate yet.
constexpr Duration kMaxRestartDeferral = 30s;
// After this many failures, another member creates the cluster. One failure is not enough, because
// that member's etcd may be newer, and then refuses the first.
constexpr int kCreationAttemptCount = 3;

Decision decide_to_wait(std::string description) { return {Action::kWait, std::move(description)}; }

std::string describe_force(const std::vector<std::string>& names, uint64_t cluster_id) {
  return fmt::format(
      "waiting for {}; if they are running, repair the network. Only if they are stopped and their "
      "disks are lost, --store-force-rebuild {} discards the writes that only they hold; while "
      "they run, it would create a second store",
      fmt::join(names, ", "), cluster_id);
}

std::string_view describe_phase(MemberPhase phase) {
  if (phase == MemberPhase::kStarting) {
    return "read its data directory";
  }
  return phase == MemberPhase::kCreating ? "create the store" : "reach a quorum or stop";
}

bool is_forced(const std::vector<MemberReport>& reports, uint64_t cluster_id) {
  return cluster_id != 0 && std::ranges::any_of(reports, [&](const MemberReport& report) {
           return report.force_token == std::to_string(cluster_id);
         });
}

// Whether all members report, and their disks include one of every majority.
bool has_all_writes(const std::vector<MemberReport>& reports) {
  const size_t disk_count = std::ranges::count_if(
      reports, [](const MemberReport& report) { return !report.stored_log.is_empty(); });
  return reports.size() == reports.front().member_names.size() && 2 * disk_count > reports.size();
}

bool was_cluster_opened(const std::vector<MemberReport>& reports, const ClusterIdentity& cluster) {
  return std::ranges::any_of(reports, [&](const MemberReport& report) {
    return report.was_opened && report.stored_log.cluster == cluster;
  });
}

// Of the clusters of one generation, only one that a majority joined can have acknowledged writes.
// Their IDs are no guide, since they come from different clocks.
std::tuple<Generation, bool, ptrdiff_t, StoredLog> rank_log(
    const std::vector<MemberReport>& reports, const StoredLog& log) {
  if (log.is_empty()) {
    return {0, false, 0, log};
  }
  return {log.cluster.generation, was_cluster_opened(reports, log.cluster),
          std::ranges::count(reports, log.cluster,
                             [](const MemberReport& report) { return report.stored_log.cluster; }),
          log};
}

// Whether no client can have seen the generation of `cluster`. Its successor then takes the same
// one. Otherwise, interrupted rebuilds could leave a minority of the disks generations ahead of a
// store that the others create without them.
bool is_generation_unused(const std::vector<MemberReport>& reports,
                          const ClusterIdentity& cluster) {
  return has_all_writes(reports) && !was_cluster_opened(reports, cluster);
}

// Returns a member with the best confirmed export, or an error that says what to wait for.
absl::StatusOr<std::string> select_exporter(const std::vector<MemberReport>& reports,
                                            const StoredLog& source) {
  // An export from a log alone outranks any number of databases.
  std::map<std::string, std::pair<size_t, size_t>> votes_by_digest;
  std::vector<std::string> names;
  for (const MemberReport& report : reports) {
    const ExportSummary& summary = report.export_summary;
    if (summary.source != source) {
      return absl::UnavailableError(fmt::format("waiting for {} to export its keys", report.name));
    }
    if (!summary.digest.empty()) {
      auto& [log_count, database_count] = votes_by_digest[summary.digest];
      log_count += summary.is_from_log ? 1 : 0;
      database_count += !summary.is_from_log && summary.is_verified ? 1 : 0;
      names.push_back(report.name);
    }
  }
  if (names.empty()) {
    return absl::DataLossError(
        "no replica can read a current database; repair the cause in store/etcd.log, or "
        "restore a backup");
  }
  const auto get_votes = [](const auto& item) { return item.second; };
  const auto best = std::ranges::max_element(votes_by_digest, {}, get_votes);
  if (std::ranges::count(votes_by_digest, best->second, get_votes) > 1) {
    return absl::DataLossError(fmt::format(
        "the databases of {} differ, so one is corrupted; restore a backup, or move the directory "
        "`store` away on the replica with the faulty disk",
        fmt::join(names, ", ")));
  }
  std::vector<MemberReport> exporters = reports;
  std::erase_if(exporters, [&](const MemberReport& report) {
    return report.export_summary.digest != best->first;
  });
  // A new cluster takes its creator's etcd version, and refuses members with an older one. If a
  // version is unknown, the first exporter creates the cluster.
  const auto oldest = std::ranges::min_element(
      exporters, {}, [](const MemberReport& report) { return report.export_summary.etcd_version; });
  return oldest->export_summary.etcd_version[0] != 0 ? oldest->name : exporters.front().name;
}

// The member with the fewest rounds of failed creations is preferred as the creator. Returns zero
// if any member's release ignores failures, because two members could then wait for each other.
int count_failed_rounds(const std::vector<MemberReport>& reports, const MemberReport& report) {
  return std::ranges::count(reports, kUnknownCreationCount, &MemberReport::creation_count) > 0
             ? 0
             : report.creation_count / kCreationAttemptCount;
}

// Selects the creator for a first boot, or for a restore if `backup_id` is not empty. At least one
// of `reports` has that `backup_id`.
const std::string& select_initial_creator(const std::vector<MemberReport>& reports,
                                          const std::string& backup_id) {
  const auto rank_report = [&](const MemberReport& report) {
    return std::pair(report.backup_id != backup_id, count_failed_rounds(reports, report));
  };
  return std::ranges::min_element(reports, {}, rank_report)->name;
}

// A member with fewer failed rounds than `exporter_name`, or else with an older etcd, creates the
// cluster from that member's keys.
const std::string& select_creator(const std::vector<MemberReport>& reports,
                                  const std::string& exporter_name) {
  const MemberReport* creator = &*std::ranges::find(reports, exporter_name, &MemberReport::name);
  const auto rank_report = [&](const MemberReport& report) {
    return std::pair(count_failed_rounds(reports, report), report.export_summary.etcd_version);
  };
  for (const MemberReport& report : reports) {
    if (report.export_summary.etcd_version[0] != 0 && rank_report(report) < rank_report(*creator)) {
      creator = &report;
    }
  }
  return creator->name;
}

// `holder` has the highest intact log.
Decision decide_rebuild(const MemberReport& self, const std::vector<MemberReport>& reports,
                        const MemberReport& holder, const ClusterIdentity& cluster) {
  const StoredLog& log = holder.stored_log;
  const std::string source_text =
      fmt::format("generation {}, term {}, index {}", log.cluster.generation, log.position.term,
                  log.position.index);
  if (self.export_summary.source != log) {
    return {Action::kExport, "exporting the keys of " + source_text, holder.name, {}, log};
  }
  const absl::StatusOr<std::string> exporter = select_exporter(reports, log);
  if (absl::IsDataLoss(exporter.status())) {
    return {Action::kWait, std::string(exporter.status().message()), holder.name, {}, log};
  }
  if (!exporter.ok()) {
    return decide_to_wait(std::string(exporter.status().message()));
  }
  if (const std::string& creator = select_creator(reports, *exporter); creator != self.name) {
    return decide_to_wait(fmt::format("waiting for {} to rebuild the store", creator));
  }
  return {.action = Action::kCreate,
          .description = "rebuilding the store from " + source_text,
          .join_source_name = *exporter,
          .cluster = cluster,
          .source = log,
          .is_lossless = has_all_writes(reports)};
}

// Decides when no reachable member has a quorum. `reports` includes this member's own.
Decision decide_creation(const ClusterView& view, std::vector<MemberReport> reports,
                         uint64_t unix_time_s) {
  std::ranges::sort(reports, {}, &MemberReport::name);
  // max_element() returns the first maximum, so all members agree on the creator.
  const MemberReport& creator = *std::ranges::max_element(reports, {}, [&](const auto& report) {
    return std::tuple(report.corruption.empty(), rank_log(reports, report.stored_log),
                      !report.backup_id.empty());
  });
  const StoredLog& log = creator.stored_log;
  for (const MemberReport& report : reports) {
    if (report.phase != MemberPhase::kWaiting) {
      return decide_to_wait(
          fmt::format("waiting for {} to {}", report.name, describe_phase(report.phase)));
    }
  }
  for (const MemberReport& report : reports) {
    if (!report.corruption.empty() &&
        (&report == &creator || rank_log(reports, log) < rank_log(reports, report.stored_log))) {
      return decide_to_wait(fmt::format(
          "{0} may hold the only copy of acknowledged writes, but {1}; start every replica. If "
          "this persists, restore a backup, or discard those writes by moving the directory "
          "`store` away on {0}",
          report.name, report.corruption));
    }
    if (!report.backup_id.empty() && !log.is_empty()) {
      return decide_to_wait(fmt::format(
          "{} has --store-restore, but the data directory of {} is not empty; empty it, or remove "
          "the flag",
          report.name, creator.name));
    }
  }
  const std::vector<std::string> missing_names = list_unreachable_names(view);
  if (!missing_names.empty() && !is_forced(reports, log.cluster.id)) {
    return decide_to_wait(
        log.is_empty() ? fmt::format("waiting for {}: creating the store needs every replica",
                                     fmt::join(missing_names, ", "))
                       : describe_force(missing_names, log.cluster.id + view.self.force_nonce));
  }
  if (const std::string& name = select_initial_creator(reports, creator.backup_id);
      log.is_empty() && name != view.self.name) {
    return decide_to_wait(fmt::format("waiting for {} to create the store", name));
  }
  ClusterIdentity cluster{
      .generation = log.cluster.generation +
                    (log.is_empty() || is_generation_unused(reports, log.cluster) ? 0 : 1),
      .required_voter_count = std::min(reports.size(), view.self.member_names.size() / 2 + 1),
      .backup_id = creator.backup_id};
  if (log.is_empty() ? !cluster.backup_id.empty() : !has_all_writes(reports)) {
    cluster.generation = std::max(cluster.generation, unix_time_s);
  }
  if (log.is_empty()) {
    return {Action::kCreate,
            cluster.backup_id.empty() ? "creating the store" : "restoring the store from a backup",
            "", cluster};
  }
  return decide_rebuild(view.self, reports, creator, cluster);
}

}  // namespace

std::vector<std::string> list_unreachable_names(const ClusterView& view) {
  std::vector<std::string> names = view.self.member_names;
  std::erase(names, view.self.name);
  for (const MemberReport& peer : view.peers) {
    std::erase(names, peer.name);
  }
  return names;
}

Decision decide_start(const ClusterView& view, uint64_t unix_time_s) {
  const MemberReport* join_source = nullptr;
  for (const MemberReport& peer : view.peers) {
    if (peer.member_names != view.self.member_names) {
      return decide_to_wait(fmt::format("--cluster differs: {} has {}, this replica has {}",
                                        peer.name, fmt::join(peer.member_names, ","),
                                        fmt::join(view.self.member_names, ",")));
    }
    if (peer.has_quorum && (join_source == nullptr || join_source->cluster < peer.cluster)) {
      join_source = &peer;
    }
  }
  if (join_source == nullptr) {
    std::vector<MemberReport> reports = view.peers;
    reports.push_back(view.self);
    return decide_creation(view, std::move(reports), unix_time_s);
  }
  // Joining deletes this member's data.
  if (view.self.stored_log.cluster == kUnknownCluster) {
    return decide_to_wait(view.self.corruption + "; move the directory `store` away to join");
  }
  if (join_source->cluster.generation < view.self.stored_log.cluster.generation) {
    return decide_to_wait(
        fmt::format("{} runs store generation {}, but this replica holds generation {}; stop the "
                    "other replicas to rebuild from it, or empty its data directory",
                    join_source->name, join_source->cluster.generation,
                    view.self.stored_log.cluster.generation));
  }
  if (!view.self.backup_id.empty() && view.self.backup_id != join_source->cluster.backup_id) {
    return decide_to_wait(
        fmt::format("--store-restore needs all replicas stopped and empty, but {} runs a store",
                    join_source->name));
  }
  return {Action::kJoin,
          fmt::format("joining the store as a learner through {}", join_source->name),
          join_source->name, join_source->cluster};
}

bool is_creation_confirmed(const ClusterView& before, const ClusterView& after) {
  return std::ranges::equal(before.peers, after.peers, [](const auto& first, const auto& second) {
    return second.phase == MemberPhase::kWaiting && first.attempt_id == second.attempt_id;
  });
}

bool can_restart_voter(const ClusterView& view, Duration wait_duration) {
  const bool is_next = std::ranges::all_of(view.peers, [&](const MemberReport& peer) {
    return peer.has_quorum && (!peer.needs_restart || view.self.name < peer.name);
  });
  return list_unreachable_names(view).empty() && (is_next || wait_duration > kMaxRestartDeferral);
}

bool has_non_voting_peer(const ClusterView& view) {
  return std::ranges::any_of(view.peers,
                             [](const auto& peer) { return peer.phase != MemberPhase::kVoting; });
}

bool is_cluster_stalled(const ClusterView& view) {
  return list_unreachable_names(view).empty() &&
         std::ranges::none_of(view.peers, &MemberReport::has_quorum) && has_non_voting_peer(view);
}

bool should_stop_voter(const ClusterView& view, const std::vector<EtcdMember>& members,
                       Duration stall_duration) {
  for (const MemberReport& peer : view.peers) {
    if (peer.has_quorum) {
      return view.self.cluster < peer.cluster;
    }
  }
  size_t voter_count = 0;
  size_t stopped_count = 0;
  for (const EtcdMember& member : members) {
    if (member.is_learner) {
      continue;
    }
    ++voter_count;
    // A supervisor never starts an identity twice, so a voter that it does not run is gone.
    stopped_count += std::ranges::count_if(view.peers, [&](const MemberReport& peer) {
      return peer.name == member.name && peer.member_id != member.id;
    });
  }
  const bool is_quorum_gone = voter_count > 0 && voter_count - stopped_count <= voter_count / 2;
  return is_quorum_gone || is_forced(view.peers, view.self.cluster.id) ||
         stall_duration > kMaxStallDuration;
}

std::string describe_missing_quorum(const ClusterView& view) {
  const std::vector<std::string> names = list_unreachable_names(view);
  const size_t voter_count =
      1 + std::ranges::count(view.peers, MemberPhase::kVoting, &MemberReport::phase);
  if (names.empty() || 2 * voter_count > view.self.member_names.size() ||
      std::ranges::any_of(view.peers, &MemberReport::has_quorum)) {
    return "no quorum: waiting for a leader";
  }
  if (view.self.force_nonce == 0) {
    return fmt::format("no quorum: waiting for {}", fmt::join(names, ", "));
  }
  return "no quorum: " + describe_force(names, view.self.cluster.id + view.self.force_nonce);
}

}  // namespace zinnia::kv
