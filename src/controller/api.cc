#include "controller/api.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/clock.h"
#include "config/json_message.h"
#include "controller/api_support.h"
#include "controller/backup_file.h"
#include "controller/certificate_status.h"
#include "controller/dashboard.h"
#include "controller/loop_call.h"
#include "controller/openapi.h"
#include "controller/random_bytes.h"
#include "controller/switch_queries.h"
#include "store/backup.h"

namespace zinnia {
namespace {

constexpr uint64_t kDefaultFlowLimit = 1000;
constexpr uint64_t kMaxFlowLimit = 100'000;
// Both outlast a leader election of the store.
constexpr Duration kReadTimeout = 3s;
constexpr Duration kStatusTimeout = 1500ms;
constexpr Duration kMinReadTimeout = 100ms;
constexpr size_t kMaxIdempotencyKeyLength = 128;
// JSON takes up to 10 bytes for each of a slice's kMaxSliceBytes.
constexpr size_t kMaxSliceBodySize = size_t{32} << 20;

// Takes the key from the body or the header, or else generates one.
absl::Status set_idempotency_key(const std::string& header, proto::OperationRequest& operation) {
  std::string& key = *operation.mutable_idempotency_key();
  if (key.empty()) {
    key = header.empty() ? absl::BytesToHexString(generate_random_bytes(16)) : header;
  } else if (!header.empty() && header != key) {
    return absl::InvalidArgumentError("idempotency_key differs from the Idempotency-Key header");
  }
  if (key.size() > kMaxIdempotencyKeyLength || !std::ranges::all_of(key, absl::ascii_isprint)) {
    return absl::InvalidArgumentError(fmt::format(
        "idempotency_key must be at most {} printable ASCII characters", kMaxIdempotencyKeyLength));
  }
  return absl::OkStatus();
}

ViewBuilder<proto::SliceList> scan_visible_slices(const Reconciler& reconciler,
                                                  const HttpRequest& request) {
  if (request.principal.role != Role::kTenant) {
    return reconciler.scan_slices();
  }
  proto::SliceList list;
  if (absl::StatusOr<proto::SliceView> slice = reconciler.get_slice(request.principal.name);
      slice.ok()) {
    slice->clear_spec();
    *list.add_slices() = *std::move(slice);
  }
  return [list] { return list; };
}

absl::StatusOr<bool> parse_flag(const HttpRequest& request, const std::string& name) {
  const std::string text = get_parameter(request, name);
  bool is_set = false;
  if (!text.empty() && !absl::SimpleAtob(text, &is_set)) {
    return absl::InvalidArgumentError(
        fmt::format("{} must be true or false, not '{}'", name, text));
  }
  return is_set;
}

absl::StatusOr<MoveFilter> parse_move_filter(const HttpRequest& request) {
  absl::StatusOr<std::string> slice = parse_slice_filter(request);
  if (!slice.ok()) {
    return slice.status();
  }
  MoveFilter filter{.slice = *std::move(slice),
                    .omits_former_slices = request.principal.role == Role::kTenant};
  for (const auto& [name, time_s] :
       {std::pair("since_s", &filter.since_s), std::pair("until_s", &filter.until_s)}) {
    if (const std::string text = get_parameter(request, name);
        !text.empty() && !(absl::SimpleAtod(text, time_s) && *time_s >= 0)) {
      return absl::InvalidArgumentError(
          fmt::format("{} must be a Unix time in seconds, not '{}'", name, text));
    }
  }
  if (filter.since_s > filter.until_s) {
    return absl::InvalidArgumentError("since_s must not be later than until_s");
  }
  return filter;
}

// A tenant cannot tell another slice's move from an unknown one.
absl::StatusOr<proto::MoveView> get_visible_move(const Reconciler& reconciler,
                                                 const HttpRequest& request) {
  const absl::StatusOr<uint64_t> id = parse_integer("the move ID", request.path_parameter);
  const MoveFilter filter =
      request.principal.role == Role::kTenant
          ? MoveFilter{.slice = request.principal.name, .omits_former_slices = true}
          : MoveFilter{};
  return id.ok() ? reconciler.get_move(*id, filter) : id.status();
}

}  // namespace

Api::Api(EventLoop& loop, Controller& controller, ApiOptions options)
    : loop_(loop),
      controller_(controller),
      options_(std::move(options)),
      incarnation_(absl::BytesToHexString(generate_random_bytes(16))),
      start_time_(read_clock()) {
  if (options_.tls) {
    certificate_problems_.emplace(loop, controller.get_store(), options_.replica_name, [this] {
      return list_certificate_problems(*options_.tls, options_.replica_name);
    });
  }
}

template <typename Result, typename GetView>
HttpRoute Api::create_view_route(const std::string& path, const std::string& summary,
                                 GetView get_view) {
  const auto handler = [this, get_view](const HttpRequest& request) -> Reply {
    if (absl::Status status = synchronize_cache(request); !status.ok()) {
      return status;
    }
    const auto call_getter = [&] { return get_view(controller_.get_reconciler(), request); };
    if constexpr (std::is_same_v<decltype(call_getter()), ViewBuilder<Result>>) {
      return create_reply(build_view_on_loop(loop_, call_getter));
    } else {
      return create_reply(run_on_loop(loop_, call_getter));
    }
  };
  return {"GET",
          path,
          {"stale"},
          handler,
          {summary, nullptr, Result::descriptor()},
          Scheduling::kSerialPerClient};
}

template <typename Result, typename ScanHistory>
HttpRoute Api::create_history_route(const std::string& path, const std::string& summary,
                                    const std::vector<std::string>& parameters,
                                    ScanHistory scan_history) {
  HttpRoute route = create_view_route<Result>(path, summary, scan_history);
  route.handler = [get_history = route.handler](const HttpRequest& request) -> Reply {
    absl::Status status = parse_limit(request).status();
    status.Update(parse_move_filter(request).status());
    return status.ok() ? get_history(request) : status;
  };
  std::ranges::copy(parameters, std::back_inserter(route.query_parameters));
  return route;
}

template <typename Body>
Api::Reply Api::submit_slice_request(int success_status, const HttpRequest& request) {
  Body body;
  absl::Status status = parse_body(request, body);
  if (status.ok()) {
    body.set_slice(request.path_parameter);
    status = submit_request(std::move(body), request).status;
  }
  return status.ok() ? Reply(HttpReply{.status = success_status, .body = "{}"}) : status;
}

Api::Reply Api::recover_site(const HttpRequest& request) {
  proto::RecoverRequest body;
  if (absl::Status status = parse_body(request, body); !status.ok()) {
    return status;
  }
  body.set_site(request.path_parameter);
  const ApiResponse response = submit_request(std::move(body), request);
  return response.status.ok() ? create_reply(std::get<proto::RecoverSiteReply>(response.body))
                              : response.status;
}

std::vector<HttpRoute> Api::create_routes() {
  std::vector<HttpRoute> routes = {
      {"GET",
       "/v1/status",
       {},
       [this](const auto&) { return create_reply(build_status()); },
       {"Get the cluster's status", nullptr, proto::ClusterStatus::descriptor()},
       Scheduling::kReserved},
      create_view_route<proto::SwitchList>(
          "/v1/switches", "List the switches",
          [](auto& views, auto&) { return views.scan_switches(); }),
      create_view_route<proto::GatewayGroupList>(
          "/v1/gateway-groups", "List the gateway groups",
          [](auto& views, auto&) { return views.scan_gateway_groups(); }),
      create_view_route<proto::SiteList>("/v1/sites", "List the sites with their headroom",
                                         [](auto& views, auto&) { return views.scan_sites(); }),
      create_view_route<proto::CapacityList>(
          "/v1/capacity", "List what contracts reserve of links and switches",
          [](auto& views, auto&) { return views.scan_capacity(); }),
      create_view_route<proto::SwitchView>(
          "/v1/switches/*", "Get a switch",
          [](auto& views, auto& request) { return views.get_switch(request.path_parameter); }),
      {"POST",
       "/v1/backup",
       {},
       [this](const auto&) { return write_backup(); },
       {"Write a backup of the store", nullptr, proto::BackupReply::descriptor()}},
  };
  std::ranges::move(create_slice_routes(), std::back_inserter(routes));
  std::ranges::move(create_reservation_routes(), std::back_inserter(routes));
  std::ranges::move(create_key_routes(), std::back_inserter(routes));
  std::ranges::move(create_operation_routes(), std::back_inserter(routes));
  std::ranges::move(create_monitoring_routes(), std::back_inserter(routes));
  std::ranges::move(create_upgrade_routes(), std::back_inserter(routes));
  std::ranges::for_each(routes, std::bind_front(&Api::guard_tenant_reads, this));
  routes.push_back(create_openapi_route(routes));
  routes.push_back(create_metrics_route());
  std::ranges::move(create_dashboard_routes(), std::back_inserter(routes));
  return routes;
}

void Api::guard_tenant_reads(HttpRoute& route) {
  // The reconciler checks an update in its transaction.
  if (route.method == "PUT") {
    return;
  }
  route.handler = [this, handler = std::move(route.handler)](const HttpRequest& request) -> Reply {
    if (request.principal.role != Role::kTenant) {
      return handler(request);
    }
    const auto check_slice = [&] {
      return run_on_loop(loop_, [&] {
        return controller_.get_reconciler().check_tenant_access(request.principal.name);
      });
    };
    // While the handler runs, a restored store may be loaded, or an operator may replace its slice.
    if (absl::Status status = check_slice(); !status.ok()) {
      return status;
    }
    Reply reply = handler(request);
    const absl::Status status = check_slice();
    return status.ok() ? std::move(reply) : Reply(status);
  };
}

std::vector<HttpRoute> Api::create_slice_routes() {
  return {
      create_view_route<proto::SliceList>("/v1/slices", "List the slices", scan_visible_slices),
      create_view_route<proto::SliceView>(
          "/v1/slices/*", "Get a slice",
          [](auto& views, auto& request) { return views.get_slice(request.path_parameter); }),
      {"PUT",
       "/v1/slices/*",
       {"allow_packet_loss"},
       [this](auto& request) { return apply_slice(request, false); },
       {"Create or update a slice", proto::SliceSpec::descriptor(),
        proto::ApplyReply::descriptor()},
       Scheduling::kSerialPerClient,
       /*is_static_asset=*/false,
       kMaxSliceBodySize},
      {"POST",
       "/v1/slices/*/check",
       {"allow_packet_loss"},
       [this](auto& request) { return apply_slice(request, true); },
       {"Check a slice without applying it", proto::SliceSpec::descriptor(),
        proto::ApplyReply::descriptor()},
       Scheduling::kSerialPerClient,
       /*is_static_asset=*/false,
       kMaxSliceBodySize},
      {"DELETE", "/v1/slices/*", {}, std::bind_front(&Api::delete_slice, this), {"Delete a slice"}},
      {"POST",
       "/v1/slices/*/recover",
       {},
       std::bind_front(&Api::submit_slice_request<proto::RecoverRequest>, this, 202),
       {"Recover vswitches without their missing replicas", proto::RecoverRequest::descriptor()}},
      {"POST",
       "/v1/sites/*/recover",
       {},
       std::bind_front(&Api::recover_site, this),
       {"Recover the vswitches of a lost site", proto::RecoverRequest::descriptor(),
        proto::RecoverSiteReply::descriptor()}},
      {"POST",
       "/v1/slices/*/acknowledge",
       {},
       std::bind_front(&Api::submit_slice_request<proto::AcknowledgeRequest>, this, 200),
       {"Acknowledge a loss of state", proto::AcknowledgeRequest::descriptor()}},
      {"GET",
       "/v1/slices/*/statistics",
       {"stale"},
       std::bind_front(&Api::get_statistics, this),
       {"Read a slice's counters", nullptr, proto::SliceStatistics::descriptor()},
       Scheduling::kSwitchQuery},
      {"GET",
       "/v1/slices/*/flows",
       {"vswitch", "limit", "cursor", "stale"},
       std::bind_front(&Api::get_flows, this),
       {"List a slice's flows", nullptr, proto::FlowList::descriptor()},
       Scheduling::kSwitchQuery},
      {"GET",
       "/v1/slices/*/mappings",
       {"vswitch", "function", "limit", "cursor", "stale"},
       std::bind_front(&Api::get_mappings, this),
       {"Read a NAT's mapping log", nullptr, proto::MappingLogPage::descriptor()},
       Scheduling::kSwitchQuery},
  };
}

std::vector<HttpRoute> Api::create_reservation_routes() {
  const auto release_addresses = [this](const HttpRequest& request) -> Reply {
    proto::ReleaseRequest body;
    if (absl::Status status = request.body.empty() ? absl::OkStatus() : parse_body(request, body);
        !status.ok()) {
      return status;
    }
    body.set_slice(request.path_parameter);
    const ApiResponse response = submit_request(std::move(body), request);
    return response.status.ok() ? create_reply(std::get<proto::ReleaseReply>(response.body))
                                : response.status;
  };
  return {create_view_route<proto::ReservationList>(
              "/v1/reservations", "List the reserved addresses",
              [](auto& views, auto&) { return views.scan_reservations(); }),
          {"POST",
           "/v1/slices/*/release",
           {},
           release_addresses,
           {"Let other slices use a slice's former addresses", proto::ReleaseRequest::descriptor(),
            proto::ReleaseReply::descriptor()}}};
}

std::vector<HttpRoute> Api::create_key_routes() {
  const HttpRoute status_route = create_view_route<proto::KeyStatus>(
      "/v1/slices/*/keys", "Get the state of a slice's key rotation",
      [](auto& views, auto& request) { return views.get_key_status(request.path_parameter); });
  const auto rotate_key = [this, get_status = status_route.handler](const HttpRequest& request) {
    const absl::Status status =
        submit_request(RotateKeyRequest{request.path_parameter}, request).status;
    return status.ok() ? get_status(request) : status;
  };
  return {status_route,
          {"POST",
           "/v1/slices/*/keys/rotate",
           {},
           rotate_key,
           {"Start to replace a slice's tunnel key", nullptr, proto::KeyStatus::descriptor()}}};
}

std::vector<HttpRoute> Api::create_operation_routes() {
  const auto* operation = proto::OperationView::descriptor();
  return {
      create_history_route<proto::OperationList>(
          "/v1/operations", "List the operations", {"limit"},
          [](auto& views, auto& request) { return views.scan_operations(*parse_limit(request)); }),
      {"POST",
       "/v1/operations",
       {},
       std::bind_front(&Api::start_operation, this),
       {"Start an operation", proto::OperationRequest::descriptor(), operation}},
      {"GET",
       "/v1/operations/*",
       {"wait_s", "stale"},
       std::bind_front(&Api::get_operation, this),
       {"Get an operation, or wait for its end", nullptr, operation}},
      {"POST",
       "/v1/operations/*/cancel",
       {},
       std::bind_front(&Api::cancel_operation, this),
       {"Cancel an operation", nullptr, operation}},
      create_history_route<proto::MoveList>(
          "/v1/moves", "List the moves", {"limit", "slice", "since_s", "until_s"},
          [](auto& views, auto& request) {
            return views.scan_moves(*parse_limit(request), *parse_move_filter(request));
          }),
      create_view_route<proto::MoveView>("/v1/moves/*", "Get a move", get_visible_move),
      create_view_route<proto::PlannerSettings>(
          "/v1/settings", "Get the planner's settings",
          [](auto& views, auto&) { return views.get_settings(); }),
  };
}

std::vector<std::string> Api::collect_certificate_problems() {
  std::vector<std::string> problems =
      list_certificate_problems(*options_.tls, options_.replica_name);
  run_on_loop(loop_, [&] {
    for (const auto& [name, program] : controller_.get_replica_programs()) {
      for (const std::string& problem : certificate_problems_->list_problems(name)) {
        if (name != options_.replica_name && std::ranges::count(problems, problem) == 0) {
          problems.push_back(problem);
        }
      }
    }
  });
  return problems;
}

proto::ClusterStatus Api::build_status() {
  kv::Store& store = controller_.get_store();
  auto member_future = start_on_loop<absl::StatusOr<kv::MemberStatus>>(
      loop_, [&](const auto& callback) { store.get_member_status(callback); });
  const bool has_quorum = synchronize_cache(kStatusTimeout).ok();
  const absl::StatusOr<kv::MemberStatus> member = member_future.get();
  proto::ClusterStatus status = build_view_on_loop(
      loop_, [this] { return controller_.get_reconciler().scan_cluster_status(); });
  auto programs = run_on_loop(loop_, [this] { return controller_.get_replica_programs(); });

  const int other_problem_count = status.problems_size();
  status.set_controller(options_.replica_name);
  status.set_quorum(has_quorum);
  if (!has_quorum) {
    status.add_problems(add_store_description(
        fmt::format("controller {} has no store quorum: it refuses changes, and its counts may be "
                    "out of date",
                    options_.replica_name)));
  }
  std::set<std::string> names(options_.cluster_names.begin(), options_.cluster_names.end());
  for (const auto& [name, program] : programs) {
    names.insert(name);
  }
  for (const std::string& name : names) {
    proto::ClusterStatus::Controller& replica = *status.add_controllers();
    replica.set_name(name);
    replica.set_reachable(name == options_.replica_name || (has_quorum && programs.contains(name)));
    replica.set_version(replica.reachable() ? programs[name].version : "");
    replica.set_store_leader(has_quorum && member.ok() && member->leader_name == name);
    if (has_quorum && !replica.reachable()) {
      status.add_problems(fmt::format("controller {} is unreachable", name));
    }
  }
  for (const std::string& alarm : member.value_or(kv::MemberStatus()).alarms) {
    status.add_store_alarms(alarm);
    status.add_problems(fmt::format("the store refuses writes: etcd raised the alarm {}", alarm));
  }
  const auto add_problems = [target = status.mutable_problems()](const auto& problems) {
    target->Add(problems.begin(), problems.end());
  };
  add_problems(options_.list_store_problems());
  if (options_.tls) {
    add_problems(collect_certificate_problems());
  }
  // The controllers' own problems come first, because they put the others in doubt.
  std::ranges::rotate(*status.mutable_problems(),
                      status.mutable_problems()->begin() + other_problem_count);
  status.set_has_external_store(options_.cluster_names.empty());
  status.set_incarnation(incarnation_);
  status.set_uptime_s((read_clock() - start_time_) / 1.0s);
  return status;
}

Api::Reply Api::get_statistics(const HttpRequest& request) {
  if (absl::Status status = synchronize_cache(request); !status.ok()) {
    return status;
  }
  return create_reply(query_statistics(loop_, controller_, request.path_parameter));
}

absl::StatusOr<FlowPageRequest> Api::prepare_page_request(const HttpRequest& request) {
  const auto cursor = parse_integer("cursor", get_parameter(request, "cursor"));
  const auto limit = parse_limit(request, kMaxFlowLimit);
  if (!cursor.ok() || !limit.ok()) {
    return cursor.ok() ? limit.status() : cursor.status();
  }
  if (absl::Status status = synchronize_cache(request); !status.ok()) {
    return status;
  }
  return FlowPageRequest{.slice_name = request.path_parameter,
                         .vswitch_name = get_parameter(request, "vswitch"),
                         .cursor = *cursor,
                         .limit = static_cast<uint32_t>(*limit == 0 ? kDefaultFlowLimit : *limit),
                         .is_stale_allowed = parse_flag(request, "stale").value_or(false)};
}

Api::Reply Api::get_flows(const HttpRequest& request) {
  const absl::StatusOr<FlowPageRequest> page = prepare_page_request(request);
  return page.ok() ? create_reply(query_flows(loop_, controller_, *page)) : page.status();
}

Api::Reply Api::get_mappings(const HttpRequest& request) {
  const absl::StatusOr<FlowPageRequest> page = prepare_page_request(request);
  return page.ok() ? create_reply(query_mapping_log(loop_, controller_, *page,
                                                    get_parameter(request, "function")))
                   : page.status();
}

Api::Reply Api::get_operation(const HttpRequest& request) {
  const absl::StatusOr<uint64_t> id = parse_integer("the operation ID", request.path_parameter);
  if (!id.ok()) {
    return id.status();
  }
  const absl::StatusOr<Duration> timeout = parse_wait_timeout(request);
  if (!timeout.ok()) {
    return timeout.status();
  }
  if (absl::Status status = synchronize_cache(request); !status.ok()) {
    return status;
  }
  const auto has_ended = [this, id = *id] {
    return !controller_.get_reconciler().is_operation_running(id);
  };
  const auto wait_for_end = [&](const auto& callback) {
    controller_.wait_until(has_ended, *timeout, [this, id = *id, callback] {
      callback(controller_.get_reconciler().get_operation(id));
    });
  };
  return create_reply(
      start_on_loop<absl::StatusOr<proto::OperationView>>(loop_, wait_for_end).get());
}

Api::Reply Api::apply_slice(const HttpRequest& request, bool is_dry_run) {
  const absl::StatusOr<bool> allows_packet_loss = parse_flag(request, "allow_packet_loss");
  if (!allows_packet_loss.ok()) {
    return allows_packet_loss.status();
  }
  ApplySliceRequest apply{.dry_run = is_dry_run,
                          .is_by_tenant = request.principal.role == Role::kTenant,
                          .allows_packet_loss = *allows_packet_loss};
  if (absl::Status status = parse_body(request, apply.spec); !status.ok()) {
    return status;
  }
  if (apply.spec.name().empty()) {
    apply.spec.set_name(request.path_parameter);
  } else if (const std::string name = absl::CHexEscape(apply.spec.name());
             name != request.path_parameter) {
    return absl::InvalidArgumentError(fmt::format(
        "name: '{}' differs from '{}' in the request's path", name, request.path_parameter));
  }
  const ApiResponse response = submit_request(std::move(apply), request);
  if (!response.status.ok()) {
    return response.status;
  }
  const auto& reply = std::get<proto::ApplyReply>(response.body);
  const bool is_created = !is_dry_run && reply.outcome() == proto::ApplyReply::OUTCOME_CREATED;
  return create_reply(reply, is_created ? 201 : 200);
}

Api::Reply Api::delete_slice(const HttpRequest& request) {
  const absl::Status status =
      submit_request(DeleteSliceRequest{request.path_parameter}, request).status;
  return status.ok() ? Reply(HttpReply{.body = "{}"}) : status;
}

Api::Reply Api::start_operation(const HttpRequest& request) {
  proto::OperationRequest operation;
  absl::Status status = parse_body(request, operation);
  status.Update(set_idempotency_key(request.idempotency_key, operation));
  if (!status.ok()) {
    return status;
  }
  const ApiResponse response = submit_request(std::move(operation), request);
  if (!response.status.ok()) {
    return response.status;
  }
  const auto& view = std::get<proto::OperationView>(response.body);
  return create_reply(view, view.state() == proto::OperationView::STATE_RUNNING ? 202 : 200);
}

Api::Reply Api::cancel_operation(const HttpRequest& request) {
  const absl::StatusOr<uint64_t> id = parse_integer("the operation ID", request.path_parameter);
  if (!id.ok()) {
    return id.status();
  }
  const ApiResponse response = submit_request(CancelRequest{*id}, request);
  return response.status.ok() ? create_reply(std::get<proto::OperationView>(response.body))
                              : response.status;
}

Api::Reply Api::write_backup() {
  const absl::StatusOr<kv::Snapshot> snapshot =
      start_on_loop<absl::StatusOr<kv::Snapshot>>(loop_, [this](const auto& callback) {
        controller_.get_store().read_prefix("", callback);
      }).get();
  if (!snapshot.ok()) {
    return absl::UnavailableError(add_store_description(
        absl::StrCat("cannot read the store from a quorum: ", snapshot.status().message())));
  }
  const std::string contents = kv::encode_backup(*snapshot);
  const auto path = write_backup_files(options_.data_directory, *snapshot, contents);
  if (!path.ok()) {
    return path.status();
  }
  proto::BackupReply reply;
  reply.set_controller(options_.replica_name);
  reply.set_path(path->string());
  reply.set_size_bytes(contents.size());
  return create_reply(reply);
}

ApiResponse Api::submit_request(ApiRequest body, const HttpRequest& request) {
  const RequestOrigin origin{request.request_key, request.is_retry && !request.request_key.empty(),
                             request.is_abandoned};
  ApiResponse response = start_on_loop<ApiResponse>(loop_, [&](const auto& callback) {
                           controller_.submit_request(std::move(body), origin, callback);
                         }).get();
  if (absl::IsUnavailable(response.status)) {
    response.status = absl::UnavailableError(add_store_description(response.status.message()));
  }
  return response;
}

absl::Status Api::synchronize_cache(Duration timeout) {
  const auto synchronize = [&](const auto& callback) {
    controller_.get_read_barrier().synchronize_cache(timeout, callback);
  };
  const Time start_time = read_clock();
  const absl::Status status = start_on_loop<absl::Status>(loop_, synchronize).get();
  (status.ok() ? successful_barrier_start_time_ : failed_barrier_start_time_) = start_time;
  has_read_failed_ = !status.ok();
  return status.ok() ? status : absl::UnavailableError(add_store_description(status.message()));
}

absl::Status Api::synchronize_cache(const HttpRequest& request) {
  const absl::StatusOr<bool> is_stale_allowed = parse_flag(request, "stale");
  if (!is_stale_allowed.ok()) {
    return is_stale_allowed.status();
  }
  if (*is_stale_allowed &&
      !run_on_loop(loop_, [this] { return controller_.get_reconciler().is_store_loaded(); })) {
    return absl::UnavailableError(
        add_store_description("this controller has not loaded the store yet"));
  }
  // A barrier covers every request that arrived before its start.
  if (*is_stale_allowed || request.arrival_time < successful_barrier_start_time_.load()) {
    return absl::OkStatus();
  }
  if (!has_read_failed_) {
    return synchronize_cache(kReadTimeout);
  }
  // The time in the queue counts once a read has failed, so that no queue builds up without a
  // quorum.
  const Duration timeout =
      kReadTimeout - std::chrono::floor<std::chrono::seconds>(read_clock() - request.arrival_time);
  if (timeout <= 0s && request.arrival_time < failed_barrier_start_time_.load()) {
    return absl::UnavailableError(
        add_store_description("no quorum: this controller reached no majority of the store while "
                              "the request was queued"));
  }
  return synchronize_cache(std::max(kMinReadTimeout, timeout));
}

std::string Api::add_store_description(absl::string_view message) const {
  const std::string description = options_.describe_store();
  return description.empty() ? std::string(message)
                             : absl::StrCat(message, " (store member ", options_.replica_name, ": ",
                                            description, ")");
}

}  // namespace zinnia
