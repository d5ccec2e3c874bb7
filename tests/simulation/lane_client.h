#pragma once

#include "base/lane_record.h"
#include "simulation/cluster.h"

namespace zinnia::simulation {

// The client of one all-active attachment, written from docs/lanes.md. Each direction of each
// connection has a delay of its own, so only the protocol keeps a flow in order.
class LaneClient {
 public:
  using FrameHandler = std::function<void(Bytes frame, size_t gateway_index)>;

  // The handlers get each frame that is written to or read from a connection.
  LaneClient(Cluster& cluster, EndpointId attachment_id, Duration max_delay,
             FrameHandler handle_sent_frame, FrameHandler handle_received_frame);
  LaneClient(const LaneClient&) = delete;
  LaneClient& operator=(const LaneClient&) = delete;

  void send_frame(uint32_t flow_index, ByteVector record);
  // The gateway learns of it only if `is_signaled`, or else from the next connection.
  void close_connection(size_t gateway_index, bool is_signaled = true);
  // The indexes of the gateways to which it may send frames.
  std::vector<size_t> list_started_lanes() const;

  // It gets each lane record that the client reads.
  std::function<void(const LaneRecord&)> record_observer = [](const LaneRecord&) {};

 private:
  struct Connection {
    size_t gateway_index = 0;
    // PortState::client_serial.
    uint64_t serial = 0;
    uint64_t gateway_start_count = 0;
    Duration max_delay{};
    // When the last bytes arrive, towards the gateway and towards the client.
    std::array<Time, 2> arrival_times{};
    // Zero until the open record is answered.
    uint64_t lane_id = 0;
    uint32_t session = 0;
    bool is_started = false;
    uint32_t flush_count = 0;
  };
  using ConnectionPointer = std::shared_ptr<Connection>;

  struct Flow {
    // That of its last frame, or null.
    ConnectionPointer connection;
    // The flush or lost record whose answer lets the flow leave `connection`.
    std::optional<LaneRecord> request;
    std::vector<ByteVector> queued_records;
  };

  bool is_open(const ConnectionPointer& connection) const {
    return connections_[connection->gateway_index] == connection;
  }
  void open_connection(size_t gateway_index);
  void check_keepalive(const ConnectionPointer& connection);
  // Runs `action` after the earlier ones of the same direction.
  void transmit_action(Connection& connection, bool is_towards_client, Action action);
  void write_records(const ConnectionPointer& connection, Bytes records);
  // Also sends `record` on later connections, until its session's lost record is echoed.
  void report_loss(const LaneRecord& record);
  void release_flows(const LaneRecord& request);
  void read_records(const ConnectionPointer& connection, Bytes records);
  void handle_record(const ConnectionPointer& connection, const LaneRecord& record);
  ConnectionPointer select_connection(uint32_t flow_index) const;
  void advance_flow(uint32_t flow_index);
  void advance_flows();

  Cluster& cluster_;
  Environment& environment_;
  EndpointId attachment_id_;
  Duration max_delay_;
  FrameHandler handle_sent_frame_;
  FrameHandler handle_received_frame_;
  // By gateway. Null until the next attempt.
  std::vector<ConnectionPointer> connections_;
  // By lane, the highest session in a close record.
  std::map<uint64_t, uint32_t> closed_sessions_;
  std::vector<LaneRecord> unanswered_losses_;
  std::map<uint32_t, Flow> flows_;
};

}  // namespace zinnia::simulation
