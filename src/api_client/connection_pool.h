#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/time.h"

namespace httplib {
class Client;
class Result;
struct Request;
}  // namespace httplib

namespace zinnia {

// Reuses HTTP connections, so that a series of requests needs one TLS handshake. Thread-safe: a
// concurrent request opens a further connection.
class ConnectionPool {
 public:
  using ClientFactory = absl::FunctionRef<std::unique_ptr<httplib::Client>()>;

  // Calls `create_client` unless a connection to `endpoint` was in use a moment ago.
  httplib::Result send_request(const std::string& endpoint, const httplib::Request& request,
                               ClientFactory create_client);

 private:
  struct ClientDeleter {
    void operator()(httplib::Client* client) const;
  };
  using ClientPointer = std::unique_ptr<httplib::Client, ClientDeleter>;
  struct IdleConnection {
    ClientPointer client;
    Time expiry;
  };

  // Returns null if there is none.
  ClientPointer take_idle_connection(const std::string& endpoint);

  std::mutex mutex_;
  std::multimap<std::string, IdleConnection> idle_connections_;
};

}  // namespace zinnia
