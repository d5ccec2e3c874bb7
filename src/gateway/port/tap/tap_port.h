#pragma once

#include "gateway/port/attachment_port.h"

namespace zinnia {

// A TAP device with checksum and TCP segmentation offloads in both directions. The device is opened
// and closed on `context.setup_thread`, because either can take tens of milliseconds.
//
// With `was_open`, a device that must be created again has lost its addresses, bridge and
// namespace. It then stays down, and the port reports an error, until its user sets it up.
std::unique_ptr<AttachmentPort> create_tap_attachment(const proto::TapAttachment& spec,
                                                      AttachmentContext& context,
                                                      AttachmentHandlers handlers, bool was_open,
                                                      const InheritedPort* inherited = nullptr);

}  // namespace zinnia
