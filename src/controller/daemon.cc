#include "controller/daemon.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "controller/api.h"
#include "store/etcd_store.h"
#include "store/supervisor.h"

namespace zinnia {
namespace {

struct Settings {
  HostPort api_listen;
  HostPort switch_listen;
  kv::EtcdStoreOptions store;
  // Unused with an external store.
  kv::SupervisorOptions supervisor;
};

absl::Status add_flag_name(const char* flag, const absl::Status& status) {
  return status.ok() ? status
                     : absl::Status(status.code(), absl::StrCat(flag, ": ", status.message()));
}

absl::StatusOr<Settings> parse_flags(const ControllerFlags& flags) {
  absl::Status status;
  const auto take_value = [&status]<typename Value>(const char* flag, absl::StatusOr<Value> value) {
    status.Update(add_flag_name(flag, value.status()));
    return std::move(value).value_or(Value{});
  };
  Settings settings{
      .api_listen = take_value("--api-listen", parse_host_port(flags.api_listen)),
      .switch_listen = take_value("--switch-listen", parse_host_port(flags.switch_listen))};
  if (!flags.store_endpoints.empty()) {
    settings.store.is_external = true;
    const std::vector<std::string> endpoints = absl::StrSplit(flags.store_endpoints, ',');
    for (const std::string& endpoint : endpoints) {
      settings.store.endpoints.push_back(
          take_value("--store-endpoints", parse_host_port(endpoint)));
    }
    return status.ok() ? absl::StatusOr<Settings>(settings) : status;
  }
  if (flags.cluster.empty()) {
    return absl::InvalidArgumentError("either --cluster or --store-endpoints is required");
  }
  kv::SupervisorOptions& supervisor = settings.supervisor;
  supervisor = {.name = flags.name,
                .data_directory = flags.data_directory,
                .cluster = take_value("--cluster", kv::parse_cluster(flags.cluster)),
                .client_listen =
                    take_value("--store-client-listen", parse_host_port(flags.store_client_listen)),
                .force_rebuild_token = flags.store_force_rebuild,
                .restore_file = flags.store_restore};
  if (!flags.store_peer_listen.empty()) {
    supervisor.peer_listen =
        take_value("--store-peer-listen", parse_host_port(flags.store_peer_listen));
  }
  if (!flags.store_supervisor_listen.empty()) {
    supervisor.supervisor_listen =
        take_value("--store-supervisor-listen", parse_host_port(flags.store_supervisor_listen));
  }
  settings.store.endpoints = {supervisor.client_listen};
  return status.ok() ? absl::StatusOr<Settings>(settings) : status;
}

// Unlike Zinnia's own programs, etcd compares a peer's certificate with the address that it dialed.
absl::Status check_peer_host(const kv::SupervisorOptions& options) {
  for (const kv::ClusterMember& member : options.cluster) {
    const std::string& host = member.peer_address.host;
    if (options.tls && member.name == options.name && !options.tls->has_host(host)) {
      return absl::InvalidArgumentError(absl::StrCat(
          "--tls-directory: the certificate lacks this replica's host in --cluster; issue one with "
          "`zinnia pki issue controller ",
          options.name, " DIRECTORY --ca CA_DIRECTORY --host ", host, "`"));
    }
  }
  return absl::OkStatus();
}

// A partition looks like lost members, so API clients never get the log's --store-force-rebuild
// token: using it during a partition would create a second store.
std::string describe_store(const kv::SupervisorStatus& status) {
  if (!status.problems.empty()) {
    return absl::StrJoin(status.problems, "; ");
  }
  return status.unreachable_names.empty()
             ? status.description
             : absl::StrCat("waiting for ", absl::StrJoin(status.unreachable_names, ", "),
                            "; check that they are running and reachable");
}

}  // namespace

absl::Status run_controller(const ControllerFlags& flags) {
  absl::StatusOr<Settings> settings = parse_flags(flags);
  if (!settings.ok()) {
    return settings.status();
  }
  const auto tls = load_daemon_identity(flags.tls, {Role::kController, flags.name});
  if (!tls.ok()) {
    return tls.status();
  }
  settings->store.tls = settings->supervisor.tls = *tls;
  if (absl::Status status = check_peer_host(settings->supervisor); !status.ok()) {
    return status;
  }
  std::error_code error;
  std::filesystem::create_directories(flags.data_directory, error);
  if (error) {
    return absl::InvalidArgumentError(absl::StrCat("--data-directory: cannot create ",
                                                   flags.data_directory, ": ", error.message()));
  }

  std::unique_ptr<kv::Supervisor> supervisor;
  settings->store.on_corruption = [&](const absl::Status& status) {
    spdlog::error("the store is corrupted: {}", std::string(status.message()));
    if (supervisor) {
      supervisor->request_comparison();
    }
  };
  EventLoop loop;
  const std::unique_ptr<kv::Store> store =
      kv::create_threaded_etcd_store(loop.get_context(), settings->store);
  Controller controller(loop, *store, flags.name);
  std::atomic<bool> is_stop_requested = false;
  loop.handle_stop_signals([&](int /*signal*/) {
    controller.stop_waits();
    is_stop_requested = true;
    is_stop_requested.notify_all();
  });
  if (absl::Status status = controller.start(settings->switch_listen, *tls); !status.ok()) {
    return add_flag_name("--switch-listen", status);
  }

  ApiOptions api_options{
      .replica_name = flags.name,
      .data_directory = std::filesystem::absolute(flags.data_directory),
      .tls = *tls,
      .describe_store = [&] { return supervisor ? describe_store(supervisor->get_status()) : ""; },
      .list_store_problems =
          [&] {
            return supervisor ? supervisor->get_status().problems : std::vector<std::string>();
          }};
  for (const kv::ClusterMember& member : settings->supervisor.cluster) {
    api_options.cluster_names.push_back(member.name);
  }
  Api api(loop, controller, std::move(api_options));
  auto server = std::make_unique<HttpServer>(api.create_routes(), *tls);
  if (absl::Status status = server->bind(settings->api_listen); !status.ok()) {
    return add_flag_name("--api-listen", status);
  }
  // Last, so that a mistaken flag never costs the cluster a change of membership.
  if (!settings->store.is_external) {
    auto started = kv::start_supervisor(settings->supervisor);
    if (!started.ok()) {
      return started.status();
    }
    supervisor = *std::move(started);
  }

  spdlog::info("listening: API on {}:{}, switches on {}:{}", settings->api_listen.host,
               server->get_port(), settings->switch_listen.host,
               controller.get_switch_server().get_port());
  std::thread loop_thread([&] { loop.run(); });
  server->start();
  is_stop_requested.wait(false);
  spdlog::info("stopping");
  // Requests in progress need the loop to finish.
  server.reset();
  loop.stop();
  loop_thread.join();
  return absl::OkStatus();
}

}  // namespace zinnia
