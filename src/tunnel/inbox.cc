#include "tunnel/inbox.h"

namespace zinnia {

void Inbox::handle_datagram(MutableBytes datagram, Time now, std::optional<Time> arrival_time) {
  outbox_.set_time(now);
  if (datagram.empty() || datagram.front() == kTunnelVersion) [[likely]] {
    handle_frames(datagram, now, arrival_time.value_or(now));
    return;
  }
  const proto::DropReason reason =
      datagram.front() == kRelayVersion
          ? handle_relayed_datagram(datagram, now, arrival_time.value_or(now))
          : proto::DROP_REASON_TUNNEL_VERSION;
  if (reason != proto::DROP_REASON_UNSPECIFIED) {
    drops_.count_drop(reason);
  }
}

proto::DropReason Inbox::handle_relayed_datagram(MutableBytes datagram, Time now,
                                                 Time arrival_time) {
  ByteReader reader(datagram);
  const auto header = reader.read_object<RelayHeader>();
  // A DatagramHeader has its version and address at the same offsets.
  const auto prefix = reader.read_object<RouteProbe>();
  if (reader.has_failed() || header.hop > RelayHeader::Hop::kLast ||
      (prefix.version != kTunnelVersion && prefix.version != kRouteProbeVersion)) {
    return proto::DROP_REASON_TUNNEL_MALFORMED;
  }
  const Address sender = Address::from_parts(prefix.ip, prefix.port);
  const MutableBytes body = datagram.subspan(sizeof(header));
  if (header.hop == RelayHeader::Hop::kFirst) {
    return relay_.forward_datagram(header, sender, body)
               ? proto::DROP_REASON_UNSPECIFIED
               : proto::DROP_REASON_TUNNEL_UNAUTHENTICATED;
  }
  if (prefix.version == kRouteProbeVersion) {
    return monitor_.handle_route_probe(sender, header, body, now);
  }
  if (handle_frames(body, now, arrival_time)) {
    monitor_.handle_relayed_datagram(sender, header.get_address(), now);
  }
  return proto::DROP_REASON_UNSPECIFIED;
}

bool Inbox::handle_frames(MutableBytes datagram, Time now, Time arrival_time) {
  ByteReader reader(datagram);
  ReceivedFrame frame{outbox_.get_address(), reader.read_object<DatagramHeader>(),
                      read_frame_header(reader)};
  const Address sender = Address::from_parts(frame.datagram.ip, frame.datagram.port);
  bool is_authentic = false;
  summary_ = {frame.datagram, arrival_time};
  do {
    const MutableBytes remainder = datagram.last(reader.get_remaining().size());
    frame.body = remainder.first(reader.read_bytes(frame.header.size + kTagSize).size());
    if (reader.has_failed() || sender == frame.destination) {
      drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
      return false;
    }
    const proto::DropReason reason = frame.header.type == FrameHeader::Type::kSession
                                         ? handle_session_frame(sender, frame, now)
                                         : handle_slice_frame(sender, frame, now);
    if (reason == proto::DROP_REASON_UNSPECIFIED) {
      is_authentic = true;
    } else {
      drops_.count_drop(reason);
    }
    frame.header = read_frame_header(reader);
  } while (frame.header.type != FrameHeader::Type::kPadding);
  if (is_authentic) {
    peer_batch_time_ = std::max<uint32_t>(peer_batch_time_, frame.datagram.batch_time);
    monitor_.handle_datagram(sender, summary_, now);
  }
  return is_authentic;
}

void Inbox::handle_local_sections(Time now) {
  outbox_.deliver_local_sections([&](Bytes sections) {
    handle_sections(kAnySlice, {outbox_.get_address(), 0}, sections, now);
  });
}

proto::DropReason Inbox::handle_session_frame(Address sender, const ReceivedFrame& frame,
                                              Time now) {
  Session* session = outbox_.find_session(sender);
  if (session == nullptr) {
    return proto::DROP_REASON_TUNNEL_UNKNOWN_KEY;
  }
  const proto::DropReason reason = session->receive_keys.decrypt_frame(frame);
  if (reason == proto::DROP_REASON_UNSPECIFIED) {
    session->is_confirmed = true;
    summary_.incarnation = session->peer_incarnation;
    handle_sections(kAnySlice, {sender, session->id}, frame.body.first(frame.header.size), now);
  }
  return reason;
}

proto::DropReason Inbox::handle_slice_frame(Address sender, const ReceivedFrame& frame, Time now) {
  SliceCipher* cipher = receiver_.find_cipher(frame.header.slice_id);
  if (cipher == nullptr) {
    return proto::DROP_REASON_TUNNEL_UNKNOWN_KEY;
  }
  if (const proto::DropReason reason = cipher->decrypt_frame(frame);
      reason != proto::DROP_REASON_UNSPECIFIED) {
    return reason;
  }
  ByteReader reader(frame.body.first(frame.header.size));
  const auto offer = reader.read_object<SessionOffer>();
  if (reader.has_failed() ||
      !outbox_.handle_offer(sender, *cipher, offer, frame.header, frame.datagram.ack)) {
    return proto::DROP_REASON_TUNNEL_MALFORMED;
  }
  summary_.incarnation = frame.header.incarnation;
  handle_sections(frame.header.slice_id, {sender, 0}, reader.get_remaining(), now);
  return proto::DROP_REASON_UNSPECIFIED;
}

void Inbox::handle_sections(SliceId frame_slice_id, const SectionOrigin& origin, Bytes sections,
                            Time now) {
  for (ByteReader reader(sections); !reader.is_empty();) {
    const auto header = reader.read_object<SliceSectionHeader>();
    const Bytes body = reader.read_bytes(header.size);
    const bool is_probe = header.slice_id == SliceSectionHeader::kProbe;
    if (reader.has_failed() || (is_probe && body.size() < sizeof(PeerProbe)) ||
        (frame_slice_id != kAnySlice && header.slice_id != frame_slice_id)) {
      drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
      return;
    }
    if (is_probe) {
      summary_.probe = load<PeerProbe>(body.data());
      summary_.probe_payload = body.subspan(sizeof(PeerProbe));
    } else {
      summary_.has_messages = true;
      receiver_.handle_section(header.slice_id, origin, body, now);
    }
  }
}

void Inbox::request_proof(const SliceCipher& cipher, Address sender) {
  drops_.count_drop(proto::DROP_REASON_TUNNEL_UNKNOWN_KEY);
  outbox_.append_offer(sender, cipher);
}

}  // namespace zinnia
