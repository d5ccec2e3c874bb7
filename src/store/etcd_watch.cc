#include "store/etcd_watch.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "store/callback_guard.h"
#include "store/etcd_json.h"

namespace zinnia::kv {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kProbeInterval = 1s;
// A member that answers the probes may be reading a long history for the stream.
constexpr int kMaxStalledProbeCount = 10;

// Watches the whole key space, so that it sees every revision and any write of the generation key.
class EtcdWatch final : public Subscription {
 public:
  EtcdWatch(EtcdClient& client, std::string prefix, WatchHandlers handlers)
      : client_(client),
        prefix_(std::move(prefix)),
        handlers_(std::move(handlers)),
        timer_(client.get_io_context()) {
    connect_watch();
  }

 private:
  void schedule_step(Duration delay, void (EtcdWatch::*step)()) {
    timer_.expires_after(delay);
    timer_.async_wait(guard_.wrap_callback([this, step](boost::system::error_code error) {
      if (!error) {
        (this->*step)();
      }
    }));
  }

  void restart_watch(bool needs_reload, Duration delay = kRetryInterval) {
    guard_.invalidate_callbacks();
    stream_.reset();
    // An external cluster can be restored under its old ID and generation, and then reuses
    // revisions. That always breaks the stream.
    if (needs_reload || client_.is_external()) {
      delivered_.reset();
    }
    schedule_step(delay, &EtcdWatch::connect_watch);
  }

  bool is_same_history(const StoreVersion& version) const {
    return delivered_ && version.cluster_id == delivered_->cluster_id &&
           version.generation == delivered_->generation;
  }

  void connect_watch() {
    client_.read_version(guard_.wrap_callback([this](const absl::StatusOr<StoreVersion>& version) {
      if (!version.ok()) {
        restart_watch(false);
      } else if (is_same_history(*version) && version->revision >= delivered_->revision) {
        open_stream();
      } else {
        load_snapshot(*version);
      }
    }));
  }

  void load_snapshot(const StoreVersion& version) {
    client_.read_verified_pages(
        prefix_, version, guard_.wrap_callback([this, version](absl::StatusOr<Snapshot> snapshot) {
          if (!snapshot.ok()) {
            restart_watch(true,
                          absl::IsDataLoss(snapshot.status()) ? kProbeInterval : kRetryInterval);
            return;
          }
          delivered_ = version;
          open_stream();
          notify_handlers(handlers_.on_reload, *std::move(snapshot));
        }));
  }

  void open_stream() {
    Json request;
    request["create_request"] = encode_prefix_range("");
    // Starts one revision early: etcd accepts a watch from exactly the compacted revision, but
    // omits that revision's deletions.
    start_revision_ = delivered_->revision;
    request["create_request"]["start_revision"] = start_revision_;
    // Otherwise etcd sends up to 1,000 revisions in one response, whatever their size.
    request["create_request"]["fragment"] = true;
    stream_endpoint_index_ = client_.get_endpoint_index();
    partial_transaction_.clear();
    stream_ = client_.open_stream("/v3/watch", request, [this](const absl::StatusOr<Json>& line) {
      if (line.ok()) {
        handle_result(get_field(*line, "result"));
      } else {
        restart_watch(false);
      }
    });
    probed_revision_ = 0;
    stalled_probe_count_ = 0;
    schedule_step(kProbeInterval, &EtcdWatch::probe_stream);
  }

  // Returns the changes of the transactions that `result` completes.
  std::vector<Change> decode_transactions(const Json& result) {
    std::vector<Change> changes = std::exchange(partial_transaction_, {});
    for (const Json& event : get_field(result, "events")) {
      Entry entry = decode_entry(get_field(event, "kv"));
      changes.push_back({std::move(entry.key), std::nullopt, entry.revision});
      if (get_field(event, "type") != "DELETE") {
        changes.back().value = std::move(entry.value);
      }
    }
    if (get_flag(result, "fragment") && !changes.empty()) {
      const auto partial = std::ranges::find(changes, changes.back().revision, &Change::revision);
      std::move(partial, changes.end(), std::back_inserter(partial_transaction_));
      changes.erase(partial, changes.end());
    }
    return changes;
  }

  void handle_result(const Json& result) {
    // etcd cancels a watch whose next revision was compacted.
    if (get_flag(result, "canceled") || get_cluster_id(result) != delivered_->cluster_id) {
      restart_watch(true);
      return;
    }
    probed_revision_ = 0;
    stalled_probe_count_ = 0;
    std::vector<Change> events = decode_transactions(result);
    std::vector<Change> changes;
    for (Change& entry : events) {
      if (entry.revision <= start_revision_) {
        continue;
      }
      // Every revision has at least one event.
      if (entry.key == kGenerationKey || entry.revision > delivered_->revision + 1) {
        restart_watch(true);
        return;
      }
      delivered_->revision = entry.revision;
      if (!entry.key.starts_with(prefix_)) {
        continue;
      }
      if (entry.value && !client_.unwrap_value(entry.key, *entry.value).ok()) {
        restart_watch(true);
        return;
      }
      changes.push_back(std::move(entry));
    }
    if (!changes.empty()) {
      notify_handlers(handlers_.on_changes, std::move(changes));
    } else if (!events.empty()) {
      notify_progress();
    }
  }

  // A stream from a paused or silently lost member reports no error. It has stalled if it was
  // silent for a whole interval although the store was ahead of it. A request for the same history
  // might stall again, so the watch then reloads.
  void probe_stream() {
    if (delivered_->revision < probed_revision_) {
      ++stalled_probe_count_;
      if (stalled_probe_count_ == kMaxStalledProbeCount ||
          stream_endpoint_index_ != client_.get_endpoint_index()) {
        restart_watch(true);
        return;
      }
    }
    client_.read_version(guard_.wrap_callback([this](const absl::StatusOr<StoreVersion>& version) {
      if (version.ok() && !is_same_history(*version)) {
        restart_watch(true);
        return;
      }
      probed_revision_ = version.ok() ? version->revision : 0;
      schedule_step(kProbeInterval, &EtcdWatch::probe_stream);
    }));
  }

  // Handlers may destroy the watch, so they are called through copies.
  template <typename Argument>
  void notify_handlers(const Callback<Argument>& handler, Argument argument) {
    const auto token = guard_.get_token();
    std::invoke(Callback<Argument>(handler), std::move(argument));
    if (!token.expired()) {
      notify_progress();
    }
  }

  void notify_progress() {
    if (handlers_.on_progress) {
      std::invoke(Callback<Revision>(handlers_.on_progress), delivered_->revision);
    }
  }

  EtcdClient& client_;
  std::string prefix_;
  WatchHandlers handlers_;
  boost::asio::steady_timer timer_;
  // What the handlers have seen; nullopt if a reload is needed.
  std::optional<StoreVersion> delivered_;
  Revision start_revision_ = 0;
  // The store's revision at the last probe; zero if the stream has had a message since.
  Revision probed_revision_ = 0;
  int stalled_probe_count_ = 0;
  size_t stream_endpoint_index_ = 0;
  // The end of the last fragment, whose transaction may continue in the next one.
  std::vector<Change> partial_transaction_;
  std::unique_ptr<Subscription> stream_;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<Subscription> start_watch(EtcdClient& client, const std::string& prefix,
                                          WatchHandlers handlers) {
  return std::make_unique<EtcdWatch>(client, prefix, std::move(handlers));
}

}  // namespace zinnia::kv
