#pragma once

#include <sys/epoll.h>

#include <bitset>
#include <functional>
#include <vector>

#include "base/time.h"
#include "switch/file_descriptor.h"

namespace zinnia {

// The packet thread's epoll set. Unlike EventLoop it separates waiting from dispatching, so that
// the caller can spin, account for busy time and process all input of one wake-up as a batch.
class Poller {
 public:
  // Receives the epoll event mask. The event may be stale if an earlier handler of the same
  // dispatch replaced the descriptor.
  using Handler = std::function<void(uint32_t events)>;
  // Indexed by the `group` of watch_descriptor(), which shares a word with the handler's address.
  using GroupSet = std::bitset<alignof(Handler)>;

  Poller();

  // Adds `descriptor`, or changes its event mask. Closing the descriptor removes it. `handler` must
  // outlive the descriptor and must not be destroyed between a wait and its dispatch.
  absl::Status watch_descriptor(const FileDescriptor& descriptor, uint32_t events, Handler& handler,
                                size_t group = 0);
  // For a descriptor that outlives its handler.
  void unwatch_descriptor(const FileDescriptor& descriptor);

  // Waits for at most `timeout`, with nanosecond resolution. Returns whether any event is ready.
  // It ignores a descriptor of `deferred_groups` that is only readable and has no retained event.
  bool wait_for_events(Duration timeout, GroupSet deferred_groups = {});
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
  FileDescriptor epoll_;
  std::vector<epoll_event> events_{128};
  size_t event_count_ = 0;
  std::vector<epoll_event> retained_events_;
  Handler* running_handler_ = nullptr;
  bool has_remaining_input_ = false;
  bool has_remaining_events_ = false;
};

// Waits for at most `timeout` until `descriptor` is readable, and returns whether it is.
bool wait_until_readable(const FileDescriptor& descriptor, Duration timeout);

}  // namespace zinnia
