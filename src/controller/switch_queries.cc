#include "controller/switch_queries.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/suggestion.h"
#include "controller/loop_call.h"
#include "controller/shard_statistics.h"
#include "spec/shard_names.h"

namespace zinnia {
namespace {

using QueryResult = absl::StatusOr<proto::QueryReply>;
using Locations = std::vector<EndpointLocation>;

// An API cursor holds the shard's index among the scanned ones above the switch's own cursor. Slots
// are the same on every replica, so a scan continues across a move.
constexpr int kSwitchCursorBits = 48;
constexpr uint64_t kSwitchCursorMask = (uint64_t{1} << kSwitchCursorBits) - 1;
// The bits above the index hold compute_map_tag().
constexpr int kMapTagShift = kSwitchCursorBits + 6;
// No tag is zero.
constexpr uint64_t kMaxMapTag = UINT64_MAX >> kMapTagShift;

// Bounds the work of one query on the switch's packet thread.
constexpr uint32_t kMaxFlowsPerQuery = 1000;
constexpr Duration kPageTimeout = 2s;
constexpr Duration kQueryRetryInterval = 50ms;
constexpr Duration kCommitPollInterval = 1ms;

// Copies the statistics of `location` from `report`, unless that switch lacks the endpoint.
void fill_endpoint(const EndpointLocation& location, const proto::LoadReport& report,
                   proto::SliceStatistics::Endpoint& endpoint) {
  for (const proto::EndpointStatistics& statistics : report.endpoints()) {
    if (statistics.endpoint_id() == location.endpoint_id && !statistics.lacks_state()) {
      *endpoint.mutable_statistics() = statistics;
    }
  }
}

// Returns the shards that the request selects.
absl::StatusOr<Locations> select_vswitches(const Locations& locations,
                                           const FlowPageRequest& request) {
  Locations selected;
  std::ranges::copy_if(
      locations, std::back_inserter(selected), [&](const EndpointLocation& location) {
        return location.is_vswitch && selects_shard(request.vswitch_name, location.name);
      });
  if (!selected.empty()) {
    return selected;
  }
  std::vector<std::string> names;
  for (size_t index = 0; index < locations.size() && locations[index].is_vswitch; ++index) {
    names.push_back(locations[index].name);
  }
  return absl::NotFoundError(fmt::format("slice '{}' has no vswitch '{}'; {}", request.slice_name,
                                         request.vswitch_name,
                                         suggest_name(request.vswitch_name, names)));
}

QueryResult query_endpoint(EventLoop& loop, Controller& controller, const std::string& slice_name,
                           EndpointId endpoint_id, const proto::Query& query,
                           const std::string& lane_name = "") {
  const auto send_query = [&](const auto& callback) {
    const auto locations = controller.get_reconciler().locate_endpoints(slice_name);
    if (!locations.ok()) {
      callback(locations.status());
      return;
    }
    const Locations candidates = expand_lanes(*locations);
    const auto location = std::ranges::find_if(candidates, [&](const EndpointLocation& other) {
      return other.endpoint_id == endpoint_id && (lane_name.empty() || other.name == lane_name);
    });
    if (location == candidates.end()) {
      callback(absl::NotFoundError("the endpoint was deleted during the request"));
    } else if (!location->connection) {
      callback(absl::UnavailableError(fmt::format(
          "switch {}, the {} of {}/{}, is not connected to this controller", location->switch_name,
          location->is_vswitch ? "primary" : "gateway", slice_name, location->name)));
    } else {
      controller.get_switch_server().send_query(*location->connection, query, callback);
    }
  };
  return start_on_loop<QueryResult>(loop, send_query).get();
}

View get_view(const proto::QueryReply& reply) { return {reply.epoch(), reply.term()}; }

enum class HolderKind { kAny, kGateway };

// Returns the processes that have reported the slice, except replaced ones and those of deleted
// switches.
std::vector<SwitchProcess> list_holders(EventLoop& loop, Controller& controller, SliceId slice_id,
                                        HolderKind kind) {
  return run_on_loop(loop, [&] {
    SwitchServer& server = controller.get_switch_server();
    std::vector<SwitchProcess> processes = server.get_drop_registry().get_holders(slice_id);
    std::erase_if(processes, [&](const SwitchProcess& process) {
      const proto::Hello* identity = controller.get_reconciler().find_identity(process.name);
      return identity == nullptr || server.is_replaced(process) ||
             (kind == HolderKind::kGateway && !identity->gateway());
    });
    return processes;
  });
}

// `process` and `query` must outlive the result's completion.
std::future<QueryResult> start_query(EventLoop& loop, Controller& controller,
                                     const SwitchProcess& process, const proto::Query& query) {
  return start_on_loop<QueryResult>(loop, [&](const auto& callback) {
    SwitchServer& server = controller.get_switch_server();
    server.send_query(server.find_connection(process).value_or(0), query, callback);
  });
}

// `processes` are those that have answered.
void add_former_lanes(const DropRegistry& registry, const EndpointLocation& location,
                      std::set<SwitchProcess> processes, proto::SliceStatistics& statistics) {
  if (location.lanes.empty()) {
    return;
  }
  std::erase_if(processes, [&](const SwitchProcess& process) {
    return std::ranges::count(location.lanes, process.name, &EndpointLocation::switch_name) == 0;
  });
  for (proto::SliceStatistics::Endpoint& endpoint : *statistics.mutable_endpoints()) {
    if (endpoint.statistics().endpoint_id() == location.endpoint_id) {
      registry.add_former_counters(location.slice_id, location.endpoint_id, processes,
                                   *endpoint.mutable_statistics());
    }
  }
}

absl::StatusOr<proto::SliceStatistics> collect_statistics(EventLoop& loop, Controller& controller,
                                                          const std::string& slice_name) {
  const absl::StatusOr<Locations> locations = locate_endpoints(loop, controller, slice_name);
  if (!locations.ok()) {
    return locations.status();
  }
  proto::SliceStatistics result;
  if (locations->empty()) {
    return result;
  }
  const SliceId slice_id = locations->front().slice_id;
  SwitchServer& server = controller.get_switch_server();
  const std::vector<SwitchProcess> holders =
      list_holders(loop, controller, slice_id, HolderKind::kAny);

  proto::Query query;
  query.mutable_statistics()->set_slice_id(slice_id);
  std::vector<std::future<QueryResult>> replies;
  replies.reserve(holders.size());
  for (const SwitchProcess& holder : holders) {
    replies.push_back(start_query(loop, controller, holder, query));
  }
  std::map<std::string, proto::LoadReport> reports;
  std::set<std::string> unreachable_names;
  std::set<SwitchProcess> current_holders;
  DropRegistry::ReportedEndpoints reported_ids;
  for (size_t index = 0; index < holders.size(); ++index) {
    if (QueryResult reply = replies[index].get(); reply.ok()) {
      current_holders.insert(holders[index]);
      for (const proto::EndpointStatistics& endpoint : reply->statistics().endpoints()) {
        reported_ids.emplace(holders[index], endpoint.endpoint_id());
      }
      reports[holders[index].name] = std::move(*reply->mutable_statistics());
    } else {
      unreachable_names.insert(holders[index].name);
    }
  }

  for (const EndpointLocation& location : expand_lanes(*locations)) {
    proto::SliceStatistics::Endpoint& endpoint = *result.add_endpoints();
    endpoint.set_name(location.name);
    endpoint.set_switch_name(location.switch_name);
    if (location.connection) {
      fill_endpoint(location, reports[location.switch_name], endpoint);
    } else {
      unreachable_names.insert(location.switch_name);
    }
  }
  result.mutable_unreachable_switches()->Add(unreachable_names.begin(), unreachable_names.end());
  group_shard_statistics(result);
  // The replies have updated the registry.
  return run_on_loop(loop, [&] {
    for (const EndpointLocation& location : *locations) {
      add_former_lanes(server.get_drop_registry(), location, current_holders, result);
    }
    server.get_drop_registry().add_totals(slice_id, *result.mutable_drops());
    result.set_drops_incomplete(
        !server.get_drop_registry().are_totals_complete(slice_id, reported_ids));
    return result;
  });
}

bool has_outdated_location(const proto::SliceStatistics& statistics) {
  const auto is_outdated = [&](const auto& endpoint) {
    return !endpoint.has_statistics() &&
           std::ranges::count(statistics.unreachable_switches(), endpoint.switch_name()) == 0;
  };
  return std::ranges::any_of(statistics.endpoints(), [&](const auto& endpoint) {
    return endpoint.shards().empty() ? is_outdated(endpoint)
                                     : std::ranges::any_of(endpoint.shards(), is_outdated);
  });
}

// Changes when flows pass between the shards of `locations`, or an update changes its vswitches.
uint64_t compute_map_tag(const Locations& locations) {
  uint64_t sum = 0;
  std::string vswitch_ids;
  for (const EndpointLocation& location : locations) {
    sum += location.steering_version;
    if (locations.size() == 1 || !is_shard_name(location.name) || location.name.ends_with(":0")) {
      vswitch_ids += fmt::format("{} ", location.endpoint_id);
    }
  }
  return (1 + (sum + std::hash<std::string>()(vswitch_ids)) % kMaxMapTag) << kMapTagShift;
}

// Whether the shard of `reply` may have had other buckets than `map` gives it.
bool is_in_cut_over(const proto::EndpointGroup& map, const proto::QueryReply& reply) {
  return !map.members().empty() && (map.transfer().phase() >= proto::BucketTransfer::PHASE_ARMED ||
                                    reply.shard_map_version() > map.version());
}

// Returns kAborted during a cut-over.
absl::StatusOr<proto::FlowList> read_flow_page(EventLoop& loop, Controller& controller,
                                               const FlowPageRequest& request) {
  absl::StatusOr<Locations> locations = locate_endpoints(loop, controller, request.slice_name);
  locations = locations.ok() ? select_vswitches(*locations, request) : locations.status();
  if (!locations.ok()) {
    return locations.status();
  }
  // The remaining ones change only together with the tag.
  std::erase_if(*locations, [&](const EndpointLocation& location) {
    return !location.has_buckets && !is_shard_name(request.vswitch_name);
  });
  const size_t end_index = locations->size();
  const uint64_t map_tag = compute_map_tag(*locations);
  if (request.cursor >> kMapTagShift != 0 && (request.cursor ^ map_tag) >> kMapTagShift != 0) {
    return absl::FailedPreconditionError(
        "a split or merge has moved flows since the scan began, the vswitches have changed, or the "
        "cursor is another scan's; start it again without a cursor");
  }
  size_t index = request.cursor == 0 ? 0 : (request.cursor ^ map_tag) >> kSwitchCursorBits;
  uint64_t switch_cursor = request.cursor & kSwitchCursorMask;
  if (index >= end_index) {
    return absl::InvalidArgumentError(
        fmt::format("cursor {} does not belong to this scan", request.cursor));
  }

  proto::FlowList page;
  PrimaryReader reader(loop, controller, request.slice_name, request.is_stale_allowed);
  const Time deadline = read_clock() + kPageTimeout;
  while (index < end_index && static_cast<uint32_t>(page.flows_size()) < request.limit) {
    const EndpointLocation& location = (*locations)[index];
    proto::Query query;
    query.mutable_flows()->set_vswitch_id(location.endpoint_id);
    query.mutable_flows()->set_cursor(switch_cursor);
    query.mutable_flows()->set_limit(
        std::min(kMaxFlowsPerQuery, request.limit - page.flows_size()));
    QueryResult reply = reader.query_shard(location, query);
    if (!reply.ok()) {
      return reply.status();
    }
    const auto first_shard = std::ranges::find_if(*locations, [&](const EndpointLocation& other) {
      return strip_shard_index(other.name) == strip_shard_index(location.name);
    });
    if (!is_shard_name(request.vswitch_name) && is_in_cut_over(first_shard->shards, *reply)) {
      return absl::AbortedError("a split or merge is moving flows; try again, or name one shard");
    }
    for (proto::Flow& flow : *reply->mutable_flows()) {
      flow.set_vswitch(location.name);
      *page.add_flows() = std::move(flow);
    }
    switch_cursor = reply->next_cursor();
    if (switch_cursor > kSwitchCursorMask) {
      return absl::InternalError(fmt::format("the cursor {} of vswitch {} exceeds {} bits",
                                             switch_cursor, location.name, kSwitchCursorBits));
    }
    index += switch_cursor == 0 ? 1 : 0;
    if (read_clock() >= deadline) {
      break;
    }
  }
  page.set_next_cursor(index < end_index ? map_tag | index << kSwitchCursorBits | switch_cursor
                                         : 0);
  return page;
}

}  // namespace

absl::StatusOr<Locations> locate_endpoints(EventLoop& loop, const Controller& controller,
                                           const std::string& slice_name) {
  return run_on_loop(loop,
                     [&] { return controller.get_reconciler().locate_endpoints(slice_name); });
}

Locations expand_lanes(const Locations& locations) {
  Locations result;
  for (const EndpointLocation& location : locations) {
    std::ranges::copy(location.lanes.empty() ? std::span(&location, 1) : location.lanes,
                      std::back_inserter(result));
  }
  return result;
}

QueryResult PrimaryReader::query_primary(EndpointId vswitch_id, const proto::Query& query) {
  // Between a handoff and its record in the store, the location is out of date.
  for (const Time deadline = read_clock() + kPageTimeout;;
       std::this_thread::sleep_for(kQueryRetryInterval)) {
    QueryResult reply = attempt_query(vswitch_id, query, deadline);
    if (!absl::IsUnavailable(reply.status()) || read_clock() >= deadline) {
      return reply;
    }
    confirmed_views_.erase(vswitch_id);
  }
}

QueryResult PrimaryReader::query_shard(const EndpointLocation& location,
                                       const proto::Query& query) {
  QueryResult reply = query_primary(location.endpoint_id, query);
  if (reply.ok() || !is_shard_name(location.name)) {
    return reply;
  }
  return absl::Status(reply.status().code(),
                      fmt::format("shard {}/{} did not answer: {}", slice_name_, location.name,
                                  std::string(reply.status().message())));
}

QueryResult PrimaryReader::attempt_query(EndpointId vswitch_id, proto::Query query, Time deadline) {
  const auto confirmed = confirmed_views_.find(vswitch_id);
  query.set_needs_barrier(!is_stale_allowed_ && confirmed == confirmed_views_.end());
  QueryResult reply = query_endpoint(loop_, controller_, slice_name_, vswitch_id, query);
  if (!reply.ok() || (is_stale_allowed_ && !query.has_mapping_log())) {
    return reply;
  }
  if (confirmed != confirmed_views_.end()) {
    return get_view(*reply) == confirmed->second
               ? reply
               : absl::UnavailableError("the primary changed during the request");
  }
  // An empty page of the mapping log carries the positions, with or without a NAT.
  proto::Query position_query;
  position_query.mutable_mapping_log()->set_vswitch_id(vswitch_id);
  for (uint64_t commit_position = reply->commit_position();
       commit_position < reply->log_position();) {
    std::this_thread::sleep_for(kCommitPollInterval);
    const QueryResult latest =
        query_endpoint(loop_, controller_, slice_name_, vswitch_id, position_query);
    if (!latest.ok()) {
      return latest.status();
    }
    // A later term may have other records at the same positions.
    if (get_view(*latest) != get_view(*reply) || read_clock() >= deadline) {
      return absl::UnavailableError("no backup has confirmed the primary's state");
    }
    commit_position = latest->commit_position();
  }
  confirmed_views_[vswitch_id] = get_view(*reply);
  return reply;
}

QueryResult query_capture(EventLoop& loop, Controller& controller, const std::string& slice_name,
                          const EndpointLocation& attachment, const proto::Query& query) {
  QueryResult result =
      query_endpoint(loop, controller, slice_name, attachment.endpoint_id, query, attachment.name);
  // A lane never changes its gateway.
  if (result.ok() || is_shard_name(attachment.name) ||
      query.capture().request().action() == proto::CaptureRequest::ACTION_START) {
    return result;
  }
  for (const SwitchProcess& holder :
       list_holders(loop, controller, attachment.slice_id, HolderKind::kGateway)) {
    QueryResult reply = start_query(loop, controller, holder, query).get();
    if (reply.ok()) {
      return reply;
    }
    // The capture is absent only if every gateway says so.
    if (absl::IsNotFound(result.status())) {
      result = std::move(reply);
    }
  }
  return result;
}

absl::StatusOr<bool> exceeds_underlay_mtu(EventLoop& loop, Controller& controller,
                                          const std::string& slice_name,
                                          const EndpointLocation& attachment, size_t frame_size) {
  proto::Query query;
  query.mutable_statistics()->set_slice_id(attachment.slice_id);
  query.mutable_egress_frame()->set_attachment_id(attachment.endpoint_id);
  query.mutable_egress_frame()->set_size(frame_size);
  const QueryResult reply =
      query_endpoint(loop, controller, slice_name, attachment.endpoint_id, query);
  if (!reply.ok()) {
    return reply.status();
  }
  return reply->exceeds_underlay_mtu();
}

absl::StatusOr<proto::MappingLogPage> query_mapping_log(EventLoop& loop, Controller& controller,
                                                        const FlowPageRequest& request,
                                                        const std::string& function_name) {
  const auto locations = locate_endpoints(loop, controller, request.slice_name);
  const auto shards = locations.ok() ? select_vswitches(*locations, request) : locations.status();
  if (!shards.ok()) {
    return shards.status();
  }
  const EndpointLocation& location = shards->front();
  std::set<std::string_view> vswitch_names;
  for (const EndpointLocation& shard : *shards) {
    vswitch_names.insert(strip_shard_index(shard.name));
  }
  if (vswitch_names.size() != 1) {
    return absl::InvalidArgumentError(
        fmt::format("slice '{}' has {} vswitches: name the one with the NAT", request.slice_name,
                    vswitch_names.size()));
  }
  if (shards->size() != 1) {
    return absl::FailedPreconditionError(
        fmt::format("each shard of vswitch '{}' has its own log: name one, such as {}",
                    *vswitch_names.begin(), location.name));
  }
  proto::Query query;
  query.mutable_mapping_log()->set_vswitch_id(location.endpoint_id);
  query.mutable_mapping_log()->set_function(function_name);
  query.mutable_mapping_log()->set_first_sequence(request.cursor);
  query.mutable_mapping_log()->set_limit(request.limit);
  QueryResult reply = PrimaryReader(loop, controller, request.slice_name, request.is_stale_allowed)
                          .query_shard(location, query);
  if (!reply.ok()) {
    return reply.status();
  }
  if (!reply->has_mapping_log()) {
    return absl::NotFoundError(
        function_name.empty() ? "the vswitch has no NAT, or several: name the function"
                              : fmt::format("the vswitch has no NAT named '{}'", function_name));
  }
  if (is_shard_name(location.name)) {
    reply->mutable_mapping_log()->set_shard(location.name);
  }
  return std::move(*reply->mutable_mapping_log());
}

absl::StatusOr<proto::SliceStatistics> query_statistics(EventLoop& loop, Controller& controller,
                                                        const std::string& slice_name) {
  // Between a handoff and its report, the location is out of date.
  for (const Time deadline = read_clock() + kPageTimeout;;
       std::this_thread::sleep_for(kQueryRetryInterval)) {
    auto statistics = collect_statistics(loop, controller, slice_name);
    if (!statistics.ok() || !has_outdated_location(*statistics) || read_clock() >= deadline) {
      return statistics;
    }
  }
}

absl::StatusOr<proto::FlowList> query_flows(EventLoop& loop, Controller& controller,
                                            const FlowPageRequest& request) {
  for (const Time deadline = read_clock() + kPageTimeout;;
       std::this_thread::sleep_for(kQueryRetryInterval)) {
    absl::StatusOr<proto::FlowList> page = read_flow_page(loop, controller, request);
    if (!absl::IsAborted(page.status())) {
      return page;
    }
    if (read_clock() >= deadline) {
      return absl::UnavailableError(page.status().message());
    }
  }
}

}  // namespace zinnia
