#pragma once

// Calls into the event loop from other threads. The loop must run until they have returned.

#include <functional>
#include <future>
#include <memory>
#include <type_traits>

#include "transport/event_loop.h"

namespace zinnia {

// Runs `start(callback)` on the loop. The future yields the argument of `callback`, which must be
// called exactly once.
template <typename Result, typename Start>
std::future<Result> start_on_loop(EventLoop& loop, Start start) {
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  loop.post_task([promise, start = std::move(start)]() mutable {
    start([promise](Result result) { promise->set_value(std::move(result)); });
  });
  return future;
}

// Runs `function` on the loop, and waits for its result. Its exception is rethrown to the caller.
// A view may read every slice, so concurrent calls take one turn of the loop each.
template <typename Function>
auto run_on_loop(EventLoop& loop, Function function) {
  const auto task =
      std::make_shared<std::packaged_task<std::invoke_result_t<Function>()>>(std::move(function));
  auto future = task->get_future();
  loop.post_long_task([task] { (*task)(); });
  return future.get();
}

}  // namespace zinnia
