#include "api_client/api_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <httplib.h>

#include <optional>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "config/json_message.h"

namespace zinnia {
namespace {

constexpr Duration kRetryInterval = 100ms;
// Covers the reading and writing of a store at its quota.
constexpr Duration kBackupTimeout = 900s;

struct Attempt {
  absl::StatusOr<std::string> body;
  // False if the request cannot have reached a controller's handler.
  bool was_sent = true;
};

// Percent-encodes a path segment or a query value.
std::string encode_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char character : text) {
    if (absl::ascii_isalnum(character) || character == '-' || character == '_') {
      encoded.push_back(static_cast<char>(character));
    } else {
      encoded += fmt::format("%{:02X}", character);
    }
  }
  return encoded;
}

std::string get_slice_target(std::string_view name) {
  return "/v1/slices/" + encode_component(name);
}

std::string generate_idempotency_key() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

absl::StatusCode get_status_code(int http_status) {
  switch (http_status) {
    case 400:
    case 413:
      return absl::StatusCode::kInvalidArgument;
    case 401:
      return absl::StatusCode::kUnauthenticated;
    case 403:
      return absl::StatusCode::kPermissionDenied;
    case 404:
      return absl::StatusCode::kNotFound;
    case 409:
    case 412:
    case 422:
      return absl::StatusCode::kFailedPrecondition;
    case 429:
    case 502:
    case 503:
    case 504:
      return absl::StatusCode::kUnavailable;
    default:
      return absl::StatusCode::kInternal;
  }
}

std::unique_ptr<httplib::Client> create_http_client(const ApiClientOptions& options,
                                                    const std::string& endpoint) {
  auto client =
      std::make_unique<httplib::Client>((options.tls ? "https://" : "http://") + endpoint);
  if (options.tls) {
    // The context's verification then applies, in place of httplib's comparison of host names.
    client->enable_server_certificate_verification(false);
    options.tls->configure_context(client->ssl_context(), TlsPurpose::kClient);
  }
  client->set_url_encode(false);
  client->set_tcp_nodelay(true);
  client->set_connection_timeout(options.connect_timeout);
  client->set_read_timeout(options.request_timeout);
  client->set_write_timeout(options.request_timeout);
  return client;
}

Attempt send_to_endpoint(ConnectionPool& connections, const ApiClientOptions& options,
                         const std::string& endpoint, const httplib::Request& request) {
  ERR_clear_error();
  httplib::Result result = connections.send_request(
      endpoint, request, [&] { return create_http_client(options, endpoint); });
  if (result.error() == httplib::Error::SSLConnection) {
    return {absl::UnavailableError("TLS handshake failed: " + take_openssl_error()), false};
  }
  if (!result) {
    const bool was_sent = result.error() != httplib::Error::Connection &&
                          result.error() != httplib::Error::ConnectionTimeout;
    return {absl::UnavailableError(was_sent ? "no reply" : "cannot connect"), was_sent};
  }
  if (result->status / 100 == 2) {
    return {std::move(result->body)};
  }
  const absl::StatusCode code = get_status_code(result->status);
  proto::ApiError error;
  if (parse_json_message(result->body, error, UnknownFields::kIgnore).ok() &&
      !error.error().empty()) {
    return {absl::Status(code, error.error()), result->status != 429};
  }
  // A 404 without an ApiError does not say that the object is absent: it may be another server's.
  return {
      absl::Status(code == absl::StatusCode::kNotFound ? absl::StatusCode::kUnimplemented : code,
                   fmt::format("{} returned HTTP status {} for {} {}", endpoint, result->status,
                               request.method, request.path))};
}

template <typename Reply>
absl::StatusOr<Reply> parse_reply(const absl::StatusOr<std::string>& body) {
  if (!body.ok()) {
    return body.status();
  }
  Reply reply;
  if (const absl::Status status = parse_json_message(*body, reply, UnknownFields::kIgnore);
      !status.ok()) {
    return absl::InternalError("malformed API reply: " + std::string(status.message()));
  }
  return reply;
}

}  // namespace

absl::Status validate_endpoint(std::string_view endpoint) {
  const size_t separator = endpoint.rfind(':');
  const std::string_view host = endpoint.substr(0, separator);
  const std::string port_text(separator == std::string_view::npos ? ""
                                                                  : endpoint.substr(separator + 1));
  const auto is_host_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_';
  };
  uint32_t port = 0;
  if (host.empty() || !std::ranges::all_of(host, is_host_character) ||
      !std::ranges::all_of(port_text, absl::ascii_isdigit) || !absl::SimpleAtoi(port_text, &port) ||
      port == 0 || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("invalid endpoint \"{}\": expected HOST:PORT", endpoint));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> ApiClient::send_request(const std::string& method,
                                                    const std::string& target,
                                                    const std::string& body) {
  const std::vector<std::string>& endpoints = options_.endpoints;
  if (endpoints.empty()) {
    return absl::InvalidArgumentError("the list of endpoints is empty");
  }
  for (const std::string& endpoint : endpoints) {
    if (absl::Status status = validate_endpoint(endpoint); !status.ok()) {
      return status;
    }
  }
  httplib::Request request;
  request.method = method;
  request.path = target;
  request.body = body;
  request.set_header("Content-Type", "application/json");
  if (method != "GET") {
    request.set_header("Zinnia-Request-Id", generate_idempotency_key());
  }

  const auto deadline = read_clock() + options_.retry_timeout;
  std::vector<std::string> failures(endpoints.size());
  bool may_have_executed = false;
  while (true) {
    const size_t first_index = endpoint_index_;
    for (size_t offset = 0; offset < endpoints.size(); ++offset) {
      const size_t index = (first_index + offset) % endpoints.size();
      Attempt attempt = send_to_endpoint(connections_, options_, endpoints[index], request);
      const absl::Status& status = attempt.body.status();
      if (!absl::IsUnavailable(status)) {
        endpoint_index_ = index;
        return std::move(attempt.body);
      }
      if (attempt.was_sent && !std::exchange(may_have_executed, true)) {
        request.set_header("Zinnia-Retry", "true");
      }
      failures[index] = fmt::format("{}: {}", endpoints[index], std::string(status.message()));
    }
    if (read_clock() + kRetryInterval >= deadline) {
      return absl::UnavailableError(
          fmt::format("no controller served the request ({}){}", absl::StrJoin(failures, "; "),
                      may_have_executed && method != "GET" ? "; it may still take effect" : ""));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

absl::StatusOr<proto::ClusterStatus> ApiClient::get_status() {
  std::optional<proto::ClusterStatus> first_status;
  std::set<size_t> answered_indexes;
  while (true) {
    auto status = parse_reply<proto::ClusterStatus>(send_request("GET", "/v1/status"));
    if (!status.ok() || status->quorum()) {
      return status;
    }
    if (!first_status) {
      first_status = *std::move(status);
    }
    const size_t index = endpoint_index_;
    endpoint_index_ = (index + 1) % options_.endpoints.size();
    if (!answered_indexes.insert(index).second || answered_indexes.contains(endpoint_index_)) {
      return *std::move(first_status);
    }
  }
}

absl::StatusOr<proto::SwitchList> ApiClient::list_switches() {
  return parse_reply<proto::SwitchList>(send_request("GET", "/v1/switches"));
}

absl::StatusOr<proto::SwitchView> ApiClient::get_switch(std::string_view name) {
  return parse_reply<proto::SwitchView>(
      send_request("GET", "/v1/switches/" + encode_component(name)));
}

absl::StatusOr<proto::SliceList> ApiClient::list_slices() {
  return parse_reply<proto::SliceList>(send_request("GET", "/v1/slices"));
}

absl::StatusOr<proto::SliceView> ApiClient::get_slice(std::string_view name) {
  return parse_reply<proto::SliceView>(send_request("GET", get_slice_target(name)));
}

absl::StatusOr<proto::ApplyReply> ApiClient::apply_slice(const proto::SliceSpec& slice,
                                                         bool dry_run, bool allows_packet_loss) {
  const char* query = allows_packet_loss ? "?allow_packet_loss=true" : "";
  // The check has its own path and method, so that a controller without it cannot apply `slice`.
  return parse_reply<proto::ApplyReply>(send_request(
      dry_run ? "POST" : "PUT", get_slice_target(slice.name()) + (dry_run ? "/check" : "") + query,
      format_json_message(slice, JsonLayout::kRequest)));
}

absl::Status ApiClient::delete_slice(std::string_view name) {
  return send_request("DELETE", get_slice_target(name)).status();
}

absl::StatusOr<proto::CapacityList> ApiClient::list_capacity() {
  return parse_reply<proto::CapacityList>(send_request("GET", "/v1/capacity"));
}

absl::StatusOr<proto::SiteList> ApiClient::list_sites() {
  return parse_reply<proto::SiteList>(send_request("GET", "/v1/sites"));
}

absl::StatusOr<proto::GatewayGroupList> ApiClient::list_gateway_groups() {
  return parse_reply<proto::GatewayGroupList>(send_request("GET", "/v1/gateway-groups"));
}

absl::StatusOr<proto::ReservationList> ApiClient::list_reservations() {
  return parse_reply<proto::ReservationList>(send_request("GET", "/v1/reservations"));
}

absl::StatusOr<proto::ReleaseReply> ApiClient::release_addresses(
    const proto::ReleaseRequest& request) {
  return parse_reply<proto::ReleaseReply>(
      send_request("POST", get_slice_target(request.slice()) + "/release",
                   format_json_message(request, JsonLayout::kRequest)));
}

absl::StatusOr<proto::SliceStatistics> ApiClient::get_slice_statistics(std::string_view name) {
  return parse_reply<proto::SliceStatistics>(
      send_request("GET", get_slice_target(name) + "/statistics"));
}

absl::StatusOr<proto::FlowList> ApiClient::list_flows(std::string_view slice,
                                                      std::string_view vswitch, uint64_t limit,
                                                      uint64_t cursor, bool is_stale_allowed) {
  return parse_reply<proto::FlowList>(
      send_request("GET", fmt::format("{}/flows?vswitch={}&limit={}&cursor={}{}",
                                      get_slice_target(slice), encode_component(vswitch), limit,
                                      cursor, is_stale_allowed ? "&stale=true" : "")));
}

absl::StatusOr<proto::MappingLogPage> ApiClient::read_mapping_log(std::string_view slice,
                                                                  std::string_view vswitch,
                                                                  std::string_view function,
                                                                  uint64_t first_sequence,
                                                                  bool is_stale_allowed) {
  return parse_reply<proto::MappingLogPage>(send_request(
      "GET",
      fmt::format("{}/mappings?vswitch={}&function={}&limit=1000&cursor={}{}",
                  get_slice_target(slice), encode_component(vswitch), encode_component(function),
                  first_sequence, is_stale_allowed ? "&stale=true" : "")));
}

absl::StatusOr<proto::OperationView> ApiClient::start_operation(proto::OperationRequest request) {
  if (request.idempotency_key().empty()) {
    request.set_idempotency_key(generate_idempotency_key());
  }
  return parse_reply<proto::OperationView>(
      send_request("POST", "/v1/operations", format_json_message(request, JsonLayout::kRequest)));
}

absl::StatusOr<proto::OperationList> ApiClient::list_operations() {
  return parse_reply<proto::OperationList>(send_request("GET", "/v1/operations"));
}

absl::StatusOr<proto::OperationList> ApiClient::list_operations_without_moves() {
  return parse_reply<proto::OperationList>(
      send_request("GET", fmt::format("/v1/operations?limit={}", UINT32_MAX)));
}

absl::StatusOr<proto::OperationView> ApiClient::get_operation(uint64_t id) {
  return parse_reply<proto::OperationView>(
      send_request("GET", fmt::format("/v1/operations/{}", id)));
}

absl::StatusOr<proto::OperationView> ApiClient::cancel_operation(uint64_t id) {
  return parse_reply<proto::OperationView>(
      send_request("POST", fmt::format("/v1/operations/{}/cancel", id), "{}"));
}

absl::StatusOr<proto::EventList> ApiClient::list_events(std::string_view cursor, uint64_t limit,
                                                        bool should_wait) {
  const Duration wait = should_wait ? std::min<Duration>(options_.request_timeout / 2, 60s) : 0s;
  return parse_reply<proto::EventList>(
      send_request("GET", fmt::format("/v1/events?cursor={}&limit={}&wait_s={:.3f}",
                                      encode_component(cursor), limit, wait / 1.0s)));
}

absl::StatusOr<proto::Trace> ApiClient::trace_frame(std::string_view slice,
                                                    const proto::TraceRequest& request) {
  return parse_reply<proto::Trace>(
      send_request("POST", get_slice_target(slice) + "/trace",
                   format_json_message(request, JsonLayout::kRequest)));
}

absl::StatusOr<proto::CaptureReply> ApiClient::read_capture(std::string_view slice,
                                                            const proto::CaptureRequest& request) {
  return parse_reply<proto::CaptureReply>(
      send_request("POST", get_slice_target(slice) + "/capture",
                   format_json_message(request, JsonLayout::kRequest)));
}

absl::Status ApiClient::acknowledge_state_loss(const proto::AcknowledgeRequest& request) {
  return send_request("POST", get_slice_target(request.slice()) + "/acknowledge",
                      format_json_message(request, JsonLayout::kRequest))
      .status();
}

absl::Status ApiClient::force_recovery(const proto::RecoverRequest& request) {
  return send_request("POST", get_slice_target(request.slice()) + "/recover",
                      format_json_message(request, JsonLayout::kRequest))
      .status();
}

absl::Status ApiClient::recover_site(const proto::RecoverRequest& request,
                                     proto::RecoverSiteReply& total) {
  for (;;) {
    const auto reply = parse_reply<proto::RecoverSiteReply>(
        send_request("POST", "/v1/sites/" + encode_component(request.site()) + "/recover",
                     format_json_message(request, JsonLayout::kRequest)));
    if (!reply.ok() || reply->vswitches().empty()) {
      return reply.status();
    }
    total.MergeFrom(*reply);
  }
}

absl::StatusOr<proto::BackupReply> ApiClient::write_backup() {
  // The reply takes long for a large store, so a short request first skips the silent endpoints.
  if (absl::Status status = get_settings().status(); absl::IsUnavailable(status)) {
    return status;
  }
  ApiClientOptions options = options_;
  options.request_timeout = std::max(options.request_timeout, kBackupTimeout);
  ApiClient client(std::move(options));
  client.endpoint_index_ = endpoint_index_.load();
  return parse_reply<proto::BackupReply>(client.send_request("POST", "/v1/backup", "{}"));
}

absl::StatusOr<proto::UpgradeStatus> ApiClient::get_upgrade_status() {
  return parse_reply<proto::UpgradeStatus>(send_request("GET", "/v1/upgrade"));
}

absl::StatusOr<proto::UpgradeStatus> ApiClient::finalize_upgrade() {
  return parse_reply<proto::UpgradeStatus>(send_request("POST", "/v1/upgrade/finalize", "{}"));
}

absl::StatusOr<proto::KeyStatus> ApiClient::rotate_key(std::string_view slice) {
  return parse_reply<proto::KeyStatus>(
      send_request("POST", get_slice_target(slice) + "/keys/rotate", "{}"));
}

absl::StatusOr<proto::KeyStatus> ApiClient::get_key_status(std::string_view slice) {
  return parse_reply<proto::KeyStatus>(send_request("GET", get_slice_target(slice) + "/keys"));
}

absl::StatusOr<proto::PlannerSettings> ApiClient::get_settings() {
  return parse_reply<proto::PlannerSettings>(send_request("GET", "/v1/settings"));
}

absl::StatusOr<proto::MoveList> ApiClient::list_moves() {
  return parse_reply<proto::MoveList>(send_request("GET", "/v1/moves"));
}

absl::StatusOr<proto::MoveList> ApiClient::find_moves(std::string_view slice, double since_s,
                                                      double until_s) {
  if (slice.empty() && since_s == 0 && until_s == 0) {
    return list_moves();
  }
  return parse_reply<proto::MoveList>(send_request(
      "GET", fmt::format("/v1/moves?slice={}&since_s={:f}{}", encode_component(slice), since_s,
                         until_s == 0 ? "" : fmt::format("&until_s={:f}", until_s))));
}

absl::StatusOr<proto::MoveView> ApiClient::get_move(uint64_t id) {
  return parse_reply<proto::MoveView>(send_request("GET", fmt::format("/v1/moves/{}", id)));
}

}  // namespace zinnia
