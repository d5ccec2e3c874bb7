#pragma once

#include <absl/status/statusor.h>

#include <boost/asio/io_context.hpp>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "base/time.h"
#include "store/store.h"
#include "tls/identity.h"
#include "transport/host_port.h"

namespace zinnia::kv {

using Json = nlohmann::json;
using JsonCallback = Callback<absl::StatusOr<Json>>;

// True if a request failed with `status` before any byte of it was sent.
bool is_connect_error(const absl::Status& status);

// JSON over HTTP/1.1 to one server, with one keep-alive connection per request in flight. An error
// response has the form {"code": GRPC_CODE, "message": TEXT}. No callback runs after destruction.
class HttpClient {
 public:
  HttpClient(boost::asio::io_context& io_context, HostPort address,
             TlsIdentityPointer tls = nullptr);

  void post_request(std::string_view path, const Json& body, Duration timeout,
                    JsonCallback callback);

  // Calls `callback` for each line of the response, and finally with an error. etcd ends the
  // stream when its member has no leader.
  std::unique_ptr<Subscription> open_stream(std::string_view path, const Json& body,
                                            JsonCallback callback);

 private:
  struct Pool;
  class Exchange;

  std::shared_ptr<Pool> pool_;
};

}  // namespace zinnia::kv
