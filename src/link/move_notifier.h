#pragma once

#include <optional>

#include "runtime/scheduler.h"
#include "tunnel/wire.h"

namespace zinnia {

struct LinkEnd;
struct SliceContext;

// Spreads two facts along the links of a slice: that one of its endpoints is moving, and that one
// of its queues has no room for a further move. A move can lengthen any queue of the slice.
//
// Each fact expires a second after its last report. Until then it is sent repeatedly, so a
// MoveNotice needs no acknowledgement.
class MoveNotifier {
 public:
  explicit MoveNotifier(SliceContext& slice);

  // Notices go to the peer of `end`, which must stay valid until remove_link().
  void add_link(const LinkEnd& end) { ends_.push_back(&end); }
  void remove_link(const LinkEnd& end) { std::erase(ends_, &end); }

  // An endpoint is moving, or has just moved, failed over or restarted in place.
  void report_move();
  // A bucket transfer is copying or erasing. It counts as a move, but pauses nothing.
  void report_copy();
  void report_full_queue(Time now);
  // Without `pause`, the whole lifetime of the move counts as that of a pause.
  void handle_notice(const MoveNotice& notice, std::optional<PauseNotice> pause, Address sender,
                     Time now);

  bool is_move_recent() const { return is_move_recent_; }
  // The same without report_copy().
  bool is_pause_recent() const { return is_pause_recent_; }
  // Counts the periods in which is_move_recent() has held.
  uint32_t get_period_count() const { return period_count_; }
  bool has_full_queue(Time now) const { return now < full_queue_expiry_; }

 private:
  void start_period();
  void extend_expiry(Time& expiry, Time new_expiry);
  void send_notices(Time now) const;
  Time run(Time now);

  SliceContext& slice_;
  std::vector<const LinkEnd*> ends_;
  bool is_move_recent_ = false;
  bool is_pause_recent_ = false;
  // Reported since the last run().
  bool has_local_move_ = false;
  bool has_local_pause_ = false;
  uint32_t period_count_ = 0;
  Time move_expiry_ = Time::min();
  Time pause_expiry_ = Time::min();
  Time full_queue_expiry_ = Time::min();
  Time next_send_time_ = Time::min();
  Task task_;
};

}  // namespace zinnia
