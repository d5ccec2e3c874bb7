#include "simulation/process.h"

#include <absl/strings/str_join.h>

namespace zinnia::simulation {
namespace {

// Inputs that arrive within this time share a poll.
constexpr Duration kPollDelay = 5us;
constexpr int64_t kMaxDriftPpm = 500;
constexpr int64_t kMillion = 1'000'000;

}  // namespace

std::string format_names(const Processes& processes) {
  return absl::StrJoin(processes, ",", [](std::string* output, const Process* process) {
    *output += process->name;
  });
}

Process::Process(Environment& environment, size_t index, std::string name, ProcessLocation location)
    : index(index),
      name(std::move(name)),
      site(location.site),
      machine(location.machine),
      environment_(environment) {}

Time Process::read_clock() const {
  const Time now = environment_.get_time();
  return clock_offset_ + now + now * clock_drift_ppm_ / kMillion;
}

void Process::post_action(Action action) {
  if (is_running()) {
    action();
    schedule_poll(kPollDelay);
  } else if (is_alive_) {
    queued_actions_.push_back(std::move(action));
  }
}

void Process::start_timer(Duration delay, Action action) {
  environment_.schedule_action(
      delay, [this, start_count = start_count_, action = std::move(action)]() mutable {
        if (start_count == start_count_) {
          post_action(std::move(action));
        }
      });
}

void Process::start_process() {
  Random& random = environment_.random;
  is_alive_ = true;
  ++start_count_;
  clock_offset_ = random.draw_duration(24h);
  clock_drift_ppm_ = static_cast<int64_t>(random.draw_index(2 * kMaxDriftPpm)) - kMaxDriftPpm;
  handle_start();
  schedule_poll(kPollDelay);
}

void Process::crash_process(bool is_silent) {
  handle_crash(is_silent);
  is_alive_ = false;
  queued_actions_.clear();
}

void Process::resume_process() {
  if (--pause_count_ == 0 && is_alive_) {
    for (Action& action : std::exchange(queued_actions_, {})) {
      action();
    }
    schedule_poll(kPollDelay);
  }
}

void Process::schedule_poll(Duration delay) {
  if (environment_.get_time() + delay < poll_time_) {
    poll_time_ = environment_.get_time() + delay;
    environment_.schedule_action(delay, [this] { run_poll(); });
  }
}

void Process::run_poll() {
  if (environment_.get_time() != poll_time_) {
    return;
  }
  poll_time_ = kNever;
  if (!is_running()) {
    return;
  }
  if (const Time deadline = poll_core(); deadline != kNever) {
    const Time now = read_clock();
    const Duration delay = std::clamp<Time>(deadline, now, now + 1h) - now;
    schedule_poll(delay * kMillion / (kMillion + clock_drift_ppm_) + 1us);
  }
}

}  // namespace zinnia::simulation
