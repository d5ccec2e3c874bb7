#include "controller/http_server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "config/json_message.h"
#include "controller/access_policy.h"
#include "transport/event_loop.h"
#include "zinnia/api.pb.h"

namespace zinnia {
namespace {

// A connection without a request occupies a pool thread, and delays shutdown, for this long.
constexpr time_t kKeepAliveTimeoutS = 1;
// httplib would parse the unread body of a refused request as further requests, which another site
// could use to send requests without an Origin header through an operator's browser.
constexpr size_t kMaxRequestsPerConnection = 1;
constexpr char kAnyPath[] = R"([\s\S]*)";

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

void write_error(httplib::Response& response, int status, absl::string_view message) {
  proto::ApiError error;
  error.set_error(std::string(message));
  response.status = status;
  response.set_content(format_json_message(error), "application/json");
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

absl::Status read_query_parameters(const HttpRoute& route, const httplib::Params& parameters,
                                   HttpRequest& request) {
  for (const auto& [name, value] : parameters) {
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

// Returns false after writing an error. The limit applies after chunk and gzip decoding, which
// httplib's own limit does not cover.
bool read_body(const httplib::Request& request, const httplib::ContentReader& reader,
               std::string& body, httplib::Response& response) {
  // `curl -X POST` sends neither header, and httplib would wait for the end of the connection.
  if (!request.has_header("Content-Length") && !request.has_header("Transfer-Encoding")) {
    return true;
  }
  if (request.is_multipart_form_data()) {
    write_error(response, 415, "the request body must be JSON, not multipart/form-data");
    return false;
  }
  bool is_too_large = false;
  const bool is_complete = reader([&](const char* data, size_t size) {
    is_too_large = body.size() + size > kMaxRequestBodySize;
    if (!is_too_large) {
      body.append(data, size);
    }
    return !is_too_large;
  });
  if (is_too_large || response.status == 413) {
    write_error(response, 413,
                fmt::format("the request body exceeds the limit of {} bytes", kMaxRequestBodySize));
  } else if (!is_complete) {
    write_error(response, 400, "the request body is incomplete or wrongly encoded");
  }
  return is_complete;
}

// A browser presents its certificate also for requests that another site causes. A link from there
// may open the dashboard, and nothing else.
bool is_cross_site_request(const httplib::Request& request, const std::string& scheme) {
  const std::string site = request.get_header_value("Sec-Fetch-Site");
  return (request.has_header("Origin") &&
          request.get_header_value("Origin") != scheme + request.get_header_value("Host")) ||
         (!site.empty() && site != "same-origin" && site != "none" && request.path != "/");
}

std::unique_ptr<httplib::Server> create_server(const TlsIdentityPointer& tls) {
  if (!tls) {
    return std::make_unique<httplib::Server>();
  }
  return std::make_unique<httplib::SSLServer>([&](SSL_CTX& context) {
    tls->configure_context(&context, TlsPurpose::kServer);
    return true;
  });
}

}  // namespace

HttpServer::HttpServer(std::vector<HttpRoute> routes, TlsIdentityPointer tls)
    : routes_(std::move(routes)),
      tls_(std::move(tls)),
      limiter_(std::make_unique<RequestLimiter>()),
      server_(create_server(tls_)) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kHttpThreadCount); };
  server_->set_tcp_nodelay(true);
  server_->set_default_headers(
      {{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
       {"X-Content-Type-Options", "nosniff"}});
  server_->set_keep_alive_timeout(kKeepAliveTimeoutS);
  server_->set_keep_alive_max_count(kMaxRequestsPerConnection);
  server_->set_payload_max_length(kMaxRequestBodySize);
  // The default, SO_REUSEPORT, would let two controllers share one port without an error.
  server_->set_socket_options([this](socket_t socket) {
    listen_socket_ = socket;
    const int enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    fcntl(socket, F_SETFD, FD_CLOEXEC);
  });

  const httplib::Server::Handler without_body = [this](const auto& request, auto& response) {
    handle_request(request, response, nullptr);
  };
  const httplib::Server::HandlerWithContentReader with_body =
      [this](const auto& request, auto& response, const httplib::ContentReader& reader) {
        handle_request(request, response, &reader);
      };
  server_->Get(kAnyPath, without_body).Options(kAnyPath, without_body);
  server_->Post(kAnyPath, with_body).Put(kAnyPath, with_body);
  server_->Patch(kAnyPath, with_body).Delete(kAnyPath, with_body);
  server_->set_error_handler(httplib::Server::HandlerWithResponse(
      [](const httplib::Request& /*request*/, httplib::Response& response) {
        if (response.body.empty()) {
          write_error(response, response.status, "the HTTP request cannot be processed");
        }
        return httplib::Server::HandlerResponse::Handled;
      }));
}

HttpServer::~HttpServer() {
  if (thread_.joinable()) {
    server_->stop();
    thread_.join();
  }
}

absl::Status HttpServer::bind(const HostPort& address) {
  const auto& [host, port] = address;
  // A host name that does not resolve leaves errno unchanged.
  errno = EADDRNOTAVAIL;
  const int bound_port =
      port == 0 ? server_->bind_to_any_port(host) : (server_->bind_to_port(host, port) ? port : -1);
  if (bound_port < 0) {
    return absl::UnavailableError(fmt::format("cannot listen on {}:{}: {}", host, port,
                                              std::generic_category().message(errno)));
  }
  port_ = static_cast<uint16_t>(bound_port);
  // The packaged library listens with a backlog of 5, so a burst of clients would wait for SYN
  // retransmissions.
  ::listen(listen_socket_, SOMAXCONN);
  return absl::OkStatus();
}

void HttpServer::start() {
  thread_ = std::thread([this] { server_->listen_after_bind(); });
  // stop() has no effect before the accept loop runs.
  while (!server_->is_running()) {
    std::this_thread::yield();
  }
}

void HttpServer::handle_request(const httplib::Request& request, httplib::Response& response,
                                const httplib::ContentReader* reader) const {
  HttpRequest parsed{.idempotency_key = request.get_header_value("Idempotency-Key")};
  if (tls_) {
    // A switch's role grants nothing in the API.
    parsed.principal = get_peer_principal(request.ssl).value_or(Principal{Role::kSwitch, ""});
  }
  if ((reader == nullptr || read_body(request, *reader, parsed.body, response)) &&
      admit_request(request, parsed.principal, response)) {
    dispatch_request(request, parsed, response);
  }
  spdlog::log(
      reader == nullptr && response.status != 403 ? spdlog::level::debug : spdlog::level::info,
      "api: {} {} by {} {} from {}: {}", request.method, absl::CHexEscape(request.path),
      get_role_name(parsed.principal.role), absl::CHexEscape(parsed.principal.name),
      request.remote_addr, response.status);
}

bool HttpServer::admit_request(const httplib::Request& request, const Principal& principal,
                               httplib::Response& response) const {
  if (is_cross_site_request(request, tls_ ? "https://" : "http://")) {
    write_error(response, 403, "the request was caused by another site");
    return false;
  }
  const absl::Status status = limiter_->admit_request(principal, read_clock());
  if (!status.ok()) {
    response.set_header("Retry-After", "1");
    write_error(response, 429, status.message());
  }
  return status.ok();
}

void HttpServer::dispatch_request(const httplib::Request& request, HttpRequest& parsed,
                                  httplib::Response& response) const {
  const std::string method = request.method == "HEAD" ? "GET" : request.method;
  std::vector<std::string> allowed_methods;
  for (const HttpRoute& route : routes_) {
    if (!match_path(route.path, request.path, parsed.path_parameter)) {
      continue;
    }
    if (route.method != method) {
      allowed_methods.push_back(route.method);
      continue;
    }
    absl::Status status = check_access(route, parsed);
    status.Update(read_query_parameters(route, request.params, parsed));
    absl::StatusOr<HttpReply> reply = status.ok() ? route.handler(parsed) : status;
    if (!reply.ok()) {
      write_error(response, get_http_status(reply.status().code()), reply.status().message());
      return;
    }
    response.status = reply->status;
    response.body = std::move(reply->body);
    response.set_header("Content-Type", reply->content_type);
    return;
  }
  const std::string path = absl::CHexEscape(request.path);
  if (allowed_methods.empty()) {
    write_error(response, 404, fmt::format("unknown path '{}'", path));
    return;
  }
  const std::string allowed = absl::StrJoin(allowed_methods, ", ");
  response.set_header("Allow", allowed);
  write_error(response, 405, fmt::format("'{}' accepts {}, not {}", path, allowed, method));
}

}  // namespace zinnia
