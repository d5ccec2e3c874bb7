#pragma once

#include <vector>

#include "base/bytes.h"

namespace zinnia {

// Turns frames into the packets that a TAP device takes, and merges consecutive segments of a TCP
// connection into one. A merged packet segments into exactly the frames that it came from, so order
// is kept, and a segment with a wrong checksum is never merged.
class TcpCoalescer {
 public:
  struct Packet {
    // A VirtioHeader and a frame, in pieces. They are valid until the next call.
    std::span<const Bytes> pieces;
    size_t frame_count = 0;
  };

  // Removes one or more frames from `records`, which is not empty.
  Packet take_packet(Bytes& records);

 private:
  ByteVector headers_;
  std::vector<Bytes> pieces_;
};

}  // namespace zinnia
