#include "gateway/port/stream/stream_listener.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <filesystem>

#include "spec/listen_address.h"

namespace zinnia {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kSocketBufferSize = 8 << 20;
constexpr int kBacklog = 16;
// The umask may restrict it further.
constexpr mode_t kSocketFileMode = 0660;
// The kernel's maximum: keepalives only show whether a client is responsive.
constexpr int kKeepaliveCount = 127;
// The resolution of the times in tcp_info.
constexpr Duration kMaxKernelTick = 10ms;
// TCP_RTO_MAX_MS of Linux 6.15, and its default.
constexpr int kMaxRtoOption = 44;
constexpr int kDefaultMaxRtoS = 120;

void set_max_rto(const FileDescriptor& client, int timeout_s) {
  set_socket_option(client, IPPROTO_TCP, kMaxRtoOption, 1000 * timeout_s);
}

// All zero after an error.
tcp_info read_tcp_info(const FileDescriptor& client) {
  tcp_info state{};
  socklen_t size = sizeof(state);
  getsockopt(client.get_value(), IPPROTO_TCP, TCP_INFO, &state, &size);
  return state;
}

bool is_stale_socket(const sockaddr_un& address) {
  struct stat file{};
  if (lstat(address.sun_path, &file) != 0 || !S_ISSOCK(file.st_mode)) {
    return false;
  }
  // A datagram socket fails to connect to a live listener with EPROTOTYPE, unnoticed by it. A
  // stream connection would replace the client of the attachment that listens there.
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  return connect(probe.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) !=
             0 &&
         errno == ECONNREFUSED;
}

// Absent if `path` contains no symbolic link that the controller does not know of.
std::optional<std::string> find_real_path(const std::string& path) {
  std::error_code error;
  const std::filesystem::path working_directory = std::filesystem::current_path(error);
  std::string real_path = std::filesystem::weakly_canonical(working_directory / path, error);
  // bind() reports an inaccessible directory.
  if (error || normalize_socket_path(real_path, working_directory) ==
                   normalize_socket_path(path, working_directory)) {
    return std::nullopt;
  }
  return real_path;
}

}  // namespace

void add_real_socket_path(proto::AttachmentStatus& status, std::set<std::string>& checked_paths) {
  const auto address = parse_listen_address(status.spec().stream().listen());
  if (!address.ok() || address->unix_path.empty() || checked_paths.contains(address->unix_path)) {
    return;
  }
  const std::optional<std::string> real_path = find_real_path(address->unix_path);
  if (!real_path.has_value()) {
    checked_paths.insert(address->unix_path);
  } else if (google::protobuf::internal::IsStructurallyValidUTF8(*real_path)) {
    // Neither a report nor a specification can hold a path that is not UTF-8.
    status.set_real_socket_path(*real_path);
  }
}

absl::StatusOr<std::unique_ptr<StreamListener>> StreamListener::open_listener(
    const proto::StreamAttachment& spec, const InheritedPort* inherited) {
  const absl::StatusOr<ListenAddress> parsed = parse_listen_address(spec.listen());
  const auto peers = parse_stream_peers(spec);
  if (!parsed.ok() || !peers.ok()) {
    return parsed.ok() ? peers.status() : parsed.status();
  }
  auto listener = std::make_unique<StreamListener>();
  listener->peers_ = *peers;
  if (inherited != nullptr) {
    listener->socket_ = inherited->take_descriptor(0);
    listener->path_ = parsed->unix_path;
    listener->inode_ = inherited->saved.socket_inode();
    listener->device_ = inherited->saved.socket_device();
    if (inherited->saved.has_first_client_address()) {
      listener->first_client_address_ = inherited->saved.first_client_address();
    }
    return listener;
  }
  absl::Status status = parsed->unix_path.empty()
                            ? listener->bind_tcp_socket(parsed->tcp_address)
                            : listener->bind_unix_socket(
                                  parsed->unix_path, spec.memif() ? SOCK_SEQPACKET : SOCK_STREAM);
  if (status.ok() && listen(listener->socket_.get_value(), kBacklog) != 0) {
    status = make_errno_status("listen");
  }
  if (!status.ok()) {
    return absl::Status(status.code(), fmt::format("cannot listen on {:?}: {}", spec.listen(),
                                                   std::string(status.message())));
  }
  return listener;
}

StreamListener::~StreamListener() {
  struct stat file{};
  if (!path_.empty() && lstat(path_.c_str(), &file) == 0 && file.st_ino == inode_) {
    unlink(path_.c_str());
  }
}

bool StreamListener::is_socket_alias(const std::string& listen) const {
  const std::string path = parse_listen_address(listen).value_or(ListenAddress{}).unix_path;
  const dev_t device = find_device();
  struct stat file{};
  // With a hard link, the socket would stay reachable under the path that it gives up.
  return device != 0 && lstat(path.c_str(), &file) == 0 && file.st_dev == device &&
         file.st_ino == inode_ && file.st_nlink == 1 && !find_real_path(path).has_value();
}

dev_t StreamListener::find_device() const {
  struct stat file{};
  return device_ == 0 && lstat(path_.c_str(), &file) == 0 && file.st_ino == inode_ ? file.st_dev
                                                                                   : device_;
}

void StreamListener::update_path(const std::string& listen) {
  std::string path = parse_listen_address(listen).value_or(ListenAddress{}).unix_path;
  if (path != path_ && is_socket_alias(listen)) {
    device_ = find_device();
    path_ = std::move(path);
  }
}

absl::Status StreamListener::bind_unix_socket(const std::string& path, int type) {
  // The controller has not checked whether the real path is another slice's socket.
  if (const std::optional<std::string> real_path = find_real_path(path)) {
    return absl::FailedPreconditionError(
        fmt::format("the path contains a symbolic link; use its real path {:?}", *real_path));
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  // parse_listen_address() has checked the length.
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (is_stale_socket(address)) {
    unlink(path.c_str());
  }
  socket_ = FileDescriptor(socket(AF_UNIX, type | kSocketFlags, 0));
  struct stat file{};
  if (!socket_.is_open() || fchmod(socket_.get_value(), kSocketFileMode) != 0 ||
      bind(socket_.get_value(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      lstat(path.c_str(), &file) != 0) {
    return make_errno_status("bind");
  }
  path_ = path;
  inode_ = file.st_ino;
  device_ = file.st_dev;
  return absl::OkStatus();
}

absl::Status StreamListener::bind_tcp_socket(Address address) {
  const sockaddr_in local = convert_address(address);
  socket_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
  if (!socket_.is_open() || !set_socket_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1) ||
      bind(socket_.get_value(), reinterpret_cast<const sockaddr*>(&local), sizeof(local)) != 0) {
    return make_errno_status("bind");
  }
  return absl::OkStatus();
}

void StreamListener::save_state(proto::SavedPort& saved, DescriptorList& descriptors) const {
  saved.add_descriptors(descriptors.add_descriptor(socket_));
  saved.set_socket_inode(inode_);
  saved.set_socket_device(device_);
  if (first_client_address_.has_value()) {
    saved.set_first_client_address(*first_client_address_);
  }
}

std::optional<Time> StreamListener::read_proof_time(const FileDescriptor& client) const {
  if (!path_.empty()) {
    return kNever;
  }
  const Time now = read_clock();
  const tcp_info state = read_tcp_info(client);
  if (state.tcpi_state != TCP_ESTABLISHED ||
      std::max(state.tcpi_retransmits, state.tcpi_probes) > kMaxUnansweredCount) {
    return std::nullopt;
  }
  const Time answer_time =
      now - std::min(state.tcpi_last_ack_recv, state.tcpi_last_data_recv) * 1ms;
  return answer_time + kMaxKernelTick < probe_times_.front() ? std::nullopt
                                                             : std::optional(answer_time);
}

void StreamListener::probe_client(const FileDescriptor& client) {
  const bool has_backlog = read_backlog_size(client) > 0;
  // Leaving repair mode sends a window probe, and changes none of the connection's timeouts.
  if (has_backlog && set_socket_option(client, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_ON)) {
    set_socket_option(client, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF);
    // It also clears this option, which the next listener's bind() needs.
    set_socket_option(client, SOL_SOCKET, SO_REUSEADDR, 1);
    std::shift_left(probe_times_.begin(), probe_times_.end(), 1);
    probe_times_.back() = read_clock();
    return;
  }
  // 15 unanswered probes end the connection, so they must back off again during a partition. The
  // kernel's own backoff has already grown with each answered probe.
  const tcp_info state = read_tcp_info(client);
  const int exponent = std::clamp(state.tcpi_probes - kMaxUnansweredCount, 0, 7);
  set_max_rto(client, has_backlog && state.tcpi_unacked == 0
                          ? std::min(kKeepaliveIntervalS << exponent, kDefaultMaxRtoS)
                          : kDefaultMaxRtoS);
}

void StreamListener::reset_probe_interval(const FileDescriptor& client) {
  set_max_rto(client, kDefaultMaxRtoS);
}

size_t StreamListener::read_backlog_size(const FileDescriptor& client) const {
  int size = 0;
  ioctl(client.get_value(), path_.empty() ? SIOCOUTQNSD : SIOCOUTQ, &size);
  return size;
}

bool StreamListener::admit_peer(uint32_t ip_address) {
  if (peers_.empty()) {
    first_client_address_ = first_client_address_.value_or(ip_address);
    return first_client_address_ == ip_address;
  }
  return std::ranges::any_of(peers_, [&](const IpPrefix& peer) {
    return peer.first <= ip_address && ip_address <= peer.last;
  });
}

bool StreamListener::update_peers(const proto::StreamAttachment& spec,
                                  const FileDescriptor& current_client) {
  // The controller has validated the specification.
  peers_ = parse_stream_peers(spec).value_or(peers_);
  if (!peers_.empty()) {
    first_client_address_.reset();
  }
  sockaddr_in remote{};
  socklen_t size = sizeof(remote);
  return !path_.empty() ||
         getpeername(current_client.get_value(), reinterpret_cast<sockaddr*>(&remote), &size) !=
             0 ||
         admit_peer(ntohl(remote.sin_addr.s_addr));
}

FileDescriptor StreamListener::accept_client(const FileDescriptor& current_client) {
  sockaddr_in remote{};
  socklen_t size = sizeof(remote);
  FileDescriptor client(accept4(socket_.get_value(), reinterpret_cast<sockaddr*>(&remote), &size,
                                SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!client.is_open()) {
    return client;
  }
  if (!path_.empty()) {
    set_socket_buffer_sizes(client, kSocketBufferSize);
  } else if (!admit_peer(ntohl(remote.sin_addr.s_addr)) ||
             read_proof_time(current_client).has_value()) {
    client = FileDescriptor();
    errno = EACCES;
  } else {
    // TCP sizes its own buffers, up to limits that are higher than an unprivileged process may set.
    set_socket_option(client, IPPROTO_TCP, TCP_NODELAY, 1);
    set_socket_option(client, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalS);
    set_socket_option(client, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
    set_socket_option(client, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveCount);
    set_socket_option(client, SOL_SOCKET, SO_KEEPALIVE, 1);
  }
  return client;
}

}  // namespace zinnia
