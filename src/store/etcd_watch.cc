#include "store/etcd_watch.h"

#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "store/callback_guard.h"
#include "store/etcd_json.h"

namespace zinnia::kv {
namespace {

constexpr Duration kRetryInterval = 50ms;
constexpr Duration kProbeInterval = 1s;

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

  void restart_watch(bool needs_reload) {
    guard_.invalidate_callbacks();
    stream_.reset();
    // An external cluster can be restored under its old ID and generation, and then reuses
    // revisions. That always breaks the stream.
    if (needs_reload || client_.is_external()) {
      delivered_.reset();
    }
    schedule_step(kRetryInterval, &EtcdWatch::connect_watch);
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
    client_.read_pages(prefix_, version,
                       guard_.wrap_callback([this, version](absl::StatusOr<Snapshot> snapshot) {
                         if (!snapshot.ok()) {
                           restart_watch(true);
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
    stream_ = client_.open_stream("/v3/watch", request, [this](const absl::StatusOr<Json>& line) {
      if (line.ok()) {
        handle_result(get_field(*line, "result"));
      } else {
        restart_watch(false);
      }
    });
    probed_revision_ = 0;
    schedule_step(kProbeInterval, &EtcdWatch::probe_stream);
  }

  void handle_result(const Json& result) {
    // etcd cancels a watch whose next revision was compacted.
    if (get_flag(result, "canceled") || get_cluster_id(result) != delivered_->cluster_id) {
      restart_watch(true);
      return;
    }
    const Json& events = get_field(result, "events");
    std::vector<Change> changes;
    for (const Json& event : events) {
      Entry entry = decode_entry(get_field(event, "kv"));
      if (entry.revision <= start_revision_) {
        continue;
      }
      // Every revision has at least one event.
      if (entry.key == kGenerationKey || entry.revision > delivered_->revision + 1) {
        restart_watch(true);
        return;
      }
      delivered_->revision = entry.revision;
      if (entry.key.starts_with(prefix_)) {
        changes.push_back({std::move(entry.key), std::nullopt, entry.revision});
        if (get_field(event, "type") != "DELETE") {
          changes.back().value = std::move(entry.value);
        }
      }
    }
    if (!changes.empty()) {
      notify_handlers(handlers_.on_changes, std::move(changes));
    } else if (!events.empty()) {
      notify_progress();
    }
  }

  // A stream from a paused or silently lost member reports no error. It is replaced when it has
  // made no progress for a whole interval although the store was ahead of it.
  void probe_stream() {
    if (delivered_->revision < probed_revision_ && delivered_->revision == revision_at_probe_) {
      restart_watch(false);
      return;
    }
    client_.read_version(guard_.wrap_callback([this](const absl::StatusOr<StoreVersion>& version) {
      if (version.ok() && !is_same_history(*version)) {
        restart_watch(true);
        return;
      }
      probed_revision_ = version.ok() ? version->revision : 0;
      revision_at_probe_ = delivered_->revision;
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
  Revision probed_revision_ = 0;
  Revision revision_at_probe_ = 0;
  std::unique_ptr<Subscription> stream_;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<Subscription> start_watch(EtcdClient& client, const std::string& prefix,
                                          WatchHandlers handlers) {
  return std::make_unique<EtcdWatch>(client, prefix, std::move(handlers));
}

}  // namespace zinnia::kv
