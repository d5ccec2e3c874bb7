#include "transport/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <optional>
#include <utility>

namespace zinnia {

namespace asio = boost::asio;
using boost::system::error_code;

namespace {

void wait_for_signals(asio::signal_set& signals, std::function<void(int)> handler) {
  signals.async_wait([&signals, handler = std::move(handler)](error_code error, int signal) {
    if (!error) {
      wait_for_signals(signals, handler);
      handler(signal);
    }
  });
}

}  // namespace

struct EventLoop::State {
  void schedule_long_task() {
    asio::post(context, [this] {
      const std::function<void()> task = std::move(long_tasks.front());
      long_tasks.pop_front();
      if (!long_tasks.empty()) {
        schedule_long_task();
      }
      task();
    });
  }

  asio::io_context context{1};
  std::optional<asio::signal_set> signals;
  std::deque<std::function<void()>> long_tasks;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() {
  const auto guard = asio::make_work_guard(state_->context);
  state_->context.run();
  state_->context.restart();
}

void EventLoop::stop() { state_->context.stop(); }

void EventLoop::post_task(std::function<void()> task) {
  asio::post(state_->context, std::move(task));
}

void EventLoop::post_long_task(std::function<void()> task) {
  post_task([state = state_.get(), task = std::move(task)]() mutable {
    state->long_tasks.push_back(std::move(task));
    if (state->long_tasks.size() == 1) {
      state->schedule_long_task();
    }
  });
}

void EventLoop::handle_stop_signals(std::function<void(int)> handler) {
  wait_for_signals(state_->signals.emplace(state_->context, SIGTERM, SIGINT), std::move(handler));
}

asio::io_context& EventLoop::get_context() { return state_->context; }

struct Timer::State {
  explicit State(asio::io_context& context) : timer(context) {}

  asio::steady_timer timer;
  // Asio cannot cancel a wait that has expired and whose handler is already queued.
  uint64_t generation = 0;
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(loop.get_context())) {}
Timer::~Timer() = default;

void Timer::start(Duration delay, std::function<void()> callback) {
  state_->timer.expires_after(delay);
  state_->timer.async_wait([weak_state = std::weak_ptr(state_), generation = ++state_->generation,
                            callback = std::move(callback)](error_code /*error*/) {
    if (const auto state = weak_state.lock(); state && state->generation == generation) {
      callback();
    }
  });
}

void Timer::cancel() {
  ++state_->generation;
  state_->timer.cancel();
}

}  // namespace zinnia
