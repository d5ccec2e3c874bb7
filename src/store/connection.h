#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>

#include "transport/host_port.h"
#include "transport/stream.h"

// The outgoing connections of the store client and the supervisors.
namespace zinnia::kv {

// Connects `stream` and runs its handshake. Closing the stream cancels the attempt, except during
// name resolution.
void connect_stream(const std::shared_ptr<Stream>& stream, const HostPort& address,
                    std::function<void(boost::system::error_code)> callback);

// False if the peer has closed an idle connection.
bool is_stream_reusable(Stream& stream);
void close_stream(Stream& stream);

// The URL under which etcd listens on or advertises `address`.
std::string format_url(const HostPort& address, const TlsIdentityPointer& tls = nullptr);

}  // namespace zinnia::kv
