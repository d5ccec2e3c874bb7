#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

namespace zinnia {

// Tunnel messages, log records and snapshots store integers in little-endian order.
static_assert(std::endian::native == std::endian::little);

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;
using ByteVector = std::vector<uint8_t>;

template <typename T>
concept Plain = std::is_trivially_copyable_v<T>;

template <Plain T>
T load(const uint8_t* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <Plain T>
void store(uint8_t* destination, const T& value) {
  std::memcpy(destination, &value, sizeof(T));
}

inline uint16_t load_be16(const uint8_t* source) {
  return __builtin_bswap16(load<uint16_t>(source));
}
inline uint32_t load_be32(const uint8_t* source) {
  return __builtin_bswap32(load<uint32_t>(source));
}
inline void store_be16(uint8_t* destination, uint16_t value) {
  store(destination, __builtin_bswap16(value));
}
inline void store_be32(uint8_t* destination, uint32_t value) {
  store(destination, __builtin_bswap32(value));
}

template <Plain T>
Bytes view_object(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(T)};
}

inline Bytes view_string(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline void append_bytes(ByteVector& output, Bytes bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

template <Plain T>
void append_object(ByteVector& output, const T& value) {
  append_bytes(output, view_object(value));
}

// Reads untrusted bytes. A read past the end returns zeros or an empty span and sets has_failed().
class ByteReader {
 public:
  explicit ByteReader(Bytes bytes) : remaining_(bytes) {}

  Bytes read_bytes(size_t size) {
    if (size > remaining_.size()) {
      failed_ = true;
      remaining_ = {};
      return {};
    }
    const Bytes result = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return result;
  }

  template <Plain T>
  T read_object() {
    const Bytes bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : load<T>(bytes.data());
  }

  Bytes get_remaining() const { return remaining_; }
  bool is_empty() const { return remaining_.empty(); }
  bool has_failed() const { return failed_; }

 private:
  Bytes remaining_;
  bool failed_ = false;
};

}  // namespace zinnia
