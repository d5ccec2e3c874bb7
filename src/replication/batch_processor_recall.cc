// The part of BatchProcessor that answers a gateway's recall. See link/fragment_recall.h.
#include "link/fragment_recall.h"
#include "replication/batch_processor.h"

namespace zinnia {

bool BatchProcessor::answer_recall(uint32_t link_index) {
  LinkSender& sender = select_sender(link_index);
  const uint64_t begin = sender.get_cursor();
  const uint32_t link_serial = links_.get_serial(link_index);
  Slot& cursor = recall_cursors_[link_serial];
  for (const ByteVector& fragment :
       log_.get_state().get_pipeline().take_fragments(links_.get_port(link_index), cursor)) {
    queue_recall_marker(sender, {.kind = RecallMarker::Kind::kFragment,
                                 .fragment_size = static_cast<uint16_t>(fragment.size())});
    sender.queue_packet(fragment);
  }
  const bool is_finished = cursor == kNoSlot;
  if (is_finished) {
    queue_recall_marker(sender, {.kind = RecallMarker::Kind::kEnd});
    recall_cursors_.erase(link_serial);
  }
  add_literal(link_index, begin);
  return is_finished;
}

}  // namespace zinnia
