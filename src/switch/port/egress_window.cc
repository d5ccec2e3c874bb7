#include "switch/port/egress_window.h"

#include <algorithm>

#include "switch/port/route_lookup.h"

namespace zinnia {
namespace {

constexpr uint64_t kMinSize = 24 * 1024;
constexpr uint64_t kMaxSize = 8 << 20;
// An unused window returns to its initial size, because the interface's rate may have changed.
constexpr Duration kSizeLifetime = 5s;
// The kernel has no event for a drained queue.
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kPollIntervalPerSender = 25us;
// CoDel drops once the delay has exceeded its target for 100 ms (RFC 8289).
constexpr Duration kCodelTarget = 5ms;
// A window that takes longer to drain is halved.
constexpr Duration kMaxDrainTime = 30ms;
// A sender waits this long for the others of its round, which a slower class may delay.
constexpr Duration kMaxRoundWait = 2 * kMaxDrainTime;
// A sender that has waited longer belongs to no round.
constexpr Duration kMaxRoundTime = 300ms;
constexpr Duration kShareLifetime = 100ms;
// A shaper passes an aggregate at once and then pauses, which would look like a standing queue.
constexpr uint64_t kMinSendsPerWindow = 16;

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

void EgressWindow::measure_senders(Time now) {
  unmeasured_size_ = 0;
  std::erase_if(senders_, [&](Sender* sender) {
    // A waiting sender measures its queue itself.
    if (sender->wait_start == kNever) {
      set_queue_size(*sender, sender->read_queue_size());
      sender->is_listed = sender->queue_size > 0 || now < sender->contention_end;
    }
    return !sender->is_listed;
  });
}

uint64_t EgressWindow::compute_limit(const Sender& sender, Time now) const {
  const auto has_share = [&](const Sender* other) {
    return other != &sender && (other->wait_start != kNever || now < other->contention_end);
  };
  const uint64_t share = size_ / (1 + std::ranges::count_if(senders_, has_share));
  const uint64_t unused_size = size_ - std::min(size_, queue_size_ - sender.queue_size);
  // The others may have filled the window while they had larger shares.
  return std::min(share, std::max(unused_size, size_ / (4 * (1 + senders_.size()))));
}

uint64_t EgressWindow::get_allowance(Sender& sender, uint64_t size, Time now) {
  // A sender whose waiting frames were dropped continues before its wait has ended.
  sender.wait_start = kNever;
  if (now > use_time_ + kSizeLifetime) {
    size_ = kInitialSize;
  }
  const bool has_share = now < sender.contention_end;
  size = has_share ? std::min(size, size_ / kMinSendsPerWindow) : size;
  uint64_t limit = compute_limit(sender, now);
  // Traffic just above the interface's rate would keep a queue for long before it fills the window.
  const auto is_queue_standing = [&] { return sender.busy_start <= now - kMaxDrainTime; };
  if (sender.queue_size + size > limit || is_queue_standing() || unmeasured_size_ >= size_) {
    if (unmeasured_size_ >= size_ / 2) {
      measure_senders(now);
    } else {
      set_queue_size(sender, sender.read_queue_size());
    }
    use_time_ = queue_size_ >= kInitialSize ? now : use_time_;
    limit = compute_limit(sender, now);
  }
  sender.has_small_sends = has_share;
  sender.is_limited = sender.queue_size > 0 && sender.queue_size >= limit;
  return sender.is_limited || is_queue_standing()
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
  sender.wait_start = use_time_ = now;
  sender.own_departure_time = sender.first_departure_time = sender.drain_time = kNever;
  sender.round_time = Time::min();
  sender.poll_count = 0;
}

Duration EgressWindow::get_poll_interval() const {
  return std::clamp(kPollIntervalPerSender * std::ssize(senders_), kMinPollInterval, kCodelTarget);
}

bool EgressWindow::is_round_running(const Sender& sender, Time now) const {
  return std::ranges::any_of(senders_, [&](const Sender* other) {
    return other->wait_start <= sender.drain_time && other->drain_time == kNever &&
           now - kMaxRoundTime < other->wait_start;
  });
}

bool EgressWindow::poll_wait(Sender& sender, uint64_t queue_size, Time now) {
  if (sender.wait_start == kNever) {
    return queue_size == 0;
  }
  ++sender.poll_count;
  if (queue_size < sender.queue_size || (queue_size == 0 && sender.drain_time == kNever)) {
    progress_time_ = queue_size < sender.queue_size ? now : progress_time_;
    sender.own_departure_time = std::min(sender.own_departure_time, now);
  }
  if (progress_time_ > sender.wait_start || queue_size == 0) {
    sender.first_departure_time = std::min(sender.first_departure_time, now);
  }
  set_queue_size(sender, queue_size);
  if (queue_size > 0) {
    busy_time_ = now;
    return false;
  }
  sender.drain_time = std::min(sender.drain_time, now);
  // If each refilled the queue as soon as its own datagrams had left, CoDel would never see it
  // empty.
  if (sender.poll_count > 1 && sender.drain_time >= sender.wait_start + kCodelTarget &&
      now < sender.drain_time + kMaxRoundWait && is_round_running(sender, now)) {
    sender.round_time = now;
    return false;
  }
  // fq_codel notices an empty flow only when it dequeues another's packet, so the sender that ended
  // the round starts the next one alone.
  if (now < sender.round_time + kCodelTarget && progress_time_ <= round_start_) {
    return false;
  }
  round_start_ = sender.round_time == Time::min() ? now : round_start_;
  if (sender.is_limited && sender.wait_start >= adaptation_time_) {
    adapt_size(sender, now);
  }
  sender.wait_start = kNever;
  sender.contention_end = now + kShareLifetime;
  return true;
}

void EgressWindow::adapt_size(const Sender& sender, Time now) {
  const uint64_t former_size = size_;
  if (sender.drain_time < sender.wait_start + kCodelTarget || sender.poll_count == 1) {
    // The interface may have been idle for most of the wait, or busy with others' datagrams.
    const Duration delay = sender.own_departure_time - sender.wait_start;
    const bool has_standing_queue = std::ranges::any_of(senders_, [&](const Sender* other) {
      return other->wait_start <= now - kCodelTarget && other->poll_count > 0 &&
             other->queue_size > 0;
    });
    // After a late poll, twice the window may take too long.
    const bool is_short = now < sender.wait_start + kMaxDrainTime;
    size_ *= is_short && !has_standing_queue && now - sender.own_departure_time < 2 * delay ? 2 : 1;
    // The wait of such a sender is no round.
    adaptation_time_ = size_ != former_size ? now : adaptation_time_;
  } else {
    // Each round waits behind a standing queue of other programs, whatever the window's size.
    const Duration delay =
        sender.has_small_sends ? sender.first_departure_time - sender.wait_start : Duration{};
    const Duration standing_delay = std::min(delay, std::exchange(queue_delay_, delay));
    // A late poll must not shrink the window.
    const Duration min_drain_time = busy_time_ - sender.first_departure_time;
    if (now - sender.first_departure_time < 2 * standing_delay) {
      size_ *= 2;
    } else if (min_drain_time > kMaxDrainTime + 4 * standing_delay) {
      size_ /= 2;
    }
    adaptation_time_ = now;
  }
  size_ = std::clamp(size_, kMinSize, kMaxSize);
}

EgressWindows::EgressWindows() : netlink_(open_netlink()) {}

std::shared_ptr<EgressWindow> EgressWindows::find_window(Address remote, uint32_t local_ip) {
  std::erase_if(windows_, [](const auto& entry) { return entry.second.use_count() == 1; });
  const auto route = query_route(netlink_.get(), remote, local_ip);
  std::shared_ptr<EgressWindow>& window = windows_[route ? route->get_integer(RTA_OIF) : 0];
  if (window == nullptr) {
    window = std::make_shared<EgressWindow>();
  }
  return window;
}

}  // namespace zinnia
