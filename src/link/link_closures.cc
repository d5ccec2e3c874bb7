#include "link/link_closures.h"

#include "base/link_closure_timeouts.h"
#include "link/link.h"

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

LinkClosures::Closure& LinkClosures::open_closure(const proto::LinkClosure& message) {
  const auto known = std::ranges::find_if(closures_, [&](const Closure& other) {
    return other.message.link_id() == message.link_id() &&
           other.message.drain_id() == message.drain_id();
  });
  return known != closures_.end() ? *known : closures_.emplace_back();
}

void LinkClosures::add_closure(const proto::LinkClosure& closure, Time now) {
  Closure& entry = open_closure(closure);
  const bool has_ended = entry.message.stops_input() && !closure.stops_input();
  entry.message = closure;
  entry.renewal_deadline = has_ended ? now : now + kLinkClosureRenewalTimeout;
  entry.expiry = now + kLinkClosureLifetime;
}

void LinkClosures::inherit_stops(const Messages& stops) {
  for (const proto::LinkClosure& stop : stops) {
    proto::LinkClosure& known = open_closure(stop).message;
    if (!known.stops_input() || known.drain_fence() < stop.drain_fence()) {
      known = stop;
    }
  }
}

Time LinkClosures::expire_closures(std::span<const LinkEnd> ends, uint64_t applied_fence,
                                   Time now) {
  Time next_expiry = kNever;
  awaited_fence_ = 0;
  current_drain_id_ = 0;
  stopping_drain_ids_.clear();
  std::erase_if(closures_, [&](const Closure& closure) {
    const proto::LinkClosure& message = closure.message;
    const bool has_link =
        std::ranges::any_of(ends, [&](const LinkEnd& end) { return closure.applies_to(end); });
    if (closure.renewal_deadline > now) {
      next_expiry = std::min(next_expiry, closure.renewal_deadline);
      if (has_link && current_drain_id_ == 0) {
        current_drain_id_ = message.drain_id();
      }
    } else if (!message.stops_input() && closure.expiry > now) {
      next_expiry = std::min(next_expiry, closure.expiry);
    } else if (message.stops_input() && has_link && message.drain_fence() >= applied_fence) {
      awaited_fence_ = std::max(awaited_fence_, message.drain_fence() + 1);
    } else {
      return true;
    }
    if (message.stops_input() && has_link &&
        std::ranges::count(stopping_drain_ids_, message.drain_id()) == 0) {
      stopping_drain_ids_.push_back(message.drain_id());
    }
    return false;
  });
  if (!stopping_drain_ids_.empty()) {
    current_drain_id_ = stopping_drain_ids_.front();
  }
  return next_expiry;
}

void LinkClosures::remove_stops(const LinkEnd& end) {
  std::erase_if(closures_, [&](const Closure& closure) {
    return closure.message.stops_input() && closure.applies_to(end);
  });
}

LinkClosures::Messages LinkClosures::list_stops() const {
  Messages stops;
  for (const Closure& closure : closures_) {
    if (closure.message.stops_input()) {
      *stops.Add() = closure.message;
    }
  }
  return stops;
}

bool LinkClosures::has_same_stops(const Messages& stops) const {
  return std::ranges::equal(list_stops(), stops, {}, &proto::LinkClosure::SerializeAsString,
                            &proto::LinkClosure::SerializeAsString);
}

bool LinkClosures::stops_input(const LinkEnd& end) const {
  return std::ranges::any_of(closures_, [&](const Closure& closure) {
    return closure.message.stops_input() && closure.applies_to(end);
  });
}

bool LinkClosures::is_missed_by_a_stop(const LinkEnd& end) const {
  return std::ranges::any_of(stopping_drain_ids_, [&](uint64_t drain_id) {
    return std::ranges::none_of(closures_, [&](const Closure& closure) {
      return closure.message.drain_id() == drain_id && closure.message.stops_input() &&
             closure.applies_to(end);
    });
  });
}

bool LinkClosures::keeps_gateway(const LinkEnd& end) const {
  return std::ranges::any_of(closures_, [&](const Closure& closure) {
    return closure.message.stops_input() && closure.message.next_peer_generation() == 0 &&
           closure.applies_to(end);
  });
}

Time LinkClosures::poll_port(const Link& port, Time now) {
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

void LinkClosures::add_drains(Link& port, bool has_unwritten_output, Drains& drains) const {
  const LinkSender& sender = port.get_sender();
  const uint64_t delivered_end =
      std::max(sender.get_peer_committed(), sender.get_queue().get_begin());
  for (const Closure& closure : closures_) {
    // Only vswitches order the requests, so the two ends of an attachment's link cannot disagree.
    const bool is_waiting = port.get_end().is_replicated && !closure.message.stops_input() &&
                            closure.message.drain_id() != current_drain_id_;
    if (is_waiting || !closure.applies_to(port.get_end()) ||
        delivered_end < closure.preceding_end) {
      continue;
    }
    proto::LinkDrain& drain = *drains.Add();
    drain.set_drain_id(closure.message.drain_id());
    drain.set_drain_fence(closure.message.drain_fence());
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
