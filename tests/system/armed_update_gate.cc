#include "system/armed_update_gate.h"

#include <algorithm>
#include <boost/asio.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>

#include "base/address.h"
#include "base/bytes.h"
#include "base/protocol.h"
#include "base/time.h"
#include "zinnia/control.pb.h"

namespace zinnia::lab {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;

bool has_armed_placement(Bytes payload) {
  proto::ControllerMessage message;
  message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  return std::ranges::any_of(message.vswitches(), [](const proto::VSwitchUpdate& update) {
    return update.placement().phase() == proto::Placement::PHASE_ARMED;
  });
}

}  // namespace

ArmedUpdateGate::~ArmedUpdateGate() {
  thread_.stop();
  thread_.join();
}

AddressRouter ArmedUpdateGate::route_updates_of(NodeNames switch_names) {
  return [this, names = std::move(switch_names)](Service service, const NodeSpec* client,
                                                 const NodeSpec&, const std::string& address) {
    return service == Service::kSwitchControl && names.contains(client->name) ? add_route(address)
                                                                              : address;
  };
}

std::string ArmedUpdateGate::add_route(const std::string& controller_address) {
  const Address address = parse_address(controller_address).value();
  const asio::ip::address_v4 ip(address.get_ip());
  Tcp::acceptor acceptor(thread_, {ip, 0});
  const Address proxy_address =
      Address::from_parts(address.get_ip(), acceptor.local_endpoint().port());
  asio::co_spawn(thread_, accept_connections(std::move(acceptor), {ip, address.get_port()}),
                 asio::detached);
  return format_address(proxy_address);
}

asio::awaitable<void> ArmedUpdateGate::accept_connections(Tcp::acceptor acceptor,
                                                          Tcp::endpoint controller) {
  while (true) {
    Tcp::socket switch_socket = co_await acceptor.async_accept(use_awaitable);
    asio::co_spawn(thread_, serve_connection(std::move(switch_socket), controller), asio::detached);
  }
}

// Any socket error ends the coroutine, which closes both sockets. The switch then reconnects.
asio::awaitable<void> ArmedUpdateGate::serve_connection(Tcp::socket switch_socket,
                                                        Tcp::endpoint controller) {
  using asio::experimental::awaitable_operators::operator&&;
  Tcp::socket controller_socket(thread_);
  co_await controller_socket.async_connect(controller, use_awaitable);
  co_await (forward_messages(switch_socket, controller_socket, /*gated=*/false) &&
            forward_messages(controller_socket, switch_socket, /*gated=*/true));
}

asio::awaitable<void> ArmedUpdateGate::forward_messages(Tcp::socket& input, Tcp::socket& output,
                                                        bool gated) {
  asio::steady_timer timer(thread_);
  while (true) {
    ByteVector record(kRecordHeaderSize);
    co_await asio::async_read(input, asio::buffer(record), use_awaitable);
    record.resize(kRecordHeaderSize + load_be32(record.data()));
    co_await asio::async_read(input, asio::buffer(record) + kRecordHeaderSize, use_awaitable);
    while (gated && !released_ && has_armed_placement(Bytes(record).subspan(kRecordHeaderSize))) {
      holding_ = true;
      timer.expires_after(5ms);
      co_await timer.async_wait(use_awaitable);
    }
    co_await asio::async_write(output, asio::buffer(record), use_awaitable);
  }
}

}  // namespace zinnia::lab
