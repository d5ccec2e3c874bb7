#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "lab/address_range.h"
#include "lab/network_plan.h"
#include "lab/process.h"
#include "lab/proxy.h"
#include "lab/temporary_directory.h"
#include "lab/topology.h"
#include "tls/identity.h"

namespace zinnia::lab {

// A socket that other daemons connect or send to.
enum class Service { kTunnel, kSwitchControl, kStorePeer, kStoreSupervisor };

// Returns the address at which the node `client` reaches `service` of `server`, which listens on
// `listen_address`. A network emulator returns the address of a proxy, on the same IP address.
// Tunnel and store addresses are advertised once to all peers, so for those `client` is null.
using AddressRouter =
    std::function<std::string(Service service, const NodeSpec* client, const NodeSpec& server,
                              const std::string& listen_address)>;

struct ClusterOptions {
  // Holds zinnia-switch and zinnia-controller.
  std::filesystem::path binary_directory;
  // Receives NAME.log for each daemon, and NAME-etcd.log when a controller ends.
  std::filesystem::path log_directory;
  // Empty connects the daemons directly.
  AddressRouter route_address;
  // Its proxies stand between those of `route_address` and the servers.
  NetworkPlan network;
  // Runs without TLS, for a `route_address` that reads the control messages.
  bool is_insecure = false;
};

// Controllers and switches as processes on loopback. Thread-safe. Destruction kills them all.
class Cluster {
 public:
  // Starts every daemon, without waiting for any to become ready.
  static absl::StatusOr<std::unique_ptr<Cluster>> start_cluster(std::vector<NodeSpec> nodes,
                                                                ClusterOptions options);
  ~Cluster();

  const std::vector<NodeSpec>& get_nodes() const { return specs_; }
  // HOST:PORT of the API of `controller`, or of each controller if that is empty.
  std::vector<std::string> get_api_endpoints(const std::string& controller = "") const;
  // An operator's certificate. Null in an insecure cluster.
  const TlsIdentityPointer& get_tls_identity() const { return operator_identity_; }
  // For `zinnia pki --ca`. Its subdirectory nodes/NAME is the TLS directory of each daemon.
  std::filesystem::path get_ca_directory() const {
    return runtime_directory_->get_path() / "pki.d";
  }
  // Returns an unused IP:PORT of this cluster's loopback address.
  std::string allocate_address();
  // A `listen` value for a stream attachment, the same each time for one `slice` and `attachment`.
  std::string get_attachment_socket(const std::string& slice, const std::string& attachment);

  // Rules take effect at once, on the channels of ClusterOptions::network.
  NetworkModel& get_network() { return network_; }
  // Whether `controller` runs, and exchanges traffic with enough others to form a majority.
  bool can_reach_quorum(const std::string& controller);
  // Whether any controller does.
  bool has_quorum();

  // These take the name of a node. A controller's etcd member shares its fate.
  void pause_node(const std::string& name);
  void resume_node(const std::string& name);
  void kill_node(const std::string& name);
  // Kills the node if it runs, and starts it on the same addresses. `extra_arguments` apply to
  // this start only.
  absl::Status restart_node(const std::string& name, bool empty_disk = false,
                            const std::vector<std::string>& extra_arguments = {});
  // Copies a controller's data directory while pausing it.
  absl::Status save_disk(const std::string& name);
  // Kills a controller and replaces its data directory with the copy.
  absl::Status restore_disk(const std::string& name);
  // False if the node is killed or paused.
  bool is_running(const std::string& name) const;
  // CPU time of the node's current process.
  double read_cpu_seconds(const std::string& name) const;

  // Returns kAborted, with the end of its log, if a daemon has ended without kill_node().
  absl::Status check_processes() const;

 private:
  struct Node {
    bool is_controller = false;
    ProcessOptions options;
    // Both are empty for a switch.
    std::string api_endpoint;
    std::filesystem::path data_directory;
    std::unique_ptr<Process> process;
    bool paused = false;
  };

  explicit Cluster(ClusterOptions options);
  // Sets `route_status_` if a proxy cannot start.
  std::string route_address(Service service, const NodeSpec* client, const NodeSpec& server,
                            std::string address);
  void configure_nodes();
  absl::Status configure_tls();
  std::string find_socket_owner(uint32_t inode) const;

  const ClusterOptions options_;
  NetworkModel network_;
  std::vector<NodeSpec> specs_;
  std::unique_ptr<AddressRange> addresses_;
  std::unique_ptr<TemporaryDirectory> runtime_directory_;
  TlsIdentityPointer operator_identity_;
  mutable std::mutex mutex_;
  std::map<std::string, Node> nodes_;
  std::map<std::pair<std::string, std::string>, std::string> attachment_sockets_;
  absl::Status route_status_;
  // Last, because their threads use the members above.
  std::optional<UdpProxy> udp_proxy_;
  std::optional<TcpProxy> tcp_proxy_;
};

}  // namespace zinnia::lab
