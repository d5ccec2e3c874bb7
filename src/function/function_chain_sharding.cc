// The part of FunctionChain that keeps a shard's functions to the packets of its buckets.
#include "function/function_chain.h"
#include "function/sharding/shard.h"

namespace zinnia {

Bucket FunctionChain::find_bucket(const PacketView& view, Side side, size_t first_step) const {
  // A translator counts if the packet is on its outside.
  const bool is_translated =
      translator_index_ < (side == Side::kInside ? first_step : functions_.size() - first_step);
  if (is_translated) {
    if (const auto address = functions_[translator_index_]->find_bucket_address(view, side)) {
      return shard_->get_steering().get_address_bucket(*address);
    }
  }
  return shard_->get_steering().get_bucket(view, side);
}

bool FunctionChain::check_steering(const PacketView& view) {
  if (!shard_->owns_bucket(shard_->get_steering().get_bucket(view, batch_.side_))) [[unlikely]] {
    batch_.count_drop(proto::DROP_REASON_WRONG_SHARD);
    return false;
  }
  return true;
}

void FunctionChain::select_own_input() {
  bool has_reassembled_packet = false;
  std::erase_if(batch_.packets_, [&](const Packet& packet) {
    // The sender has steered the fragments, without the quoted packet of an ICMP error.
    has_reassembled_packet |= packet.edit_index == 0;
    return packet.edit_index != 0 && !check_steering(packet.view);
  });
  if (has_reassembled_packet ||
      (translator_index_ < functions_.size() && batch_.side_ == Side::kOutside)) {
    relay_foreign_packets({{}, batch_.side_, 0, 0});
  }
}

void FunctionChain::relay_foreign_packets(const ReversedBatch& position) {
  const proto::VSwitchConfig& config = *config_;
  SiblingPacketHeader header{
      .is_from_outside = static_cast<uint8_t>(position.side == Side::kOutside),
      .reversal_count = static_cast<uint8_t>(position.reversal_count)};
  if (position.reversal_count > 0) {
    header.has_passed_function = position.repeats_function ? 0 : 1;
    const size_t step = position.first_step - header.has_passed_function;
    header.function_id = config.functions(static_cast<int>(convert_step(step, position.side))).id();
  }
  if (batch_.outside_port_ != kNoPort) {
    header.outside_link_id =
        get_logical_link_id(config.ports(static_cast<int>(batch_.outside_port_)).link_id());
  }
  std::erase_if(batch_.packets_, [&](const Packet& packet) {
    header.bucket = find_bucket(packet.view, position.side, position.first_step);
    if (shard_->owns_bucket(header.bucket)) {
      return false;
    }
    header.repeats_options = packet.repeats_options ? 1 : 0;
    header.max_fragment_size = packet.max_fragment_size;
    header.fragment_id = packet.fragment_id;
    ByteVector& record = batch_.originated_frames_.emplace_back();
    record.reserve(sizeof(header) + packet.view.get_frame().size());
    append_object(record, header);
    append_bytes(record, packet.view.get_frame());
    outputs_.push_back({record, sibling_port_});
    return true;
  });
}

void FunctionChain::process_sibling_records(std::span<const MutableBytes> records) {
  batch_.packets_.clear();
  for (size_t order = 0; order < records.size(); ++order) {
    const MutableBytes record = records[order];
    if (record.size() > sizeof(SiblingPacketHeader) &&
        static_cast<SiblingRecordType>(record[0]) == SiblingRecordType::kPacket) {
      add_sibling_packet(record, order);
    } else if (record.empty() ||
               static_cast<SiblingRecordType>(record[0]) != SiblingRecordType::kReport ||
               !shard_->get_values().apply_report(record)) {
      batch_.count_drop(proto::DROP_REASON_MALFORMED);
    }
  }
}

void FunctionChain::add_sibling_packet(MutableBytes record, uint16_t order) {
  const auto header = load<SiblingPacketHeader>(record.data());
  const Side side = header.is_from_outside != 0 ? Side::kOutside : Side::kInside;
  size_t first_step = 0;
  if (header.reversal_count > 0) {
    const size_t index =
        std::ranges::find(config_->functions(), header.function_id, &proto::FunctionSpec::id) -
        config_->functions().begin();
    if (index == functions_.size()) {
      batch_.count_drop(proto::DROP_REASON_NO_ROUTE);
      return;
    }
    first_step = convert_step(index, side) + (header.has_passed_function != 0 ? 1 : 0);
  }
  Packet packet{.fragment_id = header.fragment_id,
                .max_fragment_size = header.max_fragment_size,
                .repeats_options = header.repeats_options != 0};
  if (!batch_.parse_packet(record.subspan(sizeof(header)), order, packet)) {
    return;
  }
  // The sender may have other static mappings, until both have applied an update.
  if (packet.view.is_fragment() ||
      !shard_->owns_bucket(find_bucket(packet.view, side, first_step))) {
    batch_.count_drop(proto::DROP_REASON_WRONG_SHARD);
    return;
  }
  const auto port = std::ranges::find(
      config_->ports(), header.outside_link_id,
      [](const proto::Port& candidate) { return get_logical_link_id(candidate.link_id()); });
  const uint32_t outside_port =
      port == config_->ports().end() ? side_ports_[1] : port - config_->ports().begin();
  if (outside_port != batch_.outside_port_) {
    run_reversed_batches();
    batch_.outside_port_ = outside_port;
  }
  if (reversed_batches_.empty() || reversed_batches_.back().side != side ||
      reversed_batches_.back().first_step != first_step ||
      reversed_batches_.back().reversal_count != header.reversal_count) {
    reversed_batches_.push_back(
        {{}, side, first_step, header.reversal_count, header.has_passed_function == 0});
  }
  reversed_batches_.back().packets.push_back(packet);
}

}  // namespace zinnia
