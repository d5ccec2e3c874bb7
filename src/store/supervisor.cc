#include "store/supervisor.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/clock.h"
#include "store/backup.h"
#include "store/member_context.h"
#include "store/member_lifecycle.h"

namespace zinnia::kv {
namespace {

using boost::asio::ip::tcp;

// The etcd of a killed predecessor releases its ports a moment after that process has ended.
constexpr Duration kPortReleaseTimeout = 1s;

class ThreadSupervisor final : public Supervisor {
 public:
  ThreadSupervisor(std::unique_ptr<MemberContext> context, std::optional<Snapshot> backup)
      : context_(std::move(context)),
        thread_(run_lifecycle, std::ref(*context_), std::move(backup)) {}

  ~ThreadSupervisor() override {
    context_->request_stop();
    thread_.join();
  }

  SupervisorStatus get_status() const override { return context_->get_status(); }
  void request_comparison() override { context_->request_comparison(); }

 private:
  std::unique_ptr<MemberContext> context_;
  std::thread thread_;
};

// Checks that the listen addresses are free and distinct, and makes them numeric as etcd requires.
absl::Status resolve_listen_addresses(SupervisorOptions& options) {
  const auto self = std::ranges::find(options.cluster, options.name, &ClusterMember::name);
  if (self == options.cluster.end()) {
    return absl::InvalidArgumentError(
        fmt::format("--cluster has no member named '{}'", options.name));
  }
  options.peer_listen = options.peer_listen.value_or(self->peer_address);
  options.supervisor_listen = options.supervisor_listen.value_or(self->supervisor_address);
  boost::asio::io_context io_context;
  std::vector<tcp::acceptor> acceptors;
  const auto deadline = read_clock() + kPortReleaseTimeout;
  for (HostPort* address :
       {&options.client_listen, &*options.peer_listen, &*options.supervisor_listen}) {
    if (address->port == 0) {
      return absl::InvalidArgumentError(
          fmt::format("the store cannot listen on {}: port 0", format_host_port(*address)));
    }
    auto acceptor = open_listening_socket(io_context, *address, tcp::v4());
    while (!acceptor.ok() && read_clock() < deadline) {
      std::this_thread::sleep_for(kStartPollInterval);
      acceptor = open_listening_socket(io_context, *address, tcp::v4());
    }
    if (!acceptor.ok()) {
      return acceptor.status();
    }
    address->host = acceptor->local_endpoint().address().to_string();
    acceptors.push_back(*std::move(acceptor));
  }
  return absl::OkStatus();
}

// A majority of another set of replicas would run a second store beside the first.
absl::Status check_member_names(const SupervisorOptions& options, MemberStorage& storage) {
  std::set<std::string> names;
  std::ranges::transform(options.cluster, std::inserter(names, names.end()), &ClusterMember::name);
  try {
    return storage.set_member_names(names);
  } catch (const std::exception& error) {
    return absl::DataLossError(error.what());
  }
}

absl::StatusOr<Snapshot> read_backup(const std::filesystem::path& file,
                                     const MemberStorage& storage) {
  const std::ifstream input(file, std::ios::binary);
  if (!input) {
    return absl::ErrnoToStatus(errno, "cannot read " + file.string());
  }
  std::ostringstream contents;
  contents << input.rdbuf();
  auto backup = decode_backup(contents.view());
  if (!backup.ok()) {
    return absl::InvalidArgumentError(
        fmt::format("{}: {}", file.string(), std::string(backup.status().message())));
  }
  try {
    if (const auto best = storage.find_best_log(); !best.log.is_empty()) {
      return absl::FailedPreconditionError(
          fmt::format("--store-restore needs an empty data directory, but {} holds a store; move "
                      "it away, or remove the flag",
                      best.directory.parent_path().string()));
    }
  } catch (const std::exception& error) {
    return absl::DataLossError(error.what());
  }
  return backup;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Supervisor>> start_supervisor(const SupervisorOptions& options) {
  if (const auto program = find_etcd_program(); !program.ok()) {
    return program.status();
  }
  auto storage = MemberStorage::open_storage(options.data_directory);
  if (!storage.ok()) {
    return storage.status();
  }
  SupervisorOptions resolved_options = options;
  if (absl::Status status = resolve_listen_addresses(resolved_options); !status.ok()) {
    return status;
  }
  if (absl::Status status = check_member_names(options, **storage); !status.ok()) {
    return status;
  }
  std::optional<Snapshot> backup;
  if (!options.restore_file.empty()) {
    auto contents = read_backup(options.restore_file, **storage);
    if (!contents.ok()) {
      return contents.status();
    }
    backup = *std::move(contents);
  }
  auto context = std::make_unique<MemberContext>(std::move(resolved_options), *std::move(storage));
  if (absl::Status status = context->start_server(); !status.ok()) {
    return status;
  }
  return std::make_unique<ThreadSupervisor>(std::move(context), std::move(backup));
}

}  // namespace zinnia::kv
