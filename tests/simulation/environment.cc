#include "simulation/environment.h"

#include "state/key_hasher.h"

namespace zinnia::simulation {
namespace {

double convert_to_seconds(Time time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

void Environment::schedule_action(Duration delay, Action action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const size_t index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[index] = std::move(action);
  events_.push({now_ + delay, next_sequence_++, index});
}

void Environment::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (!is_stopped() && !events_.empty() && events_.top().time <= end) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    Action action = std::move(actions_[event.action_index]);
    free_action_indexes_.push_back(event.action_index);
    action();
  }
  now_ = end;
}

void Environment::write_trace_line(std::string_view line) {
  *options_.trace << fmt::format("{:11.6f} {}\n", convert_to_seconds(now_), line);
}

void Environment::add_violation(std::string_view kind, std::string_view description) {
  write_trace("VIOLATION {}: {}", kind, description);
  violations_.emplace(kind, fmt::format("{} (at {:.6f} s)", description, convert_to_seconds(now_)));
}

void Environment::add_to_digest(Bytes bytes) {
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  digest_ = KeyHasher::multiply_and_fold(
      digest_ + now_.count() + std::hash<std::string_view>()(text), 0x9e3779b97f4a7c15);
}

}  // namespace zinnia::simulation
