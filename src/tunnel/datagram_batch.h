#pragma once

#include "tunnel/cipher/plaintext_datagrams.h"

namespace zinnia {

inline constexpr SliceId kAnySlice = UINT64_MAX;

// Lays out frames and sections in a page, as consecutive datagrams of one size for one send. The
// caller checks get_room() before it adds anything.
class DatagramBatch {
 public:
  void start_batch(uint8_t* page, size_t datagram_size);
  // Returns the datagrams, whose DatagramHeaders the caller writes. They are valid until the next
  // start_batch(), and the caller owns the page again.
  PlaintextDatagrams finish_batch(Address destination);
  // Follows the encryption of those datagrams.
  void release_keys() { keys_.clear(); }

  bool is_started() const { return page_ != nullptr; }
  // True if no further datagram fits.
  bool is_full() const;

  // Pads the current datagram and starts the next.
  void start_datagram();
  // `key` is null for a frame that stays on this switch. The batch shares its ownership until
  // release_keys(), and sets `header.size`.
  void start_frame(const FrameHeader& header, const FrameKey* key);
  // The open frame's slice, kAnySlice for a session frame, or zero if none is open.
  SliceId get_frame_slice_id() const { return frame_slice_id_; }

  // The free bytes of the current datagram, after the open frame's tag.
  size_t get_room() const { return datagram_end_ - size_ - (frame_slice_id_ != 0 ? kTagSize : 0); }

  // Returns `size` bytes of the open frame, outside any section.
  MutableBytes append_to_frame(size_t size) {
    size_ += size;
    return {page_ + size_ - size, size};
  }

  // Returns `size` bytes in a section of `slice_id`. It may need room for a SliceSectionHeader too.
  MutableBytes append_to_section(SliceId slice_id, size_t size) {
    if (section_begin_ == 0 || section_slice_id_ != slice_id) {
      section_slice_id_ = slice_id;
      section_begin_ = size_ += sizeof(SliceSectionHeader);
    }
    store(page_ + section_begin_ - sizeof(SliceSectionHeader),
          SliceSectionHeader{slice_id, static_cast<uint16_t>(size_ + size - section_begin_)});
    return append_to_frame(size);
  }

 private:
  void finish_frame();

  uint8_t* page_ = nullptr;
  size_t datagram_size_ = 0;
  size_t size_ = 0;
  size_t datagram_end_ = 0;
  SliceId frame_slice_id_ = 0;
  // The end of the open frame's header.
  size_t text_begin_ = 0;
  SliceId section_slice_id_ = 0;
  // The end of the open section's header, or zero.
  size_t section_begin_ = 0;
  std::vector<PlaintextDatagrams::Frame> frames_;
  std::vector<std::shared_ptr<const FrameKey>> keys_;
};

}  // namespace zinnia
