// Each command group is one file with one add_*_commands function, which program.cc calls.
#pragma once

#include <absl/status/status.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "api_client/api_client.h"
#include "cli/console.h"

namespace zinnia::cli {

using CommandHandler = std::function<absl::Status(ApiClient&, Console&)>;

// Returns a handler that keeps `options` alive and passes them to `run_command`.
template <typename Options>
CommandHandler bind_options(absl::Status (*run_command)(const Options&, ApiClient&, Console&),
                            const std::shared_ptr<Options>& options) {
  return
      [=](ApiClient& client, Console& console) { return run_command(*options, client, console); };
}

class CommandTable {
 public:
  struct Entry {
    CommandHandler handler;
    bool needs_endpoints = true;
  };

  explicit CommandTable(CLI::App& root) : root_(root) {}

  // Adds a command that only holds subcommands.
  CLI::App& add_group(const std::string& name, const std::string& description) {
    return *root_.add_subcommand(name, description)->require_subcommand(1);
  }

  // Adds a command under `group`, or at the top level. The caller adds its options to the result.
  CLI::App& add_command(const std::string& name, const std::string& description, Entry entry,
                        CLI::App* group = nullptr) {
    CLI::App* command = (group == nullptr ? root_ : *group).add_subcommand(name, description);
    entries_[command] = std::move(entry);
    return *command;
  }

  const CLI::App& get_root() const { return root_; }
  const Entry& get_entry(const CLI::App* command) const { return entries_.at(command); }

 private:
  CLI::App& root_;
  std::map<const CLI::App*, Entry> entries_;
};

// Adds an option that takes a duration such as 500ms or 2m, or a number of seconds.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);

// Adds an option that takes an integer from `minimum` to `maximum`, written as in slice files.
CLI::Option* add_integer_option(CLI::App& command, const std::string& name, uint64_t& value,
                                uint64_t minimum, uint64_t maximum, const std::string& description);

// Adds the required positional argument SLICE[/VSWITCH].
void add_vswitch_argument(CLI::App& command, std::string& slice, std::string& vswitch);

// Accepts what validate_name accepts.
CLI::Validator make_name_validator();

void add_status_command(CommandTable& commands);
void add_slice_commands(CommandTable& commands);
void add_diff_command(CommandTable& commands);
void add_export_command(CommandTable& commands);
void add_get_commands(CommandTable& commands);
void add_gateway_groups_command(CommandTable& commands, CLI::App& get_group);
void add_sites_command(CommandTable& commands, CLI::App& get_group);
void add_capacity_command(CommandTable& commands, CLI::App& get_group);
void add_reservation_commands(CommandTable& commands, CLI::App& get_group);
void add_operation_commands(CommandTable& commands);
void add_fleet_commands(CommandTable& commands);
void add_wait_commands(CommandTable& commands);
void add_flows_command(CommandTable& commands);
void add_program_commands(CommandTable& commands);
void add_program_test_command(CommandTable& commands, CLI::App& group);
void add_mappings_command(CommandTable& commands);
void add_events_command(CommandTable& commands);
void add_top_command(CommandTable& commands);
void add_trace_command(CommandTable& commands);
void add_capture_command(CommandTable& commands);
void add_recovery_commands(CommandTable& commands);
void add_upgrade_commands(CommandTable& commands);
void add_rollout_command(CommandTable& commands);
void add_completion_command(CommandTable& commands);
void add_security_commands(CommandTable& commands);
void add_schema_command(CommandTable& commands);

}  // namespace zinnia::cli
