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

  // Does nothing if all hosts of `peers` are numeric. etcd's member list can have other names, so
  // the proxy connects to any host, but only for a client with the password in get_environment().
  absl::Status start_proxy(const std::vector<HostPort>& peers);

  // The environment variables with which etcd uses the proxy for host names.
  const std::vector<std::string>& get_environment() const { return environment_; }

 private:
  std::vector<std::string> environment_;
  EventLoop loop_;
  std::unique_ptr<Acceptor> acceptor_;
  std::thread thread_;
};

}  // namespace zinnia::kv
