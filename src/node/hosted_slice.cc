#include "node/hosted_slice.h"

namespace zinnia {

HostedSlice::HostedSlice(SwitchContext& switch_context, SliceId id) : context_(switch_context, id) {
  context_.forwarding.set_listener([this](EndpointId endpoint_id) {
    for (const auto& [vswitch_id, vswitch] : vswitches_) {
      vswitch->handle_forwarding_change(endpoint_id);
    }
    for (const auto& [attachment_id, attachment] : attachments_) {
      attachment->handle_forwarding_change(endpoint_id);
    }
  });
}

HostedVSwitch* HostedSlice::find_vswitch(EndpointId id) const {
  const auto entry = vswitches_.find(id);
  return entry == vswitches_.end() ? nullptr : entry->second.get();
}

Attachment* HostedSlice::find_attachment(EndpointId id) const {
  const auto entry = attachments_.find(id);
  return entry == attachments_.end() ? nullptr : entry->second.get();
}

void HostedSlice::update_keys(const proto::SliceKeys& keys) {
  // Unsent frames refer to the send key.
  context_.local.outbox.flush();
  context_.cipher.update_keys(keys);
}

void HostedSlice::update_forwarding(const proto::ForwardingEntry& entry) {
  context_.forwarding.update_location(
      entry.endpoint_id(), {entry.epoch(), entry.generation(), Address{entry.address()}});
}

bool HostedSlice::handle_messages(Bytes messages, Address sender, Time now) {
  for (ByteReader reader(messages); !reader.is_empty();) {
    const auto header = reader.read_object<MessageHeader>();
    const Bytes body = reader.read_bytes(header.size);
    if (reader.has_failed() || !handle_message(header.type, body, sender, now)) {
      return false;
    }
  }
  return true;
}

bool HostedSlice::handle_message(MessageType type, Bytes body, Address sender, Time now) {
  ByteReader reader(body);
  switch (type) {
    case MessageType::kRedirect: {
      const auto redirect = reader.read_object<Redirect>();
      context_.forwarding.update_location(
          redirect.endpoint_id,
          {redirect.epoch, static_cast<uint32_t>(redirect.generation), redirect.address});
      if (HostedVSwitch* vswitch = find_vswitch(redirect.endpoint_id);
          vswitch != nullptr && redirect.address == sender && !reader.has_failed()) {
        vswitch->handle_successor(redirect.epoch);
      }
      return !reader.has_failed();
    }
    case MessageType::kLinkAck:
    case MessageType::kLinkData:
    case MessageType::kLinkSkip:
      return handle_link_message(type, body, sender, now);
    case MessageType::kLogAck:
    case MessageType::kLogData:
    case MessageType::kCommitQuery:
    case MessageType::kCommitReply:
    case MessageType::kSealNotice:
    case MessageType::kSnapshotRequest:
    case MessageType::kSnapshotData:
    case MessageType::kSnapshotAck: {
      HostedVSwitch* vswitch = find_vswitch(reader.read_object<EndpointId>());
      return !reader.has_failed() &&
             (vswitch == nullptr || vswitch->handle_replication_message(type, body, sender, now));
    }
  }
  return false;
}

bool HostedSlice::handle_link_message(MessageType type, Bytes body, Address sender, Time now) {
  const std::optional<LinkMessage> message = parse_link_message(type, body);
  if (!message.has_value()) {
    return false;
  }
  const LinkHeader& header = message->header;
  const Location location = context_.forwarding.get_location(header.to_endpoint);
  if (type == MessageType::kLinkAck && header.detour != Address{}) {
    LinkHeader final_header = header;
    forward_link_message(context_.get_writer(std::exchange(final_header.detour, {})), final_header,
                         *message);
  } else if (Attachment* attachment = find_attachment(header.to_endpoint)) {
    attachment->handle_link_message(*message, now);
  } else if (type != MessageType::kLinkAck && header.origin == sender &&
             location.epoch == header.to_epoch && location.epoch != 0 &&
             location.address != context_.local.address) {
    // A former primary that cannot reach the receiver sends through its successor. Only a message
    // that comes straight from its origin is passed on in the same epoch, so it cannot loop.
    forward_link_message(context_.get_writer(location.address), header, *message);
  } else if (HostedVSwitch* vswitch = find_vswitch(header.to_endpoint)) {
    vswitch->handle_link_message(*message, now);
  } else if (type != MessageType::kLinkAck && header.origin == sender &&
             location.epoch > header.to_epoch) {
    // The former primary has missed a failover of the receiver, which its successor knows of and is
    // about to send a Skip to.
    context_.send_redirect(sender, header.to_endpoint);
  }
  return true;
}

void HostedSlice::list_hot_memory(WorkingSet& set) const {
  context_.forwarding.list_hot_memory(set);
  set.add_owned_values(vswitches_);
  set.add_owned_values(attachments_);
}

}  // namespace zinnia
