#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "node/host.h"
#include "switch/poller.h"

namespace zinnia {

// A tenant's port on a gateway. It lives on the packet thread and never blocks.
class AttachmentPort {
 public:
  virtual ~AttachmentPort() = default;

  // See Host::write_egress(). Runs no handler.
  virtual EgressResult write_egress(Bytes records) = 0;
};

// They run from Poller::dispatch_events() and correspond to the methods of Node.
struct AttachmentHandlers {
  std::function<void(Bytes records)> on_ingress;
  std::function<void(proto::DropReason)> on_drop;
  std::function<void()> on_egress_resumed;
};

// The size of the buffer that all attachments of a gateway read into, which bounds the work per
// attachment and dispatch.
inline constexpr size_t kAttachmentBufferSize = size_t{256} * 1024;

// Opens the kind of attachment that `spec` names. `poller` and `buffer` must outlive it.
absl::StatusOr<std::unique_ptr<AttachmentPort>> create_attachment(const proto::AttachmentSpec& spec,
                                                                  Poller& poller,
                                                                  MutableBytes buffer,
                                                                  AttachmentHandlers handlers);

}  // namespace zinnia
