#include "store/connection.h"

#include <poll.h>

#include <boost/asio/connect.hpp>

#include "transport/resolver.h"

namespace zinnia::kv {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

error_code disable_nagle(tcp::socket& socket) {
  error_code error;
  return socket.set_option(tcp::no_delay(true), error);
}

}  // namespace

void connect_stream(const std::shared_ptr<Stream>& stream, const HostPort& address,
                    std::function<void(error_code)> callback) {
  auto finish = [stream, callback = std::move(callback)](error_code error, auto&&...) {
    error = error ? error : disable_nagle(stream->get_socket());
    if (error) {
      callback(error);
    } else {
      stream->start_handshake(TlsPurpose::kStoreClient, callback);
    }
  };
  error_code parse_error;
  const auto ip = boost::asio::ip::make_address(address.host, parse_error);
  if (!parse_error) {
    stream->get_socket().async_connect({ip, address.port}, std::move(finish));
    return;
  }
  resolve_address(stream->get_executor(), address, tcp::v4(),
                  [stream, finish](error_code error, const tcp::resolver::results_type& results) {
                    if (error) {
                      finish(error);
                    } else {
                      boost::asio::async_connect(stream->get_socket(), results, finish);
                    }
                  });
}

bool is_stream_reusable(Stream& stream) {
  pollfd descriptor{.fd = stream.get_socket().native_handle(), .events = POLLIN};
  return poll(&descriptor, 1, 0) == 0;
}

void close_stream(Stream& stream) {
  error_code error;
  std::ignore = stream.get_socket().close(error);
}

std::string format_url(const HostPort& address, const TlsIdentityPointer& tls) {
  return (tls ? "https://" : "http://") + format_host_port(address);
}

}  // namespace zinnia::kv
