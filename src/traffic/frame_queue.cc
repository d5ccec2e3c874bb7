#include "traffic/frame_queue.h"

namespace zinnia::traffic {

void FrameQueue::consume_bytes(size_t count) {
  StreamBuffer& chunk = chunks_.front();
  chunk.offset += count;
  if (chunk.offset == chunk.size && chunks_.size() > 1) {
    chunks_.pop_front();
  } else if (chunk.offset == chunk.size) {
    chunk.size = chunk.offset = 0;
  }
}

size_t FrameQueue::find_unwritten_record() const {
  const StreamBuffer& chunk = chunks_.front();
  size_t boundary = 0;
  while (boundary < chunk.offset) {
    const size_t next = boundary + kRecordHeaderSize + load_be32(&chunk.bytes[boundary]);
    if (next > chunk.offset) {
      break;
    }
    boundary = next;
  }
  return boundary;
}

void FrameQueue::finish_record(ByteVector& output) {
  const StreamBuffer& chunk = chunks_.front();
  if (const size_t begin = find_unwritten_record(); begin < chunk.offset) {
    const size_t count = begin + kRecordHeaderSize + load_be32(&chunk.bytes[begin]) - chunk.offset;
    append_bytes(output, peek_bytes().first(count));
    consume_bytes(count);
  }
}

uint64_t FrameQueue::count_frames() const {
  uint64_t count = 0;
  for (const StreamBuffer& chunk : chunks_) {
    for (size_t end = 0; end < chunk.size;) {
      const uint32_t size = load_be32(&chunk.bytes[end]);
      end += kRecordHeaderSize + size;
      count += end > chunk.offset && size >= kMinPacketSize ? 1 : 0;
    }
  }
  return count;
}

}  // namespace zinnia::traffic
