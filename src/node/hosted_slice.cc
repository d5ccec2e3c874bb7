#include "node/hosted_slice.h"

#include "link/capacity_check.h"
#include "link/gateway_message.h"

namespace zinnia {
namespace {

// A primary that a recovery has deposed keeps announcing itself while no controller reaches it, and
// its fenced backups do not answer. It learns of its successor from this reply.
void handle_redirect(SliceContext& slice, const Redirect& redirect, Address sender) {
  slice.forwarding.apply_redirect(redirect);
  if (redirect.address == sender && slice.forwarding.is_vswitch(redirect.endpoint_id) &&
      redirect.view.epoch < slice.forwarding.get_location(redirect.endpoint_id).view.epoch) {
    slice.send_redirect(sender, redirect.endpoint_id);
  }
}

}  // namespace

HostedSlice::HostedSlice(SwitchContext& switch_context, SliceId id) : context_(switch_context, id) {
  context_.local_primaries = this;
  context_.forwarding.set_listener([this](EndpointId endpoint_id) {
    for (const auto& [vswitch_id, vswitch] : vswitches_) {
      vswitch->handle_forwarding_change(endpoint_id);
    }
    for (const auto& [attachment_id, attachment] : attachments_) {
      attachment->handle_forwarding_change(endpoint_id);
    }
  });
}

inline PrimaryTerm* HostedSlice::find_term(EndpointId id) const {
  const HostedVSwitch* vswitch = find_vswitch(id);
  const Replica* replica = vswitch != nullptr ? vswitch->get_replica() : nullptr;
  return replica != nullptr ? replica->get_term() : nullptr;
}

bool HostedSlice::has_primary(EndpointId id) const { return find_term(id) != nullptr; }

void HostedSlice::handle_local_message(const LinkMessage& message, Time now) {
  record_input();
  find_term(message.header.to_endpoint)->handle_link_message(message, now);
}

Attachment* HostedSlice::find_link_attachment(EndpointId id) const {
  if (Attachment* attachment = find_attachment(id)) {
    return attachment;
  }
  const auto entry = std::ranges::find_if(
      attachments_, [&](const auto& other) { return other.second->has_lane(id); });
  return entry == attachments_.end() ? nullptr : entry->second.get();
}

void HostedSlice::update_keys(const proto::SliceKeys& keys) {
  // No further message may join an open frame under the former key.
  context_.local.outbox.flush();
  context_.cipher.update_keys(keys);
}

void HostedSlice::update_forwarding(const proto::ForwardingEntry& entry) {
  context_.forwarding.apply_entry(entry);
}

bool HostedSlice::handle_messages(Bytes messages, Address sender, Time now) {
  bool are_valid = true;
  for (ByteReader reader(messages); !reader.is_empty();) {
    const auto header = reader.read_object<MessageHeader>();
    const Bytes body = reader.read_bytes(header.size);
    if (reader.has_failed()) {
      return false;
    }
    // An unknown or malformed message does not affect the following ones.
    are_valid &= handle_message(header.type, body, sender, now);
  }
  return are_valid;
}

inline bool HostedSlice::handle_message(MessageType type, Bytes body, Address sender, Time now) {
  switch (type) {
    case MessageType::kLinkAck:
    case MessageType::kLinkData:
    case MessageType::kLinkSkip:
    case MessageType::kWatermarkQuery:
    case MessageType::kWatermarkReport:
      return handle_link_message(type, body, now);
    case MessageType::kLogAck:
    case MessageType::kLogStart:
    case MessageType::kLogData:
    case MessageType::kVote:
    case MessageType::kCheckRequest:
    case MessageType::kCheckReply: {
      ByteReader reader(body);
      HostedVSwitch* vswitch = find_vswitch(reader.read_object<EndpointId>());
      return vswitch == nullptr ? !reader.has_failed()
                                : vswitch->handle_replica_message(type, body, sender, now);
    }
    default:
      return handle_control_message(type, body, sender, now);
  }
}

bool HostedSlice::handle_control_message(MessageType type, Bytes body, Address sender, Time now) {
  ByteReader reader(body);
  switch (type) {
    case MessageType::kRedirect:
      handle_redirect(context_, reader.read_object<Redirect>(), sender);
      return !reader.has_failed();
    case MessageType::kMoveNotice: {
      const auto notice = reader.read_object<MoveNotice>();
      const bool has_pause = reader.get_remaining().size() >= sizeof(PauseNotice);
      context_.moves.handle_notice(
          notice, has_pause ? std::optional(reader.read_object<PauseNotice>()) : std::nullopt,
          sender, now);
      return !reader.has_failed();
    }
    case MessageType::kQuarantine: {
      const auto [stream, range] = reader.read_object<Quarantine>();
      context_.quarantines[stream] = range;
      return !reader.has_failed();
    }
    case MessageType::kCapacityQuery:
    case MessageType::kCapacityReply:
      return handle_capacity_message(context_, type, body, sender, now);
    case MessageType::kLocationQuery:
      return handle_location_query(reader, now);
    case MessageType::kGateway:
      return handle_gateway_message(body, now);
    case MessageType::kRangeRequest:
    case MessageType::kRangeData:
    case MessageType::kRangeAck:
      return handle_range_message(type, reader, sender, now);
    case MessageType::kSnapshotRequest:
    case MessageType::kSnapshotData:
    case MessageType::kSnapshotAck: {
      HostedVSwitch* vswitch = find_vswitch(reader.read_object<EndpointId>());
      return vswitch == nullptr ? !reader.has_failed()
                                : vswitch->handle_snapshot_message(type, body, now);
    }
    default:
      return false;
  }
}

inline bool HostedSlice::handle_link_message(MessageType type, Bytes body, Time now) {
  LinkMessage message;
  if (!parse_link_message(type, body, message)) {
    return false;
  }
  if (HostedVSwitch* vswitch = find_vswitch(message.header.to_endpoint)) {
    vswitch->handle_link_message(message, now);
  } else if (Attachment* attachment = find_link_attachment(message.header.to_endpoint)) {
    attachment->handle_link_message(message, now);
  }
  return true;
}

bool HostedSlice::handle_gateway_message(Bytes body, Time now) {
  proto::GatewayMessage message;
  if (body.size() > kMaxUnsplitMessageSize ||
      !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return false;
  }
  if (const Address destination{message.destination()}; destination != context_.local.address) {
    if (Address{message.relay()} == context_.local.address) {
      context_.get_writer(destination).send_message(MessageType::kGateway, body);
    }
    return true;
  }
  context_.forwarding.apply_entry(message.location());
  if (message.has_restart_notice()) {
    // A backup needs it too, because it may become the primary during the pause.
    const proto::GatewayMessage::Lease& notice = message.restart_notice();
    context_.restart_notices.handle_notice(
        Address{message.origin()}, Time{notice.requested_at_ns()}, notice.duration_us() * 1us, now);
    proto::GatewayMessage reply;
    *reply.mutable_restart_notice_reply() = notice;
    const EndpointId id = message.location().endpoint_id();
    send_gateway_message(context_, id, get_reply_route(message, id), reply);
  } else if (Attachment* attachment = find_link_attachment(message.to_endpoint())) {
    attachment->handle_gateway_message(message, now);
  } else if (HostedVSwitch* vswitch = find_vswitch(message.to_endpoint())) {
    vswitch->handle_gateway_message(message, now);
  }
  return true;
}

bool HostedSlice::handle_location_query(ByteReader reader, Time now) {
  const auto query = reader.read_object<LocationQuery>();
  context_.forwarding.apply_redirect(query.origin);
  if (context_.forwarding.get_location(query.endpoint_id).view > query.view) {
    context_.send_redirect(query.origin.address, query.endpoint_id);
  } else if (HostedVSwitch* vswitch = find_vswitch(query.endpoint_id)) {
    vswitch->check_primary(now);
  }
  return !reader.has_failed();
}

bool HostedSlice::handle_range_message(MessageType type, ByteReader reader, Address sender,
                                       Time now) {
  const auto header = reader.read_object<RangeHeader>();
  if (type == MessageType::kRangeData) {
    const std::optional<Segment> segment = parse_segment(reader);
    if (segment.has_value()) {
      transfers_.handle_segment(header, *segment, now);
    }
    return segment.has_value();
  }
  if (type == MessageType::kRangeAck) {
    const std::optional<Ack> ack = parse_ack(reader);
    if (ack.has_value()) {
      transfers_.handle_ack(header, *ack, sender, now);
    }
    return ack.has_value();
  }
  const auto prefix = reader.read_object<LogPrefix>();
  if (const Attachment* attachment = find_link_attachment(header.stream.from_endpoint)) {
    if (const std::optional<RangeSource> source = attachment->find_outputs(header.stream)) {
      transfers_.handle_request(header, *source, sender);
    }
  } else if (const HostedVSwitch* vswitch = find_vswitch(header.stream.from_endpoint)) {
    transfers_.handle_request(header, vswitch->find_outputs(header, prefix), sender);
  }
  return !reader.has_failed();
}

}  // namespace zinnia
