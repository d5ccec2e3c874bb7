#include "traffic/connection.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <system_error>
#include <utility>

namespace zinnia::traffic {
namespace {

constexpr Duration kConnectInterval = 10ms;
// The further gateways of a site get no lane.
constexpr size_t kMaxLaneCount = 8;
constexpr int kKeepaliveIntervalS = 1;
// The kernel's maximum, so that a connection outlasts a short partition.
constexpr int kKeepaliveCount = 127;
constexpr auto kUnixPrefixes =
    std::to_array<std::pair<std::string_view, std::optional<memif::Mode>>>(
        {{"unix:", std::nullopt},
         {"memif:", memif::Mode::kPacked},
         {"memif-ethernet:", memif::Mode::kEthernet}});

// A client sends nothing else to a standby, and would never notice a half-open connection.
void enable_keepalive(int descriptor) {
  const int enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &kKeepaliveIntervalS, sizeof(int));
  setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, &kKeepaliveIntervalS, sizeof(int));
  setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPCNT, &kKeepaliveCount, sizeof(int));
  setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &enabled, sizeof(enabled));
}

}  // namespace

absl::StatusOr<SocketAddress> resolve_attachment(const std::string& text) {
  SocketAddress address = {.text = text};
  for (const auto& [prefix, memif_mode] : kUnixPrefixes) {
    if (!text.starts_with(prefix)) {
      continue;
    }
    address.memif_mode = memif_mode;
    sockaddr_un local = {.sun_family = AF_UNIX};
    if (text.size() - prefix.size() >= sizeof(local.sun_path)) {
      return absl::InvalidArgumentError(fmt::format("the path of attachment {} exceeds {} bytes",
                                                    text, sizeof(local.sun_path) - 1));
    }
    text.copy(local.sun_path, std::string::npos, prefix.size());
    address.size = sizeof(local);
    std::memcpy(&address.storage, &local, address.size);
    return address;
  }
  const size_t colon = text.rfind(':');
  if (colon == std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("attachment \"{}\" is neither HOST:PORT nor unix:PATH", text));
  }
  const addrinfo hints = {
      .ai_flags = AI_NUMERICSERV, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* result = nullptr;
  if (const int error =
          getaddrinfo(text.substr(0, colon).c_str(), text.c_str() + colon + 1, &hints, &result)) {
    return absl::InvalidArgumentError(
        fmt::format("cannot resolve attachment {}: {}", text, gai_strerror(error)));
  }
  address.size = result->ai_addrlen;
  std::memcpy(&address.storage, result->ai_addr, address.size);
  freeaddrinfo(result);
  return address;
}

Connection::Connection(const std::vector<SocketAddress>& addresses, int epoll_descriptor,
                       uint64_t epoll_key, bool has_lanes)
    : epoll_descriptor_(epoll_descriptor),
      is_movable_(has_lanes || addresses.size() > 1),
      lanes_(has_lanes ? std::make_unique<LaneClient>(addresses.size()) : nullptr) {
  for (const SocketAddress& address : addresses) {
    sockets_.push_back({address, epoll_key | sockets_.size() << 32});
    if (has_lanes) {
      lane_record_.add_lane_addresses(address.text);
    }
  }
}

Connection::~Connection() {
  for (Socket& socket : sockets_) {
    close_socket(socket, 0);
  }
}

ssize_t Connection::Socket::send_bytes(Bytes bytes) const {
  if (ring_client == nullptr) {
    return send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  const std::optional<size_t> size = get_channel()->send_bytes(bytes);
  errno = size.has_value() ? EAGAIN : EPIPE;
  return size.value_or(0) != 0 ? static_cast<ssize_t>(*size) : -1;
}

ssize_t Connection::Socket::receive_bytes(MutableBytes space) const {
  if (ring_client == nullptr) {
    return recv(descriptor, space.data(), space.size(), 0);
  }
  const std::optional<size_t> size = get_channel()->receive_bytes(space);
  errno = EAGAIN;
  return size == 0 ? -1 : static_cast<ssize_t>(size.value_or(0));
}

void Connection::watch_socket(Socket& socket, int operation, bool is_blocked) {
  socket.is_blocked = is_blocked;
  if (socket.get_channel() != nullptr) {
    return;
  }
  epoll_event event = {.events = is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN,
                       .data = {.u64 = socket.epoll_key}};
  if (epoll_ctl(epoll_descriptor_, operation, socket.descriptor, &event) != 0) {
    close_socket(socket, errno);
  }
}

void Connection::open_socket(Socket& socket, Time now) {
  socket.connect_time = now + kConnectInterval;
  const std::optional<memif::Mode> memif_mode = socket.address.memif_mode;
  const int type = memif_mode.has_value() ? SOCK_SEQPACKET : SOCK_STREAM;
  socket.descriptor =
      ::socket(socket.address.storage.ss_family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (socket.descriptor < 0) {
    socket.last_error = errno;
    return;
  }
  if (socket.address.storage.ss_family == AF_UNIX) {
    const int buffer_size = 4 << 20;
    setsockopt(socket.descriptor, SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
  } else {
    const int enabled = 1;
    setsockopt(socket.descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    if (is_movable_) {
      enable_keepalive(socket.descriptor);
    }
  }
  const auto* peer = reinterpret_cast<const sockaddr*>(&socket.address.storage);
  if (connect(socket.descriptor, peer, socket.address.size) != 0 && errno != EINPROGRESS) {
    close_socket(socket, errno);
    return;
  }
  if (memif_mode.has_value()) {
    socket.ring_client = std::make_unique<memif::Client>(socket.descriptor, *memif_mode);
  }
  watch_socket(socket, EPOLL_CTL_ADD, !memif_mode.has_value());
}

void Connection::close_socket(Socket& socket, int error) {
  if (socket.descriptor < 0) {
    return;
  }
  // A child process that is between fork and exec would keep the registration alive.
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, socket.descriptor, nullptr);
  socket.ring_error.clear();
  if (const memif::Channel* channel = socket.get_channel()) {
    epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL,
              socket.ring_client->get_input_interrupt().get_value(), nullptr);
    socket.ring_error = std::string(channel->get_status().message());
  }
  socket.ring_client.reset();
  close(socket.descriptor);
  socket.descriptor = -1;
  socket.last_error = error;
  socket.is_connected = false;
  socket.predates_view = false;
  socket.input.size = socket.input.offset = 0;
  socket.final_output.clear();
  if (active_ == &socket) {
    active_ = nullptr;
    output_.rewind_record();
  } else if (lanes_ != nullptr) {
    lanes_->handle_disconnection(&socket - sockets_.data());
  }
}

void Connection::handle_lane_record(size_t socket_index, const LaneRecord& record) {
  if (const std::optional<size_t> index = lanes_->handle_record(socket_index, record)) {
    close_socket(sockets_[*index], ECONNABORTED);
  }
}

void Connection::read_remaining_frames(const Socket& socket, ByteVector& buffer,
                                       std::vector<Bytes>& frames) {
  const StreamBuffer& input = socket.input;
  buffer.assign(input.bytes.get() + input.offset, input.bytes.get() + input.size);
  int queued_size = 0;
  if (socket.ring_client != nullptr) {
    queued_size = static_cast<int>(socket.ring_client->get_layout().regions.front().size());
  } else {
    ioctl(socket.descriptor, FIONREAD, &queued_size);
  }
  const size_t read_size = buffer.size();
  buffer.resize(read_size + queued_size);
  const ssize_t received = socket.receive_bytes(MutableBytes(buffer).subspan(read_size));
  buffer.resize(read_size + std::max<ssize_t>(received, 0));
  for (Bytes records = buffer; records.size() >= kRecordHeaderSize;) {
    const size_t size = load_be32(records.data());
    // Frames behind a start or a stop record may be newer than the next connection's.
    if (size < kMinPacketSize || size > records.size() - kRecordHeaderSize) {
      return;
    }
    frames.push_back(records.subspan(kRecordHeaderSize, size));
    records = records.subspan(kRecordHeaderSize + size);
  }
}

void Connection::handle_start_record(Socket& socket, Bytes view, std::vector<Bytes>& frames) {
  is_movable_ = true;
  // The gateway repeats it on a new connection unless it is deposed. The numbers start again when
  // the slice is recreated, or when all who knew them have crashed.
  if (std::ranges::lexicographical_compare(view, view_) && socket.predates_view) {
    close_socket(socket, ECONNABORTED);
    return;
  }
  for (Socket& other : sockets_) {
    other.predates_view = other.descriptor >= 0;
  }
  if (active_ != nullptr && active_ != &socket) {
    read_remaining_frames(*active_, socket.predecessor_input, frames);
    close_socket(*active_, ECONNABORTED);
  }
  if (const auto epoch = load<uint64_t>(view_.data());
      epoch != 0 && epoch != load<uint64_t>(view.data())) {
    takeover_index_ = frames.size();
  }
  std::ranges::copy(view, view_.begin());
  active_ = &socket;
}

void Connection::handle_stop_record(Socket& socket) {
  if (active_ == &socket) {
    active_ = nullptr;
    output_.finish_record(socket.final_output);
  }
  append_object(socket.final_output, uint32_t{0});
}

void Connection::handle_connection(Socket& socket) {
  socket.is_connected = true;
  active_ = is_movable_ ? active_ : &socket;
  if (lanes_ != nullptr) {
    lanes_->handle_connection(&socket - sockets_.data());
  }
}

void Connection::continue_handshake(Socket& socket) {
  absl::Status status = socket.ring_client->continue_handshake();
  if (status.ok() && socket.get_channel() != nullptr) {
    epoll_event event = {.events = EPOLLIN, .data = {.u64 = socket.epoll_key}};
    if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD,
                  socket.ring_client->get_input_interrupt().get_value(), &event) == 0) {
      handle_connection(socket);
    } else {
      status = make_errno_status("epoll_ctl");
    }
  }
  if (!status.ok()) {
    close_socket(socket, ECONNREFUSED);
    socket.ring_error = std::string(status.message());
  }
}

Poller::MemoryState Connection::check_rings(size_t socket_index, bool should_notify) {
  const Socket& socket = sockets_[socket_index];
  memif::Channel* channel = socket.get_channel();
  const uint32_t events = socket.is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN;
  return channel != nullptr ? channel->get_rings().check_events(events, should_notify)
                            : Poller::MemoryState{};
}

void Connection::handle_writable(size_t socket_index) {
  Socket& socket = sockets_[socket_index];
  if (socket.descriptor < 0) {
    return;
  }
  if (!socket.is_connected) {
    int error = 0;
    socklen_t size = sizeof(error);
    getsockopt(socket.descriptor, SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) {
      close_socket(socket, error);
      return;
    }
    handle_connection(socket);
  }
  watch_socket(socket, EPOLL_CTL_MOD, false);
}

size_t Connection::send_bytes(Socket& socket, Bytes bytes) {
  const ssize_t written = socket.send_bytes(bytes);
  if (written < 0 && errno != EAGAIN && lanes_ != nullptr) {
    close_socket(socket, errno);
  } else if (written < 0 && errno != EAGAIN) {
    // The socket may hold unread frames. The end of its input closes it.
    shutdown(socket.descriptor, SHUT_RDWR);
    socket.is_blocked = true;
  } else if (written < std::ssize(bytes)) {
    watch_socket(socket, EPOLL_CTL_MOD, true);
  }
  return std::max<ssize_t>(written, 0);
}

void Connection::send_queue(Socket& socket, FrameQueue& queue) {
  while (socket.is_connected && !socket.is_blocked && !queue.peek_bytes().empty()) {
    // An error closes the socket, which rewinds or clears the queue.
    if (const size_t written = send_bytes(socket, queue.peek_bytes()); socket.is_connected) {
      queue.consume_bytes(written);
    }
  }
}

bool Connection::is_connected() const {
  return lanes_ != nullptr
             ? lanes_->count_started_lanes() >= std::min(sockets_.size(), kMaxLaneCount)
             : active_ != nullptr;
}

Time Connection::get_connect_time() const {
  Time time = kNever;
  for (const Socket& socket : sockets_) {
    time = socket.descriptor < 0 ? std::min(time, socket.connect_time) : time;
  }
  return time;
}

void Connection::flush_output(Time now) {
  for (Socket& socket : sockets_) {
    if (socket.descriptor < 0 && socket.connect_time <= now) {
      open_socket(socket, now);
    } else if (ByteVector& bytes = socket.final_output; !bytes.empty() && !socket.is_blocked) {
      const size_t written = send_bytes(socket, bytes);
      bytes.erase(bytes.begin(),
                  bytes.begin() + static_cast<ptrdiff_t>(std::min(written, bytes.size())));
    }
  }
  if (active_ != nullptr) {
    send_queue(*active_, output_);
  }
  if (lanes_ == nullptr) {
    return;
  }
  // A write error queues a record for the sockets before it.
  for (size_t count = 0; count < 2 * sockets_.size(); ++count) {
    send_queue(sockets_[count % sockets_.size()], lanes_->get_output(count % sockets_.size()));
  }
  for (const LaneClient::Change& change : lanes_->take_changes()) {
    proto::ReceiverRecord::LaneChange& entry = *lane_record_.add_lane_changes();
    entry.set_time_ns(now.count());
    if (change.evicted_index != LaneClient::kNoLane) {
      entry.set_evicted_index(change.evicted_index);
    }
  }
}

void Connection::write_lane(size_t socket_index) {
  const Socket& socket = sockets_[socket_index];
  FrameQueue& queue = lanes_->get_output(socket_index);
  while (socket.is_connected && !socket.is_blocked && !queue.peek_bytes().empty()) {
    const Bytes bytes = queue.peek_bytes();
    const ssize_t written = socket.send_bytes(bytes);
    if (written < 0) {
      return;
    }
    queue.consume_bytes(written);
  }
}

void Connection::receive_frames(size_t socket_index, std::vector<Bytes>& frames) {
  read_socket(socket_index);
  parse_input(socket_index, frames);
}

bool Connection::read_socket(size_t socket_index) {
  Socket& socket = sockets_[socket_index];
  StreamBuffer& input = socket.input;
  if (socket.descriptor < 0 || (socket.ring_client != nullptr && !socket.is_connected)) {
    return false;
  }
  uint8_t* bytes = input.bytes.get();
  input.size -= input.offset;
  std::memmove(bytes, bytes + input.offset, input.size);
  input.offset = 0;
  const ssize_t received =
      socket.receive_bytes({bytes + input.size, StreamBuffer::kCapacity - input.size});
  input.size += std::max<ssize_t>(received, 0);
  socket.read_error = received == 0 ? ECONNRESET : received < 0 && errno != EAGAIN ? errno : 0;
  // memif's Ethernet mode yields only whole frames.
  return input.size + (socket.ring_client != nullptr ? kMaxPacketSize : 0) >=
         StreamBuffer::kCapacity;
}

void Connection::parse_input(size_t socket_index, std::vector<Bytes>& frames) {
  Socket& socket = sockets_[socket_index];
  StreamBuffer& input = socket.input;
  frames.clear();
  takeover_index_.reset();
  if (const int error = std::exchange(socket.read_error, 0)) {
    close_socket(socket, error);
  }
  if (socket.ring_client != nullptr && !socket.is_connected) {
    continue_handshake(socket);
  }
  const uint8_t* bytes = input.bytes.get();
  while (input.size - input.offset >= kRecordHeaderSize) {
    const uint32_t size = load_be32(bytes + input.offset);
    if (size > kMaxPacketSize) {
      frames.emplace_back();
      close_socket(socket, EMSGSIZE);
      return;
    }
    if (input.size - input.offset < kRecordHeaderSize + size) {
      return;
    }
    const Bytes body(bytes + input.offset + kRecordHeaderSize, size);
    input.offset += kRecordHeaderSize + size;
    if (lanes_ != nullptr) {
      const std::optional<LaneRecord> record = parse_lane_record(body);
      record.has_value() ? handle_lane_record(socket_index, *record) : frames.push_back(body);
    } else if (size == view_.size()) {
      handle_start_record(socket, body, frames);
    } else if (size == 0 && is_movable_) {
      handle_stop_record(socket);
    } else if (&socket == active_) {
      frames.push_back(body);
    }
  }
}

std::string Connection::describe_failure() const {
  std::vector<std::string> failures;
  failures.reserve(sockets_.size());
  for (const Socket& socket : sockets_) {
    const int error = socket.last_error == 0 ? ETIMEDOUT : socket.last_error;
    failures.push_back(
        socket.address.text + ": " +
        (socket.ring_error.empty() ? std::generic_category().message(error) : socket.ring_error));
  }
  return fmt::format("{}", fmt::join(failures, "; "));
}

uint64_t Connection::count_queued_frames() const {
  return lanes_ != nullptr ? lanes_->count_queued_frames() : output_.count_frames();
}

}  // namespace zinnia::traffic
