#include "switch/copy_thread.h"

#include <sched.h>
#include <sys/prctl.h>

#include <utility>

#include "base/clock.h"
#include "transport/cpu_affinity.h"

namespace zinnia {
namespace {

class ArenaAllocator final : public PageAllocator {
 public:
  ArenaAllocator(PageArena& arena, int64_t& page_count) : arena_(arena), page_count_(page_count) {}

  uint8_t* allocate_page() override {
    ++page_count_;
    return arena_.prepare_pages(1).front();
  }
  void free_page(uint8_t* page) override {
    --page_count_;
    arena_.return_pages({&page, 1});
  }

 private:
  PageArena& arena_;
  int64_t& page_count_;
};

}  // namespace

CopyThread::CopyThread(PageArena& arena, PagePool& pool, std::function<void()> request_collection)
    : arena_(arena),
      pool_(pool),
      request_collection_(std::move(request_collection)),
      cpus_(get_allowed_cpus()) {}

CopyThread::~CopyThread() {
  if (thread_.joinable()) {
    is_stopped_ = true;
    wake_thread();
    thread_.join();
  }
  for (const QueuedJob& job : jobs_) {
    pool_.adopt_pages(job.page_count);
  }
}

bool CopyThread::is_available() const { return read_clock() >= backoff_end_.load(); }

void CopyThread::start_job(Job job) {
  new_jobs_.add_value(&jobs_.emplace_back(std::move(job), read_clock()));
  if (!thread_.joinable()) {
    thread_ = std::thread(&CopyThread::run_jobs, this);
  }
  wake_thread();
}

void CopyThread::collect_jobs() {
  for (size_t count = returned_count_.exchange(0); count > 0; --count, jobs_.pop_front()) {
    pool_.adopt_pages(jobs_.front().page_count);
    jobs_.front().job.handle_completion();
  }
}

void CopyThread::wake_thread() {
  ++wake_count_;
  wake_count_.notify_one();
}

void CopyThread::run_jobs() {
  prctl(PR_SET_NAME, "zinnia-copy");
  set_thread_cpus(cpus_);
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_IDLE, &parameters);
  std::deque<QueuedJob*> jobs;
  Time end_time{};
  Duration excess_wait{};
  for (uint32_t wake_count = wake_count_; !is_stopped_; wake_count = wake_count_) {
    new_jobs_.take_values(jobs);
    if (jobs.empty()) {
      wake_count_.wait(wake_count);
      continue;
    }
    QueuedJob& job = *jobs.front();
    jobs.pop_front();
    if (is_available()) {
      const Time ready_time = std::max(end_time, job.start_time);
      const Duration cpu_start = read_thread_cpu_time();
      ArenaAllocator allocator(arena_, job.page_count);
      job.job.run_work(allocator);
      const Duration allowed_time = (1 + kWaitPerCpuTime) * (read_thread_cpu_time() - cpu_start);
      end_time = read_clock();
      excess_wait = std::max(excess_wait + end_time - ready_time - allowed_time, Duration{});
      if (excess_wait > kMaxExcessWait) {
        backoff_end_ = end_time + kBackoffFactor * std::exchange(excess_wait, {});
      }
    }
    if (returned_count_++ == 0) {
      request_collection_();
    }
  }
}

}  // namespace zinnia
