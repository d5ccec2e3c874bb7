#include "store/etcd_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <map>

#include "store/callback_guard.h"
#include "store/election_monitor.h"
#include "store/etcd_client.h"
#include "store/etcd_json.h"
#include "store/etcd_watch.h"
#include "store/reader_thread.h"
#include "store/record_checksum.h"
#include "store/replica_presence.h"

namespace zinnia::kv {
namespace {

// Above the time of an election, during which etcd holds new proposals.
constexpr Duration kTransactionTimeout = 1500ms;
constexpr Duration kTransactionTimeoutPerByte = 1us;

size_t count_bytes(const Transaction& transaction) {
  size_t byte_count = 0;
  for (const Condition& condition : transaction.conditions) {
    byte_count += condition.key.size();
  }
  for (const Write& write : transaction.writes) {
    byte_count += write.key.size() + (write.value ? write.value->size() : 0);
  }
  return byte_count;
}

Json encode_transaction(const Transaction& transaction) {
  Json request;
  Json& comparisons = request["compare"];
  comparisons.push_back(encode_generation_comparison(std::to_string(transaction.generation)));
  for (const Condition& condition : transaction.conditions) {
    comparisons.push_back(encode_condition(condition));
  }
  for (Write write : transaction.writes) {
    if (write.value) {
      add_checksum(write.key, *write.value);
    }
    request["success"].push_back(encode_write(write));
  }
  if (transaction.writes.empty()) {
    // etcd evaluates a transaction without operations locally, even without a quorum. A range
    // operation makes it linearizable.
    request["success"][0]["request_range"]["key"] = encode_bytes(kGenerationKey);
  }
  return request;
}

TransactionResult decode_result(const absl::StatusOr<Json>& response) {
  if (response.ok()) {
    return {get_flag(*response, "succeeded") ? Outcome::kSuccess : Outcome::kConflict,
            get_header_revision(*response)};
  }
  const absl::Status& error = response.status();
  const bool is_rejected = is_connect_error(error) || absl::IsInvalidArgument(error);
  return {is_rejected ? Outcome::kRejected : Outcome::kUnknown, 0, error};
}

MemberStatus decode_member_status(const Json& status, const Json& member_list) {
  const uint64_t member_id = get_member_id(status);
  const uint64_t leader_id = get_unsigned(status, "leader");
  MemberStatus result{.is_leader = member_id == leader_id,
                      .term = get_unsigned(status, "raftTerm"),
                      .revision = get_header_revision(status),
                      .alarms = decode_alarms(status)};
  for (const EtcdMember& member : decode_members(member_list)) {
    if (member.id == member_id) {
      result.member_name = member.name;
    }
    if (member.id == leader_id) {
      result.leader_name = member.name;
    }
    if (!member.is_learner) {
      result.voter_names.push_back(member.name);
    }
  }
  std::ranges::sort(result.voter_names);
  return result;
}

class EtcdStore : public Store {
 public:
  EtcdStore(boost::asio::io_context& io_context, const EtcdStoreOptions& options)
      : client_(io_context, options) {}

  void commit_transaction(const Transaction& transaction,
                          Callback<TransactionResult> callback) override {
    const size_t byte_count = count_bytes(transaction);
    const size_t operation_count =
        std::max(transaction.conditions.size(), transaction.writes.size());
    if (byte_count > kMaxTransactionBytes || operation_count > kMaxTransactionOperations) {
      auto error = absl::InvalidArgumentError(fmt::format(
          "the transaction has {} operations and {} bytes; the limits are {} and {}",
          operation_count, byte_count, kMaxTransactionOperations, kMaxTransactionBytes));
      boost::asio::post(client_.get_io_context(),
                        guard_.wrap_callback([callback = std::move(callback), error] {
                          callback({Outcome::kRejected, 0, error});
                        }));
      return;
    }
    // A proposal that was forwarded to a dead leader gets no response, so the caller should retry
    // as soon as there is a new leader.
    const uint64_t id = next_transaction_id_++;
    pending_transactions_[id] = {
        std::move(callback), start_election_monitor(client_, [this, id] {
          finish_transaction(id, absl::UnavailableError("the store elected a new leader"));
        })};
    client_.post_request(
        kTransactionPath, encode_transaction(transaction),
        kTransactionTimeout + kTransactionTimeoutPerByte * static_cast<int64_t>(byte_count),
        std::bind_front(&EtcdStore::finish_transaction, this, id));
  }

  void read_prefix(const std::string& prefix,
                   Callback<absl::StatusOr<Snapshot>> callback) override {
    client_.read_version([this, prefix, callback = std::move(callback)](
                             const absl::StatusOr<StoreVersion>& version) {
      if (version.ok()) {
        client_.read_verified_pages(prefix, *version, callback);
      } else {
        callback(version.status());
      }
    });
  }

  std::unique_ptr<Subscription> watch_prefix(const std::string& prefix,
                                             WatchHandlers handlers) override {
    return start_watch(client_, prefix, std::move(handlers));
  }

  void check_quorum(Callback<absl::StatusOr<Revision>> callback) override {
    client_.read_version(
        [callback = std::move(callback)](const absl::StatusOr<StoreVersion>& version) {
          if (version.ok()) {
            callback(version->revision);
          } else {
            callback(version.status());
          }
        });
  }

  void get_member_status(Callback<absl::StatusOr<MemberStatus>> callback) override {
    auto handle_status = [this, callback = std::move(callback)](absl::StatusOr<Json> status) {
      if (!status.ok()) {
        callback(status.status());
        return;
      }
      client_.post_request(
          kMemberListPath, Json::object(), kQuorumTimeout,
          [callback, status = *std::move(status)](const absl::StatusOr<Json>& list) {
            if (list.ok()) {
              callback(decode_member_status(status, *list));
            } else {
              callback(list.status());
            }
          });
    };
    client_.post_request(kStatusPath, Json::object(), kQuorumTimeout, std::move(handle_status));
  }

  std::unique_ptr<Subscription> announce_replica(const std::string& name, const std::string& value,
                                                 Callback<std::vector<Entry>> callback) override {
    return start_presence(*this, client_, name, value, std::move(callback));
  }

 private:
  struct PendingTransaction {
    Callback<TransactionResult> callback;
    std::unique_ptr<Subscription> election_monitor;
  };

  void finish_transaction(uint64_t id, const absl::StatusOr<Json>& response) {
    if (const auto node = pending_transactions_.extract(id)) {
      node.mapped().callback(decode_result(response));
    }
  }

  EtcdClient client_;
  std::map<uint64_t, PendingTransaction> pending_transactions_;
  uint64_t next_transaction_id_ = 0;
  CallbackGuard guard_;
};

class ThreadedEtcdStore final : public EtcdStore {
 public:
  ThreadedEtcdStore(boost::asio::io_context& io_context, const EtcdStoreOptions& options)
      : EtcdStore(io_context, options), reader_(io_context, options) {}

  void read_prefix(const std::string& prefix,
                   Callback<absl::StatusOr<Snapshot>> callback) override {
    reader_.read_prefix(prefix, std::move(callback));
  }

  std::unique_ptr<Subscription> watch_prefix(const std::string& prefix,
                                             WatchHandlers handlers) override {
    return reader_.watch_prefix(prefix, std::move(handlers));
  }

 private:
  ReaderThread reader_;
};

}  // namespace

std::unique_ptr<Store> create_threaded_etcd_store(boost::asio::io_context& io_context,
                                                  const EtcdStoreOptions& options) {
  return std::make_unique<ThreadedEtcdStore>(io_context, options);
}

std::unique_ptr<Store> create_etcd_store(boost::asio::io_context& io_context,
                                         const EtcdStoreOptions& options) {
  return std::make_unique<EtcdStore>(io_context, options);
}

}  // namespace zinnia::kv
