#pragma once

#include <openssl/rand.h>

#include <cstdlib>
#include <string>

namespace zinnia {

// Returns `size` cryptographically secure bytes. Aborts rather than return a predictable key.
inline std::string generate_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(size)) != 1) {
    std::abort();
  }
  return bytes;
}

}  // namespace zinnia
