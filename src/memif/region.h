#pragma once

#include <absl/status/statusor.h>

#include <utility>

#include "base/bytes.h"
#include "io/file_descriptor.h"

namespace zinnia::memif {

// A mapping of memory that another process can write at any time.
class Region {
 public:
  // Accepts only memory in which no access can raise SIGBUS: a memfd of normal pages that has at
  // least `size` bytes and is sealed against shrinking.
  static absl::StatusOr<Region> map_memory(const FileDescriptor& memory, size_t size);

  Region(Region&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Region& operator=(Region other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Region();

  MutableBytes get_bytes() const { return bytes_; }

 private:
  explicit Region(MutableBytes bytes) : bytes_(bytes) {}

  MutableBytes bytes_;
};

// Returns a memfd of `size` bytes that map_memory() accepts.
absl::StatusOr<FileDescriptor> create_sealed_memory(size_t size);

}  // namespace zinnia::memif
