#include "store/etcd_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "store/connection.h"
#include "store/store.h"

namespace zinnia::kv {
namespace {

std::vector<std::string> build_arguments(const EtcdConfig& config) {
  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + config.name,
      "--data-dir=" + config.data_directory.string(),
      "--listen-client-urls=" + format_url(config.client_listen, config.tls),
      "--advertise-client-urls=" + format_url(config.client_listen, config.tls),
      "--listen-peer-urls=" + format_url(config.peer_listen, config.tls),
      "--initial-advertise-peer-urls=" + format_url(config.peer_address, config.tls),
      fmt::format("--initial-cluster={}={}", config.name,
                  format_url(config.peer_address, config.tls)),
      "--pre-vote",
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=5m",
      fmt::format("--snapshot-count={}", kSnapshotEntryCount),
      "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", config.quota_bytes),
      // One more than the limit, for the comparison of the generation.
      fmt::format("--max-txn-ops={}", kMaxTransactionOperations + 1),
      fmt::format("--max-request-bytes={}", kMaxTransactionBytes + (1 << 20)),
      // The check delays each addition by 5 s and refuses it while any member is down. Supervisors
      // only add learners and remove stopped members, and neither can cost the quorum.
      "--strict-reconfig-check=false",
      "--logger=zap",
      "--log-level=warn",
  };
  if (config.tls) {
    const std::filesystem::path& directory = config.tls->get_directory();
    for (const std::string prefix : {"--", "--peer-"}) {
      arguments.insert(arguments.end(),
                       {prefix + "cert-file=" + config.key_pair_file.string(),
                        prefix + "key-file=" + config.key_pair_file.string(),
                        prefix + "trusted-ca-file=" + (directory / kControllerCaFile).string(),
                        prefix + "client-cert-auth"});
      arguments.push_back((prefix == "--" ? "--client-" : prefix) +
                          "crl-file=" + config.crl_file.string());
    }
  }
  arguments.insert(arguments.end(), config.extra_arguments.begin(), config.extra_arguments.end());
  return arguments;
}

// Runs between fork() and exec, so it calls only async-signal-safe functions.
[[noreturn]] void execute_child(const char* program, char* const* arguments,
                                char* const* environment, const char* log_file, pid_t parent_id) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const int log = open(log_file, O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id && log >= 0 &&
      dup2(log, STDOUT_FILENO) >= 0 && dup2(log, STDERR_FILENO) >= 0 &&
      sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    closefrom(STDERR_FILENO + 1);
    execve(program, arguments, environment);
  }
  _exit(127);
}

std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) {
    pointers.push_back(text.data());
  }
  pointers.push_back(nullptr);
  return pointers;
}

// Returns the process ID, or -1 with errno set.
pid_t start_child(const std::filesystem::path& program, std::vector<std::string> arguments,
                  const std::filesystem::path& log_file,
                  std::vector<std::string> environment = {}) {
  const std::vector<char*> pointers = list_pointers(arguments);
  const std::vector<char*> variables = list_pointers(environment);
  const pid_t parent_id = getpid();
  const pid_t process_id = fork();
  if (process_id == 0) {
    execute_child(program.c_str(), pointers.data(), variables.data(), log_file.c_str(), parent_id);
  }
  return process_id;
}

// etcd 3.6 removed the prefix "experimental-" from its flags, and 3.7 refuses the former names.
std::string select_flag_name(const std::filesystem::path& program, const std::string& name) {
  const pid_t process_id = start_child(program, {"etcd", "--" + name, "--version"}, "/dev/null");
  int wait_status = -1;
  while (process_id > 0 && waitpid(process_id, &wait_status, 0) < 0 && errno == EINTR) {
  }
  return (wait_status == 0 ? "--" : "--experimental-") + name;
}

}  // namespace

absl::StatusOr<std::filesystem::path> find_etcd_program() {
  const char* search_path = getenv("PATH");
  const std::vector<std::string> directories =
      absl::StrSplit(search_path != nullptr ? search_path : "/usr/bin", ':', absl::SkipEmpty());
  for (const std::string& directory : directories) {
    auto program = std::filesystem::path(directory) / "etcd";
    if (access(program.c_str(), X_OK) == 0) {
      return program;
    }
  }
  return absl::NotFoundError("the program etcd is not in PATH; install the package etcd-server");
}

absl::StatusOr<std::unique_ptr<EtcdProcess>> EtcdProcess::start_process(const EtcdConfig& config) {
  const auto program = find_etcd_program();
  if (!program.ok()) {
    return program.status();
  }
  std::vector<std::string> arguments = build_arguments(config);
  if (config.tls) {
    // A peer's source address may be that of a proxy or of another interface.
    arguments.push_back(select_flag_name(*program, "peer-skip-client-san-verification"));
  }
  const pid_t process_id =
      start_child(*program, std::move(arguments), config.log_file, config.environment);
  if (process_id < 0) {
    return absl::ErrnoToStatus(errno, "cannot start etcd");
  }
  return std::make_unique<EtcdProcess>(process_id);
}

EtcdProcess::~EtcdProcess() {
  send_signal(SIGKILL);
  while (process_id_ != 0 && waitpid(process_id_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool EtcdProcess::is_running() {
  if (process_id_ != 0 && waitpid(process_id_, nullptr, WNOHANG) != 0) {
    process_id_ = 0;
  }
  return process_id_ != 0;
}

void EtcdProcess::send_signal(int signal_number) {
  if (is_running()) {
    kill(process_id_, signal_number);
  }
}

}  // namespace zinnia::kv
