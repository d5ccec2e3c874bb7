#pragma once

#include "gateway/port/attachment_port.h"

namespace zinnia {

// One VNI and remote address on a UDP socket, which all attachments with its address share.
absl::StatusOr<std::unique_ptr<AttachmentPort>> create_vxlan_attachment(
    const proto::VxlanAttachment& spec, AttachmentContext& context, AttachmentHandlers handlers,
    const InheritedPort* inherited = nullptr, bool is_anycast = false);

}  // namespace zinnia
