#pragma once

#include <absl/status/statusor.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/protocol.h"
#include "base/time.h"

namespace zinnia::traffic {

struct SocketAddress {
  std::string text;
  sockaddr_storage storage{};
  socklen_t size = 0;
};

// Resolves HOST:PORT or unix:PATH.
absl::StatusOr<SocketAddress> resolve_attachment(const std::string& text);

// A non-blocking client of one stream attachment. Frames queue while the socket is full or
// disconnected, so that an outage shows as delay and not as a smaller load.
//
// It stays connected to every gateway of a movable attachment, and follows their start and stop
// records as docs/gateways.md describes.
class Connection {
 public:
  // Sockets are registered with `epoll_descriptor` under `epoll_key`, with their index in its
  // upper 32 bits.
  Connection(const std::vector<SocketAddress>& addresses, int epoll_descriptor, uint64_t epoll_key);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // Returns space for a frame of `size` bytes, or null if the queue is at its limit.
  uint8_t* append_frame(uint32_t size) {
    if (output_.back().size + kRecordHeaderSize + size > kBufferSize && !add_chunk()) {
      return nullptr;
    }
    Buffer& chunk = output_.back();
    uint8_t* record = chunk.bytes.get() + chunk.size;
    chunk.size += kRecordHeaderSize + size;
    store_be32(record, size);
    return record + kRecordHeaderSize;
  }

  // Connects if get_connect_time() has come, then writes what the socket accepts.
  void flush_output(Time now);
  void handle_writable(size_t socket_index);
  // Reads once and replaces `frames`, which are valid until the next call. A length above
  // kMaxPacketSize yields one empty frame and ends the connection.
  void receive_frames(size_t socket_index, std::vector<Bytes>& frames);
  // If that call has read the start record of a takeover, the number of frames before it.
  std::optional<size_t> get_takeover_index() const { return takeover_index_; }

  Time get_connect_time() const;
  bool is_connected() const { return active_ != nullptr; }
  // The address and the last error.
  std::string describe_failure() const;
  // Frames that are not completely written yet.
  uint64_t count_queued_frames() const;

 private:
  static constexpr size_t kBufferSize = 128 * 1024;

  // Holds whole records, except at the end of the input. `offset` bytes are consumed.
  struct Buffer {
    std::unique_ptr<uint8_t[]> bytes = std::make_unique_for_overwrite<uint8_t[]>(kBufferSize);
    size_t size = 0;
    size_t offset = 0;
  };

  struct Socket {
    SocketAddress address;
    uint64_t epoll_key = 0;
    int descriptor = -1;
    int last_error = 0;
    bool is_connected = false;
    bool is_blocked = false;
    // It was opened before `view_` arrived.
    bool predates_view = false;
    Time connect_time{};
    Buffer input;
    // The rest of a partly written frame, and answers to stop records.
    ByteVector final_output;
  };

  bool add_chunk();
  void open_socket(Socket& socket, Time now);
  void close_socket(Socket& socket, int error);
  void watch_socket(Socket& socket, int operation, bool is_blocked);
  // Returns the number of bytes written.
  size_t send_bytes(Socket& socket, Bytes bytes);
  // The offset in the first chunk of the first record that is not completely written.
  size_t find_unwritten_record() const;
  void handle_start_record(Socket& socket, Bytes view, size_t frame_count);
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
  // Never empty.
  std::deque<Buffer> output_;
};

}  // namespace zinnia::traffic
