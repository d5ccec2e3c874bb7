#pragma once

#include <absl/status/status.h>
#include <sys/types.h>

#include <string>
#include <vector>

namespace zinnia::cli {

// A command of /bin/sh, without input and with its output on standard error. It has its own process
// group, which a terminal's Ctrl-C does not reach.
class ShellCommand {
 public:
  ShellCommand() = default;
  ShellCommand(const ShellCommand&) = delete;
  ShellCommand& operator=(const ShellCommand&) = delete;
  // Kills the process group if the shell is still running.
  ~ShellCommand();

  // `variables` are NAME=VALUE entries that replace inherited ones. The process runs `command` only
  // after release_process(), and exits if the caller exits before that.
  absl::Status start_process(const std::string& command, const std::vector<std::string>& variables);
  void release_process() const;
  // Zero before start_process().
  pid_t get_process_id() const { return process_id_; }
  // Returns UNAVAILABLE while the shell runs. Any other result is final.
  absl::Status poll_exit_status();

 private:
  pid_t process_id_ = 0;
  // The write end of the process's standard input.
  int input_descriptor_ = -1;
};

}  // namespace zinnia::cli
