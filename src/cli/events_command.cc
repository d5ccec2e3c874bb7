// `events`.
#include <fmt/core.h>

#include <thread>

#include "cli/commands.h"
#include "cli/format.h"

namespace zinnia::cli {
namespace {

constexpr uint64_t kMaxEventCount = 10'000;
// A controller ends a long poll at once while it shuts down or has too many of them.
constexpr Duration kRetryInterval = 200ms;

struct EventsOptions {
  std::string cursor;
  std::string slice;
  uint64_t limit = 100;
  bool should_follow = false;
};

absl::Status run_events(const EventsOptions& options, ApiClient& client, Console& console) {
  std::string cursor = options.cursor;
  for (bool is_first = true;; is_first = false) {
    const auto page = client.list_events(cursor, cursor.empty() ? options.limit : kMaxEventCount,
                                         options.should_follow && !is_first);
    if (!is_first && options.should_follow && absl::IsUnavailable(page.status())) {
      console.show_progress("unavailable", "retrying: " + std::string(page.status().message()));
      std::this_thread::sleep_for(kRetryInterval);
      continue;
    }
    if (!page.ok()) {
      return page.status();
    }
    if (page->incomplete()) {
      console.print_note(
          fmt::format("{} may be missing: the controller has "
                      "restarted, or has discarded them.",
                      cursor.empty() ? "Earlier events" : "Events after cursor " + cursor));
    }
    for (int index = 0; index < page->events_size(); ++index) {
      const proto::ClusterEvent& event = page->events(index);
      if (options.slice.empty() || event.slice() == options.slice) {
        console.print_record(event, fmt::format("{}  {:<18}  {}", format_time(event.time_s()),
                                                event.type(), event.message()));
      }
      if (std::ranges::count(page->gap_indexes(), static_cast<uint32_t>(index)) != 0) {
        console.print_note("Events may be missing here: the controller has reloaded the store.");
      }
    }
    absl::Status status = console.flush_output();
    const bool has_more =
        !cursor.empty() && std::cmp_greater_equal(page->events_size(), kMaxEventCount);
    if (!console.is_output_open() || !(options.should_follow || has_more)) {
      return status;
    }
    if (page->events().empty()) {
      std::this_thread::sleep_for(kRetryInterval);
    }
    cursor = page->next_cursor();
  }
}

}  // namespace

void add_events_command(CommandTable& commands) {
  const auto options = std::make_shared<EventsOptions>();
  CLI::App& command = commands.add_command("events", "List or follow the cluster's events",
                                           {bind_options(run_events, options)});
  command.add_flag("-f,--follow", options->should_follow, "Print new events until interrupted");
  command.add_option("--slice", options->slice, "Print only the events of this slice")
      ->type_name("NAME")
      ->check(make_name_validator());
  CLI::Option* cursor =
      command.add_option("--cursor", options->cursor, "Print every event after this cursor")
          ->type_name("CURSOR");
  add_integer_option(command, "--limit", options->limit, 1, kMaxEventCount,
                     "Start this many events before the newest, counted over all slices")
      ->default_str(std::to_string(options->limit))
      ->excludes(cursor);
}

}  // namespace zinnia::cli
