#pragma once

#include <functional>

#include "base/page_allocator.h"

namespace zinnia {

// Runs the jobs that build learners' tables beside the packet thread. The daemon implements it with
// a thread, and the simulator with events. See journal/copy-thread.md.
class CopyWorker {
 public:
  struct Job {
    // Runs on any thread. The node's allocator frees the pages that remain from `allocator`.
    std::function<void(PageAllocator& allocator)> run_work;
    // Runs afterwards on the packet thread, outside a poll, unless the node is destroyed first.
    std::function<void()> handle_completion;
  };

  virtual ~CopyWorker() = default;

  // False while jobs would wait too long for a CPU. The packet thread then does their work.
  virtual bool is_available() const = 0;
  // The packet thread inserts this many entries of a copy first, so a small one waits for no job.
  virtual uint64_t get_min_entry_count() const { return 0; }
  // The packet thread destroys `job`.
  virtual void start_job(Job job) = 0;
};

}  // namespace zinnia
