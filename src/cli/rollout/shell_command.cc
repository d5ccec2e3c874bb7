#include "cli/rollout/shell_command.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <tuple>

namespace zinnia::cli {

ShellCommand::~ShellCommand() {
  if (process_id_ != 0) {
    kill(-process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }
  if (input_descriptor_ >= 0) {
    close(input_descriptor_);
  }
}

absl::Status ShellCommand::start_process(const std::string& command,
                                         const std::vector<std::string>& variables) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return absl::InternalError("cannot create a pipe: " + std::generic_category().message(errno));
  }
  input_descriptor_ = descriptors[1];
  std::vector<std::string> arguments{"/usr/bin/env", "--default-signal=PIPE"};
  arguments.insert(arguments.end(), variables.begin(), variables.end());
  arguments.insert(
      arguments.end(),
      {"/bin/sh", "-c", R"(read -r _ && exec /bin/sh -c -- "$1" </dev/null)", "sh", command});
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, descriptors[0], STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const int error =
      posix_spawn(&process_id_, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  close(descriptors[0]);
  return error == 0 ? absl::OkStatus()
                    : absl::InternalError("cannot start the command: " +
                                          std::generic_category().message(error));
}

// The write fails only if the process has ended, which poll_exit_status() reports.
void ShellCommand::release_process() const { std::ignore = write(input_descriptor_, "\n", 1); }

absl::Status ShellCommand::poll_exit_status() {
  int status = 0;
  const pid_t result = waitpid(process_id_, &status, WNOHANG);
  if (result == 0) {
    return absl::UnavailableError("the command is running");
  }
  process_id_ = 0;
  if (result < 0) {
    return absl::InternalError("cannot wait for the command: " +
                               std::generic_category().message(errno));
  }
  if (WIFSIGNALED(status)) {
    return absl::AbortedError(fmt::format("the command ended with signal {}", WTERMSIG(status)));
  }
  return status == 0 ? absl::OkStatus()
                     : absl::AbortedError(
                           fmt::format("the command exited with code {}", WEXITSTATUS(status)));
}

}  // namespace zinnia::cli
