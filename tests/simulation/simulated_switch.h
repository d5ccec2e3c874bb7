#pragma once

#include <map>

#include "node/node.h"
#include "reconciler/interface.h"
#include "runtime/copy_worker.h"
#include "simulation/process.h"

namespace zinnia {
class Replica;
}

namespace zinnia::simulation {

class Cluster;

// The ports of one gateway's VXLAN lanes.
class AnycastPorts : public PortHost {
 public:
  virtual void handle_power_loss() = 0;
};

// A production Node with the part of the switch daemon that surrounds it.
class SimulatedSwitch : public Process, private Host, private CopyWorker {
 public:
  SimulatedSwitch(Cluster& cluster, size_t index);

  // These two run in an action posted to this process.
  void handle_control_message(size_t controller_index, ConnectionId connection,
                              const proto::ControllerMessage& message);
  void handle_connection_reset(size_t controller_index, ConnectionId connection);

  // Runs in an action posted to this gateway. Returns false if the node refuses it.
  bool restart_in_place();
  // Likewise. See Node.
  bool announce_restart() { return node_->announce_restart(read_clock()); }

  // Resets the connection at both ends.
  void close_connection(size_t controller_index);
  bool can_accept_ingress(EndpointId id) const;
  bool is_floating(EndpointId id) const { return open_attachments_.at(id).is_floating; }
  PortMode get_port_mode(EndpointId id) const;
  // Does nothing unless `id` is an open stream attachment.
  void replace_client(EndpointId id);
  void send_ingress(EndpointId id, Bytes records);
  // These two run in an action posted to this process. In both directions, empty records stand for
  // the end of the connection.
  void accept_lane_client(EndpointId id, uint64_t client_serial, std::function<void(Bytes)> client);
  void read_lane_client(EndpointId id, uint64_t client_serial, Bytes records);
  // Blocks nest.
  void block_egress() { ++egress_block_count_; }
  void unblock_egress();
  bool is_egress_blocked() const { return egress_block_count_ > 0; }

  // What the API's flow and statistics requests read. Both require is_alive().
  proto::QueryReply answer_query(const proto::Query& query);
  proto::EndpointStatistics read_statistics(SliceId slice_id, EndpointId id) const;
  // Returns null if the process has crashed or holds no replica of `vswitch_id`.
  const Replica* find_replica(EndpointId vswitch_id) const;

  // Requires is_alive().
  FeatureLevel get_feature_level() const { return node_->get_feature_level(); }
  Address get_address() const { return Address::from_parts(0x0a000001, index + 1); }
  bool is_gateway() const { return index < kGatewayCount; }
  // Differs for each start, so that a SwitchView shows which process is registered.
  uint64_t get_memory_capacity() const { return (uint64_t{64} << 30) + get_start_count(); }

  // If present, it operates all ports of this gateway.
  AnycastPorts* anycast_ports = nullptr;
  // The active faults that limit the tenants' reading to Profile::slow_reader_bytes_per_s.
  int slow_reader_count = 0;
  // Reported as PortState::unread_since.
  Time unread_since = kNever;
  // The most bytes that each attachment's ingress queue has held.
  std::map<EndpointId, uint64_t> peak_queue_sizes;

 private:
  struct Port {
    bool is_floating = false;
    PortMode mode = PortMode::kActive;
    // When the mode takes effect.
    Time settling_time = Time::min();
    uint64_t client_serial = 1;
    // Takes the egress of an all-active attachment.
    std::function<void(Bytes)> lane_client;
  };

  void handle_start() override;
  void handle_crash(bool is_silent) override;
  Time poll_core() override;

  void send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) override;
  absl::Status open_attachment(EndpointId id, const proto::AttachmentSpec& spec) override;
  void close_attachment(EndpointId id) override;
  void set_port_mode(EndpointId id, PortMode mode, const View& view) override;
  PortState get_port_state(EndpointId id) const override;
  Time probe_process(Address gateway) override;
  EgressResult write_egress(EndpointId id, Bytes records) override;
  void send_report(proto::SwitchMessage message) override;
  void set_anycast_route(EndpointId id, bool is_announced) override {
    anycast_ports->set_anycast_route(id, is_announced);
  }
  bool has_read_ingress(EndpointId id, Time time) override {
    return anycast_ports->has_read_ingress(id, time);
  }
  bool is_egress_flushed(EndpointId id) override { return anycast_ports->is_egress_flushed(id); }
  void save_learned_state(EndpointId id, proto::SavedAttachment& saved) const override;
  void restore_learned_state(EndpointId id, const proto::SavedAttachment& saved) override;

  bool is_available() const override;
  void start_job(Job job) override;

  void create_node();
  void receive_datagram(ByteVector datagram);
  void schedule_connection(size_t controller_index);
  void open_connection(size_t controller_index);
  void send_message(size_t controller_index, std::shared_ptr<const proto::SwitchMessage> message);
  void send_reset(size_t controller_index, ConnectionId connection);
  void send_load_report();

  Cluster& cluster_;
  std::string incarnation_;
  // By controller index. Zero while there is no connection.
  std::array<ConnectionId, kControllerCount> connections_{};
  std::map<EndpointId, Port> open_attachments_;
  int egress_block_count_ = 0;
  // The ports outlast the node.
  bool is_restarting_ = false;
  std::unique_ptr<Node> node_;
  // The jobs of `node_` that are not complete, by number.
  std::map<uint64_t, Job> copy_jobs_;
  uint64_t copy_job_count_ = 0;
};

}  // namespace zinnia::simulation
