#include "lab/wait.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <thread>

namespace zinnia::lab {
namespace {

std::atomic<bool> interrupted = false;

}  // namespace

void install_interrupt_handler() {
  struct sigaction action{};
  action.sa_handler = [](int) { interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    sigaction(signal, &action, nullptr);
  }
}

bool is_interrupted() { return interrupted; }

absl::Status wait_until(absl::FunctionRef<absl::Status()> condition, Duration timeout,
                        Duration poll_interval) {
  const Time start = read_clock();
  while (true) {
    absl::Status status = condition();
    if (status.ok() || absl::IsAborted(status)) {
      return status;
    }
    if (read_clock() - start >= timeout) {
      return absl::DeadlineExceededError(fmt::format(
          "timeout after {:.0f} s: {}", to_seconds(timeout), std::string(status.message())));
    }
    if (status = sleep_for(poll_interval); !status.ok()) {
      return status;
    }
  }
}

absl::Status sleep_for(Duration duration) {
  const Time deadline = read_clock() + duration;
  for (Time now = read_clock(); now < deadline && !interrupted; now = read_clock()) {
    std::this_thread::sleep_for(std::min<Duration>(deadline - now, 50ms));
  }
  return interrupted ? absl::CancelledError("interrupted") : absl::OkStatus();
}

}  // namespace zinnia::lab
