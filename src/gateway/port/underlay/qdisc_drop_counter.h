#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "transport/event_loop.h"

namespace zinnia {

// Counts the packets of all senders that the root qdiscs of the network namespace drop. A sender
// does not learn of every such drop: a qdisc may drop later, or on another CPU.
class QdiscDropCounter {
 public:
  // Returns the count since the first call, as of an earlier call, and lets `worker` update it.
  // This object must outlive the worker's tasks.
  uint64_t poll_count(EventLoop& worker);

 private:
  // By interface index and handle.
  using Counts = std::map<std::pair<int, uint32_t>, uint64_t>;

  void update_count();

  std::atomic<uint64_t> total_count_ = 0;
  std::atomic<bool> is_updating_ = false;
  // Only the worker uses it.
  std::optional<Counts> last_counts_;
};

}  // namespace zinnia
