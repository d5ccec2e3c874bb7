#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "tls/identity.h"

namespace zinnia {

// An Asio stream over TCP, with or without TLS. It must outlive its pending operations. It shuts
// its socket down when TlsIdentity::check_session() fails.
class Stream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using executor_type = Socket::executor_type;  // NOLINT(readability-identifier-naming): Asio's.

  // `session`, if any, has finished its handshake on `socket`.
  explicit Stream(Socket socket, TlsIdentityPointer identity = nullptr,
                  OpenSslPointer<SSL> session = nullptr);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  // Runs the client's handshake on the connected socket. Without an identity, calls `callback` at
  // once.
  void start_handshake(TlsPurpose purpose, std::function<void(boost::system::error_code)> callback);

  // Absent on a plain connection.
  std::optional<Principal> get_peer_principal() const;
  Socket& get_socket() { return socket_; }
  executor_type get_executor() { return socket_.get_executor(); }

  // Reads without waiting. Returns zero if nothing has arrived, and leaves errors to the next
  // async_read_some().
  size_t read_available(boost::asio::mutable_buffer buffer) {
    boost::system::error_code error;
    if (socket_.non_blocking(true, error)) {
      return 0;
    }
    return tls_ ? tls_->read_some(buffer, error) : socket_.read_some(buffer, error);
  }

  // NOLINTBEGIN(misc-no-recursion): Asio's composed operations call these from their handlers.
  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) {
      tls_->async_read_some(buffers, std::forward<Handler>(handler));
    } else {
      socket_.async_read_some(buffers, std::forward<Handler>(handler));
    }
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_) {
      tls_->async_write_some(buffers, std::forward<Handler>(handler));
    } else {
      socket_.async_write_some(buffers, std::forward<Handler>(handler));
    }
  }
  // NOLINTEND(misc-no-recursion)

 private:
  using TlsStream = boost::asio::ssl::stream<Socket&>;

  void schedule_session_check();
  // `callback` does not run once this stream is closed or destroyed.
  void start_timer(Duration delay, std::function<void()> callback);

  Socket socket_;
  TlsIdentityPointer identity_;
  std::unique_ptr<TlsStream> tls_;
  std::shared_ptr<boost::asio::steady_timer> check_timer_;
  uint64_t checked_version_ = 0;
};

}  // namespace zinnia
