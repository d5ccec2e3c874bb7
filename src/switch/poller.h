#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>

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

  Poller();

  // Adds `descriptor`, or changes its event mask. Closing the descriptor removes it. `handler` must
  // outlive the descriptor and must not be destroyed between a wait and its dispatch.
  absl::Status watch_descriptor(const FileDescriptor& descriptor, uint32_t events,
                                Handler& handler);
  // For a descriptor that outlives its handler.
  void unwatch_descriptor(const FileDescriptor& descriptor);

  // Waits for at most `timeout`, with nanosecond resolution. Returns whether any event is ready.
  bool wait_for_events(Duration timeout);
  // Runs the handlers of the events that the last wait returned.
  void dispatch_events();

 private:
  FileDescriptor epoll_;
  std::array<epoll_event, 64> events_{};
  int event_count_ = 0;
};

}  // namespace zinnia
