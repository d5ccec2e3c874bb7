#include "cli/rollout/journal.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <filesystem>

#include "base/bytes.h"

namespace zinnia::cli {
namespace {

constexpr char kKeyPrefix[] = "rollout";

std::string compute_short_digest(const std::string& text) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(view_string(text).data(), text.size(), digest.data());
  return fmt::format("{:08x}", load<uint32_t>(digest.data()));
}

std::string compute_plan_id(const RolloutOptions& options) {
  return compute_short_digest(fmt::format(
      "{}\n{}\n{}", fmt::join(std::set(options.sites.begin(), options.sites.end()), ","),
      fmt::join(std::set(options.machines.begin(), options.machines.end()), ","),
      options.name.empty() ? options.command : options.name));
}

// A run ID is this prefix, which identifies the scope of process IDs, and the process ID.
std::string compute_run_id_prefix() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  return compute_short_digest(host_name.data() +
                              std::filesystem::read_symlink("/proc/self/ns/pid").string()) +
         "-";
}

// False for a run on another host.
bool has_exited(const std::string& run_id) {
  const std::string prefix = compute_run_id_prefix();
  pid_t process_id = 0;
  return run_id.starts_with(prefix) &&
         absl::SimpleAtoi(run_id.substr(prefix.size()), &process_id) && process_id > 0 &&
         kill(process_id, 0) != 0 && errno == ESRCH;
}

}  // namespace

RolloutJournal::RolloutJournal(ApiClient& client, const RolloutOptions& options)
    : client_(client),
      options_(options),
      plan_id_(compute_plan_id(options)),
      run_id_(compute_run_id_prefix() + std::to_string(getpid())) {}

absl::Status RolloutJournal::read_records() {
  const absl::StatusOr<proto::OperationList> list = client_.list_operations_without_moves();
  if (!list.ok()) {
    return list.status();
  }
  records_.clear();
  for (const proto::OperationView& operation : list->operations()) {
    const std::vector<std::string> fields =
        absl::StrSplit(operation.request().idempotency_key(), absl::MaxSplits('/', 5));
    if (uint32_t sequence = 0;
        fields.size() == 6 && fields[0] == kKeyPrefix && absl::SimpleAtoi(fields[3], &sequence)) {
      records_.emplace(sequence, Record{fields[1], fields[2], sequence, fields[4], fields[5]});
      last_sequence_ = std::max<uint64_t>(last_sequence_, sequence);
    }
  }
  if (!start_sequence_.has_value()) {
    start_sequence_ = last_sequence_;
    for (const auto& [sequence, record] : records_) {
      if (options_.is_from_start || (record.type == kReset && record.plan_id == plan_id_)) {
        reset_sequence_ = sequence;
      }
    }
  }
  claims_.clear();
  done_machines_.clear();
  for (const auto& [sequence, record] : records_) {
    apply_record(record);
  }
  for (Claim& claim : claims_) {
    claim.is_abandoned |=
        (options_.takes_over && claim.sequence <= start_sequence_) || has_exited(claim.run_id);
  }
  return absl::OkStatus();
}

void RolloutJournal::apply_record(const Record& record) {
  if (record.type == kCordoned || record.type == kStarted) {
    return;
  }
  std::erase_if(claims_, [&](const Claim& claim) {
    return claim.machine == record.subject &&
           (record.type == kDone || claim.run_id == record.run_id);
  });
  if (record.type == kClaimed || record.type == kFailed) {
    claims_.push_back({record.subject, record.run_id, record.sequence, record.type == kFailed});
  } else if (record.type == kDone && record.plan_id == plan_id_ &&
             record.sequence > reset_sequence_) {
    done_machines_.insert(record.subject);
  } else if (record.type == kDone) {
    done_machines_.erase(record.subject);
  }
}

absl::Status RolloutJournal::write_record(const std::string& type, const std::string& subject) {
  proto::OperationRequest request;
  request.mutable_configure();
  request.set_idempotency_key(fmt::format("{}/{}/{}/{}/{}/{}", kKeyPrefix, plan_id_, run_id_,
                                          ++last_sequence_, type, subject));
  return client_.start_operation(request).status();
}

bool RolloutJournal::has_claim(const std::string& machine) const {
  return std::ranges::count(claims_, machine, &Claim::machine) != 0;
}

bool RolloutJournal::is_done(const std::string& machine) const {
  return done_machines_.contains(machine) && !has_claim(machine);
}

bool RolloutJournal::was_cordoned(const std::string& machine, const std::string& name) const {
  return std::ranges::any_of(records_, [&](const auto& entry) {
    const Record& record = entry.second;
    return record.type == kCordoned && record.subject == name &&
           std::ranges::any_of(claims_, [&](const Claim& claim) {
             return claim.machine == machine && claim.run_id == record.run_id;
           });
  });
}

}  // namespace zinnia::cli
