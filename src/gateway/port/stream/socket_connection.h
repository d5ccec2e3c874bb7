#pragma once

#include <memory>

#include "gateway/port/stream/stream_connection.h"
#include "gateway/port/stream/stream_listener.h"

namespace zinnia {

// A connection whose bytes pass through `socket`, a client of `listener`, which outlives it.
std::unique_ptr<StreamConnection> create_socket_connection(FileDescriptor socket,
                                                           const StreamListener& listener,
                                                           EventTarget target);

}  // namespace zinnia
