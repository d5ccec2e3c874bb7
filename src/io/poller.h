#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/time.h"
#include "io/file_descriptor.h"

namespace zinnia {

// The packet thread's epoll set. Unlike EventLoop it separates waiting from dispatching, so that
// the caller can spin, account for busy time and process all input of one wake-up as a batch.
class Poller {
 public:
  // Events name a handler by an ID that is never reused, so none reaches a destroyed one. A handler
  // serves one poller, which must outlive it.
  class Handler {
   public:
    // `callback` receives the epoll event mask. The event may be stale if an earlier handler of the
    // same dispatch replaced the descriptor.
    explicit Handler(std::function<void(uint32_t events)> callback = [](uint32_t /*events*/) {})
        : callback_(std::move(callback)) {}
    Handler(const Handler&) = delete;
    Handler& operator=(const Handler&) = delete;
    ~Handler();

   private:
    friend class Poller;

    std::function<void(uint32_t events)> callback_;
    Poller* poller_ = nullptr;
    uint64_t id_ = 0;
    bool is_polled_ = false;
  };

  // The result of checking shared memory for events.
  struct MemoryState {
    // An epoll event mask.
    uint32_t events = 0;
    // Without events, the longest sleep before the next check. Absent if a descriptor will report
    // the next event, which ends the polling.
    std::optional<Duration> max_sleep;
  };
  // With `should_notify` and no event, it must ask its peer to report events through a descriptor.
  using MemoryCheck = std::function<MemoryState(bool should_notify)>;

  Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;

  // Adds `descriptor`, or changes its event mask. Closing the descriptor removes it.
  absl::Status watch_descriptor(const FileDescriptor& descriptor, uint32_t events,
                                Handler& handler);
  // For a descriptor that outlives its handler.
  void unwatch_descriptor(const FileDescriptor& descriptor);

  // Makes each wait_for_events() call `check`, whose events go to `handler`, until it ends the
  // polling. `handler` must have watched a descriptor. A repeated call has no effect.
  void poll_memory(Handler& handler, MemoryCheck check);
  void stop_polling(Handler& handler);

  // Waits for at most `timeout`, with nanosecond resolution. Returns whether any event is ready.
  bool wait_for_events(Duration timeout);
  // Runs the handlers of the events that the last wait returned. Without a wait since the last
  // dispatch, it runs those that called retain_event() in that one.
  void dispatch_events();

  // For a running handler whose input is too heavy to wait for the next wait_for_events(). Any
  // unwatch_descriptor() cancels it.
  void retain_event(bool has_remaining_input);
  bool has_retained_events() const { return !retained_events_.empty(); }
  // True if the last dispatch is known to have left input in a descriptor that it retained.
  bool has_remaining_input() const { return has_remaining_input_; }
  // True if the last wait may not have returned all ready events.
  bool has_remaining_events() const { return has_remaining_events_; }

 private:
  struct PolledMemory {
    Handler* handler;
    MemoryCheck check;
    uint32_t empty_check_count = 0;
  };

  // Sets `memory_events_`, and returns the longest sleep up to `timeout` that the checks allow.
  Duration check_memory(Duration timeout);

  FileDescriptor epoll_;
  std::vector<PolledMemory> polled_memory_;
  std::vector<epoll_event> memory_events_;
  std::vector<epoll_event> events_{128};
  size_t event_count_ = 0;
  std::vector<epoll_event> retained_events_;
  absl::flat_hash_map<uint64_t, Handler*> handlers_;
  uint64_t last_handler_id_ = 0;
  // Zero if no handler may retain its event.
  uint64_t running_handler_id_ = 0;
  bool has_remaining_input_ = false;
  bool has_remaining_events_ = false;
};

// Waits for at most `timeout` until `descriptor` is readable, and returns whether it is.
bool wait_until_readable(const FileDescriptor& descriptor, Duration timeout);

}  // namespace zinnia
