#pragma once

#include "gateway/port/attachment_port.h"

namespace zinnia {

// A longer record closes the connection, because the stream has probably lost its framing. QEMU
// sends no longer one. Shorter frames over kMaxPacketSize are passed on, to be dropped one by one.
inline constexpr size_t kMaxStreamRecordSize = 65536 + 4096;

// A listening socket with at most one client, which exchanges Ethernet frames as records. A new
// client that StreamListener admits replaces the previous one, with `stream.memif` once its
// handshake is complete.
absl::StatusOr<std::unique_ptr<AttachmentPort>> create_stream_attachment(
    const proto::AttachmentSpec& spec, AttachmentContext& context, AttachmentHandlers handlers,
    const InheritedPort* inherited = nullptr);

}  // namespace zinnia
