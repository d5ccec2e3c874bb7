#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <set>

#include "simulation/seed_pool.h"

namespace zinnia::simulation {
namespace {

constexpr size_t kMaxListedSeeds = 10;
// By RunVariant.
constexpr std::array kVariantFlags{"",         " --standbys",    " --managed-queues", " --routers",
                                   " --lanes", " --vxlan-lanes", " --programs"};
// By Sharding.
constexpr std::array kShardingFlags{"", " --shards", " --transfers"};

struct ProgramOptions {
  RunOptions run;
  uint64_t seed_count = 1;
  uint64_t move_count = 100;
  size_t job_count = 1;
  RunVariant variant = RunVariant::kChains;
  bool has_site_diversity = false;
  Sharding sharding = Sharding::kNone;
  bool compares_moves = false;
};

struct Summary {
  Counters totals{{"seeds.failed", 0}};
  uint64_t digest = 0;
  // By kind of violation.
  std::map<std::string, std::set<uint64_t>> failed_seeds;
};

RunResult run_seed(const ProgramOptions& options, uint64_t seed) {
  RunOptions run = options.run;
  run.seed = seed;
  if (options.variant == RunVariant::kLanes || options.variant == RunVariant::kVxlanLanes) {
    return run_with_lanes(run, options.move_count, options.sharding == Sharding::kSplitsAndMerges,
                          options.variant == RunVariant::kVxlanLanes);
  }
  return options.compares_moves ? compare_with_and_without_moves(run)
                                : run_with_faults(run, options.move_count, options.variant,
                                                  options.has_site_diversity, options.sharding);
}

void add_result(const ProgramOptions& options, uint64_t seed, const RunResult& result,
                Summary& summary) {
  for (const auto& [kind, description] : result.violations) {
    summary.failed_seeds[kind].insert(seed);
    std::cout << fmt::format("seed {} failed: {}: {}\n", seed, kind, description);
  }
  if (!result.violations.empty()) {
    ++summary.totals["seeds.failed"];
    std::cout << fmt::format(
                     "  replay: zinnia-simulator --seed {} {} --trace\n", seed,
                     options.compares_moves
                         ? "--compare-moves"
                         : fmt::format("--moves {}{}{}{}", options.move_count,
                                       kVariantFlags[static_cast<size_t>(options.variant)],
                                       options.has_site_diversity ? " --site-diversity" : "",
                                       kShardingFlags[static_cast<size_t>(options.sharding)]))
              << std::flush;
  }
  summary.digest ^= result.digest;
  ++summary.totals["seeds"];
  add_counters(result.counters, summary.totals);
}

Summary run_seeds(const ProgramOptions& options) {
  Summary summary;
  uint64_t seed = options.run.seed;
  // A single seed runs in this process, for debuggers.
  if (options.seed_count == 1) {
    add_result(options, seed, run_seed(options, seed), summary);
    return summary;
  }
  for (SeedPool pool;;) {
    if (seed - options.run.seed < options.seed_count &&
        pool.get_running_count() < options.job_count &&
        (summary.failed_seeds.empty() || options.run.continues_after_violation)) {
      pool.start_seed(seed, [&] { return run_seed(options, seed); });
      ++seed;
    } else if (pool.get_running_count() > 0) {
      const auto [finished_seed, result] = pool.wait_for_result();
      add_result(options, finished_seed, result, summary);
    } else {
      return summary;
    }
  }
}

void print_summary(const Summary& summary) {
  for (const auto& [name, count] : summary.totals) {
    std::cout << fmt::format("{:<36} {}\n", name, count);
  }
  std::cout << fmt::format("{:<36} {:016x}\n", "digest", summary.digest);
  for (const auto& [kind, seeds] : summary.failed_seeds) {
    std::vector<uint64_t> listed(seeds.begin(), seeds.end());
    listed.resize(std::min(listed.size(), kMaxListedSeeds));
    std::cout << fmt::format("violation {:<26} {} seeds, first: {}\n", kind, seeds.size(),
                             fmt::join(listed, " "));
  }
}

int run_program(int argument_count, char** arguments) {
  ProgramOptions options;
  bool is_tracing = false;
  CLI::App app("Runs a Zinnia cluster under faults in virtual time.", "zinnia-simulator");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.run.seed, "The first seed");
  app.add_option("--seeds", options.seed_count, "How many consecutive seeds to run")
      ->check(CLI::PositiveNumber);
  CLI::Option* moves = app.add_option("--moves", options.move_count, "Moves per seed");
  CLI::Option* jobs = app.add_option("--jobs", options.job_count, "How many seeds to run at once")
                          ->check(CLI::PositiveNumber);
  app.add_flag("--compare-moves", options.compares_moves,
               "Run each seed's traffic without and with moves, and compare the losses")
      ->excludes(moves);
  app.add_flag_callback(
         "--standbys", [&] { options.variant = RunVariant::kStandbys; },
         "Let attachments move and fail over")
      ->excludes("--compare-moves");
  app.add_flag_callback(
         "--routers", [&] { options.variant = RunVariant::kRouters; },
         "Give one slice routers with three or more ports, rings and jumbo frames")
      ->excludes("--compare-moves", "--standbys");
  app.add_flag("--site-diversity", options.has_site_diversity,
               "Use two or three sites, and set site_diversity in some slices")
      ->excludes("--compare-moves");
  app.add_flag_callback(
         "--shards", [&] { options.sharding = Sharding::kFixed; },
         "Shard the vswitches of one slice")
      ->excludes("--compare-moves", "--standbys");
  app.add_flag_callback(
         "--transfers", [&] { options.sharding = Sharding::kSplitsAndMerges; },
         "Split and merge the vswitches of one slice")
      ->excludes("--compare-moves", "--standbys", "--shards");
  app.add_flag("--trace", is_tracing, "Print every fault, report and decision")->excludes(jobs);
  app.add_flag_callback(
         "--lanes", [&] { options.variant = RunVariant::kLanes; },
         "Drain and add the gateways of one slice with all-active attachments")
      ->excludes("--compare-moves", "--standbys", "--routers", "--site-diversity", "--shards");
  app.add_flag_callback(
         "--vxlan-lanes", [&] { options.variant = RunVariant::kVxlanLanes; },
         "Like --lanes, with VXLAN behind a router with ECMP")
      ->excludes("--compare-moves", "--standbys", "--routers", "--site-diversity", "--shards",
                 "--lanes");
  app.add_flag_callback(
         "--managed-queues", [&] { options.variant = RunVariant::kManagedQueues; },
         "Like --standbys, with one flow and the default ingress queue of floating addresses")
      ->excludes("--compare-moves", "--standbys", "--routers", "--shards", "--transfers", "--lanes",
                 "--vxlan-lanes");
  app.add_flag_callback(
         "--programs", [&] { options.variant = RunVariant::kPrograms; },
         "Count the flows with a tenant's program, and update it")
      ->excludes("--compare-moves", "--standbys", "--routers", "--shards", "--transfers", "--lanes",
                 "--vxlan-lanes", "--managed-queues");
  app.add_flag("--keep-going", options.run.continues_after_violation, "Continue after a violation");
  CLI11_PARSE(app, argument_count, arguments);
  // A child process must inherit no buffered output.
  std::cout << std::unitbuf;
  options.run.trace = is_tracing ? &std::cout : nullptr;
  const Summary summary = run_seeds(options);
  print_summary(summary);
  return summary.failed_seeds.empty() ? 0 : 1;
}

}  // namespace
}  // namespace zinnia::simulation

// NOLINTNEXTLINE(bugprone-exception-escape): an exception aborts with its message.
int main(int argument_count, char** arguments) {
  return zinnia::simulation::run_program(argument_count, arguments);
}
