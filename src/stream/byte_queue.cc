#include "stream/byte_queue.h"

#include <algorithm>

#include "base/check.h"

namespace zinnia {

ByteQueue::ByteQueue(PageAllocator& allocator, uint64_t begin)
    : allocator_(allocator), origin_(begin), begin_(begin), end_(begin) {}

ByteQueue::~ByteQueue() { trim(end_); }

inline uint8_t* ByteQueue::ensure_page(uint64_t offset) {
  const size_t index = get_page_index(offset);
  if (index == pages_.size()) {
    pages_.push_back(allocator_.allocate_page());
    return pages_.back();
  }
  if (index > pages_.size()) {
    pages_.resize(index + 1);
  }
  uint8_t*& page = pages_[index];
  if (page == nullptr) {
    page = allocator_.allocate_page();
  }
  return page;
}

void ByteQueue::write_pages(uint64_t offset, Bytes bytes) {
  // The input queue of a link is empty between its turns.
  if (pages_.empty() && offset == origin_ && end_ == origin_ && !bytes.empty() &&
      bytes.size() < kPageSize) {
    tail_page_ = allocator_.allocate_page();
    pages_.push_back(tail_page_);
    end_ += bytes.size();
    std::memcpy(tail_page_, bytes.data(), bytes.size());
    return;
  }
  while (!bytes.empty()) {
    uint8_t* page = ensure_page(offset);
    const size_t size = std::min(bytes.size(), kPageSize - get_page_offset(offset));
    std::memcpy(page + get_page_offset(offset), bytes.data(), size);
    bytes = bytes.subspan(size);
    offset += size;
    if (offset > end_) {
      end_ = offset;
      tail_page_ = get_page_offset(offset) == 0 ? nullptr : page;
    }
  }
}

void ByteQueue::append_split_record(Bytes body) {
  std::array<uint8_t, kRecordHeaderSize> header{};
  store_be32(header.data(), static_cast<uint32_t>(body.size()));
  append(header);
  append(body);
}

MutableBytes ByteQueue::append_contiguous(size_t size) {
  ZINNIA_CHECK(size < kPageSize);
  if (!has_tail_room(size)) {
    const size_t room = kPageSize - get_page_offset(end_);
    end_ += size < room ? 0 : room;
    tail_page_ = ensure_page(end_);
  }
  return {take_tail_room(size), size};
}

void ByteQueue::prefetch_range(uint64_t offset, uint64_t limit) const {
  if (offset >= begin_ && offset < limit && get_page_index(offset) < pages_.size() &&
      pages_[get_page_index(offset)] != nullptr) {
    const Bytes bytes = get_contiguous(offset, limit);
    prefetch_bytes(bytes.data(), bytes.size());
  }
}

void ByteQueue::read_pages(uint64_t offset, MutableBytes destination) const {
  while (!destination.empty()) {
    const Bytes part = get_contiguous(offset, offset + destination.size());
    std::memcpy(destination.data(), part.data(), part.size());
    destination = destination.subspan(part.size());
    offset += part.size();
  }
}

void ByteQueue::trim_pages(uint64_t offset) {
  offset = std::max(offset, begin_);
  size_t page_count = get_page_index(offset);
  origin_ += page_count * kPageSize;
  if (offset >= end_) {
    page_count = pages_.size();
    tail_page_ = nullptr;
    origin_ = end_ = offset;
  }
  page_count = std::min(page_count, pages_.size());
  for (uint8_t* page : std::span(pages_.begin(), page_count)) {
    free_page(page);
  }
  pages_.pop_front(static_cast<uint32_t>(page_count));
  begin_ = offset;
}

void ByteQueue::truncate(uint64_t offset) {
  end_ = std::clamp(offset, begin_, end_);
  tail_page_ = nullptr;
  while (pages_.size() > get_page_index(end_) + 1) {
    free_page(pages_.back());
    pages_.pop_back();
  }
}

void ByteQueue::free_page(uint8_t* page) {
  if (page != nullptr) {
    allocator_.free_page(page);
  }
}

}  // namespace zinnia
