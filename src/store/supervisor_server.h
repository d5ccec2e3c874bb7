#pragma once

#include <functional>
#include <string>

#include "store/http_client.h"
#include "transport/acceptor.h"

namespace zinnia::kv {

using SupervisorHandler =
    std::function<void(const std::string& path, const Json& body, JsonCallback)>;

// Starts the server side of HttpClient::post_request(). Accepted connections call `handler` for as
// long as `loop` runs, also after the acceptor's destruction.
absl::StatusOr<std::unique_ptr<Acceptor>> start_supervisor_server(EventLoop& loop,
                                                                  const HostPort& address,
                                                                  const TlsIdentityPointer& tls,
                                                                  const SupervisorHandler& handler);

}  // namespace zinnia::kv
