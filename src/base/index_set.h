#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace zinnia {

// A set of small indexes, with one bit for each. Those below 64 need no heap block.
class IndexSet {
 public:
  void insert(uint32_t index) { get_word(index) |= get_mask(index); }
  void erase(uint32_t index) { get_word(index) &= ~get_mask(index); }
  bool contains(uint32_t index) const {
    const size_t word_index = index / kWordBits;
    return word_index <= later_words_.size() && (read_word(word_index) & get_mask(index)) != 0;
  }

  // Calls `visit` with each index in ascending order. It may erase that index.
  template <typename Visitor>
  [[gnu::always_inline]] void visit_indexes(Visitor visit) const {
    uint64_t word = first_word_;
    for (uint32_t word_index = 0;; word = later_words_[word_index++]) {
      for (; word != 0; word &= word - 1) {
        visit(word_index * kWordBits + std::countr_zero(word));
      }
      if (later_words_.begin() + word_index == later_words_.end()) [[likely]] {
        return;
      }
    }
  }

 private:
  static constexpr uint32_t kWordBits = 64;

  static uint64_t get_mask(uint32_t index) { return uint64_t{1} << index % kWordBits; }
  uint64_t read_word(size_t word_index) const {
    return word_index == 0 ? first_word_ : later_words_[word_index - 1];
  }
  uint64_t& get_word(uint32_t index) {
    if (index < kWordBits) [[likely]] {
      return first_word_;
    }
    if (index / kWordBits > later_words_.size()) {
      later_words_.resize(index / kWordBits);
    }
    return later_words_[index / kWordBits - 1];
  }

  uint64_t first_word_ = 0;
  std::vector<uint64_t> later_words_;
};

}  // namespace zinnia
