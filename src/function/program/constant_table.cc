#include "function/program/constant_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace zinnia {
namespace {

// The key of an LPM trie is a prefix length in bits, and then the data.
constexpr size_t kPrefixLengthSize = sizeof(uint32_t);

using TrieKey = std::array<uint8_t, bpf::kMaxKeySize>;

// `length` is at most that of the data.
TrieKey truncate_prefix(Bytes key, uint32_t length) {
  TrieKey result{};
  const size_t end = kPrefixLengthSize + length / 8;
  std::ranges::copy(key.first(end), result.begin());
  if (length % 8 != 0) {
    result[end] = key[end] & (0xff00 >> (length % 8));
  }
  store(result.data(), length);
  return result;
}

uint32_t append_value(Bytes value, ByteVector& values) {
  const size_t offset = values.size();
  append_bytes(values, value);
  return offset;
}

}  // namespace

ConstantTable::ConstantTable(const bpf::TableDeclaration& declaration, ByteVector& values)
    : is_trie_(declaration.kind() == bpf::TableDeclaration::KIND_LPM_TRIE) {
  if (bpf::is_array(declaration)) {
    array_size_ = declaration.max_entries();
    zero_offset_ = append_value(ByteVector(declaration.value().size()), values);
  }
}

absl::Status ConstantTable::add_entry(Bytes key, Bytes value, ByteVector& values) {
  if (array_size_ != 0 && load<uint32_t>(key.data()) >= array_size_) {
    return absl::InvalidArgumentError(fmt::format("index {} is not below the array's size of {}",
                                                  load<uint32_t>(key.data()), array_size_));
  }
  if (is_trie_) {
    const auto length = load<uint32_t>(key.data());
    if (const size_t max_length = 8 * (key.size() - kPrefixLengthSize); length > max_length) {
      return absl::InvalidArgumentError(
          fmt::format("the prefix length {} is above the maximum of {}", length, max_length));
    }
    if (!std::equal(key.begin(), key.end(), truncate_prefix(key, length).begin())) {
      return absl::InvalidArgumentError(
          fmt::format("the key has bits set after its prefix length of {}", length));
    }
    if (const auto next = std::ranges::lower_bound(prefix_lengths_, length, std::greater());
        next == prefix_lengths_.end() || *next != length) {
      prefix_lengths_.insert(next, length);
    }
  }
  return offsets_.emplace(std::string(key.begin(), key.end()), append_value(value, values)).second
             ? absl::OkStatus()
             : absl::InvalidArgumentError("an earlier entry has the same key");
}

uint32_t ConstantTable::find_exact_value(Bytes key) const {
  const auto entry =
      offsets_.find(absl::string_view(reinterpret_cast<const char*>(key.data()), key.size()));
  return entry != offsets_.end() ? entry->second : zero_offset_;
}

uint32_t ConstantTable::find_value(Bytes key) const {
  if (!is_trie_) {
    return array_size_ != 0 && load<uint32_t>(key.data()) >= array_size_ ? kNoValue
                                                                         : find_exact_value(key);
  }
  for (const uint32_t length : prefix_lengths_) {
    if (length > load<uint32_t>(key.data())) {
      continue;
    }
    const TrieKey prefix = truncate_prefix(key, length);
    if (const uint32_t offset = find_exact_value(Bytes(prefix).first(key.size()));
        offset != kNoValue) {
      return offset;
    }
  }
  return kNoValue;
}

}  // namespace zinnia
