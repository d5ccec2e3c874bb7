#include "gateway/port/underlay/egress_window.h"

#include <netlink/route/qdisc.h>

#include <algorithm>
#include <array>

#include "gateway/port/underlay/link_stack.h"
#include "gateway/port/underlay/route_lookup.h"

namespace zinnia {
namespace {

constexpr uint64_t kMinSize = 16 * 1024;
constexpr uint64_t kMaxSize = 8 << 20;
// An unused window returns to its initial size, because the interface's rate may have changed.
constexpr Duration kSizeLifetime = 5s;
// The kernel has no event for a drained queue.
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kPollIntervalPerSender = 25us;
// CoDel drops a flow's datagram if it and the earlier ones of 100 ms have waited longer (RFC 8289).
// Linux does not restart that interval when the flow's queue is empty, so a pause does not help.
constexpr Duration kCodelTarget = 5ms;
constexpr Duration kCodelInterval = 100ms;
// A window that takes longer to drain is halved.
constexpr Duration kMaxDrainTime = 30ms;
constexpr Duration kMaxCodelDrainTime = 4ms;
// A first poll can then show that twice the window would drain in time.
constexpr Duration kMaxCodelPollInterval = 1900us;
// After a decrease, a late poll proves no spare capacity for this long.
constexpr Duration kCodelHoldTime = 500ms;
constexpr Duration kQdiscCheckInterval = 5s;
constexpr Duration kRouteLifetime = 2s;
constexpr Duration kPendingRouteLifetime = 5ms;
constexpr Duration kShareLifetime = 100ms;
// A shaper passes an aggregate at once and then pauses, which would look like a standing queue.
constexpr uint64_t kMinSendsPerWindow = 16;

// Blocks. An interface without a qdisc, such as a bridge, may use any other's.
bool may_have_codel(int interface_index) {
  constexpr auto kKinds =
      std::to_array<std::string_view>({"cake", "codel", "fq_codel", "fq_pie", "pie"});
  bool has_own_queue = false;
  bool has_own_codel = false;
  bool has_any_codel = false;
  const NetlinkMessage<tcmsg> request{{}, {{TCA_DUMP_INVISIBLE, {}}}};
  visit_objects<rtnl_tc>(
      open_netlink().get(), make_cache_allocator("route/qdisc", RTM_GETQDISC, request),
      [&](rtnl_tc* qdisc) {
        const std::string_view kind = rtnl_tc_get_kind(qdisc);
        const bool is_own = rtnl_tc_get_ifindex(qdisc) == interface_index;
        const bool is_codel = std::ranges::count(kKinds, kind) != 0;
        has_own_queue |= is_own && rtnl_tc_get_parent(qdisc) == TC_H_ROOT && kind != "noqueue";
        has_own_codel |= is_own && is_codel;
        has_any_codel |= is_codel;
      });
  return has_own_queue ? has_own_codel : has_any_codel;
}

}  // namespace

void EgressWindow::set_queue_size(Sender& sender, uint64_t size) {
  if (!std::exchange(sender.is_listed, true)) {
    senders_.push_back(&sender);
  }
  queue_size_ += size - std::exchange(sender.queue_size, size);
  sender.busy_start = size == 0 ? kNever : sender.busy_start;
}

void EgressWindow::remove_sender(Sender& sender) {
  if (sender.is_listed) {
    queue_size_ -= sender.queue_size;
    std::erase(senders_, &sender);
    sender = {std::move(sender.read_queue_size)};
  }
}

void EgressWindow::measure_sender(Sender& sender, Time now) {
  // A measurement is less exact than the sum of the sends, which must decide between contenders.
  const uint64_t size = sender.read_queue_size();
  set_queue_size(sender, size == 0 || now >= sender.contention_end ? size : sender.queue_size);
}

void EgressWindow::measure_senders(Time now) {
  unmeasured_size_ = 0;
  std::erase_if(senders_, [&](Sender* sender) {
    // A waiting sender measures its queue itself.
    if (sender->wait_start == kNever) {
      measure_sender(*sender, now);
      sender->is_listed = sender->queue_size > 0 || now < sender->contention_end;
    }
    return !sender->is_listed;
  });
}

uint64_t EgressWindow::compute_share(const Sender& sender, Time now) const {
  const auto has_share = [&](const Sender* other) {
    return other != &sender && !other->is_in_slower_class() &&
           (other->wait_start != kNever || now < other->contention_end);
  };
  return size_ / (1 + std::ranges::count_if(senders_, has_share));
}

uint64_t EgressWindow::compute_unused_size(const Sender& sender, Time now) const {
  uint64_t used_size = 0;
  for (const Sender* other : senders_) {
    // The datagrams of a stopped class would block the senders that could overtake them.
    const bool is_stopped = has_codel_ && other->wait_start <= now - kMaxDrainTime;
    used_size +=
        other == &sender || other->is_in_slower_class() || is_stopped ? 0 : other->queue_size;
  }
  return size_ - std::min(size_, used_size);
}

uint64_t EgressWindow::compute_limit(const Sender& sender, Time now) const {
  // The others may have filled the window while they had larger shares.
  const uint64_t limit =
      std::min({sender.max_share, compute_share(sender, now),
                std::max(compute_unused_size(sender, now), size_ / (4 * (1 + senders_.size())))});
  // A sender of large datagrams always gets one, so the others get as many bytes.
  return std::max(limit, kDatagramSize) - std::min(sender.excess_size, kDatagramSize - 1);
}

bool EgressWindow::has_turn(const Sender& sender, Time now) const {
  const uint64_t earlier_count = std::ranges::count_if(
      senders_, [&](const Sender* other) { return other->blocked_time < sender.blocked_time; });
  return !has_codel_ || sender.is_in_slower_class() ||
         compute_unused_size(sender, now) > earlier_count * kDatagramSize;
}

// The sender's class may be too slow for the share that the others' rate allows.
uint64_t EgressWindow::get_initial_share() const { return has_codel_ ? kMinCodelSize : kMaxSize; }

void EgressWindow::set_codel(bool has_codel) {
  if (std::exchange(has_codel_, has_codel) != has_codel) {
    size_ = has_codel ? kMinCodelSize : kInitialSize;
    for (Sender* sender : senders_) {
      sender->max_share = get_initial_share();
    }
  }
}

uint64_t EgressWindow::get_allowance(Sender& sender, uint64_t size, Time now) {
  // A sender whose waiting frames were dropped continues before its wait has ended.
  sender.wait_start = kNever;
  if (now - kSizeLifetime > use_time_) {
    size_ = has_codel_ ? std::min(size_, kInitialSize) : kInitialSize;
  }
  // The last datagrams of a backlog may have been late, and then the next late ones are dropped.
  if (has_codel_ && now - kCodelInterval > use_time_ && shrink_time_ != Time::min()) {
    size_ = std::max(size_ / 2, kMinCodelSize);
    shrink_time_ = Time::min();
  }
  sender.max_share = sender.max_share != 0 ? sender.max_share : get_initial_share();
  const bool has_share = now < sender.contention_end;
  size = has_share ? std::clamp<uint64_t>(size_ / kMinSendsPerWindow, 1, size) : size;
  uint64_t limit = compute_limit(sender, now);
  // Traffic just above the interface's rate would keep a queue for long before it fills the window.
  const auto is_queue_standing = [&] { return sender.busy_start <= now - kMaxDrainTime; };
  const auto is_blocked = [&] { return sender.queue_size == 0 && !has_turn(sender, now); };
  if (sender.queue_size + size > limit || is_queue_standing() || unmeasured_size_ >= size_ ||
      is_blocked()) {
    if (unmeasured_size_ >= size_ / 2 || !has_turn(sender, now)) {
      measure_senders(now);
    } else {
      measure_sender(sender, now);
    }
    use_time_ = queue_size_ >= kInitialSize ? now : use_time_;
    limit = compute_limit(sender, now);
  }
  sender.has_small_sends = has_share;
  sender.is_limited = sender.queue_size > 0 && sender.queue_size >= limit;
  sender.excess_size = sender.is_limited ? sender.queue_size - limit : sender.excess_size;
  sender.blocked_time = is_blocked() ? std::min(sender.blocked_time, now) : kNever;
  return sender.is_limited || is_queue_standing() || sender.blocked_time != kNever
             ? 0
             : std::clamp<uint64_t>(limit - sender.queue_size, 1, size);
}

void EgressWindow::record_send(Sender& sender, uint64_t size, Time now) {
  sender.busy_start = std::min(sender.busy_start, now);
  unmeasured_size_ += size;
  set_queue_size(sender, sender.queue_size + size);
}

void EgressWindow::start_wait(Sender& sender, uint64_t queue_size, Time now) {
  set_queue_size(sender, queue_size);
  sender.wait_start = sender.busy_time = use_time_ = now;
  sender.own_departure_time = sender.first_departure_time = kNever;
  sender.poll_count = 0;
  sender.total_queue_size = queue_size_;
  sender.min_departure_delay = {};
}

Duration EgressWindow::get_poll_interval() const {
  return std::clamp(kPollIntervalPerSender * std::ssize(senders_), kMinPollInterval,
                    has_codel_ ? kMaxCodelPollInterval : kCodelTarget);
}

bool EgressWindow::poll_wait(Sender& sender, uint64_t queue_size, Time now) {
  if (sender.wait_start == kNever) {
    return queue_size == 0;
  }
  ++sender.poll_count;
  if (queue_size < sender.queue_size) {
    progress_time_ = sender.departure_time = now;
  }
  if (queue_size < sender.queue_size || queue_size == 0) {
    sender.own_departure_time = std::min(sender.own_departure_time, now);
  }
  if (progress_time_ > sender.wait_start || queue_size == 0) {
    sender.first_departure_time = std::min(sender.first_departure_time, now);
  }
  set_queue_size(sender, queue_size);
  if (queue_size > 0) {
    sender.busy_time = now;
    if (sender.own_departure_time == kNever) {
      sender.min_departure_delay = now - sender.wait_start;
    }
    return false;
  }
  if (sender.blocked_time != kNever) {
    measure_senders(now);
    if (sender.poll_count == 1 && sender.wait_start >= adaptation_time_ &&
        compute_unused_size(sender, now) == size_ && is_wait_short(sender, now)) {
      size_ = std::min(2 * size_, kMaxSize);
      adaptation_time_ = now;
    }
    if (!has_turn(sender, now)) {
      return false;
    }
  } else {
    mark_overtaken_senders(sender);
    if (sender.min_departure_delay <= device_delay_ || now - kSizeLifetime > device_delay_time_) {
      device_delay_ = sender.min_departure_delay;
      device_delay_time_ = now;
    }
    if (sender.is_limited) {
      adapt_size(sender, now);
    }
    sender.previous_wait_start = sender.wait_start;
    sender.was_overtaken = std::exchange(sender.is_overtaken, false);
  }
  sender.wait_start = kNever;
  sender.contention_end = now + kShareLifetime;
  return true;
}

// A fair queue lets each new flow overtake once.
void EgressWindow::mark_overtaken_senders(const Sender& drained) {
  for (Sender* other : senders_) {
    if (!other->is_overtaken && other->queue_size > 0 &&
        std::max(other->wait_start, other->departure_time) < drained.previous_wait_start) {
      other->is_overtaken = other->read_queue_size() >= other->queue_size;
    }
  }
}

bool EgressWindow::is_wait_short(const Sender& sender, Time now) const {
  // After a late poll, twice the window may take too long.
  const bool is_near_target = has_codel_ && now - kCodelHoldTime < shrink_time_;
  return now < sender.wait_start + (is_near_target ? kMaxCodelDrainTime / 2 : kMaxDrainTime);
}

double EgressWindow::compute_growth(const Sender& sender, Time now) {
  const Duration max_time = has_codel_ ? kMaxCodelDrainTime : kMaxDrainTime;
  const Duration short_time = has_codel_ ? max_time / 2 : kCodelTarget;
  if (now < sender.wait_start + short_time || sender.poll_count == 1) {
    // The interface may have been idle for most of the wait, or busy with others' datagrams.
    const Duration delay = sender.own_departure_time - sender.wait_start;
    const bool has_standing_queue = std::ranges::any_of(senders_, [&](const Sender* other) {
      return other->wait_start <= now - short_time && other->poll_count > 0 &&
             other->queue_size > 0 && !other->is_in_slower_class();
    });
    return is_wait_short(sender, now) && !has_standing_queue &&
                   now - sender.own_departure_time < 2 * delay
               ? 2
               : 1;
  }
  // A late poll must not shrink the window.
  if (sender.is_in_slower_class()) {
    return sender.busy_time > sender.wait_start + max_time ? 0.5 : 1;
  }
  if (has_codel_) {
    if (now < sender.wait_start + device_delay_ + short_time &&
        now - kCodelHoldTime >= shrink_time_) {
      return 2;
    }
    return sender.busy_time > sender.wait_start + device_delay_ + max_time ? 0.5 : 1;
  }
  // Each wait is behind a standing queue of other programs, whatever the window's size.
  const Duration delay =
      sender.has_small_sends ? sender.first_departure_time - sender.wait_start : Duration{};
  const Duration standing_delay = std::min(delay, std::exchange(queue_delay_, delay));
  adaptation_time_ = now;
  if (now - sender.first_departure_time < 2 * standing_delay) {
    return 2;
  }
  return sender.busy_time - sender.first_departure_time > max_time + 4 * standing_delay ? 0.5 : 1;
}

void EgressWindow::adapt_size(Sender& sender, Time now) {
  const uint64_t share = compute_share(sender, now);
  const bool is_capped = sender.max_share < share;
  const bool affects_window = !sender.is_in_slower_class() && sender.wait_start >= adaptation_time_;
  if (!affects_window && !is_capped && !sender.is_in_slower_class()) {
    return;
  }
  const double factor = compute_growth(sender, now);
  const auto scale_size = [factor](uint64_t size, uint64_t min_size) {
    return std::clamp(static_cast<uint64_t>(static_cast<double>(size) * factor), min_size,
                      kMaxSize);
  };
  const uint64_t own_size = scale_size(std::min(sender.max_share, share), kDatagramSize);
  if (factor < 1 && (is_capped || sender.is_in_slower_class())) {
    sender.max_share = own_size;
  } else if (!has_codel_ && !sender.is_in_slower_class()) {
    sender.max_share = std::min(2 * sender.max_share, kMaxSize);
  } else if (factor > 1) {
    sender.max_share = std::max(sender.max_share, own_size);
  }
  if (affects_window && factor < 1) {
    // The caps may have kept the queue far below the window.
    size_ = has_codel_ ? scale_size(std::min(size_, std::max(sender.total_queue_size, queue_size_)),
                                    kMinCodelSize)
                       : scale_size(size_, kMinSize);
    adaptation_time_ = shrink_time_ = now;
  } else if (affects_window && factor > 1 && !is_capped) {
    size_ = scale_size(size_, 0);
    adaptation_time_ = now;
  }
}

EgressWindows::EgressWindows() : netlink_(open_netlink()) {}

EgressWindows::Queue EgressWindows::find_queue(int interface_index) {
  const NetlinkPointer<nl_sock> netlink = open_netlink();
  while (auto link = query_kernel<ifinfomsg>(netlink.get(), RTM_GETLINK,
                                             {{.ifi_index = interface_index}})) {
    const int lower_index = get_lower_index(*link);
    if (lower_index == 0 ||
        !std::ranges::equal(link->attributes[IFLA_QDISC], std::to_array("noqueue"))) {
      break;
    }
    interface_index = lower_index;
  }
  return {interface_index, may_have_codel(interface_index)};
}

EgressWindows::Result EgressWindows::find_window(Address remote, uint32_t local_ip,
                                                 EventLoop& worker) {
  const Time now = read_clock();
  std::erase_if(windows_, [](const auto& entry) { return entry.second.use_count() == 1; });
  const auto route = query_route(netlink_.get(), remote, local_ip);
  const int route_index = route ? route->get_integer(RTA_OIF) : 0;
  const std::shared_ptr<Interface>& interface =
      interfaces_.try_emplace(route_index, std::make_shared<Interface>()).first->second;
  if (now >= interface->next_check_time && route_index != 0) {
    interface->next_check_time = now + kQdiscCheckInterval;
    worker.post_task([interface, route_index] { interface->queue = find_queue(route_index); });
  }
  const Queue queue = interface->queue;
  const bool is_pending = queue.interface_index == 0 && route_index != 0;
  // Until the result, the window of a missing route serves.
  std::shared_ptr<EgressWindow>& window = windows_[queue.interface_index];
  if (window == nullptr) {
    window = std::make_shared<EgressWindow>();
  }
  window->set_codel(queue.has_codel);
  return {window, now + (is_pending ? kPendingRouteLifetime : kRouteLifetime),
          route.has_value() && !route->attributes.contains(RTA_GATEWAY) &&
              !route->attributes.contains(RTA_VIA)};
}

}  // namespace zinnia
