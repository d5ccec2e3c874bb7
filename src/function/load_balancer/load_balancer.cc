#include "function/load_balancer/load_balancer.h"

#include <utility>

#include "function/common/settings.h"
#include "state/batch_lookup.h"

namespace zinnia {
namespace {

// With the step size of BalancedFlows, a sweep covers about 500,000 flows per second.
constexpr Duration kSweepStepInterval = 250us;

}  // namespace

void LoadBalancer::configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  const proto::LoadBalancerSpec& settings = spec.load_balancer();
  context_.limiter.set_limits(config.limits(), config.has_shard());
  context_.affinity.set_max_client_count(config.limits().flows());
  context_.backend_side = parse_side(settings.backend_port()).value_or(Side::kInside);
  const proto::LoadBalancerTimeouts& timeouts = settings.timeouts();
  context_.timeouts = {get_timeout(timeouts.tcp_opening_s(), 60s),
                       get_timeout(timeouts.tcp_established_s(), 900s),
                       get_timeout(timeouts.tcp_closing_s(), 120s), get_udp_timeout(settings)};
  context_.pool.set_backend_side(context_.backend_side);
  context_.pool.set_udp_timeout(context_.timeouts[BalancerContext::kUdp]);
}

IdleTimeouts LoadBalancer::list_timeouts() const {
  IdleTimeouts timeouts = index_timeouts(context_.timeouts);
  timeouts[BalancerContext::kTimeoutKindCount] =
      context_.timeouts[BalancerContext::kUdp] + kReplacedPortHold + kPortHoldSlack;
  // A service's ID is a hash, and so differs from those.
  for (const BackendPool::Service& service : context_.pool.get_services()) {
    if (service.settings.affinity_timeout != Duration::zero()) {
      timeouts[service.settings.id] = service.settings.affinity_timeout;
    }
  }
  return timeouts;
}

std::optional<uint64_t> LoadBalancer::find_timeout_id(uint8_t table_index,
                                                      const uint8_t* entry) const {
  if (table_index == kBalancerAffinities) {
    return ClientAffinity::get_service_id(entry);
  }
  if (table_index == kBalancerIpv4PortHolds || table_index == kBalancerIpv6PortHolds) {
    return BalancerContext::kTimeoutKindCount;
  }
  if (table_index == kBalancerIpv4Flows) {
    return BalancedFlows<4>::get_timeout_index(entry);
  }
  return table_index == kBalancerIpv6Flows
             ? std::optional(BalancedFlows<16>::get_timeout_index(entry))
             : std::nullopt;
}

void LoadBalancer::share_values(SharedValues& values, Time clock) {
  context_.limiter.share_limits(values, ipv4_flows_.get_flow_count() + ipv6_flows_.get_flow_count(),
                                clock);
  context_.pool.share_backends(clock);
}

std::any LoadBalancer::save_for_successor() const {
  return Predecessor{ipv4_flows_.has_port_holds() || ipv6_flows_.has_port_holds(),
                     context_.timeouts[BalancerContext::kUdp], context_.pool.list_udp_backends()};
}

void LoadBalancer::inherit_from_predecessor(const std::any& saved) {
  predecessors_.push_back(std::any_cast<const Predecessor&>(saved));
}

void LoadBalancer::check_port_holds(Time clock) {
  has_checked_port_holds_ = true;
  const std::vector<Predecessor> predecessors = std::exchange(predecessors_, {});
  if (store_.get_feature_level() >= kPortClaimLevel) {
    return;
  }
  const auto hold_conflict_ports = [&](Duration flow_lifetime) {
    ipv4_flows_.hold_conflict_ports(clock + flow_lifetime);
    ipv6_flows_.hold_conflict_ports(clock + flow_lifetime);
  };
  // The count of losses stays in this shard, whereas a transfer copies the hold.
  const Duration udp_timeout = context_.timeouts[BalancerContext::kUdp];
  // The clock starts at an empty restart.
  if (const Duration age = std::min(store_.get_state_loss_age(clock), clock);
      store_.get_state_loss_count() != 0 && age < udp_timeout + kReplacedPortHold) {
    hold_conflict_ports(udp_timeout - age - kPortHoldSlack);
  }
  // A former primary has done the rest, if it has created the records.
  if (context_.pool.has_records()) {
    return;
  }
  for (const Predecessor& predecessor : predecessors) {
    if (predecessor.has_port_holds) {
      hold_conflict_ports(predecessor.udp_timeout);
    }
    for (const SocketAddress& backend : predecessor.backends) {
      context_.pool.get_former_backends().record_backend(backend, clock + predecessor.udp_timeout);
    }
  }
}

void LoadBalancer::process_batch(PacketBatch& batch) {
  if (!has_checked_port_holds_) [[unlikely]] {
    check_port_holds(batch.get_clock());
  }
  context_.pool.synchronize_records(batch.get_clock());
  context_.set_clock(batch.get_time());
  batch.visit_chunks(kMaxProbeCount, [&](std::span<Packet> packets) {
    if (ipv4_flows_.process_packets(batch, packets, ipv6_flows_.get_flow_count()) <
        packets.size()) {
      ipv6_flows_.process_packets(batch, packets, ipv4_flows_.get_flow_count());
    }
  });
}

void LoadBalancer::run_timer(PacketBatch& batch) {
  const Time clock = batch.get_clock();
  if (!has_checked_port_holds_) {
    check_port_holds(clock);
  }
  if (get_next_claim_step() <= clock) {
    run_claim_step(clock);
  }
  if (context_.pool.get_next_timer() <= clock) {
    context_.pool.run_timer(batch);
  } else if (get_next_sweep_step() <= clock) {
    run_sweep_step(batch);
  }
}

Time LoadBalancer::get_next_claim_step() const {
  const BalancerPortClaim& claim = context_.port_claim;
  return next_hold_scan_step_ == kNever && claim.has_unpublished_backend()
             ? Time::min()
             : std::min(claim.get_next_scan(), next_hold_scan_step_);
}

void LoadBalancer::run_claim_step(Time clock) {
  if (context_.port_claim.get_next_scan() <= clock) {
    context_.port_claim.start_scan();
    hold_cursors_ = {};
  }
  if (hold_cursors_[0] != kNoSlot) {
    hold_cursors_[0] = ipv4_flows_.scan_port_holds(hold_cursors_[0]);
  }
  if (hold_cursors_[1] != kNoSlot) {
    hold_cursors_[1] = ipv6_flows_.scan_port_holds(hold_cursors_[1]);
  }
  const bool is_finished = hold_cursors_ == std::array{kNoSlot, kNoSlot};
  next_hold_scan_step_ = is_finished ? kNever : clock + kSweepStepInterval;
  if (is_finished) {
    context_.port_claim.publish_claim(clock, context_.timeouts[BalancerContext::kUdp]);
  }
}

void LoadBalancer::run_sweep_step(PacketBatch& batch) {
  const Time clock = batch.get_clock();
  context_.set_clock(batch.get_time());
  next_sweep_step_ = clock + kSweepStepInterval;
  if (swept_backends_.empty()) {
    swept_backends_ = context_.pool.get_backends_to_sweep();
    sweep_cursors_ = {};
  }
  if (sweep_cursors_[0] != kNoSlot) {
    sweep_cursors_[0] = ipv4_flows_.sweep_flows(batch, sweep_cursors_[0]);
  } else if (sweep_cursors_[1] != kNoSlot) {
    sweep_cursors_[1] = ipv6_flows_.sweep_flows(batch, sweep_cursors_[1]);
  } else {
    context_.pool.finish_sweep(std::exchange(swept_backends_, {}), clock);
  }
}

Time LoadBalancer::get_next_timer() const {
  if (!has_checked_port_holds_) {
    return Time::zero();
  }
  return std::min({context_.pool.get_next_timer(), get_next_sweep_step(), get_next_claim_step()});
}

Time LoadBalancer::get_next_sweep_step() const {
  return swept_backends_.empty() && context_.pool.get_backends_to_sweep().empty()
             ? kNever
             : next_sweep_step_;
}

bool LoadBalancer::describe_entry(uint8_t table_index, const uint8_t* entry,
                                  proto::Flow& flow) const {
  return table_index == 0 ? BalancedFlows<4>::describe_entry(entry, flow)
                          : table_index == 1 && BalancedFlows<16>::describe_entry(entry, flow);
}

void LoadBalancer::read_statistics(proto::FunctionStatistics& statistics) const {
  statistics.set_flow_count(ipv4_flows_.get_flow_count() + ipv6_flows_.get_flow_count());
  auto& counters = *statistics.mutable_counters();
  counters["flows_created"] = context_.created_flow_count;
  counters["flows_ended"] = context_.ended_flow_count;
  context_.pool.read_statistics(statistics);
}

}  // namespace zinnia
