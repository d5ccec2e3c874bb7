#pragma once

#include <atomic>
#include <optional>

#include "io/file_descriptor.h"
#include "transport/event_loop.h"

namespace zinnia {

// Knows whether the kernel accepts or refuses a send with UDP_SEGMENT as a whole. It does not if a
// qdisc such as tbf, or a device without a queue, splits the send: its result is then that of one
// datagram, so the sender would lose or repeat others. Any interface of the network namespace
// counts, because stacked devices and tc redirects can lead to it.
class GsoMonitor {
 public:
  // False from a change of a qdisc or an interface until `worker` has checked them again. This
  // object must outlive the worker's tasks.
  bool are_sends_atomic(EventLoop& worker);
  // Valid while that is true. Without it, an aggregate's datagrams must not be fragmented, because
  // later sends repeat their IPv4 identifications.
  bool has_unique_identifications() const { return has_unique_identifications_; }

 private:
  // For the worker.
  void probe_identifications();

  // Receives the kernel's notifications from the first call on.
  FileDescriptor socket_;
  uint64_t change_count_ = 1;
  // The value of `change_count_` at the start of the last check, and of the last successful one.
  uint64_t checked_count_ = 0;
  std::atomic<uint64_t> approved_count_ = 0;
  std::atomic<bool> is_checking_ = false;
  Time next_check_time_{};
  std::atomic<bool> has_unique_identifications_ = false;
  // Of the last check. Only the worker uses them.
  std::string blocker_;
  bool has_probed_identifications_ = false;
};

}  // namespace zinnia
