#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <string>

#include "store/connection.h"
#include "store/http_client.h"

namespace zinnia::kv {

// The server side of HttpClient::post_request(). Its io_context must not run after its destruction.
class SupervisorServer {
 public:
  using Handler = std::function<void(const std::string& path, const Json& body, JsonCallback)>;

  SupervisorServer(Acceptor acceptor, Handler handler, TlsIdentityPointer tls);

 private:
  void accept_connection();

  Acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  Handler handler_;
  TlsIdentityPointer tls_;
};

}  // namespace zinnia::kv
