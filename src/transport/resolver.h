#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <optional>

#include "transport/host_port.h"

namespace zinnia {

using ResolveCallback = std::function<void(boost::system::error_code,
                                           const boost::asio::ip::tcp::resolver::results_type&)>;

// Runs `callback` on `executor` with this process's last result for `address`, and waits for a
// lookup only if none has succeeded yet. Each call starts a lookup on a thread of its own, unless
// one for `address` is running. So a caller that retries succeeds however slow the lookups are.
void resolve_address(const boost::asio::any_io_executor& executor, const HostPort& address,
                     std::optional<boost::asio::ip::tcp> protocol, ResolveCallback callback);

}  // namespace zinnia
