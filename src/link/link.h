#pragma once

#include "link/link_receiver.h"
#include "link/link_sender.h"

namespace zinnia {

// How long the packets that a gateway takes over may have waited for it.
inline constexpr Duration kMaxTakeoverWait = 250ms;

// What one end of a link knows about its peer's primaries. A recovery of the peer without a
// majority depends on it.
struct PeerAdmission {
  // Messages of lower epochs are ignored.
  Fence fence;
  // Of the latest message that was not ignored.
  View accepted_view;

  void follow_fence(const ForwardingTable& forwarding, EndpointId peer_id) {
    if (const Fence latest = forwarding.get_fence(peer_id); latest.version > fence.version) {
      fence = latest;
    }
  }
};

proto::LinkStatus build_link_status(const ForwardingTable& forwarding, const LinkEnd& end,
                                    const PeerAdmission& admission);

// Both directions of a virtual link at one endpoint, between two resets. It transmits by itself,
// when an event has given it packets or acknowledgements to send.
class Link {
 public:
  Link(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
       const PeerAdmission& admission, uint64_t input_cursor, std::shared_ptr<SparseQueue> outputs);

  const LinkEnd& get_end() const { return sender_.get_end(); }
  const PeerAdmission& get_admission() const { return admission_; }
  // False until a message of the peer has been accepted.
  bool is_peer_gateway() const { return peer_kind_ == PeerKind::kGateway; }
  // A suspected lane must not stop the others. Its outputs cause no backpressure, and wait in a
  // bounded queue. They and the results of its input are logged literally, and so pin nothing.
  bool is_suspected() const { return is_suspected_; }
  void set_suspected(bool is_suspected) { is_suspected_ = is_suspected; }
  // Only a vswitch reads them.
  bool needs_time_records() const {
    return peer_kind_ == PeerKind::kUnknown ? may_peer_be_vswitch() : !is_peer_gateway();
  }
  LinkSender& get_sender() { return sender_; }
  const LinkSender& get_sender() const { return sender_; }
  LinkReceiver& get_receiver() { return receiver_; }

  void set_limits(const proto::SliceLimits& limits);
  void set_commitment(const proto::Commitment& commitment);

  // `end` may have a later view, and a peer generation if there was none.
  void set_end(const LinkEnd& end);

  // Adopts the peer's fence from the forwarding table if that is newer.
  void follow_fence();
  void accept_view(const View& view) {
    admission_.accepted_view = std::max(admission_.accepted_view, view);
  }

  // The record that ends at `log_position` has `view` as the accepted one. A recovery may discard a
  // view of the peer that no committed record has, so a vswitch frees nothing for it until then.
  void stage_accepted_view(const View& view, uint64_t log_position);

  // Also learns the peer's location from the header.
  void handle_message(const LinkMessage& message, Time now);

  // Asks the peer for the watermark of the input, unless that or the last query is recent.
  void query_watermark(uint64_t cycle_hop_count, Time now);
  bool has_watermark_query() const { return pending_query_ != nullptr; }
  // No packet that is yet to be queued arrived before `watermarks`. A query waits for recent ones
  // until the peer repeats it. Returns its passage count, once for each query.
  std::optional<uint64_t> answer_watermark_query(const Watermarks& watermarks);

  // For a checkpoint. They apply to both directions.
  void stage_cursors(uint64_t log_position);
  void commit(uint64_t log_position) { commit(log_position, log_position); }
  // The same, but acknowledges only the input of the records up to `input_position`.
  void commit(uint64_t log_position, uint64_t input_position);

  // A new link is held, and then transmits nothing.
  void set_transmission_held(bool is_held) { transmission_.set_hold(Hold::kOwner, is_held); }
  // For a former owner's link, which only delivers its released packets.
  void stop_acknowledging() { is_acknowledging_ = false; }
  // `listener` runs after each change of LinkSender::is_stalled(). It must only schedule work.
  void set_stall_listener(std::function<void()> listener) { stall_listener_ = std::move(listener); }
  // Each enqueues the item `id` once, and replaces an earlier call: after the link has next
  // transmitted or received an acknowledgement, or only once LinkSender::has_capacity() holds then.
  void watch_transmission(TaskId id) {
    watcher_id_ = id;
    is_capacity_awaited_ = false;
  }
  void watch_capacity(TaskId id) {
    watcher_id_ = id;
    is_capacity_awaited_ = true;
  }

  // The link's work item. Sends released packets and acknowledgements, and returns its deadline.
  Time transmit(Time now);

  // For an attachment's restart in place. The sender's queue must have no holes.
  void save_state(proto::SavedLink& saved) const;
  static std::unique_ptr<Link> restore_link(SliceContext& slice, EndpointCounters& counters,
                                            LinkEnd end, const proto::SavedLink& saved);

 private:
  enum class Hold { kOwner };
  enum class PeerKind : uint8_t { kUnknown, kGateway, kVSwitch };

  struct PendingQuery {
    WatermarkQuery query;
    Address origin;
    View view;
    Time receipt_time;
    bool is_repeated;
    bool is_new = true;
    // The partial watermarks that were recent in the last answer.
    ptrdiff_t recent_count = 0;
  };

  // These do not count as an admission of the peer's view.
  void handle_watermark_message(const LinkMessage& message, Time now);

  // An attachment sends nothing for up to 100 us while the new packets are few beside those that
  // the peer has yet to commit. A busy peer then receives fewer and larger sends, and an idle link
  // has no delay. Returns the end of that wait, or Time::min(). See journal/send-coalescing.md.
  Time get_coalescing_end() const;
  bool may_peer_be_vswitch() const;
  bool has_due_work(Time now) const;
  absl::Status check_state(Time now) const;

  SliceContext& slice_;
  WorkItem transmission_;
  PeerAdmission admission_;
  View committed_view_;
  TaskId watcher_id_ = kNoTask;
  bool is_capacity_awaited_ = false;
  // From the latest accepted message.
  PeerKind peer_kind_ = PeerKind::kUnknown;
  bool is_suspected_ = false;
  bool is_acknowledging_ = true;
  // The sender's released offset and the time when an attachment last let new packets go.
  uint64_t coalesced_offset_ = 0;
  Time coalesced_time_ = Time::min();
  std::unique_ptr<PendingQuery> pending_query_;
  LinkSender sender_;
  LinkReceiver receiver_;

  // No packet reads the members from here on.
  // Of stage_accepted_view(). The position is UINT64_MAX once it has committed.
  View staged_view_;
  uint64_t staged_view_position_ = UINT64_MAX;
  // What views above `committed_view_` have freed.
  uint64_t deferred_freed_ = 0;
  Time query_time_ = Time::min();
  // The lowest since the last query was sent.
  uint64_t query_passage_count_ = UINT64_MAX;
  std::function<void()> stall_listener_;
};

}  // namespace zinnia
