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

// The first description of each kind of violation, by kind.
using Violations = std::map<std::string, std::string, std::less<>>;

struct RunOptions {
  uint64_t seed = 1;
  // Receives a line for each fault, report and decision. Tracing does not change the run.
  std::ostream* trace = nullptr;
  bool continues_after_violation = false;
};

// What all parts of a run share: virtual time, randomness, the trace and the result.
class Environment {
 public:
  Environment(const RunOptions& options, Profile profile)
      : random(options.seed), profile(std::move(profile)), options_(options) {}

  Time get_time() const { return now_; }
  // Actions with the same time run in the order of these calls.
  void schedule_action(Duration delay, Action action);
  // Returns early once is_stopped().
  void run_for(Duration duration);
  bool is_stopped() const { return !violations_.empty() && !options_.continues_after_violation; }

  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (is_tracing()) {
      write_trace_line(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }
  bool is_tracing() const { return options_.trace != nullptr; }

  template <typename... Arguments>
  void report_violation(std::string_view kind, fmt::format_string<Arguments...> format,
                        Arguments&&... arguments) {
    if (!violations_.contains(kind)) {
      add_violation(kind, fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }
  const Violations& get_violations() const { return violations_; }

  // The digest covers everything that the production code emits, and when.
  void add_to_digest(Bytes bytes);
  uint64_t get_digest() const { return digest_; }

  Random random;
  Profile profile;
  Counters counters;

 private:
  struct Event {
    Time time;
    uint64_t sequence;
    size_t action_index;

    auto operator<=>(const Event&) const = default;
  };

  void write_trace_line(std::string_view line);
  void add_violation(std::string_view kind, std::string_view description);

  RunOptions options_;
  Time now_{};
  uint64_t next_sequence_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Action> actions_;
  std::vector<size_t> free_action_indexes_;
  Violations violations_;
  uint64_t digest_ = 0;
};

}  // namespace zinnia::simulation
