#include "gateway/port/underlay/remote_route_probe.h"

#include <poll.h>
#include <sys/timerfd.h>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

// The answers to all of them reach the same of two gateways in one case of 32,768.
constexpr size_t kPortCount = 16;
// Limits the rate of SYNs while the route is split.
constexpr Duration kMinRepetitionInterval = 20ms;

// Sends a SYN. Returns no descriptor after an error.
FileDescriptor start_connection(uint32_t source_ip, Address remote) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_socket_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  const sockaddr_in source = convert_address(Address::from_parts(source_ip, 0));
  const sockaddr_in destination = convert_address(remote);
  const int value = descriptor.get_value();
  const bool is_sent =
      bind(value, reinterpret_cast<const sockaddr*>(&source), sizeof(source)) == 0 &&
      (connect(value, reinterpret_cast<const sockaddr*>(&destination), sizeof(destination)) == 0 ||
       errno == EINPROGRESS || errno == ECONNREFUSED);
  return is_sent ? std::move(descriptor) : FileDescriptor();
}

bool has_answer(const FileDescriptor& descriptor) {
  pollfd request{.fd = descriptor.get_value(), .events = POLLOUT};
  return poll(&request, 1, 0) == 1;
}

}  // namespace

RemoteRouteProbe::RemoteRouteProbe(const VxlanConfig& config, Poller& poller,
                                   std::function<void()> on_change)
    : remote_(config.remote),
      floating_ip_(config.local.get_ip()),
      poller_(poller),
      on_change_(std::move(on_change)),
      first_socket_(start_connection(floating_ip_, remote_)),
      first_send_time_(read_clock()) {
  // After an error, no answer is recorded.
  poller_.watch_descriptor(first_socket_, EPOLLOUT, first_handler_).IgnoreError();
}

void RemoteRouteProbe::record_first_answer() {
  if (first_socket_.is_open()) {
    round_duration_ =
        std::min(2 * (read_clock() - first_send_time_) + kMaxUnderlaySkew, kEchoRequestInterval);
    poller_.unwatch_descriptor(std::exchange(first_socket_, {}));
  }
}

void RemoteRouteProbe::start_probe() {
  if (is_finished_ || timer_.is_open()) {
    return;
  }
  timer_ = FileDescriptor(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC));
  if (!round_duration_ || !poller_.watch_descriptor(timer_, EPOLLIN, timer_handler_).ok()) {
    finish_probe();
    return;
  }
  deadline_ = read_clock() + kRouteConvergenceTime;
  start_round(*round_duration_);
}

void RemoteRouteProbe::start_round(Duration duration) {
  sockets_.clear();
  for (size_t index = 0; index < kPortCount; ++index) {
    sockets_.push_back(start_connection(floating_ip_, remote_));
  }
  // This also clears an expiry.
  const itimerspec setting{.it_value = {.tv_nsec = duration.count()}};
  timerfd_settime(timer_.get_value(), 0, &setting, nullptr);
}

void RemoteRouteProbe::finish_round() {
  if (is_finished_) {
    return;
  }
  const size_t answer_count = std::ranges::count_if(sockets_, has_answer);
  // All are answered by a filter that rejects them, or behind a router that only the withdrawal
  // can change.
  is_split_ |= answer_count > 0 && answer_count < kPortCount;
  if (!is_split_ || answer_count == 0 || read_clock() >= deadline_) {
    finish_probe();
  } else {
    start_round(std::max(round_duration_.value_or(Duration{}), kMinRepetitionInterval));
  }
  on_change_();
}

void RemoteRouteProbe::finish_probe() {
  is_finished_ = true;
  poller_.unwatch_descriptor(std::exchange(first_socket_, {}));
  poller_.unwatch_descriptor(std::exchange(timer_, {}));
  sockets_.clear();
}

}  // namespace zinnia
