#include "gateway/port/underlay/split_route_probe.h"

#include <absl/random/random.h>
#include <sys/timerfd.h>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

// All of them reach the same of two gateways in one case of 65,536.
constexpr size_t kSplitProbePortCount = 16;
constexpr uint16_t kFirstSourcePort = 49152;
constexpr Duration kPollInterval = 500us;
// Between rounds, and for the return of a round's datagrams.
constexpr Duration kRoundTime = 10ms;

}  // namespace

SplitRouteProbe::SplitRouteProbe(std::vector<HairpinPath> paths, uint32_t floating_ip,
                                 AttachmentContext& context, std::function<void()> on_finished)
    : paths_(std::move(paths)),
      floating_ip_(floating_ip),
      poller_(context.poller),
      on_finished_(std::move(on_finished)),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      deadline_(read_clock() + kRouteConvergenceTime) {
  const itimerspec setting{.it_interval = {.tv_nsec = kPollInterval.count()},
                           .it_value = {.tv_nsec = kPollInterval.count()}};
  if (timerfd_settime(timer_.get_value(), 0, &setting, nullptr) == 0 &&
      poller_.watch_descriptor(timer_, EPOLLIN, handler_).ok()) {
    monitor_ = EchoReplyMonitor::get_instance(context);
    start_round(read_clock());
  }
}

void SplitRouteProbe::start_round(Time now) {
  monitor_->remove_token(std::exchange(token_, absl::Uniform<uint64_t>(absl::BitGen())));
  counts_ = {};
  monitor_->add_token(token_, counts_);
  round_end_ = now + kRoundTime;
  ByteVector payload;
  append_object(payload, token_);
  for (const HairpinPath& path : paths_) {
    // The last datagram, to the machine's own address, always returns, and so ends the round.
    for (size_t index = 0; index <= kSplitProbePortCount; ++index) {
      const uint32_t ip_address = index < kSplitProbePortCount ? floating_ip_ : path.own_ip;
      path.send_datagram(monitor_->get_socket(), kFirstSourcePort + index,
                         Address::from_parts(ip_address, kTraceroutePort), payload);
    }
  }
}

void SplitRouteProbe::poll_round() {
  uint64_t expiration_count = 0;
  if (read(timer_.get_value(), &expiration_count, sizeof(expiration_count)) < 0) {
    return;
  }
  const Time now = read_clock();
  monitor_->read_replies();
  const bool is_complete = counts_.own_count >= paths_.size();
  if (!is_complete && now < round_end_) {
    return;
  }
  // A router that returns all of them prefers its own gateway, and gets no frame for it.
  is_split_ |=
      counts_.floating_count > 0 && counts_.floating_count < kSplitProbePortCount * paths_.size();
  if (!is_split_ || (is_complete && counts_.floating_count == 0) || now >= deadline_) {
    finish_probe();
    on_finished_();
  } else if (now >= round_end_) {
    start_round(now);
  }
}

void SplitRouteProbe::finish_probe() {
  if (monitor_ != nullptr) {
    poller_.unwatch_descriptor(timer_);
    std::exchange(monitor_, nullptr)->remove_token(token_);
  }
}

}  // namespace zinnia
