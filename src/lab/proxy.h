#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "lab/network_model.h"

// Proxies that apply a NetworkModel to loopback traffic. Each listens on an ephemeral port of its
// server's IP address, and runs on threads of its own until it is destroyed.
namespace zinnia::lab {

// Stands in front of the switches' tunnel sockets, and keeps GSO aggregates whole where it can.
class UdpProxy {
 public:
  // Runs one thread for each route, and at most one for each of `cpus`. If that is empty, the
  // threads are unpinned and the limit is the number of allowed CPUs.
  UdpProxy(NetworkModel& model, const std::vector<int>& cpus);
  ~UdpProxy();

  // The node `name` sends from `address`. Datagrams from unknown addresses are dropped.
  void add_source(const std::string& name, Address address);
  // Returns the address to advertise for the node `name`, which receives on `address`.
  absl::StatusOr<Address> add_route(const std::string& name, Address address);

 private:
  class Route;
  struct State;
  std::unique_ptr<State> state_;
};

class TcpProxy {
 public:
  // Returns the name of the node that holds the socket with this inode, or an empty string.
  using OwnerLookup = std::function<std::string(uint32_t inode)>;

  TcpProxy(NetworkModel& model, const std::vector<int>& cpus, OwnerLookup find_owner);
  ~TcpProxy();

  // Returns an address that leads along `path` to `address`. If path.source is empty, the owner of
  // each connecting socket is the source.
  absl::StatusOr<Address> add_route(const NetworkPath& path, Address address);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace zinnia::lab
