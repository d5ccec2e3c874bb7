#include "base/working_set.h"

namespace zinnia {

void WorkingSet::prefetch_lines() const {
  for (size_t index = 0; index < ranges_.size(); index += kLineSize / sizeof(uintptr_t)) {
    __builtin_prefetch(&ranges_[index]);
  }
  for (const uintptr_t range : ranges_) {
    const size_t count = range % kLineSize;
    for (size_t index = 0; index < count; ++index) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the address may belong to no object.
      __builtin_prefetch(reinterpret_cast<const void*>(range + index * kLineSize));
    }
  }
}

}  // namespace zinnia
