#pragma once

#include <memory>

#include "gateway/port/stream/stream_connection.h"
#include "memif/server_handshake.h"

namespace zinnia {

// A connection whose bytes pass through the rings of a complete `handshake`. See
// memif::create_ring_pair() for `buffer_count`.
std::unique_ptr<StreamConnection> create_memif_connection(memif::ServerHandshake handshake,
                                                          AttachmentContext& context,
                                                          EventTarget target,
                                                          uint32_t buffer_count = 0);

// Closes the socket, and releases the client's memory on the setup thread: the last reference to a
// region frees its pages, which can take milliseconds.
void close_handshake(memif::ServerHandshake handshake, AttachmentContext& context);

void save_handshake(const memif::ServerHandshake& handshake, proto::SavedPort::MemifClient& saved,
                    DescriptorList& descriptors);
// Absent if the client has made its memory invalid since the handshake. That ends its connection,
// and must not prevent the restart.
std::optional<memif::ServerHandshake> restore_handshake(const proto::SavedPort::MemifClient& saved,
                                                        std::vector<FileDescriptor>& descriptors,
                                                        bool needs_packed_mode);

}  // namespace zinnia
