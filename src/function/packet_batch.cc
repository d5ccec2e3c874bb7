#include "function/packet_batch.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "function/verdict.h"

namespace zinnia {

void PacketBatch::originate_packet(ByteVector frame, Side side, const Packet* cause) {
  // Reversed packets form a new batch, in the order of the calls.
  const bool follows_cause = cause != nullptr && side == side_;
  Packet packet;
  if (parse_packet(originated_frames_.emplace_back(std::move(frame)),
                   follows_cause ? cause->order : std::numeric_limits<uint16_t>::max(), packet)) {
    (side == side_ ? forward_packets_ : reverse_packets_).push_back(packet);
  }
}

void PacketBatch::originate_probe(ByteVector frame, Side side,
                                  std::function<void()> handle_refusal) {
  refusal_handlers_.emplace_back(frame.data(), std::move(handle_refusal));
  originate_packet(std::move(frame), side);
}

void PacketBatch::report_refusal(const Packet& packet, proto::DropReason reason) {
  if (!is_resource_refusal(reason) && reason != proto::DROP_REASON_POLICER) {
    return;
  }
  for (const auto& [frame, handle_refusal] : refusal_handlers_) {
    if (frame == packet.view.get_frame().data()) {
      handle_refusal();
    }
  }
}

void PacketBatch::reverse_packet(Packet& packet) {
  constexpr size_t kMacAddressSize = 6;
  uint8_t* destination = packet.view.get_frame().data();
  std::swap_ranges(destination, destination + kMacAddressSize, destination + kMacAddressSize);
  report_edit(packet);
  reverse_packets_.push_back(packet);
  reverse_packets_.back().order = std::numeric_limits<uint16_t>::max();
  consume_packet(packet);
}

void PacketBatch::reenter_packet(Packet& packet) {
  reverse_packet(packet);
  reentering_packets_.push_back(reverse_packets_.back());
  reverse_packets_.pop_back();
}

void PacketBatch::answer_packet(Packet& packet, ByteVector reply) {
  const size_t index = reverse_packets_.size();
  originate_packet(std::move(reply), get_opposite_side(side_));
  if (index < reverse_packets_.size()) {
    Packet& answer = reverse_packets_[index];
    answer.max_fragment_size = packet.max_fragment_size;
    answer.fragment_id = packet.fragment_id;
    // Originated packets have the identification 0, which fragments must not share.
    if (packet.max_fragment_size != 0 && answer.view.get_address_size() == 4) {
      set_identification(answer.view, packet.fragment_id);
    }
  }
  consume_packet(packet);
}

void PacketBatch::count_parse_failure(ParseResult result) {
  if (result == ParseResult::kBadHeaderChecksum) {
    drops_->count_drop(proto::DROP_REASON_BAD_CHECKSUM);
  } else {
    drops_->count_drop(result == ParseResult::kUnsupported ? proto::DROP_REASON_UNSUPPORTED_HEADER
                                                           : proto::DROP_REASON_MALFORMED);
  }
}

}  // namespace zinnia
