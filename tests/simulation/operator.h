#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// The API's clients. They create the slices, and then move, cancel and reconfigure them. Each slice
// has two clients, so adjacent vswitches move at once and moves queue behind each other.
class Operator : public Observer {
 public:
  // Each client waits for up to `max_request_interval` between its requests.
  Operator(Cluster& cluster, Duration max_request_interval);

  // No further move or change is requested. Slices that are missing are still created.
  void stop_requests() { is_stopped_ = true; }

 private:
  struct Client {
    Slice& slice;
    // Identifies the current request. Results of earlier ones are ignored.
    uint64_t request_number = 0;
    // Zero until a controller has accepted the operation.
    uint64_t operation_id = 0;
    // It splits and merges, and adds and removes `sharding`, instead.
    bool is_resharding = false;
  };

  void handle_views(const Reconciler& api) override;
  void handle_move_change(const proto::MoveView& before, const proto::MoveView& after) override;

  static std::string get_idempotency_key(const Client& client);
  void finish_request(Client& client, uint64_t request_number);
  void start_request(Client& client);
  proto::OperationRequest draw_move(const Client& client);
  void schedule_cancellation(uint64_t operation_id, Duration delay);
  void submit_request(ApiRequest request, SimulatedController::ResponseHandler handler);

  Cluster& cluster_;
  Environment& environment_;
  Duration max_request_interval_;
  std::deque<Client> clients_;
  bool is_stopped_ = false;
};

}  // namespace zinnia::simulation
