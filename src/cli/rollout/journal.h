#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cli/rollout/options.h"

namespace zinnia::cli {

// The claims and the progress of all rollouts, in the controllers' store. Each record is an empty
// `configure` operation whose idempotency key is rollout/PLAN/RUN/SEQUENCE/TYPE/SUBJECT, because a
// rollout must work with controllers of the previous release. See journal/rollouts.md.
//
// A run writes its claim and then reads all records. Of two runs that do so, at least one sees the
// other's claim.
class RolloutJournal {
 public:
  // The subject is a machine, unless noted.
  static constexpr char kClaimed[] = "claimed";
  static constexpr char kWithdrawn[] = "withdrawn";
  // Followed by the process ID of the command.
  static constexpr char kStartedPrefix[] = "started-";
  static constexpr char kFailed[] = "failed";
  static constexpr char kDone[] = "done";
  // A switch that was cordoned before the run claimed its machine.
  static constexpr char kCordoned[] = "cordoned";
  // A machine that had no cordon of its own before the run claimed it, although its switches had.
  static constexpr char kUncordoned[] = "uncordoned";
  // Without a subject. A later run of the same plan starts with the first machine.
  static constexpr char kReset[] = "reset";

  // A machine that a run has begun, and that no run has finished since.
  struct Claim {
    std::string machine;
    std::string run_id;
    uint64_t sequence = 0;
    // Its run has failed on the machine, or has exited.
    bool is_abandoned = false;
    // Zero unless its command is running on this host.
    int command_process_id = 0;
  };

  RolloutJournal(ApiClient& client, const RolloutOptions& options);

  // A record holds only the digest of a name that does not fit an idempotency key. read_records()
  // resolves the digests of the added names.
  void add_machine_name(const std::string& name);
  absl::Status read_records();
  absl::Status write_record(const std::string& type, const std::string& subject = "");

  const std::string& get_run_id() const { return run_id_; }
  uint64_t get_last_sequence() const { return last_sequence_; }
  // The rest is as of the last read_records().
  const std::vector<Claim>& get_claims() const { return claims_; }
  bool has_claim(const std::string& machine) const;
  // Whether the last rollout of `machine` was an unfinished one with this plan.
  bool is_done(const std::string& machine) const;
  // Whether a run with a claim of `machine` has written this record of the earlier cordons.
  bool has_cordon_record(const std::string& machine, const std::string& type,
                         const std::string& subject) const;

 private:
  struct Record {
    std::string plan_id;
    std::string run_id;
    uint64_t sequence = 0;
    std::string type;
    std::string subject;
  };

  void apply_record(const Record& record);

  ApiClient& client_;
  const RolloutOptions& options_;
  const std::string plan_id_;
  const std::string run_id_;
  std::map<std::string, std::string> names_by_subject_;
  std::multimap<uint64_t, Record> records_;
  uint64_t last_sequence_ = 0;
  // As of the first read: the last record, and the last one that precedes this plan's progress.
  std::optional<uint64_t> start_sequence_;
  uint64_t reset_sequence_ = 0;
  std::vector<Claim> claims_;
  std::set<std::string> done_machines_;
};

}  // namespace zinnia::cli
