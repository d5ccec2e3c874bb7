#pragma once

#include "gateway/core/attachment_ingress.h"
#include "link/link_closures.h"

namespace zinnia {

// Empties an attachment's links before an update ends them. Meanwhile it holds the ingress, and
// recalls the fragments that wait in the vswitch. See link/fragment_recall.h.
class AttachmentDrain {
 public:
  AttachmentDrain(AttachmentContext& context, AttachmentIngress& ingress)
      : context_(context), ingress_(ingress) {}

  // Whether an update is about to end a link, or has just done so.
  bool is_active() const { return state_ != nullptr; }
  // Whether it has state that a handoff or a restart in place would lose.
  bool has_local_state() const;
  void add_closure(const proto::LinkClosure& closure, Time now);
  void drop_held_frames();

  // LinkReceiver::peek_packets(), which first handles the answers to a recall.
  bool peek_packets(Link& link, size_t max_count, RecordBatch& batch, Time now) {
    while (link.get_receiver().peek_packets(max_count, batch)) {
      if (!is_control_record(batch.bodies[0].size())) [[likely]] {
        return true;
      }
      consume_recall_marker(link, batch, now);
    }
    return false;
  }

  // Requires is_active(), and follows each event. `drain_fence` is that of the latest update.
  // Returns the next deadline.
  Time advance_drain(uint64_t drain_fence, Time now);
  void add_status(proto::AttachmentStatus& status) const;

 private:
  // How far a link's unread egress has been searched for the answer to a recall.
  struct RecallScan {
    LinkStreamId stream;
    uint64_t end = 0;
    // The end of the last fragment that it has taken.
    uint64_t fragments_end = 0;
  };

  struct State {
    LinkClosures closures;
    // See LinkClosures::add_drains().
    bool has_unwritten_output = true;
    // Serialized.
    std::string reported_drains;
    // No frame has entered a link since the last recall of fragments.
    bool has_recalled = false;
    // The input streams that have yet to end their answer to it.
    std::vector<LinkStreamId> recall_streams;
    std::vector<RecallScan> recall_scans;
  };

  bool must_stop_ingress() const;
  // Returns whether it has queued a request.
  bool recall_fragments();
  bool is_recall_pending() const;
  // `batch` is a RecallMarker.
  void consume_recall_marker(Link& link, RecordBatch& batch, Time now);
  // Takes the answer to a recall from behind the egress that the port has yet to accept.
  void scan_recall_answer(Link& link, Time now);
  // Whether that has taken a fragment that is still ahead of the link's cursor.
  bool has_scanned_fragment(Link& link) const;

  AttachmentContext& context_;
  AttachmentIngress& ingress_;
  // Null unless is_active().
  std::unique_ptr<State> state_;
};

}  // namespace zinnia
