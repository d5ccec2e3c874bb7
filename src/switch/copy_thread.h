#pragma once

#include "base/time.h"
#include "io/concurrent_inbox.h"
#include "io/file_descriptor.h"
#include "runtime/copy_worker.h"
#include "switch/page_arena.h"

namespace zinnia {

// Runs a node's copy jobs on a thread of the class SCHED_IDLE, which every other thread preempts at
// once. The kernel also zeroes the tables' pages there. The packet thread calls all methods, and
// shares no lock with it.
class CopyThread final : public CopyWorker {
 public:
  // The thread is starved once it has waited this much longer for a CPU than kWaitPerCpuTime
  // allows. It then returns its jobs without running them, and is unavailable for kBackoffFactor
  // times that wait.
  static constexpr Duration kMaxExcessWait = 50ms;
  static constexpr int kWaitPerCpuTime = 4;
  static constexpr int kBackoffFactor = 16;

  // The thread ends after this long without a job. In a killed process it could otherwise be the
  // last one, and close the sockets only once a CPU is idle.
  static constexpr Duration kIdleTimeout = 200ms;

  // `request_collection` is called on the copy thread, and must arrange for a call of
  // collect_jobs(). The thread may use the CPUs of this constructor's caller.
  CopyThread(PageArena& arena, PagePool& pool, std::function<void()> request_collection);
  CopyThread(const CopyThread&) = delete;
  CopyThread& operator=(const CopyThread&) = delete;
  // Completes no further job.
  ~CopyThread() override;

  bool is_available() const override;
  // About 0.5 ms of work.
  uint64_t get_min_entry_count() const override { return 16384; }
  void start_job(Job job) override;
  // Completes the jobs that the thread has returned.
  void collect_jobs();
  bool has_thread() const { return (state_ & kHasThread) != 0; }

 private:
  struct QueuedJob {
    Job job;
    Time start_time{};
    // The pages that it has allocated, less those that it has freed.
    int64_t page_count = 0;
  };

  // The parts of `state_`.
  static constexpr uint64_t kHasThread = 1;
  static constexpr uint64_t kOneJob = 2;

  void run_jobs();
  // Returns false if the thread has ended, and must not use this object any more.
  bool wait_for_job();

  PageArena& arena_;
  PagePool& pool_;
  std::function<void()> request_collection_;
  std::vector<int> cpus_;
  // Those that are not complete, in order.
  std::deque<QueuedJob> jobs_;
  ConcurrentInbox<QueuedJob*> new_jobs_;
  FileDescriptor wake_event_;
  // Counts the jobs that the thread has not returned.
  std::atomic<uint64_t> state_ = 0;
  std::atomic<size_t> returned_count_ = 0;
  std::atomic<Time> backoff_end_ = Time::min();
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace zinnia
