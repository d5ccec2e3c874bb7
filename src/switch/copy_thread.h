#pragma once

#include <thread>

#include "base/time.h"
#include "io/concurrent_inbox.h"
#include "runtime/copy_worker.h"
#include "switch/page_arena.h"

namespace zinnia {

// Runs a node's copy jobs on a thread of the class SCHED_IDLE, which every other thread preempts at
// once. The kernel also zeroes the tables' pages there. The thread starts with the first job. The
// packet thread calls all methods, and shares no lock with it.
class CopyThread final : public CopyWorker {
 public:
  // The thread is starved once it has waited this much longer for a CPU than kWaitPerCpuTime
  // allows. It then returns its jobs without running them, and is unavailable for kBackoffFactor
  // times that wait.
  static constexpr Duration kMaxExcessWait = 50ms;
  static constexpr int kWaitPerCpuTime = 4;
  static constexpr int kBackoffFactor = 16;

  // `request_collection` is called on the copy thread, and must arrange for a call of
  // collect_jobs(). The thread may use the CPUs of this constructor's caller.
  CopyThread(PageArena& arena, PagePool& pool, std::function<void()> request_collection);
  CopyThread(const CopyThread&) = delete;
  CopyThread& operator=(const CopyThread&) = delete;
  // Completes no further job.
  ~CopyThread() override;

  bool is_available() const override;
  void start_job(Job job) override;
  // Completes the jobs that the thread has returned.
  void collect_jobs();

 private:
  struct QueuedJob {
    Job job;
    Time start_time{};
    // The pages that it has allocated, less those that it has freed.
    int64_t page_count = 0;
  };

  void run_jobs();
  void wake_thread();

  PageArena& arena_;
  PagePool& pool_;
  std::function<void()> request_collection_;
  std::vector<int> cpus_;
  // Those that are not complete, in order.
  std::deque<QueuedJob> jobs_;
  ConcurrentInbox<QueuedJob*> new_jobs_;
  std::atomic<uint32_t> wake_count_ = 0;
  std::atomic<size_t> returned_count_ = 0;
  std::atomic<Time> backoff_end_ = Time::min();
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace zinnia
