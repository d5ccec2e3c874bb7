#pragma once

#include <atomic>
#include <type_traits>

namespace zinnia::memif {

// Exactly one access to a field in shared memory. The compiler could repeat a plain load after the
// check of its value.
template <typename T>
T load_shared(T& field, std::memory_order order = std::memory_order_relaxed) {
  return std::atomic_ref(field).load(order);
}

template <typename T>
void store_shared(T& field, std::type_identity_t<T> value,
                  std::memory_order order = std::memory_order_relaxed) {
  std::atomic_ref(field).store(value, order);
}

}  // namespace zinnia::memif
