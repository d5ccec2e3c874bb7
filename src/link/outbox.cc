#include "link/outbox.h"

#include <algorithm>

#include "base/udp_segmentation.h"

namespace zinnia {

Outbox::Outbox(Address address, const Incarnation& incarnation, size_t datagram_size,
               PageAllocator& allocator, Sink sink, DeferringSink deferring_sink)
    : header_{kTunnelVersion, address.get_port(), address.get_ip(), incarnation},
      datagram_size_(datagram_size),
      max_batch_size_(std::min(kMaxDatagramsPerSend, kMaxBytesPerSend / datagram_size) *
                      datagram_size),
      allocator_(allocator),
      sink_(std::move(sink)),
      deferring_sink_(std::move(deferring_sink)) {}

Outbox::~Outbox() {
  for (const Batch& batch : std::span(batches_).first(batch_indexes_.size())) {
    allocator_.free_page(batch.page);
  }
}

MutableBytes Outbox::append_message(Address destination, const SliceCipher& cipher,
                                    MessageType type, size_t min_size, size_t max_size) {
  Batch& batch = get_batch(destination);
  if (batch.cipher != &cipher) {
    close_frame(batch);
  }
  const size_t overhead =
      sizeof(MessageHeader) + kTagSize + (batch.cipher == nullptr ? sizeof(FrameHeader) : 0);
  if (batch.size + overhead + min_size > batch.datagram_end) {
    close_frame(batch);
    start_datagram(batch);
  }
  if (batch.cipher == nullptr) {
    batch.cipher = &cipher;
    batch.frame_begin = batch.size;
    batch.size += sizeof(FrameHeader);
  }
  const size_t size =
      std::min(max_size, batch.datagram_end - batch.size - sizeof(MessageHeader) - kTagSize);
  store(batch.page + batch.size, MessageHeader{type, static_cast<uint16_t>(size)});
  batch.size += sizeof(MessageHeader) + size;
  return {batch.page + batch.size - size, size};
}

void Outbox::flush() {
  for (Batch& batch : std::span(batches_).first(batch_indexes_.size())) {
    close_frame(batch);
    send_batch(batch);
    allocator_.free_page(batch.page);
  }
  batch_indexes_.clear();
}

Outbox::Batch& Outbox::get_batch(Address destination) {
  const auto [entry, is_new] = batch_indexes_.try_emplace(destination, batch_indexes_.size());
  if (is_new) {
    batches_.resize(std::max(batches_.size(), batch_indexes_.size()));
    batches_[entry->second].destination = destination;
    batches_[entry->second].page = allocator_.allocate_page();
  }
  return batches_[entry->second];
}

void Outbox::start_datagram(Batch& batch) {
  if (batch.datagram_end == max_batch_size_) {
    send_batch(batch);
  }
  std::memset(batch.page + batch.size, 0, batch.datagram_end - batch.size);
  store(batch.page + batch.datagram_end, header_);
  batch.size = batch.datagram_end + sizeof(DatagramHeader);
  batch.datagram_end += datagram_size_;
}

void Outbox::close_frame(Batch& batch) {
  if (batch.cipher != nullptr) {
    batch.size += kTagSize;
    batch.frames.push_back({&batch.cipher->get_send_key(), next_nonce_++,
                            static_cast<uint32_t>(batch.frame_begin),
                            static_cast<uint32_t>(batch.size - batch.frame_begin)});
    batch.cipher = nullptr;
  }
}

void Outbox::send_batch(Batch& batch) {
  const UnsealedDatagrams datagrams{
      batch.destination, header_, datagram_size_, {batch.page, batch.size}, batch.frames};
  if (!deferring_sink_ || !deferring_sink_(datagrams)) {
    sink_(batch.destination, datagrams.seal_frames());
  }
  batch.size = batch.datagram_end = 0;
  batch.frames.clear();
}

}  // namespace zinnia
