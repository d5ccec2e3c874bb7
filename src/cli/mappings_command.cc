// `mappings`.
#include <fmt/core.h>

#include <map>
#include <optional>

#include "cli/commands.h"
#include "cli/format.h"
#include "cli/polling.h"
#include "spec/shard_names.h"

namespace zinnia::cli {
namespace {

struct MappingsOptions {
  std::string slice;
  std::string vswitch;
  std::string function;
  // Zero selects the oldest record.
  uint64_t first_sequence = 0;
  // Zero accepts any log.
  uint64_t log_id = 0;
  bool follow = false;
  bool is_stale_allowed = false;
};

// Lines have no header and no alignment, so that the output of several runs can be concatenated.
void print_records(const proto::MappingLogPage& page, const std::string& prefix, Console& console) {
  if (!page.records().empty() && console.get_format() == OutputFormat::kYaml) {
    console.print_line("---");
  }
  if (page.records().empty() || console.print_if_structured(page)) {
    return;
  }
  for (const proto::MappingRecord& record : page.records()) {
    const std::string origin =
        record.former_sequence() != 0
            ? fmt::format(" (record {} of shard {})", record.former_sequence(),
                          record.former_shard_index())
            : "";
    const std::string vlan = record.vlan_id() != 0 ? fmt::format(" vlan {}", record.vlan_id()) : "";
    console.print_line(fmt::format("{}{} {} {} {} {}:{} {}:{}{}{}", prefix, record.sequence(),
                                   format_time(record.time_s()), record.event(), record.protocol(),
                                   record.inside_address(), record.inside_port(),
                                   record.outside_address(), record.outside_port(), vlan, origin));
  }
}

// The position in the log of one vswitch or shard.
struct LogReader {
  std::string vswitch;
  // Starts each line if several logs are read.
  std::string prefix;
  uint64_t next_sequence = 0;
  uint64_t log_id = 0;
  uint64_t shard_id = 0;
};

// Finds the records that a shard overwrote between its reader's last page and a merge.
class MergeGapFinder {
 public:
  // `page` is the latest of `reader`, which has advanced beyond it.
  void record_position(const LogReader& reader, const proto::MappingLogPage& page) {
    if (!reader.prefix.empty()) {
      Position& position = positions_[reader.vswitch.substr(reader.vswitch.rfind(':') + 1)];
      position.next_sequence = reader.next_sequence;
      position.is_checked = false;
      if (!page.records().empty()) {
        position.last_time_s = page.records().rbegin()->time_s();
      }
    }
  }
  // The merges in the first read preceded the command.
  void finish_first_read() { is_following_ = true; }

  void report_gaps(const proto::MappingLogPage& page, Console& console) {
    for (const proto::MappingRecord& record : page.records()) {
      const bool follows_merged_record =
          std::exchange(was_merged_record_, record.former_sequence() != 0);
      if (record.former_sequence() == 0) {
        continue;
      }
      Position& position = positions_[std::to_string(record.former_shard_index())];
      // An older record is from an earlier shard with that index.
      if (record.time_s() < position.last_time_s - 1 || std::exchange(position.is_checked, true) ||
          !is_following_ || record.former_sequence() <= position.next_sequence) {
        continue;
      }
      // The preceding records may have filled the gap, if the shard had them from another merge.
      console.print_note(fmt::format(
          "Records {} to {} of shard {} {} overwritten before they were read.",
          position.next_sequence, record.former_sequence() - 1, record.former_shard_index(),
          follows_merged_record ? "may have been" : "were"));
    }
  }

 private:
  struct Position {
    uint64_t next_sequence = 1;
    double last_time_s = 0;
    // Only a shard's first merged record can follow a gap.
    bool is_checked = false;
  };

  // By shard index.
  std::map<std::string, Position> positions_;
  bool is_following_ = false;
  bool was_merged_record_ = false;
};

// Prints up to the end that the log had at the first request, so that a busy NAT cannot prolong it.
absl::Status print_new_records(const MappingsOptions& options, LogReader& reader,
                               uint64_t& missed_count, MergeGapFinder& gap_finder,
                               ApiClient& client, Console& console) {
  for (std::optional<uint64_t> end_sequence;
       !end_sequence || reader.next_sequence < *end_sequence;) {
    const auto page = client.read_mapping_log(options.slice, reader.vswitch, options.function,
                                              reader.next_sequence, options.is_stale_allowed);
    if (!page.ok()) {
      return page.status();
    }
    if (reader.log_id != 0 && page->log_id() != 0 && page->log_id() != reader.log_id) {
      return absl::DataLossError(
          reader.prefix +
          fmt::format("the NAT was created again or lost state, and has a new log; the former "
                      "log's records from {} on were not read",
                      reader.next_sequence));
    }
    if (reader.next_sequence > page->end_sequence()) {
      return absl::OutOfRangeError(fmt::format(
          "the log's next record is {}, not {}; a NAT that is created again starts at 1",
          page->end_sequence(), reader.next_sequence));
    }
    if (reader.next_sequence != 0 && reader.next_sequence < page->oldest_sequence()) {
      missed_count += page->oldest_sequence() - reader.next_sequence;
      console.print_note(reader.prefix +
                         fmt::format("Records {} to {} were overwritten before they were read.",
                                     reader.next_sequence, page->oldest_sequence() - 1));
    }
    gap_finder.report_gaps(*page, console);
    print_records(*page, reader.prefix, console);
    if (reader.log_id == 0 && page->log_id() != 0) {
      reader.log_id = page->log_id();
      console.print_note(
          reader.prefix +
          fmt::format("This is log {0}; continue it with --log-id {0} and --from.", reader.log_id));
    }
    reader.next_sequence =
        std::max(reader.next_sequence, page->oldest_sequence()) + page->records_size();
    gap_finder.record_position(reader, *page);
    end_sequence = end_sequence.value_or(page->end_sequence());
  }
  return console.flush_output();
}

// Makes `readers` those of the present shards. A merge passes the records of a shard on to another.
absl::Status update_shard_readers(const MappingsOptions& options, std::vector<LogReader>& readers,
                                  ApiClient& client) {
  const absl::StatusOr<proto::SliceView> slice = client.get_slice(options.slice);
  if (!slice.ok()) {
    return slice.status();
  }
  std::vector<LogReader> shard_readers;
  for (const proto::VSwitchView* shard : list_shard_views(*slice)) {
    if (is_shard_name(shard->name()) && selects_shard(options.vswitch, shard->name())) {
      // Shard 0 continues the log of a vswitch that had no other shard.
      const auto former = shard_readers.empty()
                              ? readers.begin()
                              : std::ranges::find(readers, shard->id(), &LogReader::shard_id);
      // Every record of a shard that appears after the first read is new.
      LogReader& reader = shard_readers.emplace_back(
          former != readers.end()
              ? *former
              : LogReader{.next_sequence = std::min<uint64_t>(readers.front().next_sequence, 1)});
      reader.vswitch = shard->name();
      reader.prefix = shard->name() + " ";
      reader.shard_id = shard->id();
    }
  }
  if (shard_readers.empty()) {
    readers.resize(1);
    readers.front().vswitch = options.vswitch;
    readers.front().prefix.clear();
  } else {
    readers = std::move(shard_readers);
  }
  return absl::OkStatus();
}

// The controller refuses a vswitch with several shards, which then get one reader each.
absl::Status print_logs(const MappingsOptions& options, std::vector<LogReader>& readers,
                        uint64_t& missed_count, MergeGapFinder& gap_finder, ApiClient& client,
                        Console& console) {
  if (readers.front().prefix.empty()) {
    absl::Status status =
        print_new_records(options, readers.front(), missed_count, gap_finder, client, console);
    if (!absl::IsFailedPrecondition(status) || options.log_id != 0) {
      return status;
    }
  }
  absl::Status failure = update_shard_readers(options, readers, client);
  if (!failure.ok()) {
    return failure;
  }
  // The other logs would be overwritten while one shard is unavailable.
  for (LogReader& reader : readers) {
    absl::Status status =
        print_new_records(options, reader, missed_count, gap_finder, client, console);
    if (absl::IsNotFound(status) && !reader.vswitch.ends_with(":0")) {
      status = absl::UnavailableError(fmt::format("a merge has removed shard {}", reader.vswitch));
    }
    if (!status.ok() && !absl::IsUnavailable(status)) {
      return status;
    }
    failure.Update(status);
  }
  return failure;
}

absl::Status run_mappings(const MappingsOptions& options, ApiClient& client, Console& console) {
  if (options.first_sequence > 1 && options.log_id == 0) {
    return absl::InvalidArgumentError(fmt::format(
        "--from {} needs --log-id, because every log numbers its records from 1; the command "
        "prints the ID when it runs without --from",
        options.first_sequence));
  }
  std::vector<LogReader> readers{{.vswitch = options.vswitch,
                                  .next_sequence = options.first_sequence,
                                  .log_id = options.log_id}};
  uint64_t missed_count = 0;
  MergeGapFinder gap_finder;
  const auto check_done = [&]() -> absl::StatusOr<bool> {
    const absl::Status status =
        print_logs(options, readers, missed_count, gap_finder, client, console);
    if (status.ok()) {
      gap_finder.finish_first_read();
    }
    return status.ok() ? absl::StatusOr<bool>(false) : status;
  };
  const absl::Status status =
      options.follow ? poll_until(check_done, {}, console) : check_done().status();
  return status.ok() && missed_count > 0
             ? absl::DataLossError(fmt::format(
                   "{} records were missed; read more often, or raise log_records", missed_count))
             : status;
}

}  // namespace

void add_mappings_command(CommandTable& commands) {
  const auto options = std::make_shared<MappingsOptions>();
  CLI::App& mappings = commands.add_command("mappings", "Print the mapping log of a NAT",
                                            {bind_options(run_mappings, options)});
  add_vswitch_argument(mappings, options->slice, options->vswitch);
  mappings.add_option("--function", options->function,
                      "The NAT's name, if the vswitch has several");
  add_integer_option(mappings, "--from", options->first_sequence, 1, UINT64_MAX,
                     "The first sequence number to print");
  add_integer_option(mappings, "--log-id", options->log_id, 1, UINT32_MAX,
                     "Fail if the log has been replaced since the command that printed this ID");
  mappings.add_flag("--follow", options->follow, "Keep printing new records");
  mappings.add_flag("--stale", options->is_stale_allowed,
                    "Accept an outdated log, as from a vswitch without a majority");
}

}  // namespace zinnia::cli
