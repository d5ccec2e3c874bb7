#pragma once

#include "switch/file_descriptor.h"

namespace zinnia {

// Returns how many more bytes fit into the receive window of the peer of the TCP `socket`.
size_t read_free_window_size(const FileDescriptor& socket);

}  // namespace zinnia
