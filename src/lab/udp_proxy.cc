#include <netinet/udp.h>

#include <boost/asio/ip/udp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <shared_mutex>

#include "base/bytes.h"
#include "lab/proxy.h"
#include "lab/wait.h"
#include "transport/cpu_affinity.h"

namespace zinnia::lab {
namespace {

namespace asio = boost::asio;
using Udp = asio::ip::udp;

constexpr size_t kMaxAggregateSize = 65536;
constexpr int kReceiveBufferSize = 16 << 20;
// Consecutive datagrams whose arrival times are this close share one send, at the last time.
constexpr Duration kCoalescingInterval = 50us;
// Aggregates read from one socket before the thread serves its other sockets and timers.
constexpr int kMaxReceiveCount = 16;

}  // namespace

struct UdpProxy::State {
  // The thread is destroyed after the sockets that use it, but must be stopped before.
  struct Worker {
    asio::thread_pool thread{1};
    ByteVector buffer = ByteVector(kMaxAggregateSize);
  };

  NetworkModel& model;
  std::vector<int> cpus;
  std::deque<Worker> workers;
  std::vector<std::unique_ptr<Route>> routes;
  std::shared_mutex mutex;
  absl::flat_hash_map<Address, std::string> names_by_address;
};

// The proxy socket and the delay line of one destination.
class UdpProxy::Route {
 public:
  Route(State& state, State::Worker& worker, std::string name, Address address)
      : state_(state),
        buffer_(worker.buffer),
        name_(std::move(name)),
        destination_(asio::ip::address_v4(address.get_ip()), address.get_port()),
        socket_(worker.thread, {destination_.address(), 0}),
        timer_(worker.thread) {
    socket_.set_option(Udp::socket::receive_buffer_size(kReceiveBufferSize));
    const int enabled = 1;
    setsockopt(socket_.native_handle(), SOL_UDP, UDP_GRO, &enabled, sizeof(enabled));
  }

  uint16_t get_port() const { return socket_.local_endpoint().port(); }

  void schedule_receive() {
    asio::post(socket_.get_executor(), [this] { receive_aggregates(); });
  }

 private:
  struct Aggregate {
    ByteVector bytes;
    size_t datagram_size;
  };

  // What is known about a sender as of one version of the model.
  struct Source {
    uint64_t model_version = 0;
    NetworkPath path;
    bool has_rule = false;
  };

  void receive_aggregates() {
    for (int count = 0; count < kMaxReceiveCount; ++count) {
      if (!receive_aggregate()) {
        socket_.async_wait(Udp::socket::wait_read, [this](auto) { receive_aggregates(); });
        return;
      }
    }
    schedule_receive();
  }

  bool receive_aggregate() {
    sockaddr_in source{};
    iovec data{buffer_.data(), buffer_.size()};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
    msghdr message{&source, sizeof(source), &data, 1, control.data(), control.size()};
    const ssize_t size = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
    if (size <= 0) {
      return size == 0;
    }
    const Bytes bytes = Bytes(buffer_).first(size);
    const size_t datagram_size =
        message.msg_controllen > 0 ? load<int>(&control[CMSG_LEN(0)]) : size;
    const Source* sender =
        find_source(Address::from_parts(ntohl(source.sin_addr.s_addr), ntohs(source.sin_port)));
    if (sender != nullptr && sender->has_rule) {
      forward_aggregate(sender->path, bytes, datagram_size);
    } else if (sender != nullptr) {
      send_aggregate(bytes, datagram_size);
    }
    return true;
  }

  // Returns null if `address` is unknown. It takes locks only after a change of the rules.
  const Source* find_source(Address address) {
    Source& source = sources_[address];
    if (const uint64_t version = state_.model.get_version(); source.model_version != version) {
      const std::shared_lock lock(state_.mutex);
      const auto entry = state_.names_by_address.find(address);
      if (entry == state_.names_by_address.end()) {
        return nullptr;
      }
      const NetworkPath path{entry->second, name_, proto::CHANNEL_TUNNEL};
      source = {version, path, state_.model.has_rule(path)};
    }
    return &source;
  }

  void forward_aggregate(const NetworkPath& path, Bytes bytes, size_t datagram_size) {
    const Time now = read_clock();
    state_.model.schedule_datagrams(path, bytes.size(), datagram_size, now, arrivals_);
    for (size_t first = 0, last = 0; first < arrivals_.size(); first = ++last) {
      while (last + 1 < arrivals_.size() &&
             arrivals_[last + 1].index == arrivals_[last].index + 1 &&
             abs(arrivals_[last + 1].time - arrivals_[first].time) <= kCoalescingInterval) {
        ++last;
      }
      const Bytes run =
          bytes.first(std::min(bytes.size(), (arrivals_[last].index + 1) * datagram_size))
              .subspan(arrivals_[first].index * datagram_size);
      if (arrivals_[last].time <= now) {
        send_aggregate(run, datagram_size);
        continue;
      }
      const auto entry = delay_line_.emplace(arrivals_[last].time,
                                             Aggregate{{run.begin(), run.end()}, datagram_size});
      if (entry == delay_line_.begin()) {
        set_timer();
      }
    }
  }

  void set_timer() {
    timer_.expires_after(delay_line_.begin()->first - read_clock());
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (!error) {
        send_due_aggregates();
      }
    });
  }

  void send_due_aggregates() {
    while (!delay_line_.empty() && delay_line_.begin()->first <= read_clock()) {
      const auto node = delay_line_.extract(delay_line_.begin());
      send_aggregate(node.mapped().bytes, node.mapped().datagram_size);
    }
    if (!delay_line_.empty()) {
      set_timer();
    }
  }

  // A failure is a loss, as on any network.
  void send_aggregate(Bytes bytes, size_t datagram_size) {
    std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> control{};
    const cmsghdr header{CMSG_LEN(sizeof(uint16_t)), SOL_UDP, UDP_SEGMENT};
    store(control.data(), header);
    store(&control[CMSG_LEN(0)], static_cast<uint16_t>(datagram_size));
    iovec data{const_cast<uint8_t*>(bytes.data()), bytes.size()};
    const msghdr message{destination_.data(),
                         static_cast<socklen_t>(destination_.size()),
                         &data,
                         1,
                         &control,
                         bytes.size() > datagram_size ? sizeof(control) : 0};
    sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
  }

  State& state_;
  ByteVector& buffer_;
  std::string name_;
  absl::flat_hash_map<Address, Source> sources_;
  Udp::endpoint destination_;
  Udp::socket socket_;
  asio::steady_timer timer_;
  std::vector<NetworkModel::Arrival> arrivals_;
  std::multimap<Time, Aggregate> delay_line_;
};

UdpProxy::UdpProxy(NetworkModel& model, const std::vector<int>& cpus)
    : state_(new State{model, cpus}) {}

UdpProxy::~UdpProxy() {
  for (State::Worker& worker : state_->workers) {
    worker.thread.stop();
    worker.thread.join();
  }
}

void UdpProxy::add_source(const std::string& name, Address address) {
  const std::scoped_lock lock(state_->mutex);
  state_->names_by_address[address] = name;
}

absl::StatusOr<Address> UdpProxy::add_route(const std::string& name, Address address) {
  const std::scoped_lock lock(state_->mutex);
  const std::vector<int>& cpus = state_->cpus;
  if (const size_t index = state_->workers.size(); index < cpus.size()) {
    asio::post(state_->workers.emplace_back().thread,
               [cpu = cpus[index]] { set_thread_cpus({cpu}); });
  } else if (cpus.empty() && index < get_allowed_cpus().size()) {
    state_->workers.emplace_back();
  }
  State::Worker& worker = state_->workers[state_->routes.size() % state_->workers.size()];
  try {
    state_->routes.push_back(std::make_unique<Route>(*state_, worker, name, address));
  } catch (const boost::system::system_error& error) {
    return absl::ErrnoToStatus(error.code().value(), "cannot start the UDP proxy of " + name);
  }
  state_->routes.back()->schedule_receive();
  return Address::from_parts(address.get_ip(), state_->routes.back()->get_port());
}

}  // namespace zinnia::lab
