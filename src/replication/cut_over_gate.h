#pragma once

#include "link/link_group.h"

namespace zinnia {

// The target's outputs must not overtake the source's. So the source of a bucket transfer *pauses*
// all its input until the receivers have committed its outputs, and only then cuts over. A pause
// has a timeout and is not logged, so a failed receiver delays the transfer and not the traffic.
class CutOverGate {
 public:
  enum class Action : uint8_t { kWait, kMarkLanes, kCutOver };

  CutOverGate(SliceContext& slice, LinkSet& links) : slice_(slice), links_(links) {}

  // kMarkLanes starts a pause. `are_lanes_confirmed` is whether every lane has confirmed its last
  // marker.
  Action get_action(bool are_lanes_confirmed, Time now);
  // Resumes all input.
  void reset_pause();

  bool is_paused() const { return state_ == State::kPaused; }
  bool stops_port(uint32_t port) const {
    return is_paused() || (state_ == State::kThrottled && port == throttled_port_);
  }
  Time get_pause_begin() const { return pause_begin_; }
  Time get_deadline() const { return deadline_; }
  // The receiver that the last attempt has waited for in vain, or zero.
  EndpointId get_blocking_peer_id() const { return blocking_peer_id_; }

 private:
  enum class State : uint8_t {
    kRunning,
    kPaused,
    // Only the input for a slow receiver stops, which has a backlog to read in the meantime.
    kThrottled,
  };

  // Returns `group.end` if the receivers of `group` have committed everything.
  uint32_t find_undrained_link(const LinkGroup& group) const;
  Action start_pause(Time now);
  void handle_timeout(uint32_t link_index, Time now);
  void postpone_pause(Time now);

  SliceContext& slice_;
  LinkSet& links_;
  State state_ = State::kRunning;
  // The end of `state_`.
  Time deadline_ = Time::min();
  Time pause_begin_{};
  uint32_t throttled_port_ = 0;
  bool has_throttled_ = false;
  int failure_count_ = 0;
  EndpointId blocking_peer_id_ = 0;
  // No further pause starts before it has committed this much.
  LinkStreamId blocking_stream_{};
  uint64_t blocking_offset_ = 0;
};

}  // namespace zinnia
