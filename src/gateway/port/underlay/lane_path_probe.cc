#include "gateway/port/underlay/lane_path_probe.h"

#include "base/gateway_timeouts.h"
#include "gateway/port/underlay/echo_probe.h"
#include "gateway/port/underlay/hairpin_probe.h"
#include "gateway/port/underlay/ingress_probe.h"

namespace zinnia {
namespace {

// The firewall counts as a filter once this many probes have not passed it.
constexpr int kMaxFirewallProbeCount = 3;
// A running lane repeats the probe too, because the others compare their results with its own.
constexpr Duration kHairpinProbeInterval = 2s;

}  // namespace

void LanePathProbe::start_probe(size_t full_size, Duration min_interval) {
  if (read_clock() - min_interval < end_time_) {
    return;
  }
  end_time_ = kNever;
  context_.get_probe_thread().post_task(
      [config = config_, has_lost_bgp_session = address_.has_lost_bgp_session(),
       passes_egress = passes_egress_, passes_ingress = passes_ingress_, full_size,
       creation_time = creation_time_, &tasks = context_.tasks, handle = std::weak_ptr(handle_)] {
        const Time now = read_clock();
        // Without the session's keepalives, nothing else would verify the neighbor entry in time.
        const Time min_proof_time = has_lost_bgp_session ? now - kUnderlayTimeout : Time::min();
        Result result{
            .start_time = now,
            .has_lost_bgp_session = has_lost_bgp_session,
            .next_hop = probe_next_hop(config.remote, config.local.get_ip(), min_proof_time),
            .skips_firewall = passes_egress || passes_ingress,
            .passes_egress = passes_egress || !is_egress_filtered(config.local, config.remote),
            .has_sent_ingress_probe = !passes_ingress && send_ingress_probe(config)};
        result.hairpin_reply =
            probe_hairpins(result.next_hop, config.remote, config.local.get_port(), full_size,
                           std::min(kHairpinProbeInterval, read_clock() - creation_time));
        tasks.post_task([handle, result] {
          if (const auto probe = handle.lock()) {
            (*probe)->handle_result(result);
          }
        });
      });
}

LanePathProbe::Conditions LanePathProbe::get_conditions() const {
  return {failure_time_ == kNever, bypass_time_ != kNever, address_.awaits_bgp_session(), mtu_,
          hairpin_reply_};
}

void LanePathProbe::handle_result(const Result& result) {
  end_time_ = read_clock();
  start_time_ = result.start_time;
  const NextHopState& next_hop = result.next_hop;
  const int interface_index = next_hop.hops.empty() ? 0 : next_hop.hops[0].interface_index;
  if (!result.has_lost_bgp_session || interface_index_ == 0) {
    interface_index_ = interface_index;
  }
  // When the uplink fails, a default route, as that of a management network, replaces its routes.
  const bool is_reachable = next_hop.proof_time.has_value() && interface_index == interface_index_;
  failure_time_ = is_reachable ? kNever : std::min(failure_time_, start_time_);
  // The session outlasts the uplink by its hold time, so the rule above may have adopted that
  // route.
  const std::set<int>& uplinks = address_.get_uplinks();
  const auto avoids_uplinks = [&](const NextHop& hop) {
    return hop.is_router && !uplinks.empty() && !uplinks.contains(hop.interface_index);
  };
  bypass_time_ = !next_hop.hops.empty() && std::ranges::all_of(next_hop.hops, avoids_uplinks)
                     ? std::min(bypass_time_, start_time_)
                     : kNever;
  // A probe without a route tests no firewall.
  if (interface_index != 0) {
    passes_egress_ = result.passes_egress;
    passes_ingress_ |= !result.has_sent_ingress_probe;
    firewall_probe_count_ = std::min(firewall_probe_count_ + 1, kMaxFirewallProbeCount);
  }
  mtu_ = next_hop.mtu;
  hairpin_reply_ = result.hairpin_reply;
  if (std::exchange(firewall_conditions_, get_conditions()) != get_conditions() &&
      result.skips_firewall) {
    passes_egress_ = passes_ingress_ = false;
    firewall_probe_count_ = 0;
  }
  on_result_();
}

void LanePathProbe::finish_ingress_probe() {
  passes_ingress_ = true;
  on_result_();
}

void LanePathProbe::add_state(PortState& state) const {
  const bool passes_firewall =
      passes_egress_ && passes_ingress_ && firewall_conditions_ == get_conditions();
  const bool has_failed = failure_time_ != kNever;
  LanePathState& path = state.lane_path;
  path.is_unreachable = has_failed && start_time_ >= failure_time_ + kUnderlayTimeout;
  path.is_filtered =
      !(passes_egress_ && passes_ingress_) && firewall_probe_count_ == kMaxFirewallProbeCount;
  path.bypasses_uplinks = bypass_time_ != kNever && start_time_ >= bypass_time_ + kUnderlayTimeout;
  path.is_pending =
      !path.is_unreachable && (has_failed || (!passes_firewall && !path.is_filtered) ||
                               (bypass_time_ != kNever && !path.bypasses_uplinks));
  path.hairpin_reply = hairpin_reply_;
  state.underlay_mtu = mtu_;
}

}  // namespace zinnia
