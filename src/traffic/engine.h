#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "zinnia/function.pb.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::traffic {

struct EngineOptions {
  uint64_t seed = 1;
  // The two sides share no memory, so they can run in separate processes that are given the same
  // tenants, seed and origin. An engine with one side leaves a path whose address is empty to
  // another process.
  bool run_clients = true;
  bool run_servers = true;
  // The result of read_clock() that is time zero in packets and results. It must not be in
  // the future. Default: the time of create().
  std::optional<Time> origin;
  // Zero selects a count from the packet rate. An attachment with lanes can use one thread for each
  // of its paths, as far as this count or else `cpus` allows. Any other uses at most one.
  size_t thread_count = 0;
  // Pins thread N to cpus[N % cpus.size()], unless empty.
  std::vector<int> cpus;
  // Limit on the sum of the tenants' setup_packets_per_s.
  double max_setup_packets_per_s = 2e6;
};

// Live counters, summed over the tenants and sides of one engine.
struct Progress {
  uint64_t attachments = 0;
  uint64_t connected_attachments = 0;
  // Flows that the warm-up opens, and opening packets that were answered (also after the warm-up).
  uint64_t initial_flows = 0;
  uint64_t opened_flows = 0;
  uint64_t sent = 0;
  uint64_t delivered = 0;
  // Packets that were delivered, or that a delivered packet of their stream has followed.
  uint64_t passed = 0;
  uint64_t denied_sent = 0;
  uint64_t duplicated = 0;
  uint64_t reordered = 0;
  uint64_t corrupted = 0;
  uint64_t cross_tenant = 0;
  uint64_t probes_sent = 0;
  uint64_t probes_delivered = 0;
  // Paths whose server has not sent all its probes yet.
  uint64_t probing_paths = 0;

  // Probes included.
  uint64_t count_missing_packets() const;
  // The packets and probes that may still be queued in a slice that has counted `drop_count`
  // drops. Requires both sides.
  uint64_t count_outstanding_packets(uint64_t drop_count) const;

  bool operator==(const Progress&) const = default;
};

// A flow has room only for the low bits of its count of received packets.
inline constexpr uint64_t kFlowCountModulus = 4096;

struct FlowTotals {
  uint64_t packets = 0;
  uint64_t bytes = 0;
  // Of `packets`, modulo kFlowCountModulus.
  uint64_t undelivered_packets = 0;
  // True for a persistent or idle flow, false for a short one.
  bool is_permanent = false;

  bool operator==(const FlowTotals&) const = default;
};

// The open-loop generator and the black-box checker. It runs on its own threads, and every method
// is thread-safe. Call in this order: create, wait_until_connected, warm_up, start_traffic,
// stop_traffic, wait_until_drained, probe_flows, collect_results. Then pass the results to the
// functions in traffic/verdict.h and traffic/delay_analysis.h.
//
// A tenant that is created during a run gets its own engine with the same origin.
class Engine {
 public:
  // Validates `tenants` and starts connecting. Connections are retried until destruction.
  static absl::StatusOr<std::unique_ptr<Engine>> create(std::vector<proto::TenantTraffic> tenants,
                                                        const EngineOptions& options);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine();

  // The time since the origin: the clock of all windows and results.
  Time get_time() const;

  absl::Status wait_until_connected(Duration timeout);
  // Opens the initial flows. Fails if no packet arrives for `idle_timeout`. Opening packets are not
  // retransmitted, so the slices must be ready.
  absl::Status warm_up(Duration idle_timeout);

  // Both apply to one tenant ID, or to all tenants.
  void start_traffic(std::optional<uint32_t> tenant = std::nullopt);
  void stop_traffic(std::optional<uint32_t> tenant = std::nullopt);
  // Multiplies the tenant's rate of data packets from now on.
  void set_rate_factor(uint32_t tenant, double factor);

  // Returns when every packet has arrived, or when none has arrived for `idle_timeout`. Stop all
  // tenants first.
  void wait_until_drained(Duration idle_timeout);
  // Sends one packet from the server side on every live flow of the tenants not in
  // `skipped_tenants`, then waits as above. A flow is live if the server saw it open and not close.
  void probe_flows(Duration idle_timeout, const std::vector<uint32_t>& skipped_tenants = {});
  // Makes the current and all later waits return at once, for example after SIGINT.
  void cancel_waits();

  Progress get_progress();
  // By tenant ID, without the counts of attachments.
  std::map<uint32_t, Progress> get_tenant_progress();
  // The largest one-way delay since the previous call.
  Duration take_max_delay();
  // Every stream has delivered a packet that was scheduled at this time or later.
  Time get_delivered_send_time();
  // Copies the records on the engine's threads, which delays any running traffic.
  proto::TrafficResults collect_results();
  // Only each stream's median delay in each 100 ms, which is cheap enough while traffic runs.
  proto::TrafficResults collect_medians();

  // For each of `flows`, as a meter on the client side of any translation lists them: the packets
  // and frame bytes that this engine sent in both directions, probes included. The entry is nullopt
  // for a tuple that is not of a persistent, idle or recent short flow.
  std::vector<std::optional<FlowTotals>> get_flow_totals(
      uint32_t tenant, const google::protobuf::RepeatedPtrField<proto::Flow>& flows);

 private:
  struct State;
  explicit Engine(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace zinnia::traffic
