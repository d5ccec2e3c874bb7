#include "lab/cluster.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "lab/status_macros.h"

namespace zinnia::lab {
namespace {

constexpr size_t kLogTailSize = 1500;

// Each controller holds a connection from every switch, and the children inherit this limit.
void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void append_arguments(ProcessOptions& options, const std::vector<std::string>& arguments) {
  options.arguments.insert(options.arguments.end(), arguments.begin(), arguments.end());
}

}  // namespace

absl::StatusOr<std::unique_ptr<Cluster>> Cluster::start_cluster(std::vector<NodeSpec> nodes,
                                                                ClusterOptions options) {
  raise_descriptor_limit();
  if (!options.route_address) {
    options.route_address = [](Service, const NodeSpec*, const NodeSpec&,
                               const std::string& listen_address) { return listen_address; };
  }
  std::unique_ptr<Cluster> cluster(new Cluster);
  cluster->specs_ = std::move(nodes);
  ZINNIA_ASSIGN_OR_RETURN(cluster->addresses_, AddressRange::reserve_range());
  ZINNIA_ASSIGN_OR_RETURN(cluster->runtime_directory_, TemporaryDirectory::create_directory());
  cluster->configure_nodes(options);
  // Controllers come last in the list, and start first because their election takes longest.
  for (auto spec = cluster->specs_.rbegin(); spec != cluster->specs_.rend(); ++spec) {
    ZINNIA_RETURN_IF_ERROR(cluster->restart_node(spec->name));
  }
  return cluster;
}

Cluster::~Cluster() {
  // Signals first, so that the kernel frees the processes' memory in parallel.
  for (auto& [name, node] : nodes_) {
    if (node.process != nullptr) {
      node.process->send_signal(SIGKILL);
    }
  }
  for (const auto& [name, node] : nodes_) {
    kill_node(name);
  }
}

void Cluster::configure_nodes(const ClusterOptions& options) {
  std::vector<std::pair<const NodeSpec*, std::string>> control_addresses;
  std::vector<std::string> store_peers;
  for (const NodeSpec& spec : specs_) {
    Node& node = nodes_[spec.name];
    const bool is_controller = spec.kind == NodeSpec::Kind::kController;
    node.options = {.arguments = {options.binary_directory /
                                      (is_controller ? "zinnia-controller" : "zinnia-switch"),
                                  "--name", spec.name},
                    .output_path = options.log_directory / (spec.name + ".log"),
                    .cpus = spec.cpus};
    append_arguments(node.options, spec.options);
    const std::string address = addresses_->allocate_address();
    if (!is_controller) {
      append_arguments(node.options,
                       {"--listen", address, "--advertise",
                        options.route_address(Service::kTunnel, nullptr, spec, address)});
      continue;
    }
    node.api_endpoint = addresses_->allocate_address();
    node.data_directory = runtime_directory_->get_path() / spec.name;
    control_addresses.emplace_back(&spec, addresses_->allocate_address());
    const std::string supervisor_address = addresses_->allocate_address();
    const std::string advertised_supervisor =
        options.route_address(Service::kStoreSupervisor, nullptr, spec, supervisor_address);
    store_peers.push_back(absl::StrCat(
        spec.name, "=", options.route_address(Service::kStorePeer, nullptr, spec, address),
        advertised_supervisor.substr(advertised_supervisor.rfind(':'))));
    append_arguments(node.options,
                     {"--data-directory", node.data_directory, "--api-listen", node.api_endpoint,
                      "--switch-listen", control_addresses.back().second, "--store-client-listen",
                      addresses_->allocate_address(), "--store-peer-listen", address,
                      "--store-supervisor-listen", supervisor_address});
  }
  for (const NodeSpec& spec : specs_) {
    ProcessOptions& process = nodes_[spec.name].options;
    if (spec.kind == NodeSpec::Kind::kController) {
      append_arguments(process, {"--cluster", absl::StrJoin(store_peers, ",")});
      continue;
    }
    std::vector<std::string> controllers;
    controllers.reserve(control_addresses.size());
    for (const auto& [controller, address] : control_addresses) {
      controllers.push_back(
          options.route_address(Service::kSwitchControl, &spec, *controller, address));
    }
    append_arguments(process, {"--controllers", absl::StrJoin(controllers, ",")});
  }
}

std::vector<std::string> Cluster::get_api_endpoints(const std::string& controller) const {
  std::vector<std::string> endpoints;
  for (const auto& [name, node] : nodes_) {
    if (!node.api_endpoint.empty() && (controller.empty() || controller == name)) {
      endpoints.push_back(node.api_endpoint);
    }
  }
  return endpoints;
}

std::string Cluster::allocate_address() {
  const std::scoped_lock lock(mutex_);
  return addresses_->allocate_address();
}

std::string Cluster::get_attachment_socket(const std::string& slice,
                                           const std::string& attachment) {
  const std::scoped_lock lock(mutex_);
  // Numbered, because a socket path is limited to 107 bytes and names are not.
  const std::filesystem::path path =
      runtime_directory_->get_path() / absl::StrCat(attachment_sockets_.size(), ".sock");
  return attachment_sockets_.try_emplace({slice, attachment}, "unix:" + path.string())
      .first->second;
}

void Cluster::pause_node(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (Node& node = nodes_.at(name); node.process != nullptr) {
    node.process->pause_group();
    node.paused = true;
  }
}

void Cluster::resume_node(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (Node& node = nodes_.at(name); node.process != nullptr) {
    node.process->resume_group();
    node.paused = false;
  }
}

void Cluster::kill_node(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (Node& node = nodes_.at(name); node.process != nullptr) {
    node.process.reset();
    node.paused = false;
    if (!node.data_directory.empty()) {
      std::ofstream(node.options.output_path.parent_path() / (name + "-etcd.log"))
          << read_file_or_empty(node.data_directory / "store" / "etcd.log");
    }
  }
}

absl::Status Cluster::restart_node(const std::string& name, bool empty_disk) {
  kill_node(name);
  const std::scoped_lock lock(mutex_);
  Node& node = nodes_.at(name);
  std::error_code error;
  if (empty_disk && !node.data_directory.empty()) {
    std::filesystem::remove_all(node.data_directory, error);
  }
  if (error) {
    return absl::ErrnoToStatus(error.value(), "cannot remove " + node.data_directory.string());
  }
  ZINNIA_ASSIGN_OR_RETURN(node.process, Process::start_process(node.options));
  return absl::OkStatus();
}

bool Cluster::is_running(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  const Node& node = nodes_.at(name);
  return node.process != nullptr && !node.paused;
}

double Cluster::read_cpu_seconds(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  const Node& node = nodes_.at(name);
  return node.process == nullptr ? 0 : lab::read_cpu_seconds(node.process->get_pid());
}

absl::Status Cluster::check_processes() const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, node] : nodes_) {
    const std::optional<int> exit_code =
        node.process == nullptr ? std::nullopt : node.process->poll_exit_code();
    if (exit_code.has_value()) {
      const std::string log = read_file_or_empty(node.options.output_path);
      return absl::AbortedError(
          absl::StrCat(name, " ended with exit code ", *exit_code, ". The end of ",
                       node.options.output_path.string(), ":\n",
                       log.substr(log.size() - std::min(log.size(), kLogTailSize))));
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia::lab
