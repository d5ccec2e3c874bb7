#include "reconciler/state/committer.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

constexpr Duration kStoreRetryDelay = 100ms;
// More than the largest slice needs.
constexpr uint64_t kIdBlockSize = 10'000;
// A step that needs more than are left waits for the next block.
constexpr uint64_t kMinReservedIds = 1'000;
// Leaves 2^30 IDs below the offsets, for stores that have none, and as many above them.
constexpr uint64_t kMinIdOffset = uint64_t{1} << 30;
constexpr uint64_t kIdOffsetCount = uint64_t{1} << 31;
constexpr uint64_t kFirstIdCount = uint64_t{1} << 28;
// Shared steps wait at most this long for the result of the previous shared transaction.
constexpr Duration kMaxSharingDelay = 10ms;
// Keeps a shared transaction within the store's operation limit.
constexpr size_t kMaxSharedComparisons = 256;

}  // namespace

Step Committer::create_step(Time now, double unix_time_s) const {
  return {state_, now, unix_time_s, next_id_};
}

bool Committer::submit_step(Step& step, Callbacks callbacks, bool can_share) {
  if (step.next_id > end_id_) {
    steps_without_ids_.push_back(std::move(callbacks.on_retry));
    return false;
  }
  for (const auto& [key, revision] : step.comparisons) {
    if (const uint64_t* writer = find_value(writers_, key)) {
      pending_.at(*writer).blocked_steps.push_back(std::move(callbacks.on_retry));
      return false;
    }
  }
  next_id_ = step.next_id;
  if (open_shared_id_ != 0 && can_share &&
      pending_.at(open_shared_id_).comparisons.size() >= kMaxSharedComparisons) {
    send_transaction(std::exchange(open_shared_id_, 0));
  }
  const uint64_t id = can_share && open_shared_id_ != 0 ? open_shared_id_ : ++last_transaction_id_;
  for (const auto& [key, record] : step.writes) {
    writers_[key] = id;
  }
  Pending& pending = pending_[id];
  pending.comparisons.merge(step.comparisons);
  pending.writes.merge(step.writes);
  std::ranges::move(step.events, std::back_inserter(pending.events));
  pending.callbacks.push_back(std::move(callbacks));
  if (can_share) {
    open_shared_id_ = id;
  } else {
    send_transaction(id);
  }
  return true;
}

void Committer::send_transaction(uint64_t transaction_id) {
  const Pending& pending = pending_.at(transaction_id);
  StateTransaction& transaction = output_.transactions.emplace_back();
  transaction.id = transaction_id;
  for (const auto& [key, revision] : pending.comparisons) {
    transaction.comparisons.push_back({make_key(kStateKeyPrefix, key), revision});
  }
  for (const auto& [key, record] : pending.writes) {
    transaction.writes.push_back(
        {make_key(kStateKeyPrefix, key),
         record ? std::optional(record->SerializeAsString()) : std::nullopt});
  }
}

Time Committer::send_shared_transaction(Time now) {
  if (open_shared_id_ == 0) {
    return kNever;
  }
  if (pending_.contains(sent_shared_id_) && now < shared_sent_at_ + kMaxSharingDelay) {
    return shared_sent_at_ + kMaxSharingDelay;
  }
  sent_shared_id_ = std::exchange(open_shared_id_, 0);
  shared_sent_at_ = now;
  send_transaction(sent_shared_id_);
  return kNever;
}

void Committer::handle_result(uint64_t transaction_id, TransactionOutcome outcome, int64_t revision,
                              Time now) {
  if (const auto barrier = barriers_by_transaction_.extract(transaction_id)) {
    if (outcome == TransactionOutcome::kSuccess) {
      barrier_revisions_[barrier.mapped()] = revision;
    } else {
      barrier_retry_at_ = std::min(barrier_retry_at_, now + kStoreRetryDelay);
    }
    return;
  }
  Pending* pending = find_value(pending_, transaction_id);
  if (pending == nullptr || failed_ids_.contains(transaction_id)) {
    return;
  }
  const auto report_result = [&] {
    for (const Callbacks& callbacks : pending->callbacks) {
      callbacks.on_result(outcome);
    }
  };
  if (outcome != TransactionOutcome::kSuccess) {
    // Evaluating the step again before the cache changes would give the same transaction.
    pending->retry_at = now + kStoreRetryDelay;
    failed_ids_.insert(transaction_id);
    report_result();
    return;
  }
  std::vector<RecordChange> changes;
  for (const auto& [key, record] : pending->writes) {
    RecordPointer before = state_.store.find_record(key);
    if (state_.store.update_record(key, record, revision)) {
      changes.push_back({key, std::move(before), record});
    }
  }
  handle_changes_(changes);
  std::ranges::move(pending->events, std::back_inserter(output_.events));
  report_result();
  release_transaction(transaction_id);
}

void Committer::release_transaction(uint64_t transaction_id) {
  const auto node = pending_.extract(transaction_id);
  for (const auto& [key, record] : node.mapped().writes) {
    writers_.erase(key);
  }
  if (failed_ids_.erase(transaction_id) != 0) {
    for (const Callbacks& callbacks : node.mapped().callbacks) {
      callbacks.on_retry();
    }
  }
  for (const auto& retry_step : node.mapped().blocked_steps) {
    retry_step();
  }
}

void Committer::abandon_transactions(Time now) {
  open_shared_id_ = 0;
  for (const auto& [transaction_id, pending] : pending_) {
    handle_result(transaction_id, TransactionOutcome::kUnknown, 0, now);
  }
  barriers_by_transaction_.clear();
  barrier_revisions_.clear();
  barrier_retry_at_ = now;
  if (next_id_ >> 32 != state_.store.get_generation()) {
    next_id_ = end_id_;
  }
}

void Committer::release_transactions(Time now) {
  for (auto id = failed_ids_.begin(); id != failed_ids_.end();) {
    const uint64_t transaction_id = *id++;
    const Pending& pending = pending_.at(transaction_id);
    if (pending.retry_at <= now || std::ranges::any_of(pending.comparisons, [&](const auto& entry) {
          return state_.store.get_mod_revision(entry.first) != entry.second;
        })) {
      release_transaction(transaction_id);
    }
  }
  std::erase_if(barrier_revisions_, [&](const auto& entry) {
    if (entry.second <= state_.store.get_watch_revision()) {
      completed_barrier_ = std::max(completed_barrier_, entry.first);
    }
    return entry.first <= completed_barrier_;
  });
}

uint64_t Committer::request_barrier() {
  requested_barrier_ = get_next_barrier();
  return requested_barrier_;
}

// The barrier is a write because the watch reports revisions only for writes under its prefix.
void Committer::start_barrier(Time now) {
  if (barrier_retry_at_ <= now) {
    barrier_retry_at_ = kNever;
    if (completed_barrier_ < requested_barrier_) {
      request_barrier();
    }
  }
  if (requested_barrier_ <= started_barrier_) {
    return;
  }
  proto::StoreRecord record;
  record.set_format_version(state_.store.get_feature_level());
  *record.mutable_barrier() = barrier_record_;
  const std::string key = make_key(kBarrierPrefix, options_.replica_name);
  output_.transactions.push_back(
      {.id = ++last_transaction_id_,
       .writes = {{make_key(kStateKeyPrefix, key), record.SerializeAsString()}}});
  barriers_by_transaction_[last_transaction_id_] = ++started_barrier_;
}

void Committer::reserve_ids(Time now) {
  if ((end_id_ - next_id_ >= kMinReservedIds && steps_without_ids_.empty()) ||
      writers_.contains(kMetaKey)) {
    return;
  }
  Step step = create_step(now, 0);
  proto::MetaRecord& meta = *step.edit_record(kMetaKey).mutable_meta();
  if (meta.next_id() == 0 && state_.store.get_generation() == 0) {
    step.raise_feature_level(options_.initial_feature_level);
  }
  if (meta.next_id() == 0 && options_.id_seed != 0) {
    meta.set_slice_id_offset(kMinIdOffset + options_.id_seed % kIdOffsetCount);
    meta.set_endpoint_id_offset(kMinIdOffset + (options_.id_seed >> 32) % kIdOffsetCount);
  }
  uint64_t first_id = std::max(meta.next_id(), state_.store.get_successor(0));
  if (!state_.store.is_current(meta.first_id())) {
    // A rebuild from old disks repeats a generation, but must not repeat its IDs.
    first_id += options_.id_seed % kFirstIdCount;
    meta.set_first_id(first_id);
  }
  meta.set_next_id(first_id + kIdBlockSize);
  submit_step(step, {.on_result =
                         [this, first_id](TransactionOutcome outcome) {
                           if (outcome == TransactionOutcome::kSuccess) {
                             next_id_ = first_id;
                             end_id_ = first_id + kIdBlockSize;
                             for (const auto& retry_step : std::exchange(steps_without_ids_, {})) {
                               retry_step();
                             }
                           }
                         },
                     .on_retry = [] {}});
}

void Committer::flush_output(Time now, ReconcilerOutput& output) {
  reserve_ids(now);
  start_barrier(now);
  output.deadline = std::min(output.deadline, send_shared_transaction(now));
  output.transactions = std::exchange(output_.transactions, {});
  output.events = std::exchange(output_.events, {});
  output.deadline = std::min(output.deadline, barrier_retry_at_);
  for (const uint64_t transaction_id : failed_ids_) {
    output.deadline = std::min(output.deadline, pending_.at(transaction_id).retry_at);
  }
}

}  // namespace zinnia::reconciler
