#include "lab/workload.h"

#include <absl/strings/str_join.h>
#include <algorithm>

#include "lab/concurrency.h"
#include "lab/firewall_check.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "spec/attachment_spec.h"
#include "spec/slice_defaults.h"
#include "traffic/lane_client.h"

namespace zinnia::lab {
namespace {

// The wait for a backlog ends when it has not changed for this long.
constexpr Duration kStallTimeout = 30s;
constexpr Duration kBacklogPollInterval = 100ms;

bool is_deleted_by_event(const Scenario& scenario, const std::string& slice) {
  return std::ranges::any_of(scenario.file.events(), [&](const proto::Event& event) {
    return event.has_delete_() && matches_pattern(event.delete_().slice(), slice);
  });
}

// See TrafficPath.
std::string format_socket(const proto::StreamAttachment& stream, const proto::Tenant& tenant) {
  const std::string& listen = stream.listen();
  const std::string prefix = tenant.memif_ethernet_mode() ? "memif-ethernet" : "memif";
  return stream.memif() ? prefix + listen.substr(listen.find(':')) : listen;
}

// Returns the socket of each gateway of `attachment`, separated by commas.
std::string list_sockets(const proto::AttachmentSpec& attachment, const proto::Tenant& tenant,
                         const std::vector<NodeSpec>& nodes) {
  std::vector<std::string> sockets;
  for (const NodeSpec& node : nodes) {
    if (node.kind == NodeSpec::Kind::kGateway &&
        (node.site == attachment.site() ||
         std::ranges::count(attachment.gateways(), node.name) != 0)) {
      sockets.push_back(format_socket(localize_spec(attachment, node.name).stream(), tenant));
    }
  }
  const std::string prefix(attachment.all_active() ? traffic::kLanesPrefix : "");
  return sockets.empty() ? format_socket(attachment.stream(), tenant)
                         : prefix + absl::StrJoin(sockets, ",");
}

proto::TenantTraffic make_tenant_traffic(uint32_t id, const proto::Tenant& tenant,
                                         const proto::SliceSpec& slice,
                                         const std::vector<NodeSpec>& nodes) {
  const auto find_socket = [&](const std::string& name) {
    return list_sockets(*std::ranges::find(slice.attachments(), name, &proto::AttachmentSpec::name),
                        tenant, nodes);
  };
  proto::TenantTraffic traffic;
  traffic.set_id(id);
  *traffic.mutable_profile() = tenant.traffic();
  *traffic.mutable_paths() = tenant.paths();
  for (proto::TrafficPath& path : *traffic.mutable_paths()) {
    path.set_client(find_socket(path.client()));
    path.set_server(find_socket(path.server()));
  }
  return traffic;
}

std::vector<PathOpenings> count_openings(const proto::Tenant& tenant, uint32_t id,
                                         const proto::TrafficResults& traffic) {
  std::vector<PathOpenings> openings;
  for (const proto::SenderRecord& sender : traffic.senders()) {
    if (sender.stream().tenant() == id) {
      openings.push_back({tenant.paths(static_cast<int>(sender.stream().path())),
                          sender.initial_flows() + sender.new_flows(),
                          sender.stream().reverse() ? sender.denied_sent() : 0});
    }
  }
  return openings;
}

void add_progress(traffic::Progress& total, const traffic::Progress& part) {
  using traffic::Progress;
  for (const auto counter :
       {&Progress::initial_flows, &Progress::opened_flows, &Progress::sent, &Progress::delivered,
        &Progress::duplicated, &Progress::reordered, &Progress::corrupted, &Progress::cross_tenant,
        &Progress::probes_sent, &Progress::probes_delivered}) {
    total.*counter += part.*counter;
  }
}

}  // namespace

uint64_t count_drops(const proto::SliceStatistics& statistics) {
  uint64_t total = 0;
  for (const auto& [reason, count] : statistics.drops()) {
    total += count;
  }
  return total;
}

Workload::Workload(Lab& lab, uint64_t seed)
    : lab_(lab),
      seed_(seed),
      origin_(read_clock()),
      failure_monitor_([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          if (!lab_.get_failure().ok()) {
            for (const auto& group : get_groups()) {
              group->engine->cancel_waits();
            }
          }
          std::this_thread::sleep_for(50ms);
        }
      }) {}

Time Workload::get_time() const { return read_clock() - origin_; }

absl::Status Workload::open_flows() {
  std::vector<const proto::Tenant*> permanent_tenants;
  for (const proto::Tenant& tenant : lab_.get_scenario().tenants) {
    if (!tenant.has_traffic() || tenant.deferred()) {
      continue;
    }
    if (is_deleted_by_event(lab_.get_scenario(), tenant.slice().name())) {
      ZINNIA_RETURN_IF_ERROR(open_group({&tenant}).status());
    } else {
      permanent_tenants.push_back(&tenant);
    }
  }
  return permanent_tenants.empty() ? absl::OkStatus() : open_group(permanent_tenants).status();
}

void Workload::start_traffic() {
  for (const auto& group : get_groups()) {
    group->engine->start_traffic();
  }
}

void Workload::stop_traffic() {
  for (const auto& group : get_groups()) {
    group->engine->stop_traffic();
  }
}

absl::StatusOr<WorkloadResults> Workload::finish_traffic() {
  stop_traffic();
  for (const auto& group : get_groups()) {
    ZINNIA_RETURN_IF_ERROR(finish_group(group, /*deleted=*/false));
  }
  const std::scoped_lock lock(mutex_);
  return std::move(results_);
}

absl::Status Workload::add_tenant(const std::string& slice) {
  for (const proto::Tenant& tenant : lab_.get_scenario().tenants) {
    if (tenant.slice().name() == slice && tenant.has_traffic()) {
      ZINNIA_ASSIGN_OR_RETURN(const auto group, open_group({&tenant}));
      group->engine->start_traffic();
    }
  }
  return absl::OkStatus();
}

absl::Status Workload::remove_tenant(const std::string& slice) {
  const std::optional<uint32_t> id = find_tenant_id(slice);
  for (const auto& group : get_groups()) {
    if (id.has_value() && group->tenants_by_id.contains(*id)) {
      group->engine->stop_traffic();
      return finish_group(group, /*deleted=*/true);
    }
  }
  return absl::OkStatus();
}

std::optional<uint32_t> Workload::find_tenant_id(const std::string& slice) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = ids_by_slice_.find(slice);
  return entry == ids_by_slice_.end() ? std::nullopt : std::optional(entry->second);
}

bool Workload::is_attachment_movable(uint32_t tenant_id, const std::string& name) const {
  return std::ranges::any_of(get_groups(), [&](const std::shared_ptr<Group>& group) {
    const auto tenant = group->tenants_by_id.find(tenant_id);
    return tenant != group->tenants_by_id.end() &&
           std::ranges::any_of(tenant->second->slice().attachments(), [&](const auto& attachment) {
             return attachment.name() == name && is_movable(attachment);
           });
  });
}

traffic::Progress Workload::get_progress() const {
  const std::scoped_lock lock(mutex_);
  traffic::Progress total = finished_progress_;
  for (const auto& group : groups_) {
    add_progress(total, group->engine->get_progress());
  }
  return total;
}

Time Workload::get_delivered_send_time() const {
  Time time = kNever;
  for (const auto& group : get_groups()) {
    time = std::min(time, group->engine->get_delivered_send_time());
  }
  return time;
}

proto::TrafficResults Workload::collect_medians() const {
  proto::TrafficResults results;
  for (const auto& group : get_groups()) {
    results.MergeFrom(group->engine->collect_medians());
  }
  return results;
}

proto::TrafficResults Workload::collect_partial_results() const {
  proto::TrafficResults results;
  for (const auto& group : get_groups()) {
    results.MergeFrom(group->engine->collect_results());
  }
  return results;
}

std::vector<InitialPlacement> Workload::get_initial_placements() const {
  const std::scoped_lock lock(mutex_);
  return initial_placements_;
}

absl::StatusOr<proto::SliceView> Workload::read_slice(const std::string& name) {
  return lab_.fetch_value([&](ApiClient& api) { return api.get_slice(name); });
}

Duration Workload::take_max_delay() {
  Duration max_delay{};
  for (const auto& group : get_groups()) {
    max_delay = std::max(max_delay, group->engine->take_max_delay());
  }
  return max_delay;
}

absl::StatusOr<std::shared_ptr<Workload::Group>> Workload::open_group(
    const std::vector<const proto::Tenant*>& tenants) {
  auto group = std::make_shared<Group>();
  std::vector<proto::TenantTraffic> traffic;
  std::vector<proto::SliceView> views(tenants.size());
  ZINNIA_RETURN_IF_ERROR(run_concurrently(tenants.size(), kMaxRequestCount, [&](size_t index) {
    ZINNIA_ASSIGN_OR_RETURN(views[index], read_slice(tenants[index]->slice().name()));
    return absl::OkStatus();
  }));
  for (size_t index = 0; index < tenants.size(); ++index) {
    const proto::Tenant* tenant = tenants[index];
    const std::scoped_lock lock(mutex_);
    const uint32_t id = ids_by_slice_[tenant->slice().name()] = ++last_tenant_id_;
    group->tenants_by_id[id] = tenant;
    initial_placements_.push_back(
        {id, std::move(views[index]), {tenant->paths().begin(), tenant->paths().end()}});
    traffic.push_back(make_tenant_traffic(id, *tenant, lab_.assign_sockets(tenant->slice()),
                                          lab_.get_cluster().get_nodes()));
  }
  const Scenario& scenario = lab_.get_scenario();
  ZINNIA_ASSIGN_OR_RETURN(
      group->engine,
      traffic::Engine::create(std::move(traffic),
                              {.seed = seed_, .origin = origin_, .cpus = scenario.traffic_cpus}));
  {
    const std::scoped_lock lock(mutex_);
    groups_.push_back(group);
  }
  absl::Status status = group->engine->wait_until_connected(scenario.timeout);
  if (status.ok()) {
    status = group->engine->warm_up(scenario.delivery_timeout);
  }
  ZINNIA_RETURN_IF_ERROR(lab_.get_failure());
  ZINNIA_RETURN_IF_ERROR(status);
  return group;
}

absl::StatusOr<Workload::Backlogs> Workload::read_backlogs(const Group& group) {
  Backlogs backlogs;
  for (const auto& [id, progress] : group.engine->get_tenant_progress()) {
    if (progress.count_missing_packets() == 0) {
      continue;
    }
    const std::string& name = group.tenants_by_id.at(id)->slice().name();
    ZINNIA_ASSIGN_OR_RETURN(
        const proto::SliceStatistics statistics,
        lab_.fetch_value([&](ApiClient& api) { return api.get_slice_statistics(name); }));
    const uint64_t drop_count = count_drops(statistics);
    backlogs.are_drops_exact &=
        progress.count_missing_packets() + progress.denied_sent == drop_count;
    if (const uint64_t count = progress.count_outstanding_packets(drop_count)) {
      backlogs.counts[id] = count;
    }
  }
  return backlogs;
}

absl::StatusOr<Workload::Backlogs> Workload::wait_for_backlogs(const Group& group) {
  Backlogs previous;
  for (Time deadline = kNever;;) {
    group.engine->wait_until_drained(kBacklogPollInterval);
    ZINNIA_ASSIGN_OR_RETURN(Backlogs backlogs, read_backlogs(group));
    if (deadline == kNever || backlogs.counts != previous.counts) {
      deadline = get_time() +
                 (backlogs.counts.empty() ? lab_.get_scenario().delivery_timeout : kStallTimeout);
    }
    // Idle flows age during this wait, so it ends as soon as every packet is accounted for.
    if (backlogs.are_drops_exact || get_time() > deadline) {
      return backlogs;
    }
    previous = std::move(backlogs);
    ZINNIA_RETURN_IF_ERROR(lab_.sleep_for(kBacklogPollInterval));
  }
}

absl::Status Workload::finish_group(const std::shared_ptr<Group>& group, bool deleted) {
  ZINNIA_ASSIGN_OR_RETURN(Backlogs backlogs, wait_for_backlogs(*group));
  group->engine->probe_flows(lab_.get_scenario().delivery_timeout);
  ZINNIA_ASSIGN_OR_RETURN(const Backlogs probe_backlogs, read_backlogs(*group));
  if (backlogs.counts.empty() && !probe_backlogs.counts.empty()) {
    ZINNIA_RETURN_IF_ERROR(wait_for_backlogs(*group).status());
  }
  ZINNIA_RETURN_IF_ERROR(lab_.get_failure());
  const proto::TrafficResults traffic = group->engine->collect_results();
  std::vector<TenantResult> tenants;
  for (const auto& [id, tenant] : group->tenants_by_id) {
    tenants.emplace_back().id = id;
  }
  ZINNIA_RETURN_IF_ERROR(run_concurrently(tenants.size(), kMaxRequestCount, [&](size_t index) {
    ZINNIA_ASSIGN_OR_RETURN(tenants[index], read_tenant_result(*group, tenants[index].id, traffic));
    return absl::OkStatus();
  }));
  for (TenantResult& result : tenants) {
    const proto::Tenant& tenant = *group->tenants_by_id.at(result.id);
    ZINNIA_ASSIGN_OR_RETURN(
        result.meters,
        check_meters(lab_, tenant.slice(), *group->engine, result.id,
                     tenant.traffic().persistent_flows() + tenant.traffic().idle_flows()));
    result.deleted = deleted;
    result.stalled_count = backlogs.counts[result.id];
  }

  const std::scoped_lock lock(mutex_);
  results_.traffic.MergeFrom(traffic);
  for (TenantResult& tenant : tenants) {
    ids_by_slice_.erase(tenant.slice);
    results_.tenants.push_back(std::move(tenant));
  }
  add_progress(finished_progress_, group->engine->get_progress());
  std::erase(groups_, group);
  return absl::OkStatus();
}

absl::StatusOr<TenantResult> Workload::read_tenant_result(const Group& group, uint32_t id,
                                                          const proto::TrafficResults& traffic) {
  const proto::Tenant& tenant = *group.tenants_by_id.at(id);
  proto::SliceSpec slice = tenant.slice();
  apply_defaults(slice);
  TenantResult result{.id = id,
                      .slice = slice.name(),
                      .limit_packets_per_s = slice.limits().packets_per_s(),
                      .limit_bits_per_s = slice.limits().bits_per_s()};
  ZINNIA_ASSIGN_OR_RETURN(result.statistics, lab_.fetch_value([&](ApiClient& api) {
    return api.get_slice_statistics(slice.name());
  }));
  ZINNIA_ASSIGN_OR_RETURN(const proto::SliceView view, read_slice(slice.name()));
  result.recreated_count =
      count_recreated_entries(view.spec(), result.statistics, count_openings(tenant, id, traffic));
  return result;
}

std::vector<std::shared_ptr<Workload::Group>> Workload::get_groups() const {
  const std::scoped_lock lock(mutex_);
  return groups_;
}

}  // namespace zinnia::lab
