#pragma once

#include <variant>

#include "link/link_receiver.h"
#include "link/link_sender.h"

namespace zinnia {

// A parsed kLinkData, kLinkAck or kLinkSkip message.
struct LinkMessage {
  LinkHeader header;
  std::variant<Segment, Ack, Skip> content;
  MessageType type;
  // The encoded message, from the header on.
  Bytes body;
};

std::optional<LinkMessage> parse_link_message(MessageType type, Bytes body);

// Sends `message` on, with `header` in place of its own.
void forward_link_message(const MessageWriter& writer, const LinkHeader& header,
                          const LinkMessage& message);

// How far each direction of a link has progressed. Replicated in the log.
struct LinkCursors {
  uint64_t input = 0;
  uint64_t output = 0;

  bool operator==(const LinkCursors&) const = default;
};

// Both directions of a virtual link at one endpoint.
class LinkPort {
 public:
  LinkPort(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
           LinkCursors cursors);

  const LinkEnd& get_end() const { return sender_->get_end(); }
  LinkSender& get_sender() { return *sender_; }
  const LinkSender& get_sender() const { return *sender_; }
  LinkReceiver& get_receiver() { return *receiver_; }
  LinkCursors get_cursors() const { return {receiver_->get_cursor(), sender_->get_cursor()}; }

  void set_limits(const proto::SliceLimits& limits);

  // A new `generation` resets the link.
  void set_epoch(Epoch epoch, uint32_t generation);

  // Adopts the peer's generation from the forwarding table, and resets the link if the peer has
  // lost its state. Returns true if the generation changed.
  bool follow_peer_generation();

  // Also learns the peer's location from the header.
  void handle_message(const LinkMessage& message, Time now);

  // Apply to both directions.
  void stage_cursors(uint64_t log_position);
  void commit(uint64_t log_position);

  // Sends released packets and acknowledgements. Returns the next deadline.
  Time transmit(Time now);

  // The same, but sends nothing for up to 100 us while the new packets are few beside those that
  // the peer has yet to commit. A busy peer then receives fewer and larger sends, and an idle link
  // has no delay. See journal/send-coalescing.md.
  Time transmit_coalesced(Time now);

  // Leaves the port unusable.
  std::unique_ptr<LinkSender> take_sender() { return std::move(sender_); }

  void list_hot_memory(WorkingSet& set) const;

 private:
  void set_end(const LinkEnd& end, bool is_reset);

  SliceContext& slice_;
  EndpointCounters& counters_;
  std::unique_ptr<LinkSender> sender_;
  std::unique_ptr<LinkReceiver> receiver_;
  uint64_t retention_limit_ = 0;
  // The sender's cursor and the time when transmit_coalesced() last let new packets go.
  uint64_t coalesced_cursor_ = 0;
  Time coalesced_time_ = Time::min();
  // Of the forwarding table, when follow_peer_generation() last read it.
  uint64_t forwarding_version_ = 0;
};

}  // namespace zinnia
