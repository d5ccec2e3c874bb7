#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <string_view>

namespace zinnia::reconciler {

// A map with string keys that iterates in key order, which keeps the core deterministic, and looks
// up by hash, so that a step costs no more in a large fleet. Values never move.
template <typename Value>
class HashedOrderedMap {
 public:
  using Entries = std::map<std::string, Value, std::less<>>;

  HashedOrderedMap() = default;
  HashedOrderedMap(HashedOrderedMap&&) noexcept = default;
  HashedOrderedMap& operator=(HashedOrderedMap&&) noexcept = default;

  // Null if `key` is absent.
  const Value* find_value(std::string_view key) const {
    const auto found = values_.find(key);
    return found != values_.end() ? found->second : nullptr;
  }

  Value& find_or_insert(const std::string& key) {
    if (const auto found = values_.find(key); found != values_.end()) {
      return *found->second;
    }
    auto& [stored_key, value] = *entries_.try_emplace(key).first;
    values_.emplace(stored_key, &value);
    return value;
  }

  void erase_value(const std::string& key) {
    values_.erase(key);
    entries_.erase(key);
  }

  const Entries& get_entries() const { return entries_; }

 private:
  Entries entries_;
  absl::flat_hash_map<std::string_view, Value*> values_;
};

}  // namespace zinnia::reconciler
