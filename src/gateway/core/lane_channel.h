#pragma once

#include <string>
#include <vector>

#include "base/failover_timeouts.h"
#include "zinnia/lane.pb.h"

namespace zinnia {

// One end of a reliable, ordered exchange of LaneItems. It carries little, so it repeats everything
// behind a loss, and has a fixed window.
class LaneChannel {
 public:
  // The headers of a segment for each item can fill a narrow link. On a congested path, a partial
  // segment therefore waits for the acknowledgement of the former ones (Nagle's algorithm).
  void set_congested(bool is_congested) { is_congested_ = is_congested; }
  void queue_item(const proto::LaneItem& item);
  // Returns the items that `segment` completes. It skips malformed ones.
  std::vector<proto::LaneItem> handle_segment(const proto::LaneSegment& segment);

  // Sets the stream's fields in `segment`. Returns whether it has content or a new acknowledgement.
  bool fill_segment(proto::LaneSegment& segment, Duration rtt, Time now);
  Time get_deadline(Duration rtt) const {
    return sent_size_ == 0 ? kNever : retry_.get_deadline(rtt);
  }

  uint64_t get_end_offset() const { return acknowledged_offset_ + output_.size(); }
  uint64_t get_acknowledged_offset() const { return acknowledged_offset_; }
  // Two repetitions have had no acknowledgement.
  bool is_stalled() const { return retry_.get_attempt_count() > 3; }

 private:
  // The unacknowledged bytes, of which the first `sent_size_` are in flight.
  std::string output_;
  size_t sent_size_ = 0;
  uint64_t acknowledged_offset_ = 0;
  RetryTimer retry_;
  // The received part of the next item.
  std::string input_;
  uint64_t received_offset_ = 0;
  bool is_acknowledgement_due_ = false;
  bool is_congested_ = false;
};

}  // namespace zinnia
