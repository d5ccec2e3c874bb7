#include "lab/cluster.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "lab/proc_files.h"
#include "lab/status_macros.h"
#include "tls/authority.h"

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

void set_clock_offset(const NodeSpec& spec, ProcessOptions& options) {
  options.environment = {"LD_PRELOAD=" ZINNIA_FAKETIME_LIBRARY,
                         fmt::format("FAKETIME={:+.6f}", spec.clock_offset_s),
                         // A controller shows only its wall clock to others, and libfaketime does
                         // not translate the deadlines of its condition variables.
                         absl::StrCat("FAKETIME_DONT_FAKE_MONOTONIC=",
                                      spec.kind == NodeSpec::Kind::kController ? 1 : 0),
                         "ASAN_OPTIONS=verify_asan_link_order=0"};
}

// libfaketime removes these only at a normal exit.
void remove_faketime_objects(pid_t pid) {
  shm_unlink(absl::StrCat("/faketime_shm_", pid).c_str());
  sem_unlink(absl::StrCat("/faketime_sem_", pid).c_str());
}

absl::Status replace_directory(const std::filesystem::path& source,
                               const std::filesystem::path& destination) {
  std::error_code error;
  std::filesystem::remove_all(destination, error);
  if (!error) {
    std::filesystem::copy(source, destination, std::filesystem::copy_options::recursive, error);
  }
  return absl::ErrnoToStatus(error.value(), "cannot copy " + source.string());
}

}  // namespace

Cluster::Cluster(ClusterOptions options)
    : options_(std::move(options)), network_(options_.network.seed) {
  for (const NetworkRule& rule : options_.network.rules) {
    network_.add_rule(rule);
  }
  if (!options_.network.proxied_nodes.empty()) {
    udp_proxy_.emplace(network_, options_.network.cpus);
    tcp_proxy_.emplace(network_, options_.network.cpus,
                       [this](uint32_t inode) { return find_socket_owner(inode); });
  }
}

absl::StatusOr<std::unique_ptr<Cluster>> Cluster::start_cluster(std::vector<NodeSpec> nodes,
                                                                ClusterOptions options) {
  raise_descriptor_limit();
  if (std::ranges::any_of(nodes, [](const NodeSpec& node) { return node.clock_offset_s != 0; }) &&
      !std::filesystem::exists(ZINNIA_FAKETIME_LIBRARY)) {
    return absl::NotFoundError("clock_offset_s needs the package libfaketime");
  }
  std::unique_ptr<Cluster> cluster(new Cluster(std::move(options)));
  cluster->specs_ = std::move(nodes);
  ZINNIA_ASSIGN_OR_RETURN(cluster->addresses_, AddressRange::reserve_range());
  ZINNIA_ASSIGN_OR_RETURN(cluster->runtime_directory_, TemporaryDirectory::create_directory());
  cluster->configure_nodes();
  ZINNIA_RETURN_IF_ERROR(cluster->route_status_);
  ZINNIA_RETURN_IF_ERROR(cluster->configure_tls());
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

std::string Cluster::route_address(Service service, const NodeSpec* client, const NodeSpec& server,
                                   std::string address) {
  const proto::Channel channel = service == Service::kTunnel          ? proto::CHANNEL_TUNNEL
                                 : service == Service::kSwitchControl ? proto::CHANNEL_CONTROL
                                                                      : proto::CHANNEL_STORE;
  const Address target = parse_address(address).value();
  if (service == Service::kTunnel && udp_proxy_.has_value()) {
    udp_proxy_->add_source(server.name, target);
  }
  const auto proxied = options_.network.proxied_nodes.find(channel);
  if (proxied != options_.network.proxied_nodes.end() &&
      proxied->second.contains(client == nullptr ? server.name : client->name)) {
    const absl::StatusOr<Address> proxy =
        service == Service::kTunnel
            ? udp_proxy_.value().add_route(server.name, target)
            : tcp_proxy_.value().add_route(
                  {client == nullptr ? "" : client->name, server.name, channel}, target);
    route_status_.Update(proxy.status());
    address = format_address(proxy.value_or(target));
  }
  return options_.route_address ? options_.route_address(service, client, server, address)
                                : address;
}

std::string Cluster::find_socket_owner(uint32_t inode) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, node] : nodes_) {
    if (node.is_controller && node.process != nullptr &&
        holds_socket(node.process->get_pid(), inode)) {
      return name;
    }
  }
  return "";
}

bool Cluster::can_reach_quorum(const std::string& controller) {
  int balance = 0;
  for (const NodeSpec& spec : specs_) {
    if (spec.kind == NodeSpec::Kind::kController) {
      const bool is_reachable =
          is_running(spec.name) &&
          !network_.is_blocked({controller, spec.name, proto::CHANNEL_STORE}) &&
          !network_.is_blocked({spec.name, controller, proto::CHANNEL_STORE});
      balance += is_reachable ? 1 : -1;
    }
  }
  return balance > 0 && is_running(controller);
}

bool Cluster::has_quorum() {
  return std::ranges::any_of(specs_, [this](const NodeSpec& spec) {
    return spec.kind == NodeSpec::Kind::kController && can_reach_quorum(spec.name);
  });
}

void Cluster::configure_nodes() {
  std::vector<std::pair<const NodeSpec*, std::string>> control_addresses;
  std::vector<std::string> store_peers;
  for (const NodeSpec& spec : specs_) {
    Node& node = nodes_[spec.name];
    node.is_controller = spec.kind == NodeSpec::Kind::kController;
    node.options = {.arguments = {options_.binary_directory /
                                      (node.is_controller ? "zinnia-controller" : "zinnia-switch"),
                                  "--name", spec.name},
                    .output_path = options_.log_directory / (spec.name + ".log"),
                    .cpus = spec.cpus,
                    .nice_increment = spec.nice_increment};
    append_arguments(node.options, spec.options);
    if (spec.clock_offset_s != 0) {
      set_clock_offset(spec, node.options);
    }
    const std::string address = addresses_->allocate_address();
    if (!node.is_controller) {
      append_arguments(node.options, {"--listen", address, "--advertise",
                                      route_address(Service::kTunnel, nullptr, spec, address)});
      node.options.environment.push_back("ZINNIA_GATEWAY_DATA_DIRECTORY=" +
                                         (runtime_directory_->get_path() / "gateways").string());
      continue;
    }
    node.api_endpoint = addresses_->allocate_address();
    node.data_directory = runtime_directory_->get_path() / spec.name;
    control_addresses.emplace_back(&spec, addresses_->allocate_address());
    const std::string supervisor_address = addresses_->allocate_address();
    const std::string advertised_supervisor =
        route_address(Service::kStoreSupervisor, nullptr, spec, supervisor_address);
    store_peers.push_back(
        absl::StrCat(spec.name, "=", route_address(Service::kStorePeer, nullptr, spec, address),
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
      controllers.push_back(route_address(Service::kSwitchControl, &spec, *controller, address));
    }
    append_arguments(process, {"--controllers", absl::StrJoin(controllers, ",")});
  }
}

absl::Status Cluster::configure_tls() {
  if (options_.is_insecure) {
    for (auto& [name, node] : nodes_) {
      append_arguments(node.options, {"--insecure"});
    }
    return absl::OkStatus();
  }
  // Covers the machines' clock offsets.
  constexpr ValidityPeriod kPeriod{.days = 3650, .backdated_days = 3650};
  ZINNIA_ASSIGN_OR_RETURN(const CertificateAuthority authority,
                          CertificateAuthority::create_authority(get_ca_directory(), kPeriod));
  for (auto& [name, node] : nodes_) {
    const std::filesystem::path directory = get_ca_directory() / "nodes" / name;
    const std::string& endpoint = node.api_endpoint;
    ZINNIA_RETURN_IF_ERROR(
        !node.is_controller
            ? authority.issue_certificate({Role::kSwitch, name}, {}, directory, kPeriod)
            : authority.issue_certificate({Role::kController, name},
                                          {endpoint.substr(0, endpoint.rfind(':'))}, directory,
                                          kPeriod));
    append_arguments(node.options, {"--tls-directory", directory});
  }
  const std::filesystem::path directory = get_ca_directory() / "operator";
  ZINNIA_RETURN_IF_ERROR(
      authority.issue_certificate({Role::kOperator, "lab"}, {}, directory, kPeriod));
  ZINNIA_ASSIGN_OR_RETURN(operator_identity_, TlsIdentity::load_directory(directory));
  return absl::OkStatus();
}

std::vector<std::string> Cluster::get_api_endpoints(const std::string& controller) const {
  std::vector<std::string> endpoints;
  for (const auto& [name, node] : nodes_) {
    if (node.is_controller && (controller.empty() || controller == name)) {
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
    node.process->kill_group();
    remove_faketime_objects(node.process->get_pid());
    node.process.reset();
    node.paused = false;
    if (node.is_controller) {
      std::ofstream(node.options.output_path.parent_path() / (name + "-etcd.log"))
          << read_file_or_empty(node.data_directory / "store" / "etcd.log");
    }
  }
}

absl::Status Cluster::restart_node(const std::string& name, bool empty_disk,
                                   const std::vector<std::string>& extra_arguments) {
  kill_node(name);
  const std::scoped_lock lock(mutex_);
  Node& node = nodes_.at(name);
  std::error_code error;
  if (empty_disk && node.is_controller) {
    std::filesystem::remove_all(node.data_directory, error);
  }
  if (error) {
    return absl::ErrnoToStatus(error.value(), "cannot remove " + node.data_directory.string());
  }
  ProcessOptions options = node.options;
  options.arguments.insert(options.arguments.end(), extra_arguments.begin(), extra_arguments.end());
  ZINNIA_ASSIGN_OR_RETURN(node.process, Process::start_process(options));
  return absl::OkStatus();
}

absl::Status Cluster::save_disk(const std::string& name) {
  const std::filesystem::path& directory = nodes_.at(name).data_directory;
  pause_node(name);
  absl::Status status = replace_directory(directory, directory.string() + ".old");
  resume_node(name);
  return status;
}

absl::Status Cluster::restore_disk(const std::string& name) {
  const std::filesystem::path& directory = nodes_.at(name).data_directory;
  kill_node(name);
  return replace_directory(directory.string() + ".old", directory);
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
