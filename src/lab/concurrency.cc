#include "lab/concurrency.h"

#include <algorithm>
#include <mutex>
#include <thread>
#include <vector>

namespace zinnia::lab {

absl::Status run_concurrently(size_t task_count, size_t thread_count,
                              absl::FunctionRef<absl::Status(size_t index)> run_task) {
  std::mutex mutex;
  size_t next_index = 0;
  absl::Status first_error;
  const auto run_tasks = [&] {
    std::unique_lock lock(mutex);
    while (first_error.ok() && next_index < task_count) {
      const size_t index = next_index++;
      lock.unlock();
      const absl::Status status = run_task(index);
      lock.lock();
      first_error.Update(status);
    }
  };
  std::vector<std::jthread> threads(std::min(thread_count, task_count));
  std::ranges::generate(threads, [&] { return std::jthread(run_tasks); });
  threads.clear();
  return first_error;
}

}  // namespace zinnia::lab
