#pragma once

#include "link/link_sender.h"

namespace zinnia {

// Whether the packets of `sender` wait for its path. Literals may share that path's bottleneck.
bool is_congested(const LinkSender& sender);

// Decides whether a router logs its outputs literally.
//
// A successor needs a sender's input to rebuild an edit, and the packets of the router's other
// ports would wait behind that edit for as long as the sender is silent. Literals need no sender,
// but take more CPU time and cross the path to each backup. A router therefore uses edits only
// while literals would overload it. See journal/router-outputs.md.
class LiteralPolicy {
 public:
  // The state at the end of a turn.
  struct Turn {
    // Input is left unread, or the log or an output waits for its path.
    bool has_backlog = false;
    uint64_t uncommitted_log_size = 0;
    // See LogShipper::get_validated_window().
    uint64_t log_window = 0;
  };

  bool prefers_literals(Time now) const { return now >= edit_period_end_; }

  void record_turn(const Turn& turn, Time now);

 private:
  // The first of the consecutive turns with a backlog.
  Time backlog_begin_ = kNever;
  Time edit_period_end_ = Time::min();
  // For how long after an overload edits are used.
  Duration edit_period_{};
};

}  // namespace zinnia
