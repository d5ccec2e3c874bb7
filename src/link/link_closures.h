#pragma once

#include <span>
#include <vector>

#include "link/link_end.h"

namespace zinnia {

class Link;

// The proto::LinkClosure messages that are in force at one endpoint. A vswitch answers one request
// at a time, so a later one stops no input until the earlier one has ended.
class LinkClosures {
 public:
  using Drains = google::protobuf::RepeatedPtrField<proto::LinkDrain>;
  using Messages = google::protobuf::RepeatedPtrField<proto::LinkClosure>;

  void add_closure(const proto::LinkClosure& closure, Time now);
  // Adds the stops that a predecessor has logged. They are overdue unless this switch has them too.
  void inherit_stops(const Messages& stops);
  // A closure that stops the input of one of `ends` becomes overdue instead, until the endpoint has
  // applied an update with a higher drain_fence. Returns the next expiry.
  Time expire_closures(std::span<const LinkEnd> ends, uint64_t applied_fence, Time now);
  void remove_stops(const LinkEnd& end);
  // See VSwitchStatus.awaited_drain_fence.
  uint64_t get_awaited_fence() const { return awaited_fence_; }
  // The closures with `stops_input`.
  Messages list_stops() const;
  bool has_same_stops(const Messages& stops) const;

  bool is_empty() const { return closures_.empty(); }
  bool is_closing(const LinkEnd& end) const {
    return std::ranges::any_of(closures_,
                               [&](const Closure& closure) { return closure.applies_to(end); });
  }
  bool stops_input(const LinkEnd& end) const;
  // For a vswitch: whether a request that stops one of its links does not stop `end`. As of the
  // last expire_closures().
  bool is_missed_by_a_stop(const LinkEnd& end) const;
  // For an attachment: whether an update that stops `end` leaves the attachment at this gateway.
  bool keeps_gateway(const LinkEnd& end) const;

  // Notes the packets that precede each new closure of `port`. Returns when to call it again, and
  // to compare the result of add_drains().
  Time poll_port(const Link& port, Time now);
  // `has_unwritten_output` is whether an attachment's port holds packets that it has consumed.
  void add_drains(Link& port, bool has_unwritten_output, Drains& drains) const;

 private:
  struct Closure {
    bool applies_to(const LinkEnd& end) const;

    proto::LinkClosure message;
    Time renewal_deadline{};
    Time expiry{};
    // The sender's cursor at the first poll_port().
    uint64_t preceding_end = UINT64_MAX;
  };

  Closure& open_closure(const proto::LinkClosure& message);

  std::vector<Closure> closures_;
  uint64_t awaited_fence_ = 0;
  // The requests that stop a link of the endpoint.
  std::vector<uint64_t> stopping_drain_ids_;
  // The first of those, or else the first request that renews its closures.
  uint64_t current_drain_id_ = 0;
};

}  // namespace zinnia
