#include "link/link_port.h"

namespace zinnia {
namespace {

constexpr Duration kMaxCoalescingDelay = 100us;
// A send of this size spends little of its time on fixed costs.
constexpr uint64_t kMaxCoalescedBytes = uint64_t{32} * 1024;
// New packets wait until they are this fraction of the retained bytes, which gives about this many
// sends per round trip.
constexpr uint64_t kSendsPerRoundTrip = 3;

}  // namespace

std::optional<LinkMessage> parse_link_message(MessageType type, Bytes body) {
  ByteReader reader(body);
  const auto header = reader.read_object<LinkHeader>();
  const auto build_message = [&](const auto& content) -> std::optional<LinkMessage> {
    if (!content.has_value()) {
      return std::nullopt;
    }
    return LinkMessage{header, *content, type, body};
  };
  switch (type) {
    case MessageType::kLinkData:
      return build_message(parse_segment(reader));
    case MessageType::kLinkAck:
      return build_message(parse_ack(reader));
    default:
      return build_message(parse_skip(reader));
  }
}

void forward_link_message(const MessageWriter& writer, const LinkHeader& header,
                          const LinkMessage& message) {
  if (const auto* segment = std::get_if<Segment>(&message.content)) {
    forward_segment({writer, message.type, view_object(header)}, *segment);
  } else {
    writer.send_message(message.type, view_object(header), message.body.subspan(sizeof(header)));
  }
}

LinkPort::LinkPort(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
                   LinkCursors cursors)
    : slice_(slice),
      counters_(counters),
      sender_(std::make_unique<LinkSender>(slice, counters, end, cursors.output)),
      receiver_(std::make_unique<LinkReceiver>(slice, counters, end, cursors.input)) {}

void LinkPort::set_limits(const proto::SliceLimits& limits) {
  retention_limit_ = get_retention_limit(limits);
  set_end(get_end(), false);
}

void LinkPort::set_epoch(Epoch epoch, uint32_t generation) {
  LinkEnd end = get_end();
  end.epoch = epoch;
  const bool is_reset = std::exchange(end.generation, generation) != generation;
  set_end(end, is_reset);
}

bool LinkPort::follow_peer_generation() {
  const uint64_t version = slice_.forwarding.get_version();
  if (std::exchange(forwarding_version_, version) == version) {
    return false;
  }
  LinkEnd end = get_end();
  const uint32_t generation = slice_.forwarding.get_location(end.peer_id).generation;
  if (generation <= end.peer_generation) {
    return false;
  }
  const bool is_reset = std::exchange(end.peer_generation, generation) != 0;
  set_end(end, is_reset);
  return true;
}

void LinkPort::set_end(const LinkEnd& end, bool is_reset) {
  if (is_reset) {
    sender_->count_reset_drops();
    coalesced_cursor_ = 0;
    sender_ = std::make_unique<LinkSender>(slice_, counters_, end, 0);
    receiver_ = std::make_unique<LinkReceiver>(slice_, counters_, end, 0);
  }
  sender_->set_end(end);
  sender_->set_retention_limit(retention_limit_);
  receiver_->set_end(end);
  receiver_->set_retention_limit(retention_limit_);
}

void LinkPort::handle_message(const LinkMessage& message, Time now) {
  const LinkHeader& header = message.header;
  slice_.forwarding.update_location(get_end().peer_id,
                                    {header.from_epoch, header.from_generation, header.origin});
  if (!get_end().accepts(header)) {
    return;
  }
  if (const auto* segment = std::get_if<Segment>(&message.content)) {
    receiver_->handle_segment(header, *segment, now);
  } else if (const auto* ack = std::get_if<Ack>(&message.content)) {
    sender_->handle_ack(header, *ack, now);
  } else {
    receiver_->handle_skip(header, std::get<Skip>(message.content), now);
  }
}

void LinkPort::stage_cursors(uint64_t log_position) {
  sender_->stage_cursor(log_position);
  receiver_->stage_cursor(log_position);
}

void LinkPort::commit(uint64_t log_position) {
  sender_->commit(log_position);
  receiver_->commit(log_position);
}

Time LinkPort::transmit(Time now) {
  const Time sender_deadline = sender_->transmit(now);
  return std::min(sender_deadline, receiver_->send_acks(now));
}

Time LinkPort::transmit_coalesced(Time now) {
  const uint64_t new_byte_count = sender_->get_cursor() - coalesced_cursor_;
  if (new_byte_count > 0) {
    const uint64_t min_byte_count =
        std::min(sender_->get_queue().get_size() / kSendsPerRoundTrip, kMaxCoalescedBytes);
    if (new_byte_count < min_byte_count && now < coalesced_time_ + kMaxCoalescingDelay) {
      return coalesced_time_ + kMaxCoalescingDelay;
    }
    coalesced_cursor_ = sender_->get_cursor();
    coalesced_time_ = now;
  }
  return transmit(now);
}

void LinkPort::list_hot_memory(WorkingSet& set) const {
  set.add_owned(sender_);
  set.add_owned(receiver_);
}

}  // namespace zinnia
