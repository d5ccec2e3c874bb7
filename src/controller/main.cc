#include <malloc.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/arguments.h"
#include "controller/daemon.h"
#include "transport/daemon.h"

namespace {

// An arena keeps the memory of its largest reply, and the API's threads take requests in turn. With
// the default of 8 arenas per core, scrapes of 2,000 switches triple the resident memory.
constexpr int kMaxMallocArenaCount = 4;

void add_flags(CLI::App& app, zinnia::ControllerFlags& flags) {
  const auto add_flag = [&](const char* name, const char* type, std::string& value,
                            const char* description) {
    return app.add_option(name, value, description)->type_name(type)->capture_default_str();
  };
  add_flag("--name", "NAME", flags.name, "This replica's name in --cluster")->required();
  add_flag("--data-directory", "PATH", flags.data_directory,
           "Directory of the store member and of backups; created if missing")
      ->required();
  add_flag("--api-listen", "HOST:PORT", flags.api_listen, "Address of the HTTP API");
  add_flag("--switch-listen", "HOST:PORT", flags.switch_listen, "Address that switches connect to");
  zinnia::add_tls_flags(app, flags.tls);
  const std::vector<CLI::Option*> member_flags = {
      add_flag("--cluster", "NAME=HOST:PORT[:PORT],...", flags.cluster,
               "Every replica's etcd peer address and supervisor port (default: peer port + 1)"),
      add_flag("--store-client-listen", "HOST:PORT", flags.store_client_listen,
               "Client address of this replica's etcd member"),
      add_flag("--store-peer-listen", "HOST:PORT", flags.store_peer_listen,
               "Peer address to bind, if it differs from the entry in --cluster"),
      add_flag("--store-supervisor-listen", "HOST:PORT", flags.store_supervisor_listen,
               "Supervisor address to bind, if it differs from the entry in --cluster"),
      add_flag("--store-force-rebuild", "TOKEN", flags.store_force_rebuild,
               "Rebuild the store without its unreachable members, which may lose writes; a "
               "waiting replica logs the token"),
      add_flag("--store-restore", "FILE", flags.store_restore,
               "Backup to load if every replica's store is empty")};
  CLI::Option* external = add_flag("--store-endpoints", "HOST:PORT,...", flags.store_endpoints,
                                   "Use an external etcd cluster instead of starting a member");
  for (CLI::Option* flag : member_flags) {
    external->excludes(flag);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  mallopt(M_ARENA_MAX, kMaxMallocArenaCount);
  CLI::App app("One replica of the Zinnia controller.", "zinnia-controller");
  app.set_version_flag("--version", "zinnia-controller " ZINNIA_VERSION);
  zinnia::ControllerFlags flags;
  add_flags(app, flags);
  std::string log_format = "text";
  app.add_option("--log-format", log_format, "Format of the log on standard error")
      ->check(CLI::IsMember({"text", "json"}))
      ->capture_default_str();
  if (const absl::Status status = zinnia::check_arguments(app.get_name(), {argv + 1, argv + argc});
      !status.ok()) {
    return app.exit(CLI::ValidationError(std::string(status.message())));
  }
  CLI11_PARSE(app, argc, argv);

  zinnia::initialize_daemon(flags.name, log_format);
  const absl::Status status = zinnia::run_controller(flags);
  if (!status.ok()) {
    spdlog::error("{}", std::string(status.message()));
  }
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "zinnia-controller: %s\n", error.what());
  return 1;
}
