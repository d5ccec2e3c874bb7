#include "lab/interactive.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iostream>

#include "config/yaml_message.h"
#include "lab/lab.h"
#include "lab/proc_files.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "zinnia/cli.pb.h"

namespace zinnia::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReadyLine = "Stop it with `zinnia-lab down`.\n";

absl::StatusOr<fs::path> create_config_directory() {
  const char* config_home = std::getenv("XDG_CONFIG_HOME");
  const char* home = std::getenv("HOME");
  const bool has_config_home = config_home != nullptr && *config_home != '\0';
  if (!has_config_home && home == nullptr) {
    return absl::FailedPreconditionError("neither XDG_CONFIG_HOME nor HOME is set");
  }
  fs::path directory =
      (has_config_home ? fs::path(config_home) : fs::path(home) / ".config") / "zinnia";
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) {
    return absl::ErrnoToStatus(error.value(), "cannot create " + directory.string());
  }
  return directory;
}

// A record lock names its holder and ends with it, so it cannot go stale as a PID file can.
class LabLock {
 public:
  explicit LabLock(const fs::path& directory)
      : descriptor_(open((directory / "lab.lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {}
  LabLock(const LabLock&) = delete;
  LabLock& operator=(const LabLock&) = delete;
  ~LabLock() { close(descriptor_); }

  absl::Status acquire_lock() const {
    struct flock lock = {.l_type = F_WRLCK};
    if (fcntl(descriptor_, F_SETLK, &lock) == 0) {
      return absl::OkStatus();
    }
    return errno == EAGAIN || errno == EACCES
               ? absl::AlreadyExistsError("a lab is already up; stop it with `zinnia-lab down`")
               : absl::ErrnoToStatus(errno, "cannot lock lab.lock");
  }

  // Zero if no other process holds the lock.
  pid_t find_holder() const {
    struct flock lock = {.l_type = F_WRLCK};
    return fcntl(descriptor_, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
  }

 private:
  const int descriptor_;
};

void print_summary(Lab& lab, const fs::path& log_directory) {
  std::string text =
      fmt::format("The lab is up, and `zinnia status` now reaches it.\n  API   {}\n  logs  {}\n",
                  fmt::join(lab.get_cluster().get_api_endpoints(), ","), log_directory.string());
  text += fmt::format("  CA    {}\n  TLS   {}\n", lab.get_cluster().get_ca_directory().string(),
                      lab.get_cluster().get_tls_identity()->get_directory().string());
  text += fmt::format("  dashboard  https://{}/ (see docs/dashboard.md for the certificate)\n",
                      lab.get_cluster().get_api_endpoints().front());
  for (const proto::Tenant& tenant : lab.get_scenario().tenants) {
    const proto::SliceSpec slice = lab.assign_sockets(tenant.slice());
    for (const proto::AttachmentSpec& attachment : slice.attachments()) {
      if (!tenant.deferred()) {
        text += fmt::format("  attachment {}/{}  {}\n", slice.name(), attachment.name(),
                            attachment.stream().listen());
      }
    }
  }
  std::cout << text + kReadyLine << std::flush;
}

}  // namespace

absl::Status start_background_lab(const fs::path& program, const std::string& scenario_path) {
  ZINNIA_ASSIGN_OR_RETURN(const Scenario scenario, load_scenario(scenario_path));
  ZINNIA_ASSIGN_OR_RETURN(const auto directory, TemporaryDirectory::create_directory());
  const fs::path output_path = directory->get_path() / "output";
  ZINNIA_ASSIGN_OR_RETURN(
      const auto process,
      Process::start_process({.arguments = {program, "up", "--foreground", "--", scenario_path},
                              .output_path = output_path,
                              .outlives_parent = true}));
  std::cout << fmt::format("Starting {} processes.\n", scenario.nodes.size()) << std::flush;
  // The background process has its own timeouts.
  const absl::Status status = wait_until(
      [&] {
        if (process->poll_exit_code().has_value()) {
          return absl::AbortedError("the lab did not start");
        }
        return absl::EndsWith(read_file_or_empty(output_path), kReadyLine)
                   ? absl::OkStatus()
                   : absl::UnavailableError("starting");
      },
      kNever);
  if (!status.ok()) {
    process->send_signal(SIGTERM);
    process->wait_for_exit();
  }
  (status.ok() ? std::cout : std::cerr) << read_file_or_empty(output_path);
  return status;
}

absl::Status serve_lab(const fs::path& program, const std::string& scenario_path) {
  ZINNIA_ASSIGN_OR_RETURN(Scenario scenario, load_scenario(scenario_path));
  ZINNIA_ASSIGN_OR_RETURN(const fs::path config_directory, create_config_directory());
  const LabLock lock(config_directory);
  ZINNIA_RETURN_IF_ERROR(lock.acquire_lock());
  ZINNIA_ASSIGN_OR_RETURN(const fs::path log_directory, create_log_directory());
  absl::Cleanup name_logs = [&] {
    std::cerr << "Logs are kept in " << log_directory.string() << "\n";
  };
  ZINNIA_ASSIGN_OR_RETURN(
      auto lab, Lab::start_lab(std::move(scenario), {program.parent_path(), log_directory}));
  ZINNIA_RETURN_IF_ERROR(lab->create_slices());

  const fs::path config_path = config_directory / "lab.yaml";
  proto::CliConfig config;
  for (const std::string& endpoint : lab->get_cluster().get_api_endpoints()) {
    config.add_endpoints(endpoint);
  }
  config.set_tls_directory(lab->get_cluster().get_tls_identity()->get_directory());
  if (!(std::ofstream(config_path) << format_yaml_message(config) << std::flush)) {
    return absl::ErrnoToStatus(errno, "cannot write " + config_path.string());
  }
  print_summary(*lab, log_directory);
  // A daemon that ends is not a reason to stop: the user may have killed it as an experiment.
  while (sleep_for(1h).ok()) {
  }
  std::error_code error;
  fs::remove(config_path, error);
  lab.reset();
  std::move(name_logs).Cancel();
  fs::remove_all(log_directory, error);
  return absl::OkStatus();
}

absl::Status stop_background_lab() {
  constexpr Duration kStopTimeout = 60s;
  ZINNIA_ASSIGN_OR_RETURN(const fs::path config_directory, create_config_directory());
  const LabLock lock(config_directory);
  const pid_t holder = lock.find_holder();
  if (holder > 0 && kill(holder, SIGTERM) != 0) {
    return absl::ErrnoToStatus(errno, fmt::format("cannot stop process {}", holder));
  }
  ZINNIA_RETURN_IF_ERROR(wait_until([&] { return lock.acquire_lock(); }, kStopTimeout));
  // A lab that was killed leaves this file.
  std::error_code error;
  fs::remove(config_directory / "lab.yaml", error);
  std::cout << (holder > 0 ? "The lab is down.\n" : "No lab is up.\n");
  return absl::OkStatus();
}

}  // namespace zinnia::lab
