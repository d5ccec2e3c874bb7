#pragma once

#include <boost/asio/io_context.hpp>
#include <optional>

#include "store/http_client.h"

// Sequential code on top of callbacks. Each function runs the event loop while it waits, so other
// handlers keep running. A stopped loop ends every wait, and must not be restarted.
namespace zinnia::kv {

// Calls `start` with a callback and returns the callback's argument.
template <typename T, typename Start>
absl::StatusOr<T> await_result(boost::asio::io_context& io_context, Start start) {
  std::optional<absl::StatusOr<T>> result;
  start([&result](absl::StatusOr<T> value) { result = std::move(value); });
  while (!result && io_context.run_one() > 0) {
  }
  return result ? *std::move(result) : absl::CancelledError("the event loop has stopped");
}

inline absl::StatusOr<Json> await_response(boost::asio::io_context& io_context, HttpClient& client,
                                           std::string_view path, const Json& body,
                                           Duration timeout) {
  return await_result<Json>(io_context, [&](JsonCallback callback) {
    client.post_request(path, body, timeout, std::move(callback));
  });
}

}  // namespace zinnia::kv
