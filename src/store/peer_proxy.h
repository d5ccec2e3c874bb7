#pragma once

#include <thread>
#include <vector>

#include "transport/acceptor.h"

namespace zinnia::kv {

// etcd looks up a peer's name for each connection, and gives up before a second name server is
// asked. This SOCKS5 server (RFC 1928) on loopback connects it through resolve_address() instead.
// It runs on its own thread, because the supervisor's blocks on the disk.
class PeerProxy {
 public:
  PeerProxy() = default;
  PeerProxy(const PeerProxy&) = delete;
  PeerProxy& operator=(const PeerProxy&) = delete;
  ~PeerProxy();

  // Serves only connections to `peers`, and does nothing if all their hosts are numeric.
  absl::Status start_proxy(std::vector<HostPort> peers);

  // The environment variables with which etcd uses the proxy for host names.
  const std::vector<std::string>& get_environment() const { return environment_; }

 private:
  std::vector<HostPort> peers_;
  std::vector<std::string> environment_;
  EventLoop loop_;
  std::unique_ptr<Acceptor> acceptor_;
  std::thread thread_;
};

}  // namespace zinnia::kv
