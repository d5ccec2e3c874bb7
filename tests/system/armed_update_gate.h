#pragma once

#include <atomic>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/thread_pool.hpp>
#include <string>
#include <utility>

#include "lab/cluster.h"

namespace zinnia::lab {

// A TCP proxy between switches and their controllers. On each connection it holds the first armed
// placement, and all that follows it, until release_updates().
class ArmedUpdateGate {
 public:
  ArmedUpdateGate() = default;
  ~ArmedUpdateGate();

  // Routes the control connections of `switch_names` through the gate.
  AddressRouter route_updates_of(NodeNames switch_names);

  bool is_holding_update() const { return holding_; }
  void release_updates() { released_ = true; }

 private:
  using Tcp = boost::asio::ip::tcp;

  // Returns the IP:PORT of a new listener that forwards to `controller_address`.
  std::string add_route(const std::string& controller_address);
  boost::asio::awaitable<void> accept_connections(Tcp::acceptor acceptor, Tcp::endpoint controller);
  boost::asio::awaitable<void> serve_connection(Tcp::socket switch_socket,
                                                Tcp::endpoint controller);
  boost::asio::awaitable<void> forward_messages(Tcp::socket& input, Tcp::socket& output,
                                                bool gated);

  std::atomic<bool> holding_ = false;
  std::atomic<bool> released_ = false;
  boost::asio::thread_pool thread_{1};
};

}  // namespace zinnia::lab
