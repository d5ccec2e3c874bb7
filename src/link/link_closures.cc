#include "link/link_closures.h"

#include "base/link_closure_timeouts.h"
#include "link/link_port.h"

namespace zinnia {
namespace {

// Polling keeps the drain's conditions off the packet path.
constexpr Duration kDrainPollInterval = 1ms;

}  // namespace

bool LinkClosures::Closure::applies_to(const LinkEnd& end) const {
  const uint32_t attachment_generation = end.is_replicated ? end.peer_generation : end.generation;
  return message.link_id() == end.link_id &&
         (message.next_peer_generation() == 0 ||
          attachment_generation < message.next_peer_generation());
}

void LinkClosures::add_closure(const proto::LinkClosure& closure, Time now) {
  const auto known = std::ranges::find_if(closures_, [&](const Closure& other) {
    return other.message.link_id() == closure.link_id() &&
           other.message.drain_id() == closure.drain_id();
  });
  Closure& entry = known != closures_.end() ? *known : closures_.emplace_back();
  entry.message = closure;
  entry.expiry = now + kLinkClosureLifetime;
}

Time LinkClosures::expire_closures(Time now) {
  std::erase_if(closures_, [&](const Closure& closure) { return closure.expiry <= now; });
  return closures_.empty() ? kNever
                           : std::ranges::min_element(closures_, {}, &Closure::expiry)->expiry;
}

bool LinkClosures::stops_input(const LinkEnd& end) const {
  return std::ranges::any_of(closures_, [&](const Closure& closure) {
    return closure.message.stops_input() && closure.applies_to(end);
  });
}

Time LinkClosures::poll_port(const LinkPort& port, Time now) {
  Time deadline = kNever;
  for (Closure& closure : closures_) {
    if (closure.message.drain_id() != 0 && closure.applies_to(port.get_end())) {
      // A reset of the link lowers the cursor.
      closure.preceding_end = std::min(closure.preceding_end, port.get_sender().get_cursor());
      deadline = now + kDrainPollInterval;
    }
  }
  return deadline;
}

void LinkClosures::add_drains(LinkPort& port, bool has_unwritten_output, Drains& drains) const {
  const LinkSender& sender = port.get_sender();
  const uint64_t delivered_end =
      std::max(sender.get_peer_committed(), sender.get_queue().get_begin());
  for (const Closure& closure : closures_) {
    if (!closure.applies_to(port.get_end()) || delivered_end < closure.preceding_end) {
      continue;
    }
    proto::LinkDrain& drain = *drains.Add();
    drain.set_drain_id(closure.message.drain_id());
    drain.set_link_id(closure.message.link_id());
    const bool would_lose_output =
        has_unwritten_output && closure.message.next_peer_generation() != 0;
    if (!would_lose_output && closure.message.stops_input() &&
        delivered_end == sender.get_cursor()) {
      drain.set_is_drained(true);
      drain.set_sent_offset(delivered_end);
      drain.set_consumed_offset(port.get_receiver().get_cursor());
    }
  }
}

}  // namespace zinnia
