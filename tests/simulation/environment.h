#pragma once

#include <absl/functional/any_invocable.h>
#include <fmt/format.h>

#include <map>
#include <ostream>
#include <queue>

#include "base/bytes.h"
#include "simulation/profile.h"

namespace zinnia::simulation {

using Action = absl::AnyInvocable<void()>;
using Counters = std::map<std::string, uint64_t, std::less<>>;

// What all parts of a run share: virtual time, randomness, the trace and the result.
class Environment {
 public:
  // `trace` may be null.
  Environment(uint64_t seed, std::ostream* trace)
      : random(seed), profile(draw_profile(random)), trace_(trace) {}

  Time get_time() const { return now_; }
  // Actions with the same time run in the order of these calls.
  void schedule_action(Duration delay, Action action);
  // Returns early after a violation.
  void run_for(Duration duration);

  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (is_tracing()) {
      write_trace_line(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }
  bool is_tracing() const { return trace_ != nullptr; }

  // Ends the run. Only the first violation is kept.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    set_violation(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  const std::string& get_violation() const { return violation_; }

  // The digest covers everything that the production code emits, and when.
  void add_to_digest(Bytes bytes);
  uint64_t get_digest() const { return digest_; }

  Random random;
  const Profile profile;
  Counters counters;

 private:
  struct Event {
    Time time;
    uint64_t sequence;
    size_t action_index;

    auto operator<=>(const Event&) const = default;
  };

  void write_trace_line(std::string_view line);
  void set_violation(std::string_view description);

  std::ostream* trace_;
  Time now_{};
  uint64_t next_sequence_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Action> actions_;
  std::vector<size_t> free_action_indexes_;
  std::string violation_;
  uint64_t digest_ = 0;
};

}  // namespace zinnia::simulation
