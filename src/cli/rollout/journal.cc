#include "cli/rollout/journal.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <filesystem>

#include "base/bytes.h"
#include "io/file_descriptor.h"

namespace zinnia::cli {
namespace {

constexpr char kKeyPrefix[] = "rollout";
// The other fields take up to 61 of an idempotency key's 128 characters.
constexpr size_t kMaxSubjectLength = 64;

std::string compute_short_digest(const std::string& text, int byte_count = 4) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(view_string(text).data(), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + byte_count, ""));
}

std::string encode_subject(const std::string& name) {
  return name.size() <= kMaxSubjectLength && !name.starts_with('#') &&
                 std::ranges::all_of(name, absl::ascii_isgraph)
             ? name
             : "#" + compute_short_digest(name, 16);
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

// True also for a zombie, which the init process of a container may never reap.
bool has_exited(int process_id) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  pollfd entry{.fd = process.get_value(), .events = POLLIN, .revents = 0};
  return entry.fd < 0 ? errno == ESRCH : poll(&entry, 1, 0) > 0;
}

// Zero for a run on another host.
int get_local_process_id(const std::string& run_id) {
  const std::string prefix = compute_run_id_prefix();
  int process_id = 0;
  return run_id.starts_with(prefix) && absl::SimpleAtoi(run_id.substr(prefix.size()), &process_id)
             ? process_id
             : 0;
}

}  // namespace

RolloutJournal::RolloutJournal(ApiClient& client, const RolloutOptions& options)
    : client_(client),
      options_(options),
      plan_id_(compute_plan_id(options)),
      run_id_(compute_run_id_prefix() + std::to_string(getpid())) {}

void RolloutJournal::add_machine_name(const std::string& name) {
  names_by_subject_[encode_subject(name)] = name;
}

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
      const auto name = names_by_subject_.find(fields[5]);
      records_.emplace(sequence,
                       Record{fields[1], fields[2], sequence, fields[4],
                              name != names_by_subject_.end() ? name->second : fields[5]});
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
    const int process_id = get_local_process_id(claim.run_id);
    claim.is_abandoned |= (options_.takes_over && claim.sequence <= start_sequence_) ||
                          (process_id != 0 && has_exited(process_id));
    if (claim.command_process_id != 0 &&
        (process_id == 0 || has_exited(claim.command_process_id))) {
      claim.command_process_id = 0;
    }
  }
  return absl::OkStatus();
}

void RolloutJournal::apply_record(const Record& record) {
  if (record.type == kCordoned || record.type == kUncordoned) {
    return;
  }
  if (int process_id = 0;
      record.type.starts_with(kStartedPrefix) &&
      absl::SimpleAtoi(record.type.substr(std::strlen(kStartedPrefix)), &process_id)) {
    for (Claim& claim : claims_) {
      if (claim.machine == record.subject && claim.run_id == record.run_id) {
        claim.command_process_id = process_id;
      }
    }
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
                                          ++last_sequence_, type, encode_subject(subject)));
  return client_.start_operation(request).status();
}

bool RolloutJournal::has_claim(const std::string& machine) const {
  return std::ranges::count(claims_, machine, &Claim::machine) != 0;
}

bool RolloutJournal::is_done(const std::string& machine) const {
  return done_machines_.contains(machine) && !has_claim(machine);
}

bool RolloutJournal::has_cordon_record(const std::string& machine, const std::string& type,
                                       const std::string& subject) const {
  return std::ranges::any_of(records_, [&](const auto& entry) {
    const Record& record = entry.second;
    return record.type == type && record.subject == subject &&
           std::ranges::any_of(claims_, [&](const Claim& claim) {
             return claim.machine == machine && claim.run_id == record.run_id;
           });
  });
}

}  // namespace zinnia::cli
