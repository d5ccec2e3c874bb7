#pragma once

#include <absl/status/statusor.h>
#include <sys/socket.h>

#include <cstdint>
#include <deque>
#include <memory>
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
class Connection {
 public:
  // Sockets are registered with `epoll_descriptor` under `epoll_key`.
  Connection(SocketAddress address, int epoll_descriptor, uint64_t epoll_key);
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
  void handle_writable();
  // Reads once and replaces `frames`, which are valid until the next call. A length above
  // kMaxPacketSize yields one empty frame and ends the connection.
  void receive_frames(std::vector<Bytes>& frames);

  Time get_connect_time() const { return descriptor_ < 0 ? connect_time_ : kNever; }
  bool is_connected() const { return is_connected_; }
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

  bool add_chunk();
  void open_socket(Time now);
  void close_socket(int error);
  void watch_socket(int operation, bool is_blocked);

  SocketAddress address_;
  int epoll_descriptor_;
  uint64_t epoll_key_;
  int descriptor_ = -1;
  int last_error_ = 0;
  bool is_connected_ = false;
  bool is_blocked_ = false;
  Time connect_time_{};
  Buffer input_;
  // Never empty.
  std::deque<Buffer> output_;
};

}  // namespace zinnia::traffic
