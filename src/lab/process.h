#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace zinnia::lab {

struct ProcessOptions {
  // The program's path, then its arguments.
  std::vector<std::string> arguments;
  // NAME=VALUE entries that take precedence over the inherited environment.
  std::vector<std::string> environment;
  // Standard output is appended to this file.
  std::filesystem::path output_path;
  // Empty sends standard error to output_path.
  std::filesystem::path error_path;
  // Empty inherits the caller's CPU set.
  std::vector<int> cpus;
  // Added to the caller's nice value. Not negative.
  int nice_increment = 0;
  // Becomes standard input. A negative value selects /dev/null.
  int input_descriptor = -1;
  // The child survives the exit of this process.
  bool outlives_parent = false;
};

// A child in a process group of its own. The kernel kills it when this process ends for any reason,
// also while the child is paused. Thread-safe.
class Process {
 public:
  static absl::StatusOr<std::unique_ptr<Process>> start_process(const ProcessOptions& options);

  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  // Kills the group and waits for all its members, unless the child outlives its parent.
  ~Process();

  pid_t get_pid() const { return pid_; }
  // Signals the child alone.
  void send_signal(int signal);
  // Stops the group, and returns once the child has stopped.
  void pause_group();
  void resume_group();
  // Kills the group, and returns once the child has ended.
  void kill_group();

  // The exit code, or 128 plus the fatal signal; nullopt while the child runs.
  std::optional<int> poll_exit_code();
  int wait_for_exit();

 private:
  Process(pid_t pid, bool outlives_parent) : pid_(pid), outlives_parent_(outlives_parent) {}
  std::optional<int> read_exit_code(int flags) const;

  // The child is reaped only by the destructor, so its PID and group ID cannot be reused earlier.
  const pid_t pid_;
  const bool outlives_parent_;
};

}  // namespace zinnia::lab
