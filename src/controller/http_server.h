#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "http/http_connection.h"
#include "tls/identity.h"
#include "transport/host_port.h"

namespace google::protobuf {
class Descriptor;
}

namespace zinnia {

// Each running handler occupies one thread of a pool; further requests wait for a free one. Each
// role has one pool of at most this size for switch queries, and one for its other requests.
inline constexpr size_t kHttpThreadCount = 64;

struct HttpRequest {
  // The path segment that matched the route's `*`.
  std::string path_parameter;
  std::map<std::string, std::string> query_parameters;
  // The Idempotency-Key header.
  std::string idempotency_key;
  std::string body;
  // When the request was complete, before it waited for a thread.
  Time arrival_time = read_clock();
  // Without TLS, every client is an operator.
  Principal principal{Role::kOperator, "anonymous"};
  // The same for all attempts of a request. Empty without the Zinnia-Request-Id header.
  std::string request_key;
  // The Zinnia-Retry header is present.
  bool is_retry = false;
  std::function<bool()> is_abandoned;
};

// What the OpenAPI description says of a route. A null message stands for no body, or an empty one.
struct RouteSchema {
  std::string summary;
  const google::protobuf::Descriptor* request = nullptr;
  const google::protobuf::Descriptor* reply = nullptr;
};

enum class Scheduling {
  kShared,
  // Runs on threads of its own, so that it answers whatever else is waiting.
  kReserved,
  // May occupy the event loop for long. Only an operator can run several such requests at once.
  kSerialPerClient,
  // Waits for switches, on threads that no other kind of request uses.
  kSwitchQuery,
};

struct HttpRoute {
  std::string method;
  // `*` matches one non-empty path segment.
  std::string path;
  // Any other query parameter is an error.
  std::vector<std::string> query_parameters;
  // Runs on a pool thread and may block. An error becomes an HTTP status and a proto::ApiError.
  std::function<absl::StatusOr<HttpReply>(const HttpRequest&)> handler;
  RouteSchema schema;
  Scheduling scheduling = Scheduling::kShared;
  // A file of the dashboard. access_policy.cc lists who may call the other routes.
  bool is_static_asset = false;
  // Applies to the clients that may call the route.
  size_t max_body_size = kMaxRequestBodySize;
};

// Routes HTTP requests to handlers, and turns every failure into a JSON error.
class HttpServer {
 public:
  explicit HttpServer(std::vector<HttpRoute> routes, TlsIdentityPointer tls = nullptr);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  // Waits for running handlers.
  ~HttpServer();

  // Port 0 selects a free port.
  absl::Status bind(const HostPort& address);
  // Serves the bound socket on background threads.
  void start();
  uint16_t get_port() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace zinnia
