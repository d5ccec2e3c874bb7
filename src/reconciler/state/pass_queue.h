#pragma once

#include <optional>
#include <set>

namespace zinnia::reconciler {

// A set of pending values that is served in ascending passes, each of which may span many turns. A
// value that is inserted behind the pass waits for the next one, so it cannot starve higher values.
template <typename Value>
class PassQueue {
 public:
  PassQueue() = default;
  explicit PassQueue(std::set<Value> values) : values_(std::move(values)) {}

  void insert_value(Value value) { values_.insert(std::move(value)); }
  void insert_values(const std::set<Value>& values) {
    values_.insert(values.begin(), values.end());
  }
  // Returns whether `value` was pending.
  bool erase_value(const Value& value) { return values_.erase(value) != 0; }
  bool has_value(const Value& value) const { return values_.contains(value); }
  bool is_empty() const { return values_.empty(); }

  // Removes the next value of the pass. Returns nullopt at its end, which starts the next pass.
  std::optional<Value> take_next() {
    const auto next = position_ ? values_.upper_bound(*position_) : values_.begin();
    position_ = next != values_.end() ? std::optional(std::move(values_.extract(next).value()))
                                      : std::nullopt;
    return position_;
  }

 private:
  std::set<Value> values_;
  std::optional<Value> position_;
};

}  // namespace zinnia::reconciler
