#include "lab/process.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <csignal>
#include <functional>
#include <mutex>
#include <thread>
#include <tuple>

#include "transport/cpu_affinity.h"

namespace zinnia::lab {
namespace {

constexpr int kSignalExitCodeBase = 128;

// PR_SET_PDEATHSIG fires when the parent thread ends, so all children descend from one thread that
// lives as long as the process.
class ParentThread {
 public:
  ParentThread() {
    // Adopts the children of killed children, so that ~Process() can wait for a whole group.
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    std::thread([this] { serve_tasks(); }).detach();
  }

  void run_task(const std::function<void()>& task) {
    const std::scoped_lock caller_lock(caller_mutex_);
    std::unique_lock lock(mutex_);
    task_ = &task;
    task_changed_.notify_all();
    task_changed_.wait(lock, [this] { return task_ == nullptr; });
  }

 private:
  [[noreturn]] void serve_tasks() {
    std::unique_lock lock(mutex_);
    while (true) {
      task_changed_.wait(lock, [this] { return task_ != nullptr; });
      (*task_)();
      task_ = nullptr;
      task_changed_.notify_all();
    }
  }

  std::mutex caller_mutex_;
  std::mutex mutex_;
  std::condition_variable task_changed_;
  const std::function<void()>* task_ = nullptr;
};

struct ChildSetup {
  const ProcessOptions& options;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  pid_t parent_pid;
  // A pipe that execve() closes. A child that fails writes its errno.
  std::array<int, 2> error_pipe{};
};

bool redirect_streams(const ProcessOptions& options) {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND;
  const int input =
      options.input_descriptor < 0 ? open("/dev/null", O_RDONLY) : options.input_descriptor;
  const int output = open(options.output_path.c_str(), kFlags, 0644);
  const int error =
      options.error_path.empty() ? output : open(options.error_path.c_str(), kFlags, 0644);
  return input >= 0 && output >= 0 && error >= 0 && dup2(input, STDIN_FILENO) >= 0 &&
         dup2(output, STDOUT_FILENO) >= 0 && dup2(error, STDERR_FILENO) >= 0;
}

// Runs between vfork() and execve(), so it makes system calls only.
[[noreturn]] void execute_child(const ChildSetup& setup) {
  const ProcessOptions& options = setup.options;
  const cpu_set_t cpus = make_cpu_set(options.cpus);
  const bool bound_to_parent = !options.outlives_parent && setpgid(0, 0) == 0 &&
                               prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 &&
                               getppid() == setup.parent_pid;
  if ((options.outlives_parent ? setsid() >= 0 : bound_to_parent) && redirect_streams(options) &&
      (options.cpus.empty() || sched_setaffinity(0, sizeof(cpus), &cpus) == 0) &&
      close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) == 0) {
    // Only a negative increment can fail.
    std::ignore = nice(options.nice_increment);
    execve(setup.arguments[0], setup.arguments.data(), setup.environment.data());
  }
  const int error_number = errno;
  std::ignore = write(setup.error_pipe[1], &error_number, sizeof(error_number));
  _exit(EXIT_FAILURE);
}

// Returns zero once the child runs its program, or an errno value.
int spawn_child(ChildSetup& setup, pid_t& pid) {
  if (pipe2(setup.error_pipe.data(), O_CLOEXEC) != 0) {
    return errno;
  }
  // fork() would copy the generator's page tables and stall it in the middle of a run, and
  // posix_spawn() cannot set PR_SET_PDEATHSIG.
  const pid_t child_pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (child_pid == 0) {
    execute_child(setup);
  }
  pid = child_pid;
  int error_number = pid < 0 ? errno : 0;
  close(setup.error_pipe[1]);
  if (TEMP_FAILURE_RETRY(read(setup.error_pipe[0], &error_number, sizeof(error_number))) > 0) {
    waitpid(pid, nullptr, 0);
  }
  close(setup.error_pipe[0]);
  return error_number;
}

std::vector<char*> make_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  return pointers;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Process>> Process::start_process(const ProcessOptions& options) {
  ChildSetup setup{options, make_pointers(options.arguments), make_pointers(options.environment),
                   getpid()};
  setup.arguments.push_back(nullptr);
  for (char** entry = environ; *entry != nullptr; ++entry) {
    setup.environment.push_back(*entry);
  }
  setup.environment.push_back(nullptr);

  static auto* const parent_thread = new ParentThread;
  pid_t pid = -1;
  int error_number = 0;
  parent_thread->run_task([&] { error_number = spawn_child(setup, pid); });
  if (error_number != 0) {
    return absl::ErrnoToStatus(error_number, absl::StrCat("cannot start ", options.arguments[0]));
  }
  return std::unique_ptr<Process>(new Process(pid, options.outlives_parent));
}

Process::~Process() {
  if (outlives_parent_) {
    waitpid(pid_, nullptr, WNOHANG);
    return;
  }
  kill_group();
  while (TEMP_FAILURE_RETRY(waitpid(-pid_, nullptr, 0)) > 0) {
  }
}

void Process::send_signal(int signal) { kill(pid_, signal); }

void Process::pause_group() {
  kill(-pid_, SIGSTOP);
  read_exit_code(WSTOPPED);
}

void Process::resume_group() { kill(-pid_, SIGCONT); }

void Process::kill_group() {
  kill(-pid_, SIGKILL);
  wait_for_exit();
}

std::optional<int> Process::poll_exit_code() { return read_exit_code(WNOHANG); }

int Process::wait_for_exit() { return read_exit_code(0).value_or(EXIT_FAILURE); }

std::optional<int> Process::read_exit_code(int flags) const {
  siginfo_t info{};
  if (TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &info, WEXITED | WNOWAIT | flags)) != 0 ||
      info.si_pid == 0 || info.si_code == CLD_STOPPED) {
    return std::nullopt;
  }
  return info.si_code == CLD_EXITED ? info.si_status : kSignalExitCodeBase + info.si_status;
}

}  // namespace zinnia::lab
