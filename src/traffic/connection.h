#pragma once

#include <absl/status/statusor.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/protocol.h"
#include "base/time.h"
#include "memif/client.h"
#include "traffic/frame_queue.h"
#include "traffic/lane_client.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::traffic {

struct SocketAddress {
  std::string text;
  sockaddr_storage storage{};
  socklen_t size = 0;
  std::optional<memif::Mode> memif_mode;
};

// Resolves HOST:PORT, unix:PATH, memif:PATH (packed mode) or memif-ethernet:PATH.
absl::StatusOr<SocketAddress> resolve_attachment(const std::string& text);

// A non-blocking client of one stream attachment. Frames queue while the socket is full or
// disconnected, so that an outage shows as delay and not as a smaller load.
//
// It stays connected to every gateway of a movable attachment, and follows their start and stop
// records as docs/gateways.md describes. With `has_lanes`, a LaneClient uses all of them at once.
class Connection {
 public:
  // Sockets are registered with `epoll_descriptor` under `epoll_key`, with their index in its
  // upper 32 bits.
  Connection(const std::vector<SocketAddress>& addresses, int epoll_descriptor, uint64_t epoll_key,
             bool has_lanes = false);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // Returns space for a frame of `size` bytes, or null if the queue is at its limit.
  uint8_t* append_frame(uint32_t size, uint32_t flow) {
    return lanes_ != nullptr ? lanes_->append_frame(size, flow) : output_.append_frame(size);
  }
  // The two steps of append_frame(), for a connection with lanes.
  bool can_append(uint32_t size, uint32_t flow) const { return lanes_->can_append(size, flow); }
  uint8_t* append_record(uint32_t size, uint32_t flow) { return lanes_->append_record(size, flow); }
  // See SentSamples.lane_indexes.
  uint32_t get_lane_index(uint32_t flow) const {
    return lanes_ != nullptr ? lanes_->get_lane_index(flow) : 0;
  }

  // Connects if get_connect_time() has come, then writes what the socket accepts.
  void flush_output(Time now);
  void handle_writable(size_t socket_index);
  // For a memif connection, whose events arise in shared memory. See Poller::MemoryCheck.
  Poller::MemoryState check_rings(size_t socket_index, bool should_notify);
  bool has_rings() const { return sockets_.front().address.memif_mode.has_value(); }
  // Reads once and replaces `frames`, which are valid until the next call. A length above
  // kMaxPacketSize yields one empty frame and ends the connection.
  void receive_frames(size_t socket_index, std::vector<Bytes>& frames);
  // If that call has read the start record of a takeover, the number of frames before it.
  std::optional<size_t> get_takeover_index() const { return takeover_index_; }

  size_t count_sockets() const { return sockets_.size(); }
  // The two steps of receive_frames(). Threads may read different sockets at the same time. The
  // first returns whether it has filled its buffer.
  bool read_socket(size_t socket_index);
  void parse_input(size_t socket_index, std::vector<Bytes>& frames);
  // Does the writes of flush_output() for one lane, and leaves a full or failed socket to that
  // function. Threads may write different lanes at the same time.
  void write_lane(size_t socket_index);

  Time get_connect_time() const;
  // With lanes, whether all have started.
  bool is_connected() const;
  // The address and the last error.
  std::string describe_failure() const;
  // Frames that are not completely written yet.
  uint64_t count_queued_frames() const;
  void write_lanes(proto::ReceiverRecord& record) const { record.MergeFrom(lane_record_); }

 private:
  struct Socket {
    // Null unless a memif handshake is complete.
    memif::Channel* get_channel() const {
      return ring_client != nullptr ? ring_client->get_channel() : nullptr;
    }
    // Like send() and recv().
    ssize_t send_bytes(Bytes bytes) const;
    ssize_t receive_bytes(MutableBytes space) const;

    SocketAddress address;
    uint64_t epoll_key = 0;
    int descriptor = -1;
    // Set while a memif address has a descriptor.
    std::unique_ptr<memif::Client> ring_client;
    int last_error = 0;
    // Why the last memif connection ended.
    std::string ring_error;
    // Of the last read_socket().
    int read_error = 0;
    bool is_connected = false;
    bool is_blocked = false;
    // It was opened before `view_` arrived.
    bool predates_view = false;
    Time connect_time{};
    StreamBuffer input;
    // The rest of a partly written frame, and answers to stop records.
    ByteVector final_output;
    // What the formerly active socket held when this one's start record arrived.
    ByteVector predecessor_input;
  };

  void open_socket(Socket& socket, Time now);
  void close_socket(Socket& socket, int error);
  void watch_socket(Socket& socket, int operation, bool is_blocked);
  void handle_connection(Socket& socket);
  void continue_handshake(Socket& socket);
  // Returns the number of bytes written.
  size_t send_bytes(Socket& socket, Bytes bytes);
  void send_queue(Socket& socket, FrameQueue& queue);
  void handle_lane_record(size_t socket_index, const LaneRecord& record);
  // Copies the input that has reached `socket` to `buffer`, and appends its frames to `frames`.
  static void read_remaining_frames(const Socket& socket, ByteVector& buffer,
                                    std::vector<Bytes>& frames);
  void handle_start_record(Socket& socket, Bytes view, std::vector<Bytes>& frames);
  void handle_stop_record(Socket& socket);

  int epoll_descriptor_;
  std::vector<Socket> sockets_;
  // The socket that carries the frames, or null.
  Socket* active_ = nullptr;
  // The body of the last start record that was followed: an epoch and a term.
  std::array<uint8_t, 12> view_{};
  std::optional<size_t> takeover_index_;
  // Without start and stop records, the only socket is active whenever it is connected.
  bool is_movable_;
  FrameQueue output_;
  // Unless it is null, `active_` and `output_` are unused.
  std::unique_ptr<LaneClient> lanes_;
  // Only the addresses and changes of the lanes.
  proto::ReceiverRecord lane_record_;
};

}  // namespace zinnia::traffic
