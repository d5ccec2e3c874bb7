#pragma once

#include "reconciler/reconciler.h"
#include "simulation/process.h"

namespace zinnia::simulation {

class Cluster;
class SimulatedSwitch;

// A production Reconciler with the part of the controller daemon that surrounds it, and its access
// to the store.
class SimulatedController : public Process {
 public:
  using ResponseHandler = std::function<void(const ApiResponse&)>;

  SimulatedController(Cluster& cluster, size_t index, size_t controller_index);

  ConnectionId accept_connection(SimulatedSwitch& peer);
  // These three run in an action posted to this process.
  void handle_switch_message(SimulatedSwitch& sender, ConnectionId connection,
                             const proto::SwitchMessage& message);
  void handle_connection_reset(ConnectionId connection);
  void set_switch_blocked(const SimulatedSwitch& peer, bool is_blocked);

  // `handler` runs unless the controller crashes first.
  void submit_request(ApiRequest request, ResponseHandler handler);
  // Delivers the store's new events after a delay.
  void schedule_watch_delivery();
  // Makes the next watch delivery a snapshot, as after a compaction.
  void request_snapshot();

  // Whether this replica's store member is up and in contact with the others.
  bool is_store_member_connected() const { return is_alive() && minority_count == 0; }
  // How many transactions of this replica have reached a quorum.
  uint64_t get_store_access_count() const { return store_access_count_; }
  // The store revision that the API's views show. Zero until the first snapshot, and while they
  // include a write of this replica's that the watch has not reached.
  int64_t get_view_revision() const {
    return written_revision_ > view_revision_ ? 0 : view_revision_;
  }
  // Requires is_alive().
  const Reconciler& get_reconciler() const { return *reconciler_; }

  // The active faults that cut the replica off from the store's majority, or stall its watch.
  int minority_count = 0;
  int watch_delay_count = 0;

 private:
  struct Connection {
    SimulatedSwitch* peer;
    bool has_hello = false;
  };

  void handle_start() override;
  void handle_crash(bool is_silent) override;
  Time poll_core() override;

  bool can_reach_store() const;
  Duration draw_store_delay();
  void start_transaction(StateTransaction transaction);
  void run_transaction(const StateTransaction& transaction, uint64_t start_count);
  void deliver_watch_events();
  void refresh_live_replicas();
  void send_message(OutgoingMessage outgoing);
  void send_reset(SimulatedSwitch& peer, ConnectionId connection);

  Cluster& cluster_;
  size_t controller_index_;
  std::unique_ptr<Reconciler> reconciler_;
  std::map<ConnectionId, Connection> connections_;
  std::map<RequestId, ResponseHandler> response_handlers_;
  // The next event of the store's log. Absent until a snapshot has been read.
  std::optional<size_t> watch_index_;
  int64_t view_revision_ = 0;
  int64_t written_revision_ = 0;
  bool is_watch_scheduled_ = false;
  uint64_t store_access_count_ = 0;
};

}  // namespace zinnia::simulation
