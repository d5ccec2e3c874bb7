#include "switch/copy_thread.h"

#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <thread>
#include <utility>

#include "base/clock.h"
#include "io/poller.h"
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
      cpus_(get_allowed_cpus()),
      wake_event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

CopyThread::~CopyThread() {
  is_stopped_ = true;
  eventfd_write(wake_event_.get_value(), 1);
  while (has_thread()) {
    std::this_thread::sleep_for(100us);
  }
  for (const QueuedJob& job : jobs_) {
    pool_.adopt_pages(job.page_count);
  }
}

bool CopyThread::is_available() const {
  const Time now = read_clock();
  // A starved thread notices that only when it runs again.
  return now >= backoff_end_.load() &&
         (jobs_.empty() || now - jobs_.front().start_time < kMaxExcessWait);
}

void CopyThread::start_job(Job job) {
  const bool had_thread = (state_.fetch_add(kOneJob) & kHasThread) != 0;
  new_jobs_.add_value(&jobs_.emplace_back(std::move(job), read_clock()));
  if (had_thread) {
    eventfd_write(wake_event_.get_value(), 1);
  } else {
    state_ |= kHasThread;
    // A join would make the packet thread wait for an idle CPU.
    std::thread(&CopyThread::run_jobs, this).detach();
  }
}

void CopyThread::collect_jobs() {
  for (size_t count = returned_count_.exchange(0); count > 0; --count, jobs_.pop_front()) {
    pool_.adopt_pages(jobs_.front().page_count);
    jobs_.front().job.handle_completion();
  }
}

bool CopyThread::wait_for_job() {
  if (!is_stopped_) {
    wait_until_readable(wake_event_, kIdleTimeout);
  }
  eventfd_t count = 0;
  uint64_t idle_state = kHasThread;
  return eventfd_read(wake_event_.get_value(), &count) == 0 ||
         !state_.compare_exchange_strong(idle_state, 0);
}

void CopyThread::run_jobs() {
  prctl(PR_SET_NAME, "zinnia-copy");
  set_thread_cpus(cpus_);
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_IDLE, &parameters);
  std::deque<QueuedJob*> jobs;
  Time end_time{};
  Duration excess_wait{};
  while (!jobs.empty() || !new_jobs_.is_empty() || wait_for_job()) {
    new_jobs_.take_values(jobs);
    if (jobs.empty()) {
      continue;
    }
    QueuedJob& job = *jobs.front();
    jobs.pop_front();
    if (!is_stopped_ && read_clock() >= backoff_end_.load()) {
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
    state_ -= kOneJob;
    if (returned_count_++ == 0) {
      request_collection_();
    }
  }
}

}  // namespace zinnia
