#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "simulation/simulation.h"

namespace zinnia::simulation {
namespace {

// Prepared before each run, because a signal handler cannot format text.
std::string crash_message;

void print_crash_message(int signal_number) {
  std::ignore = write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// Returns the number of seeds that failed.
uint64_t run_seeds(SimulationOptions options, uint64_t seed_count, bool continues_after_failure) {
  Counters totals;
  uint64_t digest = 0;
  uint64_t failure_count = 0;
  for (; seed_count > 0 && (failure_count == 0 || continues_after_failure);
       --seed_count, ++options.seed) {
    const std::string replay = fmt::format("replay: zinnia-simulator --seed {} --moves {} --trace",
                                           options.seed, options.move_count);
    crash_message = fmt::format("seed {} crashed\n  {}\n", options.seed, replay);
    const SimulationResult result = run_simulation(options);
    if (!result.violation.empty()) {
      ++failure_count;
      std::cout << fmt::format("seed {} failed: {}\n  {}\n", options.seed, result.violation, replay)
                << std::flush;
    }
    digest ^= result.digest;
    ++totals["seeds"];
    for (const auto& [name, count] : result.counters) {
      totals[name] += count;
    }
  }
  totals["seeds.failed"] = failure_count;
  for (const auto& [name, count] : totals) {
    std::cout << fmt::format("{:<30} {}\n", name, count);
  }
  std::cout << fmt::format("{:<30} {:016x}\n", "digest", digest);
  return failure_count;
}

int run_program(int argument_count, char** arguments) {
  SimulationOptions options;
  uint64_t seed_count = 1;
  bool is_tracing = false;
  bool continues_after_failure = false;
  CLI::App app("Runs a Zinnia cluster under faults in virtual time.", "zinnia-simulator");
  app.add_option("--seed", options.seed, "The first seed")->capture_default_str();
  app.add_option("--seeds", seed_count, "How many consecutive seeds to run")->capture_default_str();
  app.add_option("--moves", options.move_count, "Moves per seed")->capture_default_str();
  app.add_flag("--trace", is_tracing, "Print every fault, report and decision");
  app.add_flag("--keep-going", continues_after_failure, "Continue after a failing seed");
  CLI11_PARSE(app, argument_count, arguments);
  if (is_tracing) {
    options.trace = &(std::cout << std::unitbuf);
  }
  for (const int signal_number : {SIGSEGV, SIGABRT, SIGFPE, SIGBUS}) {
    std::signal(signal_number, print_crash_message);
  }
  return run_seeds(options, seed_count, continues_after_failure) == 0 ? 0 : 1;
}

}  // namespace
}  // namespace zinnia::simulation

// NOLINTNEXTLINE(bugprone-exception-escape): an exception aborts, which prints the seed.
int main(int argument_count, char** arguments) {
  return zinnia::simulation::run_program(argument_count, arguments);
}
