#include "memif/region.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

namespace zinnia::memif {

absl::StatusOr<Region> Region::map_memory(const FileDescriptor& memory, size_t size) {
  // This check is first, because the other calls can block on a file of another file system.
  if (const int seals = fcntl(memory.get_value(), F_GET_SEALS);
      seals < 0 || (seals & F_SEAL_SHRINK) == 0) {
    return absl::InvalidArgumentError("the region is not a memfd with F_SEAL_SHRINK");
  }
  // A hole in huge pages raises SIGBUS once their pool is empty.
  if (struct statfs file_system{};
      fstatfs(memory.get_value(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC) {
    return absl::InvalidArgumentError("the region has huge pages (MFD_HUGETLB)");
  }
  if (struct stat file{};
      fstat(memory.get_value(), &file) != 0 || std::cmp_less(file.st_size, size)) {
    return absl::InvalidArgumentError(
        fmt::format("the region's size is {}, but its memfd has {} bytes", size, file.st_size));
  }
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get_value(), 0);
  if (address == MAP_FAILED) {
    return make_errno_status("mmap of the region");
  }
  return Region({static_cast<uint8_t*>(address), size});
}

Region::~Region() {
  if (!bytes_.empty()) {
    munmap(bytes_.data(), bytes_.size());
  }
}

absl::StatusOr<FileDescriptor> create_sealed_memory(size_t size) {
  FileDescriptor memory(memfd_create("zinnia-memif", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory.is_open() || ftruncate(memory.get_value(), static_cast<off_t>(size)) != 0 ||
      fcntl(memory.get_value(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    return make_errno_status("cannot create shared memory");
  }
  return memory;
}

}  // namespace zinnia::memif
