#pragma once

#include "switch/attachment.h"

namespace zinnia {

// A TAP device with checksum and TCP segmentation offloads in both directions. The device is opened
// and closed on `context.setup_thread`, because either can take tens of milliseconds.
std::unique_ptr<AttachmentPort> create_tap_attachment(const proto::TapAttachment& spec,
                                                      AttachmentContext& context,
                                                      AttachmentHandlers handlers);

}  // namespace zinnia
