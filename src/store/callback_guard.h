#pragma once

#include <memory>
#include <utility>

namespace zinnia::kv {

// Disables an object's pending callbacks when it is destroyed or calls invalidate_callbacks().
class CallbackGuard {
 public:
  template <typename Function>
  auto wrap_callback(Function function) const {
    return [token = get_token(), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) {
        function(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  // Expires together with the callbacks.
  std::weak_ptr<bool> get_token() const { return token_; }
  void invalidate_callbacks() { token_ = std::make_shared<bool>(); }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace zinnia::kv
