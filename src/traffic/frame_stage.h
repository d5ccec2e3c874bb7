#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace zinnia::traffic {

// The frames that one peer has built while other threads read its Connection.
class FrameStage {
 public:
  // Returns space that is valid until the next call.
  uint8_t* append_frame(uint32_t size, uint32_t flow) {
    entries_.push_back({size, flow});
    byte_count_ += size;
    if (bytes_.size() < byte_count_) {
      bytes_.resize(2 * byte_count_);
    }
    return &bytes_[byte_count_ - size];
  }

  // Calls `handler` with each frame and its flow, in order.
  template <typename Handler>
  void take_frames(Handler handler) {
    ByteReader reader(bytes_);
    for (const Entry& entry : entries_) {
      handler(reader.read_bytes(entry.size), entry.flow);
    }
    entries_.clear();
    byte_count_ = 0;
  }

 private:
  struct Entry {
    uint32_t size;
    uint32_t flow;
  };

  std::vector<Entry> entries_;
  ByteVector bytes_;
  size_t byte_count_ = 0;
};

}  // namespace zinnia::traffic
