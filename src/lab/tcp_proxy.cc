// Boost 1.81's awaitable.hpp uses std::exchange without including <utility>.
#include <utility>
// clang-format off
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
// clang-format on

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/write.hpp>
#include <deque>

#include "lab/proxy.h"
#include "lab/wait.h"
#include "transport/cpu_affinity.h"

namespace zinnia::lab {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using Tcp = asio::ip::tcp;
// NOLINTNEXTLINE(misc-unused-using-decls): the check misses uses inside co_await.
using asio::experimental::awaitable_operators::operator&&;

constexpr Duration kPollInterval = 2ms;
// Above this the sender feels backpressure.
constexpr size_t kMaxQueuedBytes = 4 << 20;
constexpr size_t kReadSize = 16 << 10;

// Returns the inode of the other end of a loopback connection, or zero if that end is closed.
uint32_t find_peer_inode(const Tcp::socket& connection) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{sizeof(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST}, {AF_INET, IPPROTO_TCP}};
  const Tcp::endpoint source = connection.remote_endpoint();
  const Tcp::endpoint destination = connection.local_endpoint();
  request.body.id = {.idiag_sport = htons(source.port()),
                     .idiag_dport = htons(destination.port()),
                     .idiag_src = {htonl(source.address().to_v4().to_uint())},
                     .idiag_dst = {htonl(destination.address().to_v4().to_uint())},
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const int descriptor = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  send(descriptor, &request, sizeof(request), 0);
  recv(descriptor, &reply, sizeof(reply), MSG_DONTWAIT);
  close(descriptor);
  return reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY ? reply.body.idiag_inode : 0;
}

// One direction of a connection. The end of the stream is delayed and blocked like its data.
class Pipe {
 public:
  Pipe(NetworkModel& model, NetworkPath path, Tcp::socket& input, Tcp::socket& output)
      : model_(model),
        path_(std::move(path)),
        input_(input),
        output_(output),
        read_timer_(input.get_executor()),
        write_timer_(input.get_executor()) {}

  asio::awaitable<void> forward_stream() { co_await (read_chunks() && write_chunks()); }

 private:
  struct Chunk {
    Time arrival_time;
    // Empty at the end of the stream.
    std::string bytes;
  };

  asio::awaitable<void> read_chunks() {
    boost::system::error_code error;
    for (std::string buffer(kReadSize, 0); !error;) {
      while (queued_bytes_ > kMaxQueuedBytes) {
        read_timer_.expires_after(kPollInterval);
        co_await read_timer_.async_wait(use_awaitable);
      }
      const size_t size = co_await input_.async_read_some(
          asio::buffer(buffer), asio::redirect_error(use_awaitable, error));
      chunks_.push_back({read_clock() + model_.draw_delay(path_), buffer.substr(0, size)});
      queued_bytes_ += size;
      write_timer_.cancel();
    }
  }

  asio::awaitable<void> write_chunks() {
    for (bool has_ended = false; !has_ended;) {
      const Duration delay = get_write_delay();
      if (delay > 0s) {
        boost::system::error_code cancellation;
        write_timer_.expires_after(delay);
        co_await write_timer_.async_wait(asio::redirect_error(use_awaitable, cancellation));
        continue;
      }
      const std::string& bytes = chunks_.front().bytes;
      has_ended = bytes.empty();
      co_await asio::async_write(output_, asio::buffer(bytes), use_awaitable);
      queued_bytes_ -= bytes.size();
      chunks_.pop_front();
    }
    output_.shutdown(Tcp::socket::shutdown_send);
  }

  Duration get_write_delay() {
    if (chunks_.empty()) {
      return 1h;
    }
    return model_.is_blocked(path_) ? kPollInterval : chunks_.front().arrival_time - read_clock();
  }

  NetworkModel& model_;
  const NetworkPath path_;
  Tcp::socket& input_;
  Tcp::socket& output_;
  asio::steady_timer read_timer_;
  asio::steady_timer write_timer_;
  std::deque<Chunk> chunks_;
  size_t queued_bytes_ = 0;
};

}  // namespace

class TcpProxy::State {
 public:
  State(NetworkModel& model, const std::vector<int>& cpus, OwnerLookup find_owner)
      : model_(model), find_owner_(std::move(find_owner)) {
    asio::post(thread_, [cpus] { set_thread_cpus(cpus); });
  }
  ~State() {
    thread_.stop();
    thread_.join();
  }

  uint16_t start_listener(const NetworkPath& path, const Tcp::endpoint& server) {
    Tcp::acceptor acceptor(thread_, {server.address(), 0});
    const uint16_t port = acceptor.local_endpoint().port();
    asio::co_spawn(thread_, accept_connections(std::move(acceptor), path, server), asio::detached);
    return port;
  }

 private:
  asio::awaitable<void> accept_connections(Tcp::acceptor acceptor, NetworkPath path,
                                           Tcp::endpoint server) {
    while (true) {
      Tcp::socket client = co_await acceptor.async_accept(use_awaitable);
      asio::co_spawn(thread_, serve_connection(std::move(client), path, server), asio::detached);
    }
  }

  // A socket error ends the coroutine, which closes both sockets.
  asio::awaitable<void> serve_connection(Tcp::socket client, NetworkPath path,
                                         Tcp::endpoint server_address) {
    if (path.source.empty()) {
      path.source = find_owner_(find_peer_inode(client));
    }
    if (path.source.empty()) {
      co_return;
    }
    const NetworkPath reverse_path{path.destination, path.source, path.channel};
    asio::steady_timer timer(thread_);
    while (model_.is_blocked(path) || model_.is_blocked(reverse_path)) {
      // A client that gives up during the partition has never reached the server.
      pollfd closure{client.native_handle(), POLLRDHUP};
      if (poll(&closure, 1, 0) != 0) {
        co_return;
      }
      timer.expires_after(kPollInterval);
      co_await timer.async_wait(use_awaitable);
    }
    Tcp::socket server(thread_);
    co_await server.async_connect(server_address, use_awaitable);
    client.set_option(Tcp::no_delay(true));
    server.set_option(Tcp::no_delay(true));
    Pipe forward(model_, path, client, server);
    Pipe reverse(model_, reverse_path, server, client);
    co_await (forward.forward_stream() && reverse.forward_stream());
  }

  NetworkModel& model_;
  const OwnerLookup find_owner_;
  asio::thread_pool thread_{1};
};

TcpProxy::TcpProxy(NetworkModel& model, const std::vector<int>& cpus, OwnerLookup find_owner)
    : state_(std::make_unique<State>(model, cpus, std::move(find_owner))) {}

TcpProxy::~TcpProxy() = default;

absl::StatusOr<Address> TcpProxy::add_route(const NetworkPath& path, Address address) {
  try {
    return Address::from_parts(
        address.get_ip(),
        state_->start_listener(path, {asio::ip::address_v4(address.get_ip()), address.get_port()}));
  } catch (const boost::system::system_error& error) {
    return absl::ErrnoToStatus(error.code().value(),
                               "cannot start the TCP proxy of " + path.destination);
  }
}

}  // namespace zinnia::lab
