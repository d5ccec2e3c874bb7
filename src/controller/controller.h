#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "controller/attachment_monitor.h"
#include "controller/detour_monitor.h"
#include "controller/event_log.h"
#include "controller/generation_monitor.h"
#include "controller/move_metrics.h"
#include "controller/read_barrier.h"
#include "controller/replica_program.h"
#include "controller/store_feed.h"
#include "controller/switch_server.h"
#include "reconciler/reconciler.h"
#include "store/store.h"
#include "transport/event_loop.h"

namespace zinnia {

// Connects a Reconciler to the store, the switches and the clock. Used on the event loop's thread
// only; other threads go through run_on_loop().
class Controller {
 public:
  Controller(EventLoop& loop, kv::Store& store, const std::string& name);

  // Listens for switches and starts to follow the store.
  absl::Status start(const HostPort& switch_listen, TlsIdentityPointer tls);

  // Runs `callback` exactly once, within the reconciler's request timeout.
  void submit_request(ApiRequest request, const RequestOrigin& origin,
                      std::function<void(ApiResponse)> callback);

  // Runs `callback` once `condition`, which depends on the store alone, holds, or after `timeout`.
  // Runs it at once if too many callers wait already, because each of them occupies an HTTP thread.
  void wait_until(std::function<bool()> condition, Duration timeout, std::function<void()> callback,
                  bool is_by_tenant = false);
  // Ends current and future waits at once, for shutdown.
  void stop_waits();

  const Reconciler& get_reconciler() const { return reconciler_; }
  SwitchServer& get_switch_server() { return switch_server_; }
  const EventLog& get_event_log() const { return event_log_; }
  const MoveMetrics& get_move_metrics() const { return move_metrics_; }
  ReadBarrier& get_read_barrier() { return read_barrier_; }
  kv::Store& get_store() { return store_; }
  // The program of each live replica, by name. Stale without a quorum.
  std::map<std::string, ReplicaProgram> get_replica_programs() const;

 private:
  struct Wait {
    std::function<bool()> condition;
    std::function<void()> callback;
    std::unique_ptr<Timer> timer;
  };

  SwitchServerHandlers create_switch_handlers();
  StoreFeedHandlers create_store_handlers();
  void handle_snapshot_entries(const SnapshotHeader& header, std::span<const StateEvent> entries);
  void handle_snapshot_end(const SnapshotHeader& header);
  void handle_store_changes(std::span<const StateEvent> changes);
  void handle_live_replicas(const std::vector<kv::Entry>& replicas);
  void schedule_poll();
  void poll_reconciler();
  void commit_transaction(StateTransaction transaction);
  void finish_waits();
  void remove_deleted_slice_counters();
  void sample_attachments();

  EventLoop& loop_;
  kv::Store& store_;
  const std::string name_;
  Reconciler reconciler_;
  SwitchServer switch_server_;
  StoreFeed store_feed_;
  ReadBarrier read_barrier_;
  MoveMetrics move_metrics_;
  EventLog event_log_;
  AttachmentMonitor attachment_monitor_;
  DetourMonitor detour_monitor_;
  Timer poll_timer_;
  Timer cleanup_timer_;
  Timer attachment_timer_;
  bool is_poll_scheduled_ = false;
  bool has_store_changed_ = false;
  bool are_waits_stopped_ = false;
  kv::Generation store_generation_ = 0;
  GenerationMonitor generation_monitor_{store_};
  std::map<std::string, ReplicaProgram> replica_programs_;
  RequestId last_request_id_ = 0;
  absl::flat_hash_map<RequestId, std::function<void(ApiResponse)>> request_callbacks_;
  std::list<Wait> waits_;
  std::unique_ptr<kv::Subscription> watch_;
  std::unique_ptr<kv::Subscription> announcement_;
  // Two, so that the plan of a drain does not wait for that of a consolidation.
  boost::asio::thread_pool job_threads_{2};
};

}  // namespace zinnia
