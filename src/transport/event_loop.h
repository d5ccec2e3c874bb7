#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace zinnia {

// A single-threaded Asio event loop, without Asio's headers. Timers, listeners and connections are
// used only on the thread that calls run(), and are destroyed before their loop.
class EventLoop {
 public:
  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Runs callbacks until stop() is called.
  void run();
  // Thread-safe.
  void stop();
  // Thread-safe. Tasks run in the order in which they were posted.
  void post_task(std::function<void()> task);
  // Thread-safe. These tasks run in order, and sockets and timers are served between any two.
  void post_long_task(std::function<void()> task);

  // Runs `handler` on the loop at each SIGTERM and SIGINT.
  void handle_stop_signals(std::function<void(int signal)> handler);

  boost::asio::io_context& get_context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// A one-shot timer. The callback never runs after a restart, cancel() or destruction.
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  void start(Duration delay, std::function<void()> callback);
  void cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace zinnia
