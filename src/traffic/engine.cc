#include "traffic/engine.h"

#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <map>
#include <set>
#include <thread>

#include "traffic/profile.h"
#include "traffic/worker.h"

namespace zinnia::traffic {
namespace {

constexpr Duration kPollInterval = 5ms;
// connect() returns when the kernel has queued the connection. The gateway drops packets for the
// attachment until it has accepted it too, and the stream format has no greeting that tells when.
constexpr Duration kAcceptTime = 100ms;
constexpr double kPacketRatePerThread = 1e6;
constexpr size_t kPortsPerThread = 200;
// With CPUs to spare. A pass over 200 ports takes a millisecond, which counts as delay.
constexpr size_t kPortsPerPinnedThread = 64;
// With CPUs to spare, for rings, whose gateways are fast enough to expose a nearly full thread.
constexpr double kRingPacketRatePerPinnedThread = 5e5;
constexpr int kMaxPathCount = 256;

absl::Status validate_tenant(const proto::TenantTraffic& tenant) {
  if (tenant.id() >= 1U << kTenantBits) {
    return absl::InvalidArgumentError(fmt::format("id: must be below {}", 1U << kTenantBits));
  }
  if (tenant.paths().empty() || tenant.paths_size() > kMaxPathCount) {
    return absl::InvalidArgumentError(fmt::format(
        "paths: the count {} is outside the range 1 to {}", tenant.paths_size(), kMaxPathCount));
  }
  for (const proto::TrafficPath& path : tenant.paths()) {
    if (!(path.weight() >= 0 && std::isfinite(path.weight()))) {
      return absl::InvalidArgumentError(
          fmt::format("paths: weight {} is negative or not finite", path.weight()));
    }
  }
  return validate_profile(tenant.profile());
}

// Scales the setup rates of all tenants alike, so that each needs the same time for its flows.
void limit_setup_rates(std::vector<proto::TenantTraffic>& tenants, double max_rate) {
  const auto count_flows = [](const proto::TrafficProfile& profile) {
    return static_cast<double>(profile.persistent_flows() + profile.idle_flows() + 1) +
           profile.new_flows_per_s() * profile.short_flow_lifetime_s();
  };
  double total_flows = 0;
  for (const proto::TenantTraffic& tenant : tenants) {
    total_flows += count_flows(tenant.profile());
  }
  for (proto::TenantTraffic& tenant : tenants) {
    proto::TrafficProfile& profile = *tenant.mutable_profile();
    profile.set_setup_packets_per_s(
        std::min(profile.setup_packets_per_s(), max_rate * count_flows(profile) / total_flows));
  }
}

absl::Status add_to_port(std::map<std::string, PortPlan>& ports, const std::string& address,
                         bool is_server, uint32_t path_count, const PathPlan& path) {
  PortPlan& port = ports[address];
  if (port.paths.empty()) {
    port = {{}, is_server, path_count};
    port.has_lanes = address.starts_with(kLanesPrefix);
    const std::string list = address.substr(port.has_lanes ? kLanesPrefix.size() : 0);
    for (const auto text : absl::StrSplit(list, ',')) {
      if (port.addresses.size() == LaneClient::kNoLane) {
        return absl::InvalidArgumentError(
            fmt::format("an attachment has more than {} addresses", port.addresses.size()));
      }
      absl::StatusOr<SocketAddress> resolved = resolve_attachment(std::string(text));
      if (!resolved.ok()) {
        return resolved.status();
      }
      port.addresses.push_back(*std::move(resolved));
    }
  } else if (port.is_server != is_server || port.paths[0].get_tenant() != path.get_tenant()) {
    return absl::InvalidArgumentError(
        fmt::format("attachment {} is used by two tenants or by both sides", address));
  }
  port.paths.push_back(path);
  return absl::OkStatus();
}

absl::StatusOr<std::map<std::string, PortPlan>> plan_ports(
    std::vector<proto::TenantTraffic> tenants, const EngineOptions& options) {
  std::set<uint32_t> ids;
  for (proto::TenantTraffic& tenant : tenants) {
    const absl::Status status = ids.insert(tenant.id()).second
                                    ? validate_tenant(tenant)
                                    : absl::InvalidArgumentError("id: is used twice");
    if (!status.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("tenant {}: {}", tenant.id(), std::string(status.message())));
    }
    apply_profile_defaults(*tenant.mutable_profile());
  }
  limit_setup_rates(tenants, options.max_setup_packets_per_s);
  std::map<std::string, PortPlan> ports;
  absl::Status status;
  for (const proto::TenantTraffic& tenant : tenants) {
    for (int index = 0; index < tenant.paths_size(); ++index) {
      const PathPlan plan(tenant, index);
      const proto::TrafficPath& path = tenant.paths(index);
      if (plan.get_short_id_count() == 0) {
        return absl::InvalidArgumentError(
            fmt::format("tenant {}: path {} needs more than its share of the {} flow IDs",
                        tenant.id(), index, 1U << kFlowBits));
      }
      if (options.run_clients && (options.run_servers || !path.client().empty())) {
        status.Update(add_to_port(ports, path.client(), false, tenant.paths_size(), plan));
      }
      if (options.run_servers && (options.run_clients || !path.server().empty())) {
        status.Update(add_to_port(ports, path.server(), true, tenant.paths_size(), plan));
      }
    }
  }
  if (!status.ok()) {
    return status;
  }
  return ports;
}

// The largest factor by which `rate_changes` raise a rate of `port`.
double find_peak_factor(const PortPlan& port) {
  double factor = 1;
  for (const PathPlan& path : port.paths) {
    for (const proto::RateChange& change : path.get_profile().rate_changes()) {
      factor = std::max(factor, change.factor());
    }
  }
  return factor;
}

// Gives each port, busiest first, to the thread with the least load.
std::vector<std::vector<PortPlan>> assign_ports(std::map<std::string, PortPlan> ports,
                                                size_t thread_count, size_t pinned_cpu_count) {
  std::multimap<double, PortPlan, std::greater<>> ports_by_rate;
  double total_rate = 0;
  double ring_rate = 0;
  for (auto& [address, port] : ports) {
    const double rate = port.get_packet_rate() * find_peak_factor(port) + 1;
    total_rate += rate;
    ring_rate += port.addresses.front().memif_mode.has_value() ? rate : 0;
    ports_by_rate.emplace(rate, std::move(port));
  }
  if (thread_count == 0) {
    thread_count =
        std::clamp<size_t>(std::max<size_t>(std::ceil(total_rate / kPacketRatePerThread),
                                            (ports.size() + kPortsPerThread - 1) / kPortsPerThread),
                           1, std::max(1U, std::thread::hardware_concurrency() / 2));
    const size_t pinned_thread_count =
        std::max<size_t>(ports.size() / kPortsPerPinnedThread,
                         std::ceil(ring_rate / kRingPacketRatePerPinnedThread));
    thread_count = std::max(thread_count, std::min(pinned_thread_count, pinned_cpu_count));
  }
  std::vector<std::vector<PortPlan>> plans(std::min(thread_count, ports.size()));
  std::vector<double> loads(plans.size());
  for (auto& [rate, port] : ports_by_rate) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += rate;
    plans[lightest - loads.begin()].push_back(std::move(port));
  }
  return plans;
}

Tuple parse_tuple(const proto::Flow& flow) {
  Tuple tuple;
  tuple.protocol = flow.protocol() == "tcp"   ? Protocol::kTcp
                   : flow.protocol() == "udp" ? Protocol::kUdp
                                              : Protocol::kIcmp;
  tuple.is_ipv6 = flow.source().find(':') != std::string::npos;
  const auto parse_low_bits = [&](const std::string& text) {
    std::array<uint8_t, 16> bytes{};
    inet_pton(tuple.is_ipv6 ? AF_INET6 : AF_INET, text.c_str(), bytes.data());
    return load_be32(&bytes[tuple.is_ipv6 ? 12 : 0]);
  };
  tuple.client_address = parse_low_bits(flow.source());
  tuple.server_address = parse_low_bits(flow.destination());
  tuple.client_port = flow.source_port();
  tuple.server_port = tuple.protocol == Protocol::kIcmp ? 0 : flow.destination_port();
  return tuple;
}

uint64_t subtract_counts(uint64_t total, uint64_t part) { return total - std::min(total, part); }

}  // namespace

uint64_t Progress::count_missing_packets() const {
  return subtract_counts(sent, delivered) + subtract_counts(probes_sent, probes_delivered);
}

uint64_t Progress::count_outstanding_packets(uint64_t drop_count) const {
  return std::min(subtract_counts(sent, passed) + subtract_counts(probes_sent, probes_delivered),
                  subtract_counts(count_missing_packets() + denied_sent, drop_count));
}

struct Engine::State {
  // Calls `task` on the workers' threads, one worker at a time, so `task` needs no lock and no
  // worker waits for another.
  void visit_ports(const Worker::Task& task) const {
    for (const std::unique_ptr<Worker>& worker : workers) {
      worker->post_task(task).get();
    }
  }

  void visit_peers(std::optional<uint32_t> tenant,
                   const std::function<void(Peer&, Time now)>& task) const {
    visit_ports([&](Port& port, Time now) {
      for (const std::unique_ptr<Peer>& peer : port.peers) {
        if (!tenant || peer->get_plan().get_tenant() == *tenant) {
          task(*peer, now);
        }
      }
    });
  }

  Progress get_progress() const {
    Progress progress;
    visit_ports([&](Port& port, Time /*now*/) {
      ++progress.attachments;
      progress.connected_attachments += port.connection.is_connected() ? 1 : 0;
      for (const std::unique_ptr<Peer>& peer : port.peers) {
        peer->add_progress(progress);
      }
    });
    return progress;
  }

  // Returns false once no packet has arrived for `idle_timeout` while no probes are being sent.
  bool wait_until(Duration idle_timeout, const std::function<bool(const Progress&)>& is_done) {
    Progress previous;
    Time deadline = read_clock() + idle_timeout;
    while (!is_cancelled) {
      const Progress progress = get_progress();
      // Workers are read one after another, so only two equal readings are consistent.
      if (progress == previous && is_done(progress)) {
        return true;
      }
      if (progress.probing_paths > 0 || progress.delivered != previous.delivered ||
          progress.probes_delivered != previous.probes_delivered) {
        deadline = read_clock() + idle_timeout;
      } else if (read_clock() > deadline) {
        return false;
      }
      previous = progress;
      std::this_thread::sleep_for(kPollInterval);
    }
    return false;
  }

  // An engine with one side cannot tell what is in flight.
  bool is_drained(const Progress& progress) const {
    return has_both_sides && progress.delivered == progress.sent;
  }

  Time origin;
  bool has_both_sides;
  std::atomic<bool> is_cancelled;
  std::vector<std::unique_ptr<Worker>> workers;
};

Engine::Engine(std::unique_ptr<State> state) : state_(std::move(state)) {}

Engine::~Engine() = default;

absl::StatusOr<std::unique_ptr<Engine>> Engine::create(std::vector<proto::TenantTraffic> tenants,
                                                       const EngineOptions& options) {
  auto ports = plan_ports(std::move(tenants), options);
  if (!ports.ok()) {
    return ports.status();
  }
  auto state = std::make_unique<State>();
  state->origin = options.origin.value_or(read_clock());
  state->has_both_sides = options.run_clients && options.run_servers;
  std::vector<std::vector<PortPlan>> assignment =
      assign_ports(*std::move(ports), options.thread_count, options.cpus.size());
  const size_t max_thread_count =
      (options.thread_count != 0 ? options.thread_count : options.cpus.size()) /
      std::max<size_t>(assignment.size(), 1);
  size_t cpu_index = 0;
  for (std::vector<PortPlan>& plans : assignment) {
    const size_t thread_count = plans.size() == 1 && plans[0].has_lanes
                                    ? std::clamp<size_t>(max_thread_count, 1, plans[0].paths.size())
                                    : 1;
    std::vector<int> cpus;
    while (!options.cpus.empty() && cpus.size() < thread_count) {
      cpus.push_back(options.cpus[cpu_index++ % options.cpus.size()]);
    }
    auto worker = Worker::create(std::move(plans), options.seed, state->origin, thread_count, cpus);
    if (!worker.ok()) {
      return worker.status();
    }
    state->workers.push_back(*std::move(worker));
  }
  return std::unique_ptr<Engine>(new Engine(std::move(state)));
}

Time Engine::get_time() const { return read_clock() - state_->origin; }

absl::Status Engine::wait_until_connected(Duration timeout) {
  if (state_->wait_until(timeout, [](const Progress& progress) {
        return progress.connected_attachments == progress.attachments;
      })) {
    std::this_thread::sleep_for(kAcceptTime);
    return absl::OkStatus();
  }
  absl::Status status = absl::CancelledError("the wait for the attachments was cancelled");
  state_->visit_ports([&](Port& port, Time /*now*/) {
    if (!port.connection.is_connected()) {
      status = absl::UnavailableError("cannot connect to attachment " +
                                      port.connection.describe_failure());
    }
  });
  return status;
}

absl::Status Engine::warm_up(Duration idle_timeout) {
  state_->visit_peers(std::nullopt, [](Peer& peer, Time now) {
    if (!peer.is_server()) {
      peer.start_sweep(now);
    }
  });
  if (state_->wait_until(idle_timeout, [&](const Progress& progress) {
        return progress.opened_flows >= progress.initial_flows &&
               (!state_->has_both_sides || state_->is_drained(progress));
      })) {
    return absl::OkStatus();
  }
  const Progress progress = get_progress();
  return absl::DeadlineExceededError(fmt::format(
      "the warm-up stopped with {} of {} flows open: {} packets sent, {} delivered, {} corrupted",
      progress.opened_flows, progress.initial_flows, progress.sent, progress.delivered,
      progress.corrupted));
}

void Engine::start_traffic(std::optional<uint32_t> tenant) {
  state_->visit_peers(tenant, [](Peer& peer, Time now) { peer.start_traffic(now); });
}

void Engine::stop_traffic(std::optional<uint32_t> tenant) {
  state_->visit_peers(tenant, [](Peer& peer, Time now) { peer.stop_traffic(now); });
}

void Engine::set_rate_factor(uint32_t tenant, double factor) {
  state_->visit_peers(tenant, [&](Peer& peer, Time now) { peer.set_rate_factor(now, factor); });
}

void Engine::wait_until_drained(Duration idle_timeout) {
  state_->wait_until(idle_timeout,
                     [&](const Progress& progress) { return state_->is_drained(progress); });
}

void Engine::probe_flows(Duration idle_timeout, const std::vector<uint32_t>& skipped_tenants) {
  state_->visit_peers(std::nullopt, [&](Peer& peer, Time now) {
    if (peer.is_server() &&
        std::ranges::count(skipped_tenants, peer.get_plan().get_tenant()) == 0) {
      peer.start_sweep(now);
    }
  });
  state_->wait_until(idle_timeout, [&](const Progress& progress) {
    return state_->has_both_sides && progress.probing_paths == 0 &&
           progress.probes_delivered == progress.probes_sent;
  });
}

void Engine::cancel_waits() { state_->is_cancelled = true; }

Progress Engine::get_progress() { return state_->get_progress(); }

std::map<uint32_t, Progress> Engine::get_tenant_progress() {
  std::map<uint32_t, Progress> progress;
  state_->visit_peers(std::nullopt, [&](Peer& peer, Time /*now*/) {
    peer.add_progress(progress[peer.get_plan().get_tenant()]);
  });
  return progress;
}

Duration Engine::take_max_delay() {
  Duration delay{};
  state_->visit_peers(std::nullopt, [&](Peer& peer, Time /*now*/) {
    delay = std::max(delay, peer.take_max_delay());
  });
  return delay;
}

Time Engine::get_delivered_send_time() {
  Time time = kNever;
  state_->visit_peers(std::nullopt, [&](Peer& peer, Time /*now*/) {
    time = std::min(time, peer.get_delivered_send_time());
  });
  return time;
}

proto::TrafficResults Engine::collect_results() {
  proto::TrafficResults results;
  results.set_version(kResultsVersion);
  state_->visit_ports([&](Port& port, Time /*now*/) {
    uint64_t unsent_count = port.connection.count_queued_frames();
    for (const std::unique_ptr<Peer>& peer : port.peers) {
      peer->write_records(std::exchange(unsent_count, 0), results);
    }
  });
  return results;
}

proto::TrafficResults Engine::collect_medians() {
  proto::TrafficResults results;
  state_->visit_peers(std::nullopt, [&](Peer& peer, Time /*now*/) {
    peer.write_medians(*results.add_receivers());
  });
  return results;
}

std::vector<std::optional<FlowTotals>> Engine::get_flow_totals(
    uint32_t tenant, const google::protobuf::RepeatedPtrField<proto::Flow>& flows) {
  std::vector<Tuple> tuples;
  std::ranges::transform(flows, std::back_inserter(tuples), parse_tuple);
  std::vector<std::optional<FlowTotals>> totals(tuples.size());
  state_->visit_peers(tenant, [&](Peer& peer, Time /*now*/) {
    for (size_t index = 0; index < tuples.size(); ++index) {
      if (const std::optional<FlowTotals> sent = peer.get_flow_totals(tuples[index])) {
        const FlowTotals other = totals[index].value_or(FlowTotals{});
        totals[index] = {
            other.packets + sent->packets, other.bytes + sent->bytes,
            (other.undelivered_packets + sent->undelivered_packets) % kFlowCountModulus,
            sent->is_permanent};
      }
    }
  });
  return totals;
}

}  // namespace zinnia::traffic
