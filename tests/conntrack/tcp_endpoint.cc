#include "conntrack/tcp_endpoint.h"

#include <algorithm>

namespace zinnia {
namespace {

bool has_flag(const TestSegment& segment, uint8_t flag) { return (segment.flags & flag) != 0; }

uint32_t get_sequence_end(const TestSegment& segment) {
  return segment.sequence + segment.payload_size + (has_flag(segment, kTcpSyn | kTcpFin) ? 1 : 0);
}

}  // namespace

bool TcpEndpoint::is_open_with(const TcpEndpoint& peer) const {
  return state_ == State::kSynchronized && !has_sent_fin_ &&
         peer_initial_sequence_ == peer.initial_sequence_;
}

bool TcpEndpoint::makes_progress(const TestSegment& segment) const {
  TcpEndpoint next = *this;
  next.receive_segment(segment);
  return next.state_ != State::kClosed &&
         (next.state_ != state_ || next.next_received_ != next_received_ ||
          next.unacknowledged_ != unacknowledged_);
}

void TcpEndpoint::prepare_handshake(uint32_t distance, bool is_cookie) {
  distance_ = distance;
  is_cookie_ = is_cookie;
}

void TcpEndpoint::start_connection(State state) {
  state_ = state;
  initial_sequence_ = unacknowledged_ = next_sent_ + distance_;
  next_sent_ = initial_sequence_ + 1;
  window_scale_ = settings_.window_scale;
  has_sent_fin_ = has_received_fin_ = false;
  cookie_.reset();
}

void TcpEndpoint::send_syn() {
  const bool has_ack = state_ == State::kSynReceived;
  output_.push_back({has_ack ? kTcpSynAck : kTcpSyn, initial_sequence_,
                     has_ack ? next_received_ : 0, 0, window_scale_, kWindow});
}

void TcpEndpoint::send_segment(uint8_t flags, uint32_t sequence, size_t payload_size) {
  output_.push_back({flags, sequence, next_received_, payload_size, {}, kWindow});
}

void TcpEndpoint::send_reset(const TestSegment& cause) {
  output_.push_back(has_flag(cause, kTcpAck) ? TestSegment{kTcpRst, cause.acknowledgement}
                                             : TestSegment{kTcpRstAck, 0, get_sequence_end(cause)});
}

void TcpEndpoint::open_connection() {
  if (state_ == State::kClosed && !settings_.is_server) {
    start_connection(State::kSynSent);
    send_syn();
  }
}

void TcpEndpoint::send_data(size_t size) {
  if (state_ == State::kSynchronized && !has_sent_fin_ &&
      next_sent_ + size - unacknowledged_ <= kWindow) {
    send_segment(kTcpAck, next_sent_, size);
    next_sent_ += size;
  }
}

void TcpEndpoint::close_connection() {
  if (state_ == State::kSynchronized && !has_sent_fin_) {
    has_sent_fin_ = true;
    send_segment(kTcpFin | kTcpAck, next_sent_++);
  }
}

void TcpEndpoint::abort_connection() {
  if (state_ == State::kSynReceived || state_ == State::kSynchronized) {
    send_segment(kTcpRstAck, next_sent_);
  }
  state_ = State::kClosed;
}

void TcpEndpoint::retransmit_segment() {
  const uint32_t size = next_sent_ - unacknowledged_;
  if (state_ == State::kSynSent || state_ == State::kSynReceived) {
    send_syn();
  } else if (state_ == State::kSynchronized && size == 0) {
    send_segment(kTcpAck, next_sent_ - 1);
  } else if (state_ == State::kSynchronized && has_sent_fin_ && size == 1) {
    send_segment(kTcpFin | kTcpAck, unacknowledged_);
  } else if (state_ == State::kSynchronized) {
    send_segment(kTcpAck, unacknowledged_,
                 std::min(size - (has_sent_fin_ ? 1 : 0), kMaxSegmentSize));
  }
}

void TcpEndpoint::receive_segment(const TestSegment& segment) {
  if (state_ == State::kClosed) {
    receive_while_closed(segment);
  } else if (state_ == State::kSynSent) {
    receive_after_syn(segment);
  } else {
    receive_synchronized(segment);
  }
}

void TcpEndpoint::receive_while_closed(const TestSegment& segment) {
  if (has_flag(segment, kTcpRst)) {
    return;
  }
  if (segment.flags == kTcpSyn && settings_.is_server) {
    start_connection(State::kSynReceived);
    peer_initial_sequence_ = segment.sequence;
    next_received_ = segment.sequence + 1;
    window_scale_ = segment.window_scale && !is_cookie_ ? window_scale_ : std::nullopt;
    send_syn();
    if (is_cookie_) {
      state_ = State::kClosed;
      cookie_ = {initial_sequence_, peer_initial_sequence_};
    }
  } else if (cookie_ == std::pair(segment.acknowledgement - 1, segment.sequence - 1)) {
    cookie_.reset();
    state_ = State::kSynReceived;
    receive_synchronized(segment);
  } else if (settings_.sends_resets) {
    send_reset(segment);
  }
}

void TcpEndpoint::receive_after_syn(const TestSegment& segment) {
  if (!has_flag(segment, kTcpAck)) {
    return;
  }
  if (segment.acknowledgement != next_sent_) {
    if (!has_flag(segment, kTcpRst)) {
      send_reset(segment);
    }
  } else if (has_flag(segment, kTcpRst)) {
    state_ = State::kClosed;
  } else if (has_flag(segment, kTcpSyn)) {
    state_ = State::kSynchronized;
    peer_initial_sequence_ = segment.sequence;
    next_received_ = segment.sequence + 1;
    unacknowledged_ = next_sent_;
    window_scale_ = segment.window_scale ? window_scale_ : std::nullopt;
    send_segment(kTcpAck, next_sent_);
  }
}

void TcpEndpoint::receive_synchronized(const TestSegment& segment) {
  const uint32_t window = uint32_t{kWindow} << window_scale_.value_or(0);
  const bool is_in_window = segment.sequence - next_received_ < window ||
                            get_sequence_end(segment) - 1 - next_received_ < window;
  if (has_flag(segment, kTcpRst)) {
    if (segment.sequence == next_received_) {
      state_ = State::kClosed;
    } else if (is_in_window) {
      send_segment(kTcpAck, next_sent_);
    }
    return;
  }
  if (state_ == State::kSynReceived && segment.flags == kTcpSyn &&
      segment.sequence == peer_initial_sequence_) {
    send_syn();
    return;
  }
  if (!is_in_window || has_flag(segment, kTcpSyn)) {
    send_segment(kTcpAck, next_sent_);
    return;
  }
  if (state_ == State::kSynReceived && segment.acknowledgement != next_sent_) {
    send_reset(segment);
    return;
  }
  if (next_sent_ - segment.acknowledgement > next_sent_ - initial_sequence_) {
    send_segment(kTcpAck, next_sent_);
    return;
  }
  state_ = State::kSynchronized;
  if (segment.acknowledgement - unacknowledged_ <= next_sent_ - unacknowledged_) {
    unacknowledged_ = segment.acknowledgement;
  }
  if (const uint32_t size = get_sequence_end(segment) - segment.sequence; size != 0) {
    if (next_received_ - segment.sequence < size) {
      next_received_ = get_sequence_end(segment);
      has_received_fin_ = has_flag(segment, kTcpFin);
    }
    send_segment(kTcpAck, next_sent_);
  }
  if (has_sent_fin_ && has_received_fin_ && unacknowledged_ == next_sent_) {
    state_ = State::kClosed;
  }
}

}  // namespace zinnia
