#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <memory>

namespace zinnia {

// Passes values from any threads to one. It has no lock, so a preempted thread blocks no other.
template <typename T>
class ConcurrentInbox {
 public:
  ConcurrentInbox() = default;
  ConcurrentInbox(const ConcurrentInbox&) = delete;
  ConcurrentInbox& operator=(const ConcurrentInbox&) = delete;
  ~ConcurrentInbox() {
    std::deque<T> values;
    take_values(values);
  }

  void add_value(T value) {
    auto* node = new Node{std::move(value), newest_.load()};
    while (!newest_.compare_exchange_weak(node->previous, node)) {
    }
  }

  bool is_empty() const { return newest_ == nullptr; }

  // Appends the values to `output`, in the order of their addition.
  void take_values(std::deque<T>& output) {
    const auto former_size = std::ssize(output);
    for (std::unique_ptr<Node> node(newest_.exchange(nullptr)); node != nullptr;
         node.reset(node->previous)) {
      output.push_back(std::move(node->value));
    }
    std::reverse(output.begin() + former_size, output.end());
  }

 private:
  struct Node {
    T value;
    Node* previous;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace zinnia
