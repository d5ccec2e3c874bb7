#include "tunnel/datagram_batch.h"

#include <utility>

#include "base/udp_segmentation.h"

namespace zinnia {

void DatagramBatch::start_batch(uint8_t* page, size_t datagram_size) {
  page_ = page;
  datagram_size_ = datagram_size;
  frames_.clear();
}

PlaintextDatagrams DatagramBatch::finish_batch(Address destination) {
  finish_frame();
  datagram_end_ = 0;
  return {destination,
          datagram_size_,
          {std::exchange(page_, nullptr), std::exchange(size_, 0)},
          frames_};
}

bool DatagramBatch::is_full() const {
  return datagram_end_ + datagram_size_ >
         std::min(kMaxBytesPerSend, kMaxDatagramsPerSend * datagram_size_);
}

void DatagramBatch::start_datagram() {
  finish_frame();
  std::memset(page_ + size_, 0, datagram_end_ - size_);
  size_ = datagram_end_ + sizeof(DatagramHeader);
  datagram_end_ += datagram_size_;
}

void DatagramBatch::start_frame(const FrameHeader& header, const FrameKey* key) {
  finish_frame();
  if (key != nullptr && (keys_.empty() || keys_.back().get() != key)) {
    keys_.push_back(share_frame_key(*key));
  }
  frames_.push_back({key, static_cast<uint32_t>(size_), 0});
  std::memcpy(append_to_frame(header.get_wire_size()).data(), &header, header.get_wire_size());
  frame_slice_id_ = header.type == FrameHeader::Type::kSlice ? header.slice_id : kAnySlice;
  text_begin_ = size_;
}

void DatagramBatch::finish_frame() {
  if (std::exchange(frame_slice_id_, 0) == 0) {
    return;
  }
  PlaintextDatagrams::Frame& frame = frames_.back();
  store(page_ + frame.begin + offsetof(FrameHeader, size),
        static_cast<uint16_t>(size_ - text_begin_));
  size_ += kTagSize;
  frame.size = static_cast<uint32_t>(size_ - frame.begin);
  section_begin_ = 0;
}

}  // namespace zinnia
