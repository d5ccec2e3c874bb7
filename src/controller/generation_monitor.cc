#include "controller/generation_monitor.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "reconciler/interface.h"
#include "reconciler/state/record_format.h"
#include "reconciler/state/records.h"
#include "store/rebuild_history.h"

namespace zinnia {
namespace {

// Keeps a faulty switch from using up the 2^32 generations.
constexpr Duration kMaxClockOffset = std::chrono::years(1);
// Only a generation that derives from the Unix time is this high.
constexpr kv::Generation kMinClockGeneration = 1'000'000;

bool is_plausible_generation(kv::Generation generation) {
  return std::cmp_less(generation, (read_unix_time() + kMaxClockOffset) / 1s);
}

// Skips the other records, because parsing the slices would block the event loop for seconds.
std::optional<proto::StoreRecord> parse_endpoint_record(const kv::Entry& entry) {
  const std::string_view key = std::string_view(entry.key).substr(kStateKeyPrefix.size());
  return key.starts_with(reconciler::kVSwitchPrefix) ||
                 key.starts_with(reconciler::kAttachmentPrefix) ||
                 key.starts_with(reconciler::kDeletionPrefix)
             ? reconciler::parse_record(entry.value)
             : std::nullopt;
}

}  // namespace

void GenerationMonitor::handle_reload(kv::Generation generation, uint32_t lossless_rebuild_count) {
  generation_ = generation;
  first_generation_ = generation - std::min<kv::Generation>(generation, lossless_rebuild_count);
  is_repetition_possible_ = generation != 0 && lossless_rebuild_count != 0;
  has_confirmed_attachment_ = false;
}

bool GenerationMonitor::may_repeat_generation() const {
  return is_repetition_possible_ && reported_generation_ >= generation_ &&
         (reported_generation_ == generation_
              ? is_reported_by_vswitch_ || !has_confirmed_attachment_
              : reported_generation_ < kMinClockGeneration);
}

bool GenerationMonitor::is_behind_earlier_restore() const {
  return first_generation_ != 0 && reported_generation_ > generation_;
}

void GenerationMonitor::handle_report(const proto::SwitchMessage& report) {
  const auto record_version = [&](uint64_t endpoint_id, uint64_t version) {
    if (const kv::Generation generation = version >> 32;
        generation > reported_generation_ && is_plausible_generation(generation)) {
      reported_generation_ = generation;
      reported_endpoint_id_ = endpoint_id;
      is_reported_by_vswitch_ = false;
    }
  };
  for (const proto::VSwitchStatus& status : report.vswitches()) {
    record_version(status.vswitch_id(), status.placement_version());
    is_reported_by_vswitch_ |=
        !status.removed() && status.placement_version() >> 32 == reported_generation_;
  }
  for (const proto::AttachmentStatus& status : report.attachments()) {
    record_version(status.attachment_id(), status.version());
  }
  read_records();
}

void GenerationMonitor::read_records() {
  if (generation_ == 0 || !(may_repeat_generation() || is_behind_earlier_restore()) ||
      std::exchange(is_transaction_pending_, true)) {
    return;
  }
  store_.read_prefix(std::string(kStateKeyPrefix),
                     [this, evidence = std::pair(reported_generation_, is_reported_by_vswitch_)](
                         const absl::StatusOr<kv::Snapshot>& snapshot) {
                       is_transaction_pending_ = false;
                       // A report that arrived during the read may show a write that `snapshot`
                       // lacks.
                       if (evidence != std::pair(reported_generation_, is_reported_by_vswitch_)) {
                         read_records();
                       } else if (snapshot.ok()) {
                         handle_records(*snapshot);
                       }
                     });
}

void GenerationMonitor::handle_records(const kv::Snapshot& snapshot) {
  // This replica may merely not have loaded the reported generation before the read.
  if (generation_ == 0 || snapshot.generation != generation_) {
    return;
  }
  kv::Generation confirmed_generation = 0;
  bool has_vswitch = false;
  bool is_endpoint_deleted = false;
  for (const kv::Entry& entry : snapshot.entries) {
    if (const std::optional<proto::StoreRecord> record = parse_endpoint_record(entry)) {
      confirmed_generation =
          std::max(confirmed_generation, record->vswitch().placement().version() >> 32);
      has_vswitch |= record->has_vswitch();
      has_confirmed_attachment_ |= record->attachment().update().version() >> 32 >= generation_;
      is_endpoint_deleted |=
          std::ranges::count(record->deletion().endpoint_ids(), reported_endpoint_id_) != 0;
    }
  }
  // A lost successor issued no version for an endpoint that this store has deleted.
  is_repetition_possible_ = is_repetition_possible_ && has_vswitch && !is_endpoint_deleted &&
                            confirmed_generation < generation_;
  if (!may_repeat_generation() && !is_behind_earlier_restore()) {
    return;
  }
  if (!may_repeat_generation() && confirmed_generation >= first_generation_) {
    spdlog::error(
        "store generation {} is superseded by {}, which a switch reports; stop this controller, "
        "and start it with an empty store",
        generation_, reported_generation_);
    generation_ = 0;
    return;
  }
  raise_generation(generation_, reported_generation_, {});
}

void GenerationMonitor::handle_outdated_meta(kv::Generation generation, kv::Revision meta_revision,
                                             const proto::Registration& registration) {
  const kv::Generation reported = registration.first_id() >> 32;
  if (!is_transaction_pending_ && is_plausible_generation(reported)) {
    // The condition fails if only this replica's cache lags.
    raise_generation(generation, reported,
                     {{std::string(kStateKeyPrefix) + reconciler::kMetaKey, meta_revision}});
  }
}

void GenerationMonitor::raise_generation(kv::Generation current, kv::Generation reported,
                                         std::vector<kv::Condition> conditions) {
  is_transaction_pending_ = true;
  kv::Transaction transaction = kv::build_generation_increase(
      current, std::max<kv::Generation>(reported, read_unix_time() / 1s));
  transaction.conditions = std::move(conditions);
  store_.commit_transaction(transaction, [this, reported](const kv::TransactionResult& result) {
    is_transaction_pending_ = false;
    if (result.outcome == kv::Outcome::kSuccess) {
      spdlog::warn("raised the store generation above {}, which a switch reports", reported);
    }
  });
}

}  // namespace zinnia
