#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>

#include "link/limited_allocator.h"
#include "node/node.h"

namespace zinnia {

class Replica;

// Nodes on an in-memory network in virtual time, with the test in the role of the controller. Node
// 0 is the gateway of one slice: attachment, one metering vswitch, attachment. Every packet belongs
// to a new flow, so the vswitch has one entry for each packet that it has processed.
class TestFabric {
 public:
  static constexpr size_t kNodeCount = 7;
  static constexpr EndpointId kIngressId = 11;
  static constexpr EndpointId kEgressId = 12;

  // The vswitch starts on nodes 1, 2 and 3. The clock of node N is N * `clock_offset` ahead.
  explicit TestFabric(uint64_t seed = 1, Duration clock_offset = {},
                      FeatureLevel initial_feature_level = kMaxFeatureLevel);
  ~TestFabric();

  // Offers packets every `packet_interval` meanwhile.
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  bool run_until(const std::function<bool()>& condition) {
    return run_until(condition, step_timeout);
  }

  // The steps of a move to `nodes`, the primary first. They return false on a timeout.
  bool copy_state(const std::vector<size_t>& nodes);
  void arm_move();
  bool commit_move();
  bool clean_up();
  bool move_vswitch(const std::vector<size_t>& nodes);

  // Waits until one of `nodes` is a primary that has committed. The placement does not change.
  bool wait_for_primary(const std::vector<size_t>& nodes);
  // Fences the current set, and lets the replica on `node` continue alone.
  bool name_survivor(size_t node);

  // Sets the functions and ports, and adds the attachments. publish_placement() sends it.
  void set_config(const std::string& text);
  // Raises the rate, and with it the retention of the links from 4 MiB.
  void set_contracted_rate(uint64_t bits_per_s);
  // Of every link.
  void set_commitment(const proto::Commitment& commitment);
  void set_fragment_limit(uint64_t fragment_bytes);
  void set_flow_limit(uint64_t flow_limit);
  void set_new_flow_limit(uint64_t new_flows_per_s);
  void publish_placement();
  // Tells `nodes` that kMaxFeatureLevel is active, and publishes the placement.
  void raise_feature_level(const std::vector<size_t>& nodes = {0, 1, 2, 3, 4, 5, 6});
  FeatureLevel get_feature_level(size_t node) const;
  Time get_clock(size_t node) const { return now_ + static_cast<int64_t>(node) * clock_offset_; }
  // Of the latest replica on `node`: as last reported, and as it is now.
  const proto::ReplicaStatus& get_status(size_t node) const;
  proto::ReplicaStatus build_current_status(size_t node) const;
  const proto::Suspicions& get_suspicions(size_t node) const;
  proto::EndpointStatistics get_statistics(size_t node) const;
  const Replica& get_replica(size_t node) const;
  ConfigPointer get_config(size_t node) const;
  uint64_t compute_digest(size_t node) const;
  proto::LoadReport get_load_report(size_t node, SliceId slice_id = 0) const;
  const ActivityMeter& get_activity(size_t node) const;
  proto::Commitment get_commitment(size_t node, EndpointId id) const;
  void set_cpu_contended(size_t node, bool is_contended);
  static Address get_address(size_t node) { return Address::from_parts(0x7f000001, node + 1); }
  void resume_egress(EndpointId id = kEgressId);
  // Starts the attachment's next epoch on `node` at offset zero. In generation 1 that stands in for
  // a failover, and in a later one for a restart of the gateway.
  void relocate_attachment(EndpointId id, size_t node, uint32_t generation);
  // Gives both attachments the `standby_nodes`. The ingress gets a floating address, and the egress
  // a stream client. Unless `target` is absent, their active gateway moves them there.
  void publish_movable_attachments(std::optional<size_t> target = {}, uint32_t source_term = 0);
  // The node that the attachment's tenant sends to.
  size_t get_gateway(EndpointId id) { return gateway_nodes_[id]; }
  void set_gateway(EndpointId id, size_t node) { gateway_nodes_[id] = node; }
  // Replaces node 0 by a new process of the same incarnation, which no controller informs.
  void restart_gateway();
  // See Node.
  bool announce_restart();
  void inject_control_message(size_t node, const proto::ControllerMessage& message);
  void inject_datagram(size_t node, ByteVector datagram);
  void inject_records(Bytes records, EndpointId id = kIngressId);
  void report_unread_ingress();
  void inject_frame(Bytes frame, EndpointId id);
  static proto::SliceKeys create_keys();

  // Of each node.
  std::array<LimitedAllocator, kNodeCount> allocators;
  proto::Placement placement;
  Duration packet_interval = 50us;
  size_t packets_per_interval = 1;
  Duration step_timeout = 5s;
  size_t packet_size = 200;
  // The packets' numbers, and so their flows, repeat with this period.
  uint32_t flow_count = 1U << 24;
  double loss_probability = 0;
  Duration latency = 30us;
  Duration jitter{};
  // Added to `latency` for the datagrams that each node sends.
  std::array<Duration, kNodeCount> extra_latencies{};
  // Unless it is zero, each node sends through a bottleneck of this rate, which drops the datagrams
  // that would wait longer than `queue_limit`.
  double bottleneck_bytes_per_s = 0;
  Duration queue_limit = 1s;
  Duration max_queueing_delay{};
  size_t overflow_count = 0;
  // Until resume_egress().
  std::set<EndpointId> blocked_attachments;
  std::function<void(EndpointId id, Bytes frame)> egress_observer;
  std::vector<size_t> standby_nodes{kNodeCount - 1};
  // What the ingress's port has learned on each node.
  std::array<std::map<uint32_t, uint32_t>, kNodeCount> path_mtus;
  // The size that it applies to every peer, or zero.
  std::array<uint32_t, kNodeCount> min_path_mtus{};
  // Whether the underlay routes a floating address to the target of a move.
  bool follows_announcement = true;
  // Changes each update of publish_movable_attachments().
  std::function<void(proto::AttachmentUpdate&)> edit_attachment = [](proto::AttachmentUpdate&) {};
  // Changes the state of a port, which is in `mode`.
  std::function<void(size_t node, EndpointId id, PortMode mode, PortState&)> edit_port_state =
      [](size_t, EndpointId, PortMode, PortState&) {};
  // Implements Host::ping_remote().
  std::function<EchoState(size_t node)> get_echo_state = [](size_t) { return EchoState{}; };
  std::function<void(size_t node, EndpointId id, PortMode mode)> port_mode_observer =
      [](size_t, EndpointId, PortMode) {};
  // Decides the outcome of a guarded call after it has run. A node that stops is paused.
  std::function<FunctionGuard::Outcome()> select_outcome = [] {
    return FunctionGuard::Outcome::kCompleted;
  };
  // The result of FunctionGuard::get_guarded_time().
  Duration guarded_time{};
  // Returns the CPU time of the guarded call that `node` has just made. It adds to `guarded_time`,
  // and delays the node's later datagrams and its next poll.
  std::function<Duration(size_t node)> measure_call;
  // Datagrams for a paused node wait.
  std::array<bool, kNodeCount> is_paused{};
  // publish_placement() skips these nodes too.
  std::array<bool, kNodeCount> lacks_controller{};
  // The object that publish_placement() last gave to the nodes.
  ConfigPointer published_config;
  // Returns false to drop a datagram.
  std::function<bool(size_t from, size_t to, Bytes datagram)> filter;
  // As each node has last reported them.
  std::array<std::map<EndpointId, proto::AttachmentStatus>, kNodeCount> attachment_statuses;
  size_t port_open_count = 0;
  uint32_t sent_count = 0;
  // The numbers of the packets that left an attachment.
  std::vector<uint32_t> delivered;

 private:
  class Machine;

  proto::Member create_member(size_t node);
  void publish_attachments();
  void send_packet();
  void run_step(Time limit);

  std::mt19937_64 random_;
  Duration clock_offset_;
  FeatureLevel initial_feature_level_;
  std::vector<std::unique_ptr<Machine>> machines_;
  Time now_ = 1s;
  Time next_packet_time_ = now_;
  uint64_t next_id_ = 1;
  proto::VSwitchConfig config_;
  std::map<EndpointId, size_t> gateway_nodes_;
};

}  // namespace zinnia
