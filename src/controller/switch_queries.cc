#include "controller/switch_queries.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/clock.h"
#include "controller/loop_call.h"

namespace zinnia {
namespace {

using QueryResult = absl::StatusOr<proto::QueryReply>;
using Locations = std::vector<EndpointLocation>;

// An API cursor holds the vswitch's index in the slice above the switch's own cursor. Slots are
// the same on every replica, so a scan continues across a move.
constexpr int kSwitchCursorBits = 48;
constexpr uint64_t kSwitchCursorMask = (uint64_t{1} << kSwitchCursorBits) - 1;

// Bounds the work of one query on the switch's packet thread.
constexpr uint32_t kMaxFlowsPerQuery = 1000;
constexpr Duration kPageTimeout = 2s;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kCommitPollInterval = 1ms;

// Copies the statistics of `location` from the report of its present switch.
void fill_endpoint(const EndpointLocation& location, const proto::LoadReport& report,
                   proto::SliceStatistics::Endpoint& endpoint) {
  for (const proto::EndpointStatistics& statistics : report.endpoints()) {
    if (statistics.endpoint_id() == location.endpoint_id) {
      *endpoint.mutable_statistics() = statistics;
    }
  }
}

// Returns the range of indexes in `locations` that the request selects.
absl::StatusOr<std::pair<size_t, size_t>> select_vswitches(const Locations& locations,
                                                           const FlowPageRequest& request) {
  if (request.vswitch_name.empty()) {
    return std::pair<size_t, size_t>(
        0, std::ranges::count(locations, true, &EndpointLocation::is_vswitch));
  }
  for (size_t index = 0; index < locations.size(); ++index) {
    if (locations[index].is_vswitch && locations[index].name == request.vswitch_name) {
      return std::pair(index, index + 1);
    }
  }
  return absl::NotFoundError(
      fmt::format("slice '{}' has no vswitch '{}'", request.slice_name, request.vswitch_name));
}

// Reads one page, and returns it once the primary that it came from has committed it. The error is
// UNAVAILABLE if another attempt may succeed.
absl::StatusOr<proto::MappingLogPage> read_committed_page(EventLoop& loop, Controller& controller,
                                                          const std::string& slice_name,
                                                          proto::Query query, Time deadline) {
  const EndpointId vswitch_id = query.mapping_log().vswitch_id();
  QueryResult first = query_endpoint(loop, controller, slice_name, vswitch_id, query);
  const double unix_time_s = read_unix_time() / 1.0s;
  query.mutable_mapping_log()->set_limit(0);
  QueryResult latest = first;
  // A later term may have other records at the same positions.
  const auto is_same_term = [&] {
    return latest->epoch() == first->epoch() && latest->term() == first->term();
  };
  while (latest.ok() && latest->commit_position() < first->log_position() && is_same_term() &&
         read_clock() < deadline) {
    std::this_thread::sleep_for(kCommitPollInterval);
    latest = query_endpoint(loop, controller, slice_name, vswitch_id, query);
  }
  if (!latest.ok()) {
    return latest.status();
  }
  if (!is_same_term() || latest->commit_position() < first->log_position()) {
    return absl::UnavailableError("the primary has not committed its newest mappings");
  }
  if (!first->has_mapping_log()) {
    const std::string& name = query.mapping_log().function();
    return absl::NotFoundError(name.empty()
                                   ? "the vswitch has no NAT, or several: name the function"
                                   : fmt::format("the vswitch has no NAT named '{}'", name));
  }
  for (proto::MappingRecord& record : *first->mutable_mapping_log()->mutable_records()) {
    record.set_time_s(unix_time_s - record.age_s());
  }
  return std::move(*first->mutable_mapping_log());
}

}  // namespace

absl::StatusOr<Locations> locate_endpoints(EventLoop& loop, const Controller& controller,
                                           const std::string& slice_name) {
  return run_on_loop(loop,
                     [&] { return controller.get_reconciler().locate_endpoints(slice_name); });
}

QueryResult query_endpoint(EventLoop& loop, Controller& controller, const std::string& slice_name,
                           EndpointId endpoint_id, const proto::Query& query) {
  const auto send_query = [&](const auto& callback) {
    const auto locations = controller.get_reconciler().locate_endpoints(slice_name);
    if (!locations.ok()) {
      callback(locations.status());
      return;
    }
    const auto location =
        std::ranges::find(*locations, endpoint_id, &EndpointLocation::endpoint_id);
    if (location == locations->end()) {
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

absl::StatusOr<proto::MappingLogPage> query_mapping_log(EventLoop& loop, Controller& controller,
                                                        const FlowPageRequest& request,
                                                        const std::string& function_name) {
  const auto locations = locate_endpoints(loop, controller, request.slice_name);
  const auto range = locations.ok() ? select_vswitches(*locations, request) : locations.status();
  if (!range.ok()) {
    return range.status();
  }
  if (range->second - range->first != 1) {
    return absl::InvalidArgumentError(
        fmt::format("slice '{}' has {} vswitches: name the one with the NAT", request.slice_name,
                    range->second - range->first));
  }
  proto::Query query;
  query.mutable_mapping_log()->set_vswitch_id((*locations)[range->first].endpoint_id);
  query.mutable_mapping_log()->set_function(function_name);
  query.mutable_mapping_log()->set_first_sequence(request.cursor);
  query.mutable_mapping_log()->set_limit(request.limit);
  for (const Time deadline = read_clock() + kPageTimeout;;
       std::this_thread::sleep_for(kRetryInterval)) {
    auto page = read_committed_page(loop, controller, request.slice_name, query, deadline);
    if (!absl::IsUnavailable(page.status()) || read_clock() >= deadline) {
      return page;
    }
  }
}

absl::StatusOr<proto::SliceStatistics> query_statistics(EventLoop& loop, Controller& controller,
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
  const std::vector<SwitchProcess> holders = run_on_loop(loop, [&] {
    std::vector<SwitchProcess> processes = server.get_drop_registry().get_holders(slice_id);
    std::erase_if(processes, [&](const auto& process) { return server.is_replaced(process); });
    return processes;
  });

  proto::Query query;
  query.mutable_statistics()->set_slice_id(slice_id);
  std::vector<std::future<QueryResult>> replies;
  replies.reserve(holders.size());
  for (const SwitchProcess& holder : holders) {
    replies.push_back(start_on_loop<QueryResult>(loop, [&](const auto& callback) {
      server.send_query(server.find_connection(holder).value_or(0), query, callback);
    }));
  }
  std::map<std::string, proto::LoadReport> reports;
  std::set<std::string> unreachable_names;
  for (size_t index = 0; index < holders.size(); ++index) {
    if (QueryResult reply = replies[index].get(); reply.ok()) {
      reports[holders[index].name] = std::move(*reply->mutable_statistics());
    } else {
      unreachable_names.insert(holders[index].name);
    }
  }

  for (const EndpointLocation& location : *locations) {
    proto::SliceStatistics::Endpoint& endpoint = *result.add_endpoints();
    endpoint.set_name(location.name);
    endpoint.set_switch_name(location.switch_name);
    fill_endpoint(location, reports[location.switch_name], endpoint);
    if (!location.connection) {
      unreachable_names.insert(location.switch_name);
    }
  }
  result.mutable_unreachable_switches()->Add(unreachable_names.begin(), unreachable_names.end());
  // The replies have updated the registry.
  return run_on_loop(loop, [&] {
    server.get_drop_registry().add_totals(slice_id, *result.mutable_drops());
    return result;
  });
}

absl::StatusOr<proto::FlowList> query_flows(EventLoop& loop, Controller& controller,
                                            const FlowPageRequest& request) {
  const absl::StatusOr<Locations> locations =
      locate_endpoints(loop, controller, request.slice_name);
  if (!locations.ok()) {
    return locations.status();
  }
  const auto range = select_vswitches(*locations, request);
  if (!range.ok()) {
    return range.status();
  }
  const auto [first_index, end_index] = *range;
  size_t index = request.cursor == 0 ? first_index : request.cursor >> kSwitchCursorBits;
  uint64_t switch_cursor = request.cursor & kSwitchCursorMask;
  if (request.cursor != 0 && (index < first_index || index >= end_index)) {
    return absl::InvalidArgumentError(
        fmt::format("cursor {} does not belong to this scan", request.cursor));
  }

  proto::FlowList page;
  const Time deadline = read_clock() + kPageTimeout;
  while (index < end_index && static_cast<uint32_t>(page.flows_size()) < request.limit) {
    const EndpointLocation& location = (*locations)[index];
    proto::Query query;
    query.mutable_flows()->set_vswitch_id(location.endpoint_id);
    query.mutable_flows()->set_cursor(switch_cursor);
    query.mutable_flows()->set_limit(
        std::min(kMaxFlowsPerQuery, request.limit - page.flows_size()));
    QueryResult reply =
        query_endpoint(loop, controller, request.slice_name, location.endpoint_id, query);
    const bool has_timed_out = read_clock() >= deadline;
    if (!reply.ok()) {
      if (has_timed_out || !absl::IsUnavailable(reply.status())) {
        return reply.status();
      }
      // Between a handoff and its record in the store, the location is out of date.
      std::this_thread::sleep_for(kRetryInterval);
      continue;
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
    if (has_timed_out) {
      break;
    }
  }
  page.set_next_cursor(index < end_index ? index << kSwitchCursorBits | switch_cursor : 0);
  return page;
}

}  // namespace zinnia
