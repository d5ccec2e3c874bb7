#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "base/bytes.h"
#include "base/protocol.h"

namespace zinnia::traffic {

// The first `offset` of its `size` bytes are consumed.
struct StreamBuffer {
  static constexpr size_t kCapacity = 128 * 1024;

  std::unique_ptr<uint8_t[]> bytes = std::make_unique_for_overwrite<uint8_t[]>(kCapacity);
  size_t size = 0;
  size_t offset = 0;
};

// The records that wait for one socket.
class FrameQueue {
 public:
  // Returns space for a frame of `size` bytes, or null if the queue is at its limit.
  uint8_t* append_frame(uint32_t size) { return can_append(size) ? append_record(size) : nullptr; }
  bool can_append(uint32_t size) const {
    return has_capacity(size) || chunks_.size() < kMaxChunkCount;
  }
  // The same without a limit.
  uint8_t* append_record(uint32_t size) {
    StreamBuffer& chunk = has_capacity(size) ? chunks_.back() : chunks_.emplace_back();
    uint8_t* record = chunk.bytes.get() + chunk.size;
    chunk.size += kRecordHeaderSize + size;
    store_be32(record, size);
    return record + kRecordHeaderSize;
  }

  // The next bytes to write. Empty only if the queue is.
  Bytes peek_bytes() const {
    const StreamBuffer& chunk = chunks_.front();
    return {chunk.bytes.get() + chunk.offset, chunk.size - chunk.offset};
  }
  void consume_bytes(size_t count);
  // Makes a partly written record unwritten.
  void rewind_record() { chunks_.front().offset = find_unwritten_record(); }
  // Moves the rest of a partly written record to `output`.
  void finish_record(ByteVector& output);
  // Frames that are not completely written yet.
  uint64_t count_frames() const;

 private:
  // 256 MiB: about 1 s of one direction of IMIX at 600,000 packets/s.
  static constexpr size_t kMaxChunkCount = 2048;

  bool has_capacity(uint32_t size) const {
    return chunks_.back().size + kRecordHeaderSize + size <= StreamBuffer::kCapacity;
  }
  // The offset in the first chunk of the first record that is not completely written.
  size_t find_unwritten_record() const;

  // Never empty. Each holds whole records.
  std::deque<StreamBuffer> chunks_ = std::deque<StreamBuffer>(1);
};

}  // namespace zinnia::traffic
