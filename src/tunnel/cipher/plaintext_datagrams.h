#pragma once

#include <memory>
#include <vector>

#include "tunnel/cipher/frame_keys.h"

namespace zinnia {

// A view of consecutive datagrams for one peer, whose frames are not encrypted yet.
struct PlaintextDatagrams {
  struct Frame {
    const FrameKey* key;
    // The range of `bytes` that encrypt_frame() takes.
    uint32_t begin;
    uint32_t size;
  };

  // Encrypts `bytes` in place and returns them. Call it once.
  Bytes encrypt_frames() const;

  Address destination;
  size_t datagram_size;
  MutableBytes bytes;
  std::span<const Frame> frames;
};

// A copy of PlaintextDatagrams that another thread can encrypt, even after its slices have changed
// their keys or were deleted.
class DetachedDatagrams {
 public:
  // Allocates and touches the memory of the largest send.
  DetachedDatagrams();

  void copy_datagrams(const PlaintextDatagrams& source);

  // Encrypts the copy, releases its keys and returns its bytes. Call it once for each copy.
  Bytes encrypt_frames();

  Address get_destination() const { return datagrams_.destination; }
  size_t get_datagram_size() const { return datagrams_.datagram_size; }

 private:
  PlaintextDatagrams datagrams_{};
  ByteVector bytes_;
  std::vector<PlaintextDatagrams::Frame> frames_;
  std::vector<std::shared_ptr<const FrameKey>> keys_;
};

}  // namespace zinnia
