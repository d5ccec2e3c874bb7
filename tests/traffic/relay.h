#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "base/bytes.h"

namespace zinnia::traffic {

// Stands in for a slice: listening stream attachments with a thread each. Attachments 2N and 2N + 1
// form a pair.
class Relay {
 public:
  // Calls are serialized.
  using FrameHandler = std::function<void(size_t attachment, ByteVector frame)>;

  // Without a handler, the bytes of each attachment are copied to the other one of its pair.
  Relay(size_t attachment_count, bool use_tcp, FrameHandler handler = nullptr);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay();

  const std::string& get_address(size_t attachment) const {
    return attachments_[attachment].address;
  }
  // Drops the frame if the attachment has no connection.
  void send_frame(size_t attachment, Bytes frame);
  void close_connection(size_t attachment);

 private:
  struct Attachment {
    std::string address;
    int listener = -1;
    // Guards `connection` against being closed during a write.
    std::mutex mutex;
    int connection = -1;
    std::jthread thread;
  };

  void open_listener(size_t index, bool use_tcp);
  void serve_attachment(size_t index);
  void read_connection(size_t index, int connection);
  void send_bytes(size_t attachment, Bytes bytes);

  std::filesystem::path directory_;
  FrameHandler handler_;
  std::mutex handler_mutex_;
  std::deque<Attachment> attachments_;
};

}  // namespace zinnia::traffic
