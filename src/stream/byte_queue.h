#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/inline_queue.h"
#include "base/page_allocator.h"
#include "base/protocol.h"
#include "base/working_set.h"

namespace zinnia {

// The part of a byte stream between two offsets, stored in pages. It holds pages only for bytes
// that were written, so an idle channel costs none. An empty queue starts again at the first byte
// of a page, which the page's previous user has left in the cache.
class ByteQueue {
 public:
  ByteQueue(PageAllocator& allocator, uint64_t begin);
  ByteQueue(const ByteQueue&) = delete;
  ByteQueue& operator=(const ByteQueue&) = delete;
  ~ByteQueue();

  uint64_t get_begin() const { return begin_; }
  uint64_t get_end() const { return end_; }
  uint64_t get_size() const { return end_ - begin_; }

  // `offset` is at least get_begin(). Writing above get_end() leaves a gap that must not be read.
  void write(uint64_t offset, Bytes bytes) {
    offset == end_ ? append(bytes) : write_pages(offset, bytes);
  }

  void append(Bytes bytes) {
    if (!has_tail_room(bytes.size())) {
      write_pages(end_, bytes);
    } else if (!bytes.empty()) {
      std::memcpy(take_tail_room(bytes.size()), bytes.data(), bytes.size());
    }
  }

  void append_record(Bytes body) {
    if (!has_tail_room(kRecordHeaderSize + body.size())) {
      append_split_record(body);
      return;
    }
    uint8_t* destination = take_tail_room(kRecordHeaderSize + body.size());
    store_be32(destination, static_cast<uint32_t>(body.size()));
    std::memcpy(destination + kRecordHeaderSize, body.data(), body.size());
  }

  // Appends `size` bytes in one page, after a gap if necessary. The caller fills them.
  MutableBytes append_contiguous(size_t size);

  // Load the beginning of a range, or of the room for the next `size` bytes, if it has a page.
  void prefetch_range(uint64_t offset, uint64_t limit) const;
  void prefetch_tail(size_t size) const { prefetch_range(end_, end_ + size); }

  void read(uint64_t offset, MutableBytes destination) const {
    if (!destination.empty() && get_page_offset(offset) + destination.size() <= kPageSize)
        [[likely]] {
      std::memcpy(destination.data(), get_address(offset), destination.size());
    } else {
      read_pages(offset, destination);
    }
  }

  // Returns the size, header included, of the record that starts at `offset`.
  uint64_t read_record_size(uint64_t offset) const {
    std::array<uint8_t, kRecordHeaderSize> header;
    read(offset, header);
    return kRecordHeaderSize + load_be32(header.data());
  }

  // Returns the bytes from `offset` up to `limit` or the end of its page, whichever comes first.
  MutableBytes get_contiguous(uint64_t offset, uint64_t limit) const {
    return {get_address(offset), std::min(limit - offset, kPageSize - get_page_offset(offset))};
  }

  // Frees everything below `offset`, which may exceed get_end().
  void trim(uint64_t offset) {
    if (offset < end_ && offset < origin_ + kPageSize) {
      begin_ = std::max(begin_, offset);
    } else if (offset == end_ && pages_.size() == 1 && tail_page_ != nullptr) {
      // The input queue of a link is emptied in each turn.
      allocator_.free_page(std::exchange(tail_page_, nullptr));
      pages_.pop_front();
      origin_ = begin_ = offset;
    } else {
      trim_pages(offset);
    }
  }

  // Discards everything from `offset` on.
  void truncate(uint64_t offset);

  // Appends a gap up to `offset`, which is above get_end().
  void extend(uint64_t offset) {
    end_ = offset;
    tail_page_ = nullptr;
  }

  // Discards everything, and continues at `offset`.
  void reset(uint64_t offset) {
    trim(end_);
    origin_ = begin_ = end_ = offset;
  }

 private:
  size_t get_page_index(uint64_t offset) const { return (offset - origin_) / kPageSize; }
  size_t get_page_offset(uint64_t offset) const { return (offset - origin_) % kPageSize; }
  uint8_t* get_address(uint64_t offset) const {
    return pages_[get_page_index(offset)] + get_page_offset(offset);
  }
  bool has_tail_room(size_t size) const {
    return tail_page_ != nullptr && get_page_offset(end_) + size < kPageSize;
  }
  uint8_t* take_tail_room(size_t size) {
    return tail_page_ + get_page_offset(std::exchange(end_, end_ + size));
  }
  uint8_t* ensure_page(uint64_t offset);
  void read_pages(uint64_t offset, MutableBytes destination) const;
  void write_pages(uint64_t offset, Bytes bytes);
  void append_split_record(Bytes body);
  void trim_pages(uint64_t offset);
  void free_page(uint8_t* page);

  PageAllocator& allocator_;
  // Starts with the page of begin_. A page that lies in a gap is null.
  InlineQueue<uint8_t*, 2> pages_;
  // The page of end_, or null if it has not been looked up.
  uint8_t* tail_page_ = nullptr;
  // The stream offset of the first page's first byte.
  uint64_t origin_;
  uint64_t begin_;
  uint64_t end_;
};

}  // namespace zinnia
