#include "controller/metrics.h"

#include <prometheus/text_serializer.h>

#include <numeric>
#include <set>
#include <string_view>

#include "config/scalar_text.h"
#include "controller/loop_call.h"
#include "spec/shard_names.h"

namespace zinnia {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;
using proto::MoveView;

struct Snapshot {
  proto::SwitchList switches;
  proto::SliceList slices;
  // In the order of `slices`.
  std::vector<uint64_t> flow_limits;
  std::map<MoveView::State, size_t> move_counts;
  LoadRegistry registry;
  std::set<std::string> connected_switch_names;
};

Labels append_label(Labels labels, std::string name, std::string value) {
  labels.push_back({std::move(name), std::move(value)});
  return labels;
}

class FamilySet {
 public:
  // `name` is a string literal without the prefix. The suffix _total makes the family a counter.
  template <typename Value>
  void add_sample(std::string_view name, const char* help, Labels labels, Value value) {
    prometheus::MetricFamily& family = families_[name];
    if (family.name.empty()) {
      family.name = "zinnia_" + std::string(name);
      family.help = help;
      family.type = name.ends_with("_total") ? prometheus::MetricType::Counter
                                             : prometheus::MetricType::Gauge;
    }
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = std::move(labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  void move_families(std::vector<prometheus::MetricFamily>& output) {
    for (auto& [name, family] : families_) {
      output.push_back(std::move(family));
    }
  }

 private:
  std::map<std::string_view, prometheus::MetricFamily> families_;
};

// Adds the fields that follow from `switches` and `slices`.
void complete_snapshot(Controller& controller, Snapshot& snapshot) {
  const Reconciler& reconciler = controller.get_reconciler();
  snapshot.registry = controller.get_switch_server().get_load_registry();
  for (const proto::SwitchView& view : snapshot.switches.switches()) {
    if (view.connected()) {
      snapshot.connected_switch_names.insert(view.name());
    }
  }
  for (const proto::SliceView& slice : snapshot.slices.slices()) {
    snapshot.flow_limits.push_back(reconciler.get_slice_limits(slice.name()).flows());
    for (const proto::VSwitchView* shard : list_shard_views(slice)) {
      if (shard->active_move_id() != 0) {
        ++snapshot.move_counts
              [reconciler.get_move(shard->active_move_id()).value_or(MoveView()).state()];
      }
    }
  }
}

void add_controllers(const proto::ClusterStatus& status, FamilySet& set) {
  set.add_sample("store_quorum", "Whether the scraped controller reaches a store quorum.", {},
                 status.quorum());
  set.add_sample("store_alarms", "The number of etcd alarms, each of which blocks all writes.", {},
                 status.store_alarms_size());
  set.add_sample("problems", "The number of problems that `zinnia status` lists.", {},
                 status.problems_size());
  set.add_sample("detoured_tunnels", "Tunnels between sites that a third site relays.", {},
                 std::transform_reduce(status.detours().begin(), status.detours().end(), 0U,
                                       std::plus(), std::mem_fn(&proto::DetourView::tunnel_count)));
  for (const proto::ClusterStatus::Controller& replica : status.controllers()) {
    const Labels labels = {{"controller", replica.name()}};
    set.add_sample("controller_reachable", "Whether the controller is live.", labels,
                   replica.reachable());
    set.add_sample("store_leader", "Whether the controller's member leads the store.", labels,
                   replica.store_leader());
  }
}

void add_site(const proto::SiteView& view, FamilySet& set) {
  for (const auto& [name, pool] :
       {std::pair("switches", &view.switches()), std::pair("gateways", &view.gateways())}) {
    const Labels labels = {{"site", view.name()}, {"pool", name}};
    if (pool->has_headroom()) {
      set.add_sample("site_headroom_ratio", "The unused share of the site's scarcest resource.",
                     labels, pool->headroom());
    }
    if (pool->has_headroom_after_failure()) {
      set.add_sample("site_headroom_after_failure_ratio",
                     "The headroom without the site's largest rack or machine.", labels,
                     pool->headroom_after_failure());
    }
  }
}

void add_capacity(const proto::CapacityView& view, FamilySet& set) {
  const Labels labels = {{"kind", view.kind()}, {"name", view.name()}};
  set.add_sample("capacity_committed",
                 "What contracts reserve: bits/s of a link, or packets/s of a switch.", labels,
                 static_cast<double>(view.committed()));
  set.add_sample("capacity_reservable", "What contracts may reserve, in the same unit.", labels,
                 static_cast<double>(view.reservable()));
  set.add_sample("contract_at_risk", "Whether the commitments exceed what the resource guarantees.",
                 labels, view.is_at_risk());
}

void add_switch(const proto::SwitchView& view, FamilySet& set) {
  const Labels labels = {{"switch", view.name()}, {"site", view.site()}};
  set.add_sample("switch_connected", "Whether the switch reports to the scraped controller.",
                 labels, view.connected());
  set.add_sample("switch_schedulable", "Zero if the switch is cordoned or on standby.", labels,
                 !view.cordoned() && !view.standby());
  for (const auto& [role, count] :
       {std::pair("primary", view.primaries_size()), std::pair("backup", view.backups_size()),
        std::pair("remote", view.remote_replicas_size())}) {
    set.add_sample("switch_replicas", "Replicas placed on the switch.",
                   append_label(labels, "role", role), count);
  }
  if (!view.connected()) {
    return;
  }
  set.add_sample("switch_cpu_utilization_ratio", "The busy share of the packet thread.", labels,
                 view.cpu_utilization());
  set.add_sample("switch_packets_per_second", "The switch's packet rate.", labels,
                 view.packets_per_s());
  set.add_sample("switch_flows", "Table entries of primaries and backups.", labels,
                 view.flow_count());
  set.add_sample("switch_flow_capacity", "Table entries that may be placed on the switch.", labels,
                 view.capacity().flows());
  set.add_sample("switch_memory_bytes", "Memory in use.", labels, view.memory_bytes());
  for (const auto& drop : view.drops()) {
    set.add_sample("switch_drops_total", "Dropped tunnel frames that belong to no slice.",
                   append_label(labels, "reason", drop.first), drop.second);
  }
}

void add_health(std::string_view name, const Labels& labels, proto::Health health, FamilySet& set) {
  for (const proto::Health value : {proto::HEALTH_STARTING, proto::HEALTH_PROTECTED,
                                    proto::HEALTH_DEGRADED, proto::HEALTH_UNAVAILABLE}) {
    set.add_sample(name, "One for the current health, and zero for the others.",
                   append_label(labels, "health", format_enum(value)), health == value);
  }
}

void add_traffic(const Labels& labels, const proto::EndpointStatistics* recorded, FamilySet& set) {
  const auto& totals =
      recorded != nullptr ? *recorded : proto::EndpointStatistics::default_instance();
  for (const auto& [direction, packets, bytes] :
       {std::tuple("in", totals.packets_in(), totals.bytes_in()),
        std::tuple("out", totals.packets_out(), totals.bytes_out())}) {
    const Labels directed = append_label(labels, "direction", direction);
    set.add_sample("packets_total", "Packets into and out of an endpoint.", directed, packets);
    set.add_sample("bytes_total", "Frame bytes into and out of an endpoint.", directed, bytes);
  }
  set.add_sample("retransmitted_bytes_total", "Bytes that an endpoint sent again.", labels,
                 totals.retransmitted_bytes());
  set.add_sample("skipped_gaps_total", "Gaps in an endpoint's input that a lost primary left.",
                 labels, totals.skipped_gaps());
  set.add_sample("skipped_bytes_total", "Bytes of the packets in those gaps.", labels,
                 totals.skipped_bytes());
  for (const auto& [reason, count] : totals.drops()) {
    set.add_sample("drops_total", "Packets that an endpoint dropped.",
                   append_label(labels, "reason", reason), count);
  }
}

void add_function(const Labels& labels, const proto::FunctionStatistics& function,
                  bool is_load_incomplete, FamilySet& set) {
  // The shards' last reports may be from either side of a transfer, so their sum would be wrong.
  if (!is_load_incomplete) {
    set.add_sample("function_flows", "Flows in the function's tables.", labels,
                   function.flow_count());
  }
  const auto& counters = function.counters();
  if (counters.contains("pool_ports") && counters.contains("mappings") &&
      counters.contains("held_ports")) {
    set.add_sample("nat_pool_ports", "Outside ports that the NAT has for each protocol.", labels,
                   counters.at("pool_ports"));
    for (const auto& [state, name] :
         {std::pair("mapped", "mappings"), std::pair("held", "held_ports")}) {
      set.add_sample("nat_ports", "Outside ports in use, of all protocols together.",
                     append_label(labels, "state", state), counters.at(name));
    }
  }
  if (counters.contains("run traps")) {
    for (const auto& [name, count] : counters) {
      set.add_sample("program_counter_total", "A counter of a tenant's program.",
                     append_label(labels, "counter", name), count);
    }
  }
  // Unnamed TCP and UDP services on one address have equal labels, and share a series.
  std::map<std::pair<std::string, std::string>, bool> is_unhealthy;
  for (const proto::BackendStatistics& backend : function.backends()) {
    if (!backend.service().empty()) {
      is_unhealthy[{backend.service(), backend.address()}] |= backend.health() != "healthy";
    }
  }
  for (const auto& [key, value] : is_unhealthy) {
    set.add_sample("backend_healthy", "Whether the load balancer's backend is healthy.",
                   append_label(append_label(labels, "service", key.first), "backend", key.second),
                   !value);
  }
}

void add_vswitch(const Labels& labels, const proto::VSwitchView& view, const Snapshot& snapshot,
                 FamilySet& set) {
  add_health("vswitch_health", labels, view.health(), set);
  set.add_sample("vswitch_info", "Always one. Names the primary.",
                 append_label(labels, "primary", view.primary()), 1);
  set.add_sample("vswitch_failovers_total", "Unplanned changes of the primary.", labels,
                 view.failover_count());
  set.add_sample("vswitch_state_lost_timestamp_seconds",
                 "Unix time of the last loss of state, or zero.", labels, view.state_lost_at_s());
  if (view.remote_replica().is_complete() &&
      snapshot.connected_switch_names.contains(view.remote_replica().switch_name())) {
    set.add_sample("vswitch_remote_replica_age_seconds",
                   "How far the remote replica is behind the primary.", labels,
                   view.remote_replica().age_s());
  }
  if (const auto* statistics = snapshot.registry.find_statistics(view.primary(), view.id());
      statistics != nullptr && !statistics->lacks_state() &&
      snapshot.connected_switch_names.contains(view.primary())) {
    set.add_sample("vswitch_state_bytes", "State memory of the primary.", labels,
                   statistics->state_bytes());
    set.add_sample("vswitch_replication_lag_bytes",
                   "Log bytes that the slowest backup has not acknowledged.", labels,
                   statistics->replication_lag_bytes());
    for (const proto::FunctionStatistics& function : statistics->functions()) {
      add_function(append_label(labels, "function", function.name()), function,
                   view.is_load_incomplete(), set);
    }
  }
}

void add_slice(const proto::SliceView& slice, uint64_t flow_limit, const Snapshot& snapshot,
               FamilySet& set) {
  const Labels labels = {{"slice", slice.name()}};
  const auto get_endpoint_labels = [&](const std::string& name, const char* kind) {
    return append_label(append_label(labels, "endpoint", name), "kind", kind);
  };
  add_health("slice_health", labels, slice.health(), set);
  set.add_sample("slice_flow_limit", "Flows that each function of the slice may hold.", labels,
                 flow_limit);
  for (const proto::VSwitchView& vswitch : slice.vswitches()) {
    if (!vswitch.shards().empty()) {
      set.add_sample("vswitch_shards", "Shards of a vswitch with `sharding`.",
                     append_label(labels, "vswitch", vswitch.name()), vswitch.shards_size());
    }
  }
  for (const proto::VSwitchView* shard : list_shard_views(slice)) {
    const std::string name(strip_shard_index(shard->name()));
    const auto append_shard_label = [&](const Labels& vswitch_labels) {
      return is_shard_name(shard->name())
                 ? append_label(vswitch_labels, "shard", shard->name().substr(name.size() + 1))
                 : vswitch_labels;
    };
    add_vswitch(append_shard_label(append_label(labels, "vswitch", name)), *shard, snapshot, set);
    add_traffic(append_shard_label(get_endpoint_labels(name, "vswitch")),
                snapshot.registry.find_totals(shard->id()), set);
  }
  for (const proto::AttachmentView& attachment : slice.attachments()) {
    set.add_sample("attachment_ready", "Whether the gateway has opened the attachment.",
                   append_label(labels, "attachment", attachment.name()), attachment.ready());
    set.add_sample("attachment_stalled",
                   "Whether the attachment is ready, but the link from it makes no progress.",
                   append_label(labels, "attachment", attachment.name()),
                   attachment.ready() && attachment.health() == proto::HEALTH_UNAVAILABLE);
    add_traffic(get_endpoint_labels(attachment.name(), "attachment"),
                snapshot.registry.find_totals(attachment.id()), set);
  }
}

}  // namespace

std::string format_metrics(EventLoop& loop, Controller& controller,
                           const proto::ClusterStatus& status, const TlsIdentityPointer& tls) {
  const Reconciler& reconciler = controller.get_reconciler();
  Snapshot snapshot{
      .switches = build_view_on_loop(loop, [&] { return reconciler.scan_switches(); }),
      .slices = build_view_on_loop(loop, [&] { return reconciler.scan_slices(); })};
  run_on_loop(loop, [&] { complete_snapshot(controller, snapshot); });
  FamilySet set;
  add_controllers(status, set);
  for (const auto& expiry : tls ? tls->list_expiries() : std::vector<CertificateExpiry>()) {
    set.add_sample("certificate_expiry_timestamp_seconds", "When a certificate in use expires.",
                   {{"role", std::string(expiry.role)}, {"name", expiry.name}}, expiry.unix_time_s);
  }
  for (const proto::SwitchView& view : snapshot.switches.switches()) {
    add_switch(view, set);
  }
  const proto::SiteList sites = build_view_on_loop(loop, [&] { return reconciler.scan_sites(); });
  for (const proto::SiteView& view : sites.sites()) {
    add_site(view, set);
  }
  const proto::CapacityList capacity =
      build_view_on_loop(loop, [&] { return reconciler.scan_capacity(); });
  for (const proto::CapacityView& view : capacity.resources()) {
    add_capacity(view, set);
  }
  for (int index = 0; index < snapshot.slices.slices_size(); ++index) {
    add_slice(snapshot.slices.slices(index), snapshot.flow_limits[index], snapshot, set);
  }
  for (const MoveView::State state : {MoveView::STATE_QUEUED, MoveView::STATE_COPYING,
                                      MoveView::STATE_ARMED, MoveView::STATE_ABORTING}) {
    set.add_sample("moves_active", "Vswitches whose current move is in the phase.",
                   {{"phase", format_enum(state)}}, snapshot.move_counts[state]);
  }
  std::vector<prometheus::MetricFamily> families = controller.get_move_metrics().collect_families();
  set.move_families(families);
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace zinnia
