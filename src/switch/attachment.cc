#include "switch/attachment.h"

#include "switch/stream_attachment.h"

namespace zinnia {

absl::StatusOr<std::unique_ptr<AttachmentPort>> create_attachment(const proto::AttachmentSpec& spec,
                                                                  Poller& poller,
                                                                  MutableBytes buffer,
                                                                  AttachmentHandlers handlers) {
  if (spec.has_stream()) {
    return create_stream_attachment(spec.stream(), poller, buffer, std::move(handlers));
  }
  return absl::UnimplementedError(
      "this version of zinnia-switch does not know the attachment kind");
}

}  // namespace zinnia
