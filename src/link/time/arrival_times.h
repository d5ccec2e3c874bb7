#pragma once

// Arrival times at feature level 2, whose streams have no time records. A receiver assumes that a
// packet has waited only for its path, unless a notice of the sender says that it is older.

#include "link/link_end.h"
#include "link/time/arrival_timeline.h"

namespace zinnia {

// The arrival times of a link's input.
class InputArrivals {
 public:
  explicit InputArrivals(const SliceContext& slice) : slice_(slice) {}

  // After a handoff, the predecessor relays segments without notices. Until the sender's first
  // notice, they count as having arrived at `earliest` or later.
  void expect_relayed_input(Time earliest, Time now);
  // `end` is the highest offset that the receiver holds with the segment.
  void handle_segment(const LinkHeader& header, uint64_t end, Time now);
  void handle_notice(const LinkHeader& header, Bytes notice, Time now);

  // The range that holds the received byte at `offset`.
  ArrivalTimeline::Mark find_range(uint64_t offset, Time now) const;
  void trim_ranges(uint64_t offset) {
    received_.trim_ranges(offset);
    announced_.trim_ranges(offset);
  }

 private:
  TimeInterval estimate_send_time(const LinkHeader& header, Time now);

  const SliceContext& slice_;
  ArrivalTimeline received_;
  ArrivalTimeline announced_;
  View sender_view_;
  // Half of the round trip to the sender, which is read again at `transit_expiry_`.
  Duration transit_time_{};
  Time transit_expiry_ = Time::min();
  Time relayed_arrival_{};
  Time relay_end_ = Time::min();
};

// The arrival times of a link's output, and the choice of the notices that announce them.
class OutputArrivals {
 public:
  // The state of the sender's stream, which has released bytes that are not committed.
  struct Progress {
    uint64_t committed;
    uint64_t transmitted;
    // The next transmission sends nothing above this.
    uint64_t send_limit;
    // The receiver may have missed notices: it is new, or is about to be probed.
    bool is_receiver_unconfirmed;
    bool is_receiver_answering;
  };

  ArrivalTimeline& get_timeline() { return timeline_; }

  // Call before each transmission. Returns where a notice that must precede it begins.
  std::optional<uint64_t> select_notice(const Progress& progress, Time now);

 private:
  ArrivalTimeline timeline_;
  uint64_t announced_end_ = 0;
  bool was_receiver_answering_ = false;
};

}  // namespace zinnia
