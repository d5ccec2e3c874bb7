#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

// The controller's consistent key-value store. Keys and values are arbitrary bytes.
namespace zinnia::kv {

// Orders the writes of one generation. Revisions of different generations are unrelated.
using Revision = int64_t;

// Zero for a new store; raised by each rebuild and restore. Always below 2^32.
using Generation = uint64_t;

// Limits on one transaction. Conditions and writes are counted separately.
inline constexpr size_t kMaxTransactionOperations = 2047;
inline constexpr size_t kMaxTransactionBytes = size_t{8} << 20;

struct Entry {
  std::string key;
  std::string value;
  Revision revision = 0;  // of the last write to the key
};

struct Condition {
  std::string key;
  Revision revision = 0;  // zero: the key must not exist
};

struct Write {
  std::string key;
  std::optional<std::string> value;  // nullopt: delete the key
};

struct Transaction {
  // The generation of the snapshot that the conditions come from. A mismatch is a conflict.
  Generation generation = 0;
  std::vector<Condition> conditions;
  std::vector<Write> writes;  // each key at most once
};

enum class Outcome {
  kSuccess,
  kConflict,  // a condition was false; nothing was written
  kUnknown,   // timeout, election or lost connection; the transaction may commit, even later
  kRejected,  // not sent or refused as invalid (see `error`); nothing was written
};

struct TransactionResult {
  Outcome outcome = Outcome::kUnknown;
  // kSuccess: the revision of the writes. kConflict: the revision that the comparison saw.
  Revision revision = 0;
  absl::Status error;
};

// All entries under a prefix at one revision, sorted by key.
struct Snapshot {
  Generation generation = 0;
  Revision revision = 0;
  std::vector<Entry> entries;
};

struct Change {
  std::string key;
  std::optional<std::string> value;  // nullopt: deleted
  Revision revision = 0;
};

struct WatchHandlers {
  // Replaces everything delivered before. Called first, and again whenever the watch cannot
  // resume: after compaction, a rebuild or a restore.
  std::function<void(Snapshot)> on_reload;
  // Whole transactions in revision order, without gaps or repetitions. Never empty.
  std::function<void(std::vector<Change>)> on_changes;
  // Optional. Everything up to this revision has been delivered. It reaches each revision that
  // check_quorum() returns, so together they form a read barrier.
  std::function<void(Revision)> on_progress;
};

// Destroying a subscription stops its callbacks. It must not outlive its store.
class Subscription {
 public:
  virtual ~Subscription() = default;
};

// The view of the member that answered. It is not linearizable: display it, never decide from it.
struct MemberStatus {
  std::string member_name;
  std::string leader_name;  // empty during an election
  bool is_leader = false;
  uint64_t term = 0;
  Revision revision = 0;
  std::vector<std::string> voter_names;
  // Such as NOSPACE. The store refuses writes while it has one.
  std::vector<std::string> alarms;
};

template <typename T>
using Callback = std::function<void(T)>;

// Single-threaded: call it on the thread of its event loop. Each callback runs exactly once on
// that thread, never inside the call that registered it, and not after the store's destruction.
// Any number of operations may be in flight; they are not ordered among themselves.
class Store {
 public:
  virtual ~Store() = default;

  virtual void commit_transaction(const Transaction& transaction,
                                  Callback<TransactionResult> callback) = 0;

  // A linearizable read, in pages that all come from one revision.
  virtual void read_prefix(const std::string& prefix,
                           Callback<absl::StatusOr<Snapshot>> callback) = 0;

  // Loads `prefix` and follows its changes, retrying without limit.
  virtual std::unique_ptr<Subscription> watch_prefix(const std::string& prefix,
                                                     WatchHandlers handlers) = 0;

  // Returns the revision of a linearizable read, or an error after about one second.
  virtual void check_quorum(Callback<absl::StatusOr<Revision>> callback) = 0;

  virtual void get_member_status(Callback<absl::StatusOr<MemberStatus>> callback) = 0;

  // Announces replica `name` with `value` (such as its API address) while the subscription exists
  // and reaches a quorum. `callback` receives all live replicas, sorted by name (Entry::key), each
  // time that the list changes. A silent replica leaves the list after about two seconds. Without
  // a quorum the list is stale, so use it to divide work, never for safety.
  virtual std::unique_ptr<Subscription> announce_replica(const std::string& name,
                                                         const std::string& value,
                                                         Callback<std::vector<Entry>> callback) = 0;
};

}  // namespace zinnia::kv
