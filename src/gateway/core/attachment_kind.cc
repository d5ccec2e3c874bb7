#include "gateway/core/attachment_kind.h"

#include "gateway/core/attachment.h"

namespace zinnia {

AttachmentKind::AttachmentKind(Attachment& attachment, Type type)
    : context_(attachment.context_),
      ingress_(attachment.ingress_),
      egress_(attachment.egress_),
      attachment_(attachment),
      type_(type) {}

void AttachmentKind::handle_ingress(Bytes records, Time now) {
  ingress_.admit_frames(records, now);
}

void AttachmentKind::apply_update(const proto::AttachmentUpdate& update) {
  attachment_.start_view({update.epoch(), update.term()}, update.generation());
}

RangeSource AttachmentKind::find_link_outputs(const Link* link, const LinkStreamId& stream) {
  return link != nullptr && link->get_end().get_output_id() == stream
             ? link->get_sender().get_range_source()
             : RangeSource{};
}

std::optional<RangeSource> AttachmentKind::find_outputs(const LinkStreamId& stream) const {
  return find_link_outputs(context_.links.find_link(stream.link_id), stream);
}

}  // namespace zinnia
