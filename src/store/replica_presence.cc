#include "store/replica_presence.h"

#include <boost/asio/steady_timer.hpp>
#include <map>

#include "store/callback_guard.h"
#include "store/etcd_json.h"

namespace zinnia::kv {
namespace {

constexpr int kLeaseTtlSeconds = 2;
constexpr Duration kRenewalInterval = 400ms;

class ReplicaPresence final : public Subscription {
 public:
  ReplicaPresence(Store& store, EtcdClient& client, std::string name, std::string value,
                  Callback<std::vector<Entry>> callback)
      : client_(client),
        name_(std::move(name)),
        value_(std::move(value)),
        callback_(std::move(callback)),
        timer_(client.get_io_context()) {
    watch_ = store.watch_prefix(
        std::string(kReplicaPrefix),
        {.on_reload = [this](const Snapshot& snapshot) { handle_reload(snapshot); },
         .on_changes = [this](const std::vector<Change>& changes) { handle_changes(changes); }});
  }

 private:
  void handle_reload(const Snapshot& snapshot) {
    guard_.invalidate_callbacks();
    grant_lease();
    replicas_.clear();
    std::vector<Change> changes;
    changes.reserve(snapshot.entries.size());
    for (const Entry& entry : snapshot.entries) {
      changes.push_back({entry.key, entry.value, entry.revision});
    }
    handle_changes(changes);
  }

  void handle_changes(const std::vector<Change>& changes) {
    for (const Change& change : changes) {
      const std::string name = change.key.substr(kReplicaPrefix.size());
      if (change.value) {
        replicas_[name] = {name, *change.value, change.revision};
      } else {
        replicas_.erase(name);
      }
    }
    std::vector<Entry> entries;
    entries.reserve(replicas_.size());
    for (const auto& [name, entry] : replicas_) {
      entries.push_back(entry);
    }
    std::invoke(Callback<std::vector<Entry>>(callback_), std::move(entries));
  }

  void post_request(std::string_view path, Json body, JsonCallback callback) {
    client_.post_request(path, std::move(body), kQuorumTimeout,
                         guard_.wrap_callback(std::move(callback)));
  }

  void grant_lease() {
    lease_id_ = 0;
    post_request("/v3/lease/grant", {{"TTL", kLeaseTtlSeconds}},
                 [this](const absl::StatusOr<Json>& response) {
                   if (response.ok()) {
                     write_key(get_integer(*response, "ID"));
                   } else {
                     schedule_renewal();
                   }
                 });
  }

  void write_key(int64_t lease_id) {
    post_request("/v3/kv/put",
                 {{"key", encode_bytes(std::string(kReplicaPrefix) + name_)},
                  {"value", encode_bytes(value_)},
                  {"lease", std::to_string(lease_id)}},
                 [this, lease_id](const absl::StatusOr<Json>& response) {
                   lease_id_ = response.ok() ? lease_id : 0;
                   schedule_renewal();
                 });
  }

  void schedule_renewal() {
    timer_.expires_after(kRenewalInterval);
    timer_.async_wait(guard_.wrap_callback([this](boost::system::error_code error) {
      if (!error) {
        renew_lease();
      }
    }));
  }

  void renew_lease() {
    // The key is also missing if a delayed write attached it to an abandoned lease.
    if (lease_id_ == 0 || !replicas_.contains(name_)) {
      grant_lease();
      return;
    }
    // Reading a response takes several turns of a busy event loop, which must not delay the next.
    schedule_renewal();
    post_request("/v3/lease/keepalive", {{"ID", std::to_string(lease_id_)}},
                 [this, lease_id = lease_id_](const absl::StatusOr<Json>& response) {
                   if (response.ok() && get_integer(get_field(*response, "result"), "TTL") == 0 &&
                       lease_id == lease_id_) {
                     timer_.cancel();
                     grant_lease();
                   }
                 });
  }

  EtcdClient& client_;
  std::string name_;
  std::string value_;
  Callback<std::vector<Entry>> callback_;
  boost::asio::steady_timer timer_;
  int64_t lease_id_ = 0;
  std::map<std::string, Entry> replicas_;
  std::unique_ptr<Subscription> watch_;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<Subscription> start_presence(Store& store, EtcdClient& client,
                                             const std::string& name, const std::string& value,
                                             Callback<std::vector<Entry>> callback) {
  return std::make_unique<ReplicaPresence>(store, client, name, value, std::move(callback));
}

}  // namespace zinnia::kv
