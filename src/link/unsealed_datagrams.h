#pragma once

#include <memory>
#include <vector>

#include "link/slice_cipher.h"

namespace zinnia {

// A view of consecutive datagrams for one peer, whose frames are not encrypted yet.
struct UnsealedDatagrams {
  struct Frame {
    const SendKey* key;
    uint64_t nonce;
    // The range of `bytes` that seal_frame() takes.
    uint32_t begin;
    uint32_t size;
  };

  // Encrypts `bytes` in place and returns them. Call it once.
  Bytes seal_frames() const;

  Address destination;
  DatagramHeader header;
  size_t datagram_size;
  MutableBytes bytes;
  std::span<const Frame> frames;
};

// A copy of UnsealedDatagrams that another thread can seal, even after its slices have changed
// their keys or were deleted.
class DetachedDatagrams {
 public:
  // Allocates and touches the memory of the largest send.
  DetachedDatagrams();

  void copy_datagrams(const UnsealedDatagrams& source);

  // Encrypts the copy, releases its keys and returns its bytes. Call it once for each copy.
  Bytes seal_frames();

  Address get_destination() const { return datagrams_.destination; }
  size_t get_datagram_size() const { return datagrams_.datagram_size; }

 private:
  UnsealedDatagrams datagrams_{};
  ByteVector bytes_;
  std::vector<UnsealedDatagrams::Frame> frames_;
  std::vector<std::shared_ptr<const SendKey>> keys_;
};

}  // namespace zinnia
