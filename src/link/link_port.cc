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

bool parse_link_message(MessageType type, Bytes body, LinkMessage& message) {
  ByteReader reader(body);
  if (!read_link_header(reader, message.header)) {
    return false;
  }
  message.body = body;
  message.freed = type == MessageType::kLinkAck ? reader.read_object<uint64_t>() : 0;
  const auto set_content = [&](const auto& content) {
    if (content.has_value()) {
      message.content = *content;
    }
    return content.has_value();
  };
  switch (type) {
    case MessageType::kLinkData:
      return set_content(parse_segment(reader));
    case MessageType::kLinkAck:
      return set_content(parse_ack(reader));
    default:
      return set_content(parse_skip(reader));
  }
}

proto::LinkStatus build_link_status(const ForwardingTable& forwarding, const LinkEnd& end,
                                    const PeerAdmission& admission) {
  const Location peer = forwarding.get_location(end.peer_id);
  proto::LinkStatus status;
  status.set_peer_id(end.peer_id);
  status.set_peer_epoch(peer.view.epoch);
  status.set_peer_address(peer.address.value);
  status.set_fence_epoch(admission.fence.epoch);
  status.set_accepted_epoch(admission.accepted_view.epoch);
  status.set_accepted_term(admission.accepted_view.term);
  status.set_peer_generation(end.peer_generation);
  return status;
}

LinkPort::LinkPort(SliceContext& slice, EndpointCounters& counters, const LinkEnd& end,
                   const PeerAdmission& admission, uint64_t input_cursor,
                   std::shared_ptr<SparseQueue> outputs)
    : slice_(slice),
      admission_(admission),
      sender_(slice, counters, end, std::move(outputs)),
      receiver_(slice, counters, end, input_cursor) {
  follow_fence();
}

void LinkPort::set_limits(const proto::SliceLimits& limits) {
  sender_.set_retention_limit(get_retention_limit(limits));
  receiver_.set_retention_limit(get_retention_limit(limits));
}

void LinkPort::set_end(const LinkEnd& end) {
  sender_.set_end(end);
  receiver_.set_end(end);
}

void LinkPort::follow_fence() { admission_.follow_fence(slice_.forwarding, get_end().peer_id); }

void LinkPort::handle_message(const LinkMessage& message, Time now) {
  const LinkHeader& header = message.header;
  if (header.from_view.epoch < admission_.fence.epoch) {
    return;
  }
  if (header.from_view > sender_.peer_.view) {
    slice_.forwarding.update_location(get_end().peer_id,
                                      {header.from_view, header.from_generation, header.origin});
  }
  if (!get_end().accepts(header)) {
    return;
  }
  admission_.accepted_view = std::max(admission_.accepted_view, header.from_view);
  is_peer_gateway_ = header.origin_machine_id != 0;
  if (const auto* segment = std::get_if<Segment>(&message.content)) {
    receiver_.handle_segment(header, *segment, now);
  } else if (const auto* ack = std::get_if<Ack>(&message.content)) {
    sender_.handle_ack({header, message.freed}, *ack, now);
  } else {
    receiver_.handle_skip(header, std::get<Skip>(message.content));
  }
}

void LinkPort::stage_cursors(uint64_t log_position) {
  sender_.stage_cursor(log_position);
  receiver_.stage_cursor(log_position);
}

void LinkPort::commit(uint64_t log_position) {
  sender_.commit(log_position);
  receiver_.commit(log_position);
}

Time LinkPort::transmit(Time now) {
  const uint32_t serial = sender_.stream_.get_serial();
  const Time sender_deadline = sender_.transmit(now);
  return std::min(sender_deadline,
                  receiver_.send_acks(now, sender_.stream_.get_serial() != serial));
}

Time LinkPort::transmit_coalesced(Time now) {
  const uint64_t new_byte_count = sender_.get_cursor() - coalesced_cursor_;
  if (new_byte_count > 0) {
    const uint64_t min_byte_count =
        std::min((sender_.get_cursor() - sender_.get_peer_committed()) / kSendsPerRoundTrip,
                 kMaxCoalescedBytes);
    // Lazy acknowledgements make the retained bytes overstate the round trip, which includes the
    // peer's commit and so is about twice that of the path.
    const Duration rtt = sender_.get_rtt();
    const Duration send_interval =
        rtt > 0ns ? 2 * rtt / int{kSendsPerRoundTrip} : kMaxCoalescingDelay;
    const Time send_time = coalesced_time_ + std::min(send_interval, kMaxCoalescingDelay);
    if (new_byte_count < min_byte_count && now < send_time) {
      return send_time;
    }
    coalesced_cursor_ = sender_.get_cursor();
    coalesced_time_ = now;
  }
  return transmit(now);
}

void LinkPort::list_hot_memory(WorkingSet& set) const {
  sender_.list_hot_memory(set);
  receiver_.list_hot_memory(set);
}

}  // namespace zinnia
