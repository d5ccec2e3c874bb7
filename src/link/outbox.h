#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/page_allocator.h"
#include "link/unsealed_datagrams.h"

namespace zinnia {

// Packs the messages of all slices into encrypted datagrams, one run of equal-sized datagrams per
// peer, so that a whole poll costs one send per peer.
class Outbox {
 public:
  // Receives consecutive datagrams of the outbox's datagram size; the last may be shorter.
  using Sink = std::function<void(Address destination, Bytes datagrams)>;
  // Is offered the datagrams first. Returns true if it has copied them, to seal and send them.
  using DeferringSink = std::function<bool(const UnsealedDatagrams& datagrams)>;

  Outbox(Address address, const Incarnation& incarnation, size_t datagram_size,
         PageAllocator& allocator, Sink sink, DeferringSink deferring_sink = {});
  Outbox(const Outbox&) = delete;
  Outbox& operator=(const Outbox&) = delete;
  ~Outbox();

  // Appends a message and returns its body, which the caller fills before the next call. The body
  // has between `min_size` and `max_size` bytes: as many as fit in the datagram. `min_size` must
  // fit in an empty datagram. `cipher` must stay unchanged until flush().
  MutableBytes append_message(Address destination, const SliceCipher& cipher, MessageType type,
                              size_t min_size, size_t max_size);

  void flush();

 private:
  struct Batch {
    Address destination;
    uint8_t* page = nullptr;
    size_t size = 0;
    size_t datagram_end = 0;
    size_t frame_begin = 0;
    // Null unless a frame is open.
    const SliceCipher* cipher = nullptr;
    // The closed frames.
    std::vector<UnsealedDatagrams::Frame> frames;
  };

  Batch& get_batch(Address destination);
  void start_datagram(Batch& batch);
  void close_frame(Batch& batch);
  void send_batch(Batch& batch);

  DatagramHeader header_;
  size_t datagram_size_;
  size_t max_batch_size_;
  PageAllocator& allocator_;
  Sink sink_;
  DeferringSink deferring_sink_;
  // In order of first use, which is the order of sending. Those beyond the size of `batch_indexes_`
  // are empty and have no page.
  std::vector<Batch> batches_;
  absl::flat_hash_map<Address, size_t> batch_indexes_;
  uint64_t next_nonce_ = 0;
};

// Writes messages of one slice to one peer.
class MessageWriter {
 public:
  MessageWriter(Outbox& outbox, const SliceCipher& cipher, Address destination)
      : outbox_(outbox), cipher_(cipher), destination_(destination) {}

  // Appends a message that consists of `header` and the returned bytes, sized as in Outbox.
  MutableBytes append_message(MessageType type, Bytes header, size_t min_size,
                              size_t max_size) const {
    const MutableBytes body = outbox_.append_message(
        destination_, cipher_, type, header.size() + min_size, header.size() + max_size);
    std::memcpy(body.data(), header.data(), header.size());
    return body.subspan(header.size());
  }

  void send_message(MessageType type, Bytes header, Bytes payload = {}) const {
    std::ranges::copy(payload, append_message(type, header, payload.size(), payload.size()).data());
  }

 private:
  Outbox& outbox_;
  const SliceCipher& cipher_;
  Address destination_;
};

}  // namespace zinnia
