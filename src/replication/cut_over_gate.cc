#include "replication/cut_over_gate.h"

#include <algorithm>
#include <utility>

namespace zinnia {
namespace {

// Both double with each failed attempt. The longest pause stays far below an ingress queue's 0.5 s.
constexpr Duration kMinPauseTimeout = 20ms;
constexpr Duration kMinAttemptInterval = 250ms;
constexpr int kMaxDoublingCount = 3;
// For the commit at each end of a link, the link itself, and a retransmission.
constexpr int kPauseRttCount = 4;
constexpr Duration kThrottleTimeout = 10s;
// A receiver with less has a long latency, which a throttle would only add to.
constexpr uint64_t kMinThrottledBacklog = uint64_t{64} << 10;

}  // namespace

uint32_t CutOverGate::find_undrained_link(const LinkGroup& group) const {
  uint32_t index = group.begin;
  while (index < group.end && links_[index]->get_sender().count_uncommitted_bytes() == 0) {
    ++index;
  }
  return index;
}

CutOverGate::Action CutOverGate::get_action(bool are_lanes_confirmed, Time now) {
  if (state_ == State::kRunning) {
    return now >= deadline_ ? start_pause(now) : Action::kWait;
  }
  slice_.moves.report_move();
  const LinkGroup group = is_paused() || links_.get_port_count() != 2
                              ? LinkGroup{0, static_cast<uint32_t>(links_.size())}
                              : links_.get_group(1 - throttled_port_);
  const uint32_t index = find_undrained_link(group);
  if (index == group.end && !is_paused()) {
    return start_pause(now);
  }
  if (index == group.end && are_lanes_confirmed) {
    blocking_peer_id_ = 0;
    return Action::kCutOver;
  }
  if (now >= deadline_) {
    handle_timeout(index, now);
  }
  return Action::kWait;
}

CutOverGate::Action CutOverGate::start_pause(Time now) {
  Duration max_rtt{};
  for (const auto& link : links_) {
    const EndpointId peer_id = link->get_end().peer_id;
    if (link->get_sender().is_stalled() || link->is_suspected() ||
        (link->get_end().get_output_id() == blocking_stream_ &&
         link->get_sender().get_peer_committed() < blocking_offset_)) {
      blocking_peer_id_ = peer_id;
      postpone_pause(now);
      return Action::kWait;
    }
    if (const Location peer = slice_.forwarding.get_location(peer_id); peer.view.epoch != 0) {
      max_rtt = std::max(max_rtt, slice_.estimate_rtt(peer.address));
    }
  }
  for (const auto& link : links_) {
    link->get_sender().request_prompt_ack();
  }
  slice_.moves.report_move();
  state_ = State::kPaused;
  pause_begin_ = now;
  deadline_ = now + kPauseRttCount * max_rtt + kMinPauseTimeout * (1 << failure_count_);
  return Action::kMarkLanes;
}

void CutOverGate::handle_timeout(uint32_t link_index, Time now) {
  const bool is_link = link_index < links_.size();
  blocking_peer_id_ = is_link ? links_[link_index]->get_end().peer_id : 0;
  if (is_link) {
    blocking_stream_ = links_[link_index]->get_end().get_output_id();
    blocking_offset_ = links_[link_index]->get_sender().get_cursor();
  }
  if (is_link && links_.get_port_count() == 2 && !links_.is_sibling_link(link_index) &&
      links_[link_index]->get_sender().count_uncommitted_bytes() >= kMinThrottledBacklog &&
      !std::exchange(has_throttled_, true)) {
    state_ = State::kThrottled;
    throttled_port_ = 1 - links_.get_port(link_index);
    deadline_ = now + kThrottleTimeout;
  } else {
    postpone_pause(now);
  }
}

void CutOverGate::postpone_pause(Time now) {
  reset_pause();
  deadline_ = now + kMinAttemptInterval * (1 << failure_count_);
  failure_count_ = std::min(failure_count_ + 1, kMaxDoublingCount);
}

void CutOverGate::reset_pause() {
  state_ = State::kRunning;
  has_throttled_ = false;
}

}  // namespace zinnia
