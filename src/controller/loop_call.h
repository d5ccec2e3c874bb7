#pragma once

// Calls into the event loop from other threads. The loop must run until they have returned.

#include <functional>
#include <future>
#include <memory>
#include <type_traits>

#include "reconciler/interface.h"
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
// Concurrent calls take one turn of the loop each.
template <typename Function>
auto run_on_loop(EventLoop& loop, Function function) {
  const auto task =
      std::make_shared<std::packaged_task<std::invoke_result_t<Function>()>>(std::move(function));
  auto future = task->get_future();
  loop.post_long_task([task] { (*task)(); });
  return future.get();
}

// Calls `builder` once per turn of the loop, and `callback` with the view.
template <typename View, typename Callback>
void build_view_in_turns(EventLoop& loop, ViewBuilder<View> builder, Callback callback) {
  loop.post_long_task(
      [&loop, builder = std::move(builder), callback = std::move(callback)]() mutable {
        if (std::optional<View> view = builder()) {
          callback(*std::move(view));
        } else {
          build_view_in_turns(loop, std::move(builder), std::move(callback));
        }
      });
}

// Runs `create_builder` and then its ViewBuilder on the loop, as run_on_loop() does.
template <typename CreateBuilder>
auto build_view_on_loop(EventLoop& loop, CreateBuilder create_builder) {
  std::invoke_result_t<CreateBuilder> builder;
  while (true) {
    if (auto view =
            run_on_loop(loop, [&] { return (builder ? builder : builder = create_builder())(); })) {
      return *std::move(view);
    }
  }
}

}  // namespace zinnia
