#pragma once

#include <vector>

#include "function/tcp_fixture.h"

namespace zinnia {

// The TCP of RFC 9293 and RFC 5961 for one pair of ports, without timers or out-of-order data.
class TcpEndpoint {
 public:
  enum class State : uint8_t { kClosed, kSynSent, kSynReceived, kSynchronized };

  struct Settings {
    // A closed server accepts a SYN.
    bool is_server = false;
    // Without it, a closed endpoint ignores segments.
    bool sends_resets = true;
    std::optional<uint8_t> window_scale;
  };

  explicit TcpEndpoint(const Settings& settings) : settings_(settings) {}

  State get_state() const { return state_; }
  // Synchronized with `peer`, and no FIN has been sent.
  bool is_open_with(const TcpEndpoint& peer) const;
  // Whether receive_segment() would advance the handshake, the data or the acknowledged number.
  bool makes_progress(const TestSegment& segment) const;
  // Whether the sequence number of `segment` belongs to the present connection of this sender.
  bool is_own_segment(const TestSegment& segment) const {
    return segment.sequence - initial_sequence_ <= next_sent_ - initial_sequence_;
  }
  std::vector<TestSegment> take_output() { return std::exchange(output_, {}); }

  // The next SYN or SYN-ACK starts `distance` after the last sequence number. With `is_cookie`, a
  // SYN-ACK has no window scale and leaves the server closed.
  void prepare_handshake(uint32_t distance, bool is_cookie);

  // These do nothing in a state that does not allow them.
  void open_connection();
  void send_data(size_t size);
  void close_connection();
  void abort_connection();
  void forget_connection() { state_ = State::kClosed; }
  // Sends the oldest unacknowledged segment again, or else a keep-alive.
  void retransmit_segment();

  void receive_segment(const TestSegment& segment);

 private:
  static constexpr uint16_t kWindow = 30000;
  static constexpr uint32_t kMaxSegmentSize = 1000;

  void start_connection(State state);
  void send_syn();
  void send_segment(uint8_t flags, uint32_t sequence, size_t payload_size = 0);
  void send_reset(const TestSegment& cause);
  void receive_while_closed(const TestSegment& segment);
  void receive_after_syn(const TestSegment& segment);
  void receive_synchronized(const TestSegment& segment);

  Settings settings_;
  State state_ = State::kClosed;
  uint32_t distance_ = 0;
  bool is_cookie_ = false;
  // The sequence numbers of the latest SYN cookie and of the SYN that it answered.
  std::optional<std::pair<uint32_t, uint32_t>> cookie_;
  uint32_t initial_sequence_ = 0;
  uint32_t peer_initial_sequence_ = 0;
  uint32_t unacknowledged_ = 0;
  uint32_t next_sent_ = 0;
  uint32_t next_received_ = 0;
  // In effect, or offered by the SYN.
  std::optional<uint8_t> window_scale_;
  bool has_sent_fin_ = false;
  bool has_received_fin_ = false;
  std::vector<TestSegment> output_;
};

}  // namespace zinnia
