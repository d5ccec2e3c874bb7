#include "controller/http_server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "controller/access_policy.h"
#include "controller/serial_queue.h"
#include "controller/thread_pool.h"
#include "transport/acceptor.h"

namespace zinnia {
namespace {

using TaskPoster = std::function<void(std::function<void()>)>;

constexpr size_t kReservedThreadCount = 16;

int get_http_status(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kOutOfRange:
      return 400;
    case absl::StatusCode::kPermissionDenied:
      return 403;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kAborted:
    case absl::StatusCode::kAlreadyExists:
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kResourceExhausted:
      return 409;
    case absl::StatusCode::kUnimplemented:
      return 501;
    case absl::StatusCode::kCancelled:
    case absl::StatusCode::kDeadlineExceeded:
    case absl::StatusCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

HttpReply create_limit_reply(const absl::Status& cause) {
  HttpReply reply = create_error_reply(429, std::string(cause.message()));
  reply.headers["Retry-After"] = "1";
  return reply;
}

// Returns whether `path` matches `pattern`, and stores the segment that matched `*`.
bool match_path(const std::string& pattern, const std::string& path, std::string& parameter) {
  const std::vector<std::string> expected = absl::StrSplit(pattern, '/');
  const std::vector<std::string> actual = absl::StrSplit(path, '/');
  return std::ranges::equal(expected, actual, [&](const auto& left, const auto& right) {
    if (left != "*") {
      return left == right;
    }
    // Escaping changes no valid name or ID, and keeps arbitrary bytes out of logs and replies.
    parameter = absl::CHexEscape(right);
    return !right.empty();
  });
}

std::string get_route_method(const HttpMessage& message) {
  return message.method == "HEAD" ? "GET" : message.method;
}

absl::Status read_query_parameters(const HttpRoute& route, const HttpMessage& message,
                                   HttpRequest& request) {
  for (const auto& [name, value] : message.query_parameters) {
    if (std::ranges::find(route.query_parameters, name) == route.query_parameters.end()) {
      return absl::InvalidArgumentError(fmt::format(
          "unknown query parameter '{}'; {} {} accepts {}", absl::CHexEscape(name), route.method,
          route.path,
          route.query_parameters.empty() ? "none" : absl::StrJoin(route.query_parameters, ", ")));
    }
    if (!request.query_parameters.emplace(name, absl::CHexEscape(value)).second) {
      return absl::InvalidArgumentError(fmt::format("query parameter '{}' is repeated", name));
    }
  }
  return absl::OkStatus();
}

bool is_stale_read(const HttpMessage& message) {
  return std::ranges::any_of(message.query_parameters, [](const auto& parameter) {
    bool value = false;
    return parameter.first == "stale" && absl::SimpleAtob(parameter.second, &value) && value;
  });
}

// A browser presents its certificate also for requests that another site causes. A link from there
// may open the dashboard, and nothing else.
bool is_cross_site_request(const HttpMessage& message, const std::string& scheme) {
  const std::string site = message.get_header("sec-fetch-site");
  return (message.headers.contains("origin") &&
          message.get_header("origin") != scheme + message.get_header("host")) ||
         (!site.empty() && site != "same-origin" && site != "none" && message.path != "/");
}

// A client can therefore neither match another client's request nor suppress a different one.
std::string compute_request_key(const Principal& principal, const HttpMessage& message) {
  const std::string id = message.get_header("zinnia-request-id");
  if (id.empty()) {
    return "";
  }
  const std::string input =
      fmt::format("{} {:?} {:?} {} {:?} {}", get_role_name(principal.role), principal.name, id,
                  message.method, message.path, message.body);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(input.data()), input.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

// Takes the body of `message`.
HttpReply dispatch_request(const std::vector<HttpRoute>& routes, const Principal& principal,
                           HttpMessage& message, Time arrival_time) {
  HttpRequest request{.idempotency_key = message.get_header("idempotency-key"),
                      .arrival_time = arrival_time,
                      .principal = principal,
                      .request_key = compute_request_key(principal, message),
                      .is_retry = message.headers.contains("zinnia-retry"),
                      .is_abandoned = message.is_abandoned};
  request.body = std::move(message.body);
  const std::string method = get_route_method(message);
  std::vector<std::string> allowed_methods;
  for (const HttpRoute& route : routes) {
    if (!match_path(route.path, message.path, request.path_parameter)) {
      continue;
    }
    if (route.method != method) {
      allowed_methods.push_back(route.method);
      continue;
    }
    absl::Status status = check_access(route, request);
    status.Update(read_query_parameters(route, message, request));
    absl::StatusOr<HttpReply> reply = status.ok() ? route.handler(request) : status;
    return reply.ok() ? *std::move(reply)
                      : create_error_reply(get_http_status(reply.status().code()),
                                           std::string(reply.status().message()));
  }
  const std::string path = absl::CHexEscape(message.path);
  if (allowed_methods.empty()) {
    return create_error_reply(404, fmt::format("unknown path '{}'", path));
  }
  const std::string allowed = absl::StrJoin(allowed_methods, ", ");
  HttpReply reply =
      create_error_reply(405, fmt::format("'{}' accepts {}, not {}", path, allowed, method));
  reply.headers["Allow"] = allowed;
  return reply;
}

}  // namespace

// One loop serves every connection, so only a complete request occupies a handler thread.
struct HttpServer::State {
  State(std::vector<HttpRoute> served_routes, TlsIdentityPointer identity)
      : routes(std::move(served_routes)), tls(std::move(identity)) {
    for (const Role role : {Role::kController, Role::kSwitch, Role::kOperator, Role::kReadOnly,
                            Role::kTenant, Role::kMetrics}) {
      for (const bool is_query : {false, true}) {
        handler_pools.try_emplace({role, is_query}, kHttpThreadCount);
      }
    }
  }

  void accept_stream(std::unique_ptr<Stream> stream, const HostPort& peer) {
    // A switch's role grants nothing in the API.
    const Principal principal =
        tls ? stream->get_peer_principal().value_or(Principal{Role::kSwitch, ""})
            : HttpRequest().principal;
    auto admission = limiter.admit_connection(principal);
    if (!admission.ok()) {
      refuse_http_connection(std::move(stream), create_limit_reply(admission.status()));
      return;
    }
    serve_http_connection(
        std::move(stream),
        [this, principal, peer, admission = *std::move(admission)](HttpMessage message,
                                                                   HttpReplyCallback callback) {
          const TaskPoster post_task = select_queue(principal, message);
          post_task([this, principal, peer, arrival_time = read_clock(),
                     message = std::move(message), callback = std::move(callback)]() mutable {
            HttpReply reply = handle_request(principal, message, arrival_time);
            const bool is_read = message.method == "GET" || message.method == "HEAD";
            spdlog::log(is_read && reply.status != 403 ? spdlog::level::debug : spdlog::level::info,
                        "api: {} {} by {} {} from {}: {}", message.method,
                        absl::CHexEscape(message.path), get_role_name(principal.role),
                        absl::CHexEscape(principal.name), peer.host, reply.status);
            callback(std::move(reply));
          });
        },
        std::bind_front(&State::select_body_limit, this, principal));
  }

  // Returns null if there is none, and otherwise stores the segment that matched `*`.
  const HttpRoute* find_route(const HttpMessage& message, std::string& parameter) const {
    const auto route = std::ranges::find_if(routes, [&](const HttpRoute& candidate) {
      return candidate.method == get_route_method(message) &&
             match_path(candidate.path, message.path, parameter);
    });
    return route != routes.end() ? &*route : nullptr;
  }

  size_t select_body_limit(const Principal& principal, const HttpMessage& message) const {
    HttpRequest request{.principal = principal};
    const HttpRoute* route = find_route(message, request.path_parameter);
    return route != nullptr && check_access(*route, request).ok() ? route->max_body_size
                                                                  : kMaxRequestBodySize;
  }

  TaskPoster select_queue(const Principal& principal, const HttpMessage& message) {
    std::string parameter;
    const HttpRoute* route = find_route(message, parameter);
    const Scheduling scheduling = route != nullptr ? route->scheduling : Scheduling::kShared;
    ThreadPool& pool =
        scheduling == Scheduling::kReserved
            ? reserved_threads
            : handler_pools.at({principal.role, scheduling == Scheduling::kSwitchQuery});
    if (scheduling == Scheduling::kSerialPerClient && principal.role != Role::kOperator) {
      return std::bind_front(
          &SerialQueue::post_task,
          &serial_queues.try_emplace({principal, is_stale_read(message)}, pool, principal.name)
               .first->second);
    }
    return std::bind_front(&ThreadPool::post_task, &pool, principal.name);
  }

  HttpReply handle_request(const Principal& principal, HttpMessage& message, Time arrival_time) {
    if (is_cross_site_request(message, tls ? "https://" : "http://")) {
      return create_error_reply(403, "the request was caused by another site");
    }
    const absl::Status status = limiter.admit_request(principal, read_clock());
    if (!status.ok()) {
      return create_limit_reply(status);
    }
    try {
      return dispatch_request(routes, principal, message, arrival_time);
    } catch (const std::exception& error) {
      return create_error_reply(500, fmt::format("internal error: {}", error.what()));
    }
  }

  // Connections refer to the members above `loop`, and are owned by its handlers and the tasks of
  // the thread pools.
  std::vector<HttpRoute> routes;
  TlsIdentityPointer tls;
  ClientLimiter limiter;
  EventLoop loop;
  // By role, and by whether the requests are switch queries.
  std::map<std::pair<Role, bool>, ThreadPool> handler_pools;
  ThreadPool reserved_threads{kReservedThreadCount};
  // By client and is_stale_read(), so that a stale read follows no request that waits for a quorum.
  std::map<std::pair<Principal, bool>, SerialQueue> serial_queues;
  std::unique_ptr<Acceptor> acceptor;
  std::thread loop_thread;
};

HttpServer::HttpServer(std::vector<HttpRoute> routes, TlsIdentityPointer tls)
    : state_(std::make_unique<State>(std::move(routes), std::move(tls))) {}

HttpServer::~HttpServer() {
  if (!state_->loop_thread.joinable()) {
    return;
  }
  state_->loop.stop();
  state_->loop_thread.join();
  state_->acceptor.reset();
  for (auto& [key, pool] : state_->handler_pools) {
    pool.join_threads();
  }
  state_->reserved_threads.join_threads();
  // Sends the replies of the last handlers.
  state_->loop.post_task([this] { state_->loop.stop(); });
  state_->loop.run();
}

absl::Status HttpServer::bind(const HostPort& address) {
  auto acceptor = Acceptor::create(state_->loop, address, state_->tls, TlsPurpose::kServer,
                                   std::bind_front(&State::accept_stream, state_.get()));
  if (!acceptor.ok()) {
    return acceptor.status();
  }
  state_->acceptor = *std::move(acceptor);
  return absl::OkStatus();
}

void HttpServer::start() {
  state_->loop_thread = std::thread([this] { state_->loop.run(); });
}

uint16_t HttpServer::get_port() const { return state_->acceptor->get_port(); }

}  // namespace zinnia
