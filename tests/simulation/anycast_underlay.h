#pragma once

#include "gateway/protocol/vxlan.h"
#include "simulation/cluster.h"

namespace zinnia::simulation {

struct AnycastOptions {
  // Each direction of each gateway's path has a delay up to this one.
  Duration max_skew = 4500us;
  // How long a datagram may wait in a socket or in the queue of a gateway's interface.
  Duration max_machine_delay = 200us;
  // From a change of a gateway's route until the router follows.
  Duration max_convergence_time = 100ms;
  // Otherwise a change of the routes also moves flows between the remaining gateways.
  bool is_resilient = true;
  // A larger record reaches the router as fragments, which it hashes without the ports.
  size_t max_unfragmented_size = SIZE_MAX;
};

// A router that spreads the datagrams for one anycast address over the gateways that announce it,
// and the VXLAN ports of those gateways.
class AnycastUnderlay {
 public:
  using FrameHandler =
      std::function<void(EndpointId attachment_id, Bytes frame, size_t gateway_index)>;

  // `handle_frame` gets each frame that reaches the tenant.
  AnycastUnderlay(Cluster& cluster, const AnycastOptions& options, FrameHandler handle_frame);
  AnycastUnderlay(const AnycastUnderlay&) = delete;
  AnycastUnderlay& operator=(const AnycastUnderlay&) = delete;

  // Returns the index of the gateway that gets `record`, unless there is no route.
  std::optional<size_t> send_frame(EndpointId attachment_id, uint16_t source_port, Bytes record);
  // The indexes of the router's next hops.
  std::vector<size_t> list_next_hops() const { return {next_hops_.begin(), next_hops_.end()}; }
  uint32_t get_min_path_mtu(size_t gateway_index, EndpointId attachment_id) const {
    return gateways_[gateway_index].get_min_path_mtu(attachment_id);
  }

  // Runs when a gateway or the router changes a route.
  std::function<void()> route_observer = [] {};

 private:
  // A FIFO queue with a random delay.
  struct Path {
    Duration min_delay{};
    Duration max_delay{};
    Time arrival_time{};
  };

  class Gateway : public AnycastPorts {
   public:
    Gateway(AnycastUnderlay& underlay, size_t index);

    void send_datagram(EndpointId id, ByteVector records);

    absl::Status open_attachment(EndpointId id, const proto::AttachmentSpec& spec) override;
    void close_attachment(EndpointId id) override;
    void set_anycast_route(EndpointId id, bool is_announced) override;
    bool has_read_ingress(EndpointId id, Time time) override;
    bool is_egress_flushed(EndpointId id) override;
    void save_learned_state(EndpointId id, proto::SavedAttachment& saved) const override;
    void restore_learned_state(EndpointId id, const proto::SavedAttachment& saved) override;
    uint32_t get_min_path_mtu(EndpointId id) const override;
    EgressResult write_egress(EndpointId id, Bytes records) override;
    void handle_power_loss() override;

   private:
    struct Port {
      // With their times of arrival on the gateway's clock.
      std::deque<std::pair<Time, ByteVector>> datagrams;
      VxlanCodec codec{1, 1450};
      // When its last frame leaves the machine.
      Time departure_time{};
    };

    void update_route(bool is_announced, Duration max_delay);
    void read_socket(EndpointId id);

    AnycastUnderlay& underlay_;
    Environment& environment_;
    SimulatedSwitch& process_;
    std::map<EndpointId, Port> ports_;
    Path ingress_path_;
    Path egress_path_;
    Path interface_queue_;
    // Time::min() while the route is withdrawn.
    Time route_expiry_ = Time::min();
  };

  // Returns the delay from now.
  Duration transmit_datagram(Path& path, Duration departure_delay = {});

  Cluster& cluster_;
  const AnycastOptions options_;
  const FrameHandler handle_frame_;
  std::deque<Gateway> gateways_;
  std::set<size_t> next_hops_;
  Time route_change_time_{};
};

}  // namespace zinnia::simulation
