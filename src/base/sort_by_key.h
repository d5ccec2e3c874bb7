#pragma once

#include <algorithm>
#include <utility>
#include <vector>

namespace zinnia {

// A stable, ascending sort that computes each key once. libstdc++ 12's std::stable_sort does not
// compile with Clang 19 and -Werror.
template <typename Value, typename GetKey>
void sort_by_key(std::vector<Value>& values, const GetKey& get_key) {
  std::vector<std::pair<decltype(get_key(values.front())), size_t>> keys;
  keys.reserve(values.size());
  for (const Value& value : values) {
    keys.emplace_back(get_key(value), keys.size());
  }
  std::ranges::sort(keys);
  std::vector<Value> sorted;
  sorted.reserve(values.size());
  for (const auto& [key, index] : keys) {
    sorted.push_back(std::move(values[index]));
  }
  values = std::move(sorted);
}

}  // namespace zinnia
