#pragma once

#include "simulation/anycast_underlay.h"
#include "simulation/checkers/lane_fault_windows.h"
#include "simulation/checkers/replica_checker.h"
#include "simulation/faults.h"
#include "simulation/lane_client.h"

namespace zinnia::simulation {

struct LaneOptions {
  size_t gateway_count = 3;
  // Of each vswitch of the chain.
  std::vector<uint32_t> shard_counts{1};
  // Between a client and a gateway.
  Duration max_client_delay = 2ms;
  size_t host_count = 5;
  // The last hosts and gateways are in a second site, Profile::wan_delay away.
  size_t distant_host_count = 0;
  size_t distant_gateway_count = 0;
  // Present for VXLAN lanes, to which the next three apply.
  std::optional<AnycastOptions> anycast;
  // That a flow without a packet in flight is replaced by one of another host and source port.
  double new_flow_probability = 0;
  // If present, `lan` is routed, and its hosts answer ARP requests within this time.
  std::optional<Duration> max_arp_delay;
  // Absent for the default, which is the managed queue.
  std::optional<uint32_t> queue_delay_ms;
  // The simulation fills in the locations and the slice.
  Profile profile;
};

// One slice whose attachments `lan` and `wan` have a lane at every gateway, with its clients and
// the checker of their record. The caller adds requests and faults, and crashes at most one host
// while the slice is unprotected.
class LaneSimulation {
 public:
  static constexpr uint32_t kFlowCount = 64;

  using Packet = LanePacket;

  // Returns once all lanes have started.
  LaneSimulation(const RunOptions& run_options, const LaneOptions& options);
  LaneSimulation(const LaneSimulation&) = delete;
  LaneSimulation& operator=(const LaneSimulation&) = delete;
  ~LaneSimulation();

  SimulatedSwitch& get_gateway(size_t index) { return *cluster.switches.at(index); }
  SimulatedSwitch& get_host(size_t index) {
    return *cluster.switches.at(environment.profile.gateway_count + index);
  }
  const proto::SliceView& get_slice_view() const { return cluster.slices[0].view; }

  // The flows with even indexes run from `lan` to `wan`, and the others back.
  void start_traffic(Duration interval);
  void send_packet(uint32_t flow_index);
  // Returns false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 30s);
  // The indexes of the gateways to which the tenant of `side` sends.
  std::vector<size_t> list_used_lanes(size_t side = 0) const;
  // Waits until both clients send to exactly these gateways.
  bool wait_for_lanes(const std::vector<size_t>& gateway_indexes);

  void submit_operation(proto::OperationRequest request);
  void drain_gateway(size_t index);
  void uncordon_gateway(size_t index);
  void cancel_last_operation();
  // As a controller with current views reports it. Empty while there is none.
  proto::OperationView get_last_operation() const;
  bool is_safe_to_stop(size_t gateway_index) const;

  // For a fault that may end a session. Only packets of its lane may be lost, which are in flight
  // until shortly after its end, and after that of each fault which overlaps it.
  void inject_lane_fault(Fault fault, Duration duration);

  // Lets the faults end, uncordons all gateways, and checks that every lane and flow works.
  void finish_run();
  // After finish_run(), if the slice has kept its state and its meters.
  void check_flow_meters();

  Environment environment;
  Cluster cluster{environment};
  // Stream lanes have a client for each side, and VXLAN lanes the underlay.
  std::deque<LaneClient> clients;
  std::unique_ptr<AnycastUnderlay> underlay;
  // Returns true for a frame from the underlay that the checker must ignore.
  std::function<bool(Bytes frame)> frame_filter = [](Bytes) { return false; };
  // By sequence number.
  std::vector<Packet> packets;

 private:
  void schedule_packet(uint64_t traffic_version, Duration interval);
  void receive_frame(EndpointId attachment_id, Bytes frame, size_t gateway_index);
  void check_delivery(size_t side, Bytes frame, size_t gateway_index);
  void check_losses();
  bool wait_for_convergence();

  const LaneOptions options_;
  ReplicaChecker replicas_{cluster};
  uint64_t traffic_version_ = 0;
  // No packet may follow the last probes, although an observer calls start_traffic().
  bool is_finishing_ = false;
  uint64_t request_count_ = 0;
  uint64_t operation_id_ = 0;
  // By flow: the ends of the sent and the delivered sequence numbers.
  std::array<uint32_t, kFlowCount> sent_ends_{};
  std::array<uint32_t, kFlowCount> delivered_ends_{};
  // By flow: how often it has been replaced.
  std::array<uint32_t, kFlowCount> flow_generations_{};
  LaneFaultWindows fault_windows_;
};

}  // namespace zinnia::simulation
