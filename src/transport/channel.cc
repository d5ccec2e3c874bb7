#include "transport/channel.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "base/protocol.h"

#include "transport/resolver.h"

namespace zinnia {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// A controller has thousands of connections, so buffers return to this size after a large message.
constexpr size_t kIdleBufferSize = 16 * 1024;

void configure_socket(int descriptor) {
  const auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 5);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 5);
  // Keepalive does not run while data is unacknowledged.
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
}

}  // namespace

Connection::Channel::Channel(std::unique_ptr<Stream> stream, const HostPort& peer,
                             ConnectionLimits limits)
    : stream_(std::move(stream)), peer_name_(format_host_port(peer)), limits_(limits) {}

Connection::Channel::Channel(asio::io_context& context, const HostPort& peer,
                             ConnectionLimits limits, TlsIdentityPointer tls)
    : Channel(std::make_unique<Stream>(tcp::socket(context), std::move(tls)), peer, limits) {
  connect_address_ = peer;
}

void Connection::Channel::start(ConnectionHandlers handlers) {
  handlers_ = std::move(handlers);
  if (connect_address_) {
    connect_to_peer();
  } else {
    start_transfers();
  }
}

void Connection::Channel::connect_to_peer() {
  const auto self = shared_from_this();
  error_code parse_error;
  const asio::ip::address ip = asio::ip::make_address(connect_address_->host, parse_error);
  if (!parse_error) {
    stream_->get_socket().async_connect(
        {ip, connect_address_->port}, [self](error_code error) { self->handle_connected(error); });
    return;
  }
  resolve_address(stream_->get_executor(), *connect_address_, std::nullopt,
                  [self](error_code error, const tcp::resolver::results_type& endpoints) {
                    if (self->check_result(error)) {
                      asio::async_connect(self->stream_->get_socket(), endpoints,
                                          [self](error_code result, const auto&) {
                                            self->handle_connected(result);
                                          });
                    }
                  });
}

void Connection::Channel::handle_connected(error_code error) {
  if (!check_result(error)) {
    return;
  }
  // A connection to an unused local port in the ephemeral range can meet itself (simultaneous
  // open), and would then occupy the port that the server needs.
  tcp::socket& socket = stream_->get_socket();
  if (socket.local_endpoint(error) == socket.remote_endpoint(error)) {
    socket.set_option(asio::socket_base::linger(true, 0), error);  // NOLINT(bugprone-unused-*)
    check_result(asio::error::connection_refused);
    return;
  }
  stream_->start_handshake(TlsPurpose::kClient, [self = shared_from_this()](error_code result) {
    if (self->check_result(result)) {
      self->start_transfers();
      if (self->handlers_.on_connected) {
        self->handlers_.on_connected();
      }
    }
  });
}

void Connection::Channel::start_transfers() {
  is_established_ = true;
  configure_socket(stream_->get_socket().native_handle());
  input_.resize(kIdleBufferSize);
  read_input();
  if (!queued_.empty() || is_flushing_) {
    schedule_write();
  }
}

void Connection::Channel::read_input() {
  stream_->async_read_some(asio::buffer(input_) + input_size_,
                           [self = shared_from_this()](error_code error, size_t size) {
                             if (self->check_result(error)) {
                               self->input_size_ += size;
                               self->received_bytes_ += size;
                               self->deliver_messages();
                             }
                           });
}

void Connection::Channel::deliver_messages() {
  size_t offset = 0;
  while (!is_closed_ && !is_flushing_ && input_size_ - offset >= kRecordHeaderSize) {
    const size_t size = load_be32(&input_[offset]);
    if (size > limits_.max_message_bytes) {
      close_with(absl::ResourceExhaustedError(
          fmt::format("the peer sent a message of {} bytes; the limit is {}", size,
                      limits_.max_message_bytes)));
    } else if (input_size_ - offset - kRecordHeaderSize < size) {
      break;
    } else {
      handlers_.on_message(Bytes(input_).subspan(offset + kRecordHeaderSize, size));
      offset += kRecordHeaderSize + size;
    }
  }
  if (is_closed_) {
    return;
  }
  // Input is still read during a flush: closing with unread input would reset the connection.
  input_size_ = is_flushing_ ? 0 : input_size_ - offset;
  std::memmove(input_.data(), input_.data() + offset, input_size_);
  if (input_size_ == input_.size()) {
    // Memory follows the bytes received, not the length that the peer announced.
    input_.resize(input_.size() * 2);
  } else if (input_size_ == 0 && input_.size() > kIdleBufferSize) {
    input_ = ByteVector(kIdleBufferSize);
  }
  read_input();
}

void Connection::Channel::send_message(const google::protobuf::MessageLite& message) {
  if (is_closed_ || is_flushing_) {
    return;
  }
  if (queued_.size() > limits_.max_queued_bytes) {
    close_with(absl::ResourceExhaustedError(fmt::format(
        "the peer does not read: the output queue exceeds {} bytes", limits_.max_queued_bytes)));
    return;
  }
  const size_t size = message.ByteSizeLong();
  const size_t offset = queued_.size();
  queued_.resize(offset + kRecordHeaderSize + size);
  store_be32(&queued_[offset], static_cast<uint32_t>(size));
  message.SerializeWithCachedSizesToArray(queued_.data() + offset + kRecordHeaderSize);
  schedule_write();
}

void Connection::Channel::close_after_flush() {
  is_flushing_ = true;
  schedule_write();
}

void Connection::Channel::schedule_write() {
  if (is_established_ && !is_write_pending_) {
    is_write_pending_ = true;
    asio::post(stream_->get_executor(), [self = shared_from_this()] { self->write_output(); });
  }
}

void Connection::Channel::write_output() {
  if (is_closed_) {
    return;
  }
  if (queued_.empty()) {
    is_write_pending_ = false;
    if (is_flushing_) {
      close_with(absl::CancelledError("closed locally"));
    } else if (handlers_.on_drained) {
      handlers_.on_drained();
    }
    return;
  }
  writing_ = std::exchange(queued_, {});
  asio::async_write(*stream_, asio::buffer(writing_),
                    [self = shared_from_this()](error_code error, size_t /*size*/) {
                      self->writing_ = ByteVector();
                      if (self->check_result(error)) {
                        self->write_output();
                      }
                    });
}

bool Connection::Channel::check_result(error_code error) {
  if (error) {
    const bool is_end = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
    close_with(absl::UnavailableError(is_end ? "closed by the peer" : error.message()));
  }
  return !is_closed_;
}

void Connection::Channel::close_with(const absl::Status& cause) {
  if (std::exchange(is_closed_, true)) {
    return;
  }
  error_code ignored;
  stream_->get_socket().close(ignored);  // NOLINT(bugprone-unused-return-value)
  asio::post(stream_->get_executor(), [self = shared_from_this(), cause] {
    if (!self->is_detached_) {
      self->handlers_.on_closed(cause);
    }
    self->handlers_ = {};
  });
}

void Connection::Channel::detach() {
  is_detached_ = true;
  close_with(absl::OkStatus());
}

}  // namespace zinnia
