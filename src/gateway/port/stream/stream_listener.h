#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <array>
#include <memory>
#include <set>
#include <string>

#include "gateway/port/attachment_port.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// Sets `real_socket_path` from the status's specification. A file system can stall the caller, so
// paths without a symbolic link are added to `checked_paths` and not resolved again.
void add_real_socket_path(proto::AttachmentStatus& status, std::set<std::string>& checked_paths);

// A non-blocking listening socket, TCP or unix. It removes its own socket file when it is
// destroyed.
class StreamListener {
 public:
  static constexpr int kKeepaliveIntervalS = 1;

  // An existing file is replaced only if it is a socket that nobody holds.
  static absl::StatusOr<std::unique_ptr<StreamListener>> open_listener(
      const proto::StreamAttachment& spec, const InheritedPort* inherited = nullptr);

  ~StreamListener();

  const FileDescriptor& get_descriptor() const { return socket_; }
  // Returns a non-blocking connection that may replace `current_client`, or no descriptor with the
  // cause in errno. The cause is EACCES for a TCP client that is not a peer, or that would replace
  // a responsive one.
  FileDescriptor accept_client(const FileDescriptor& current_client);
  // Returns false if the peers of `spec` exclude `current_client`.
  bool update_peers(const proto::StreamAttachment& spec, const FileDescriptor& current_client);
  // Whether open_listener() would create this Unix socket's file for `listen`.
  bool is_socket_alias(const std::string& listen) const;
  // Follows an update to such an alias, because the former path may cease to exist.
  void update_path(const std::string& listen);

  // See PortState::path_proof_time. A TCP client acknowledges a keepalive every second.
  std::optional<Time> read_proof_time(const FileDescriptor& client) const;
  bool is_tcp() const { return path_.empty(); }
  // For a TCP client, once per keepalive interval. While output waits, the kernel sends no
  // keepalive, and its window probes are up to 120 s apart. Needs CAP_NET_ADMIN or Linux 6.15.
  void probe_client(const FileDescriptor& client);
  // For a client that gets no further probe_client() from this process.
  static void reset_probe_interval(const FileDescriptor& client);
  // See PortState::backlog_size.
  size_t read_backlog_size(const FileDescriptor& client) const;

  void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const;

 private:
  static constexpr int kMaxUnansweredCount = 2;

  absl::Status bind_unix_socket(const std::string& path, int type);
  absl::Status bind_tcp_socket(Address address);
  bool admit_peer(uint32_t ip_address);
  // Returns `device_`, or reads it from `path_` if it is unknown. Zero on failure.
  dev_t find_device() const;

  FileDescriptor socket_;
  // Empty for TCP.
  std::string path_;
  ino_t inode_ = 0;
  // Zero for a socket that was inherited from release 0.3.0.
  dev_t device_ = 0;
  std::vector<IpPrefix> peers_;
  // The only peer if the specification has none.
  std::optional<uint32_t> first_client_address_;
  // Of the latest probes of probe_client(), ascending.
  std::array<Time, kMaxUnansweredCount + 1> probe_times_{};
};

}  // namespace zinnia
