#pragma once

// The shards of one vswitch are *siblings*, and each pair has a link. Its records are packets that
// continue at the receiver, reports of shared values, and the parts of a bucket transfer.

#include "shard/shard_map.h"

namespace zinnia {

// No other link has this ID, because a controller allocates IDs from the bottom.
inline LinkId get_logical_sibling_link_id(const proto::ShardIdentity& shard) {
  return get_logical_link_id(~shard.vswitch_id());
}

inline LinkId get_sibling_link_id(const proto::ShardIdentity& shard,
                                  const proto::EndpointGroup& shards, uint32_t sibling_index) {
  return derive_link_id(
      get_logical_sibling_link_id(shard),
      get_link_index(shards, shard.index()) ^ get_link_index(shards, sibling_index));
}

// The first byte of a record. A Pipeline reads the first two types.
enum class SiblingRecordType : uint8_t { kPacket = 1, kReport, kStage, kEntries, kFrame };

// Whether `record` starts with a whole `Header`.
template <typename Header>
bool is_sibling_record(Bytes record) {
  return record.size() >= sizeof(Header) && SiblingRecordType{record[0]} == Header{}.type;
}

// The sender has logged a stage of a bucket transfer.
struct SiblingStageRecord {
  SiblingRecordType type = SiblingRecordType::kStage;
  // A TransferState::Stage.
  uint8_t stage = 0;
  std::array<uint8_t, 6> reserved{};
  uint64_t transfer_id = 0;
};

// The input of EntryCopier::apply_entries() follows.
struct [[gnu::packed]] SiblingEntriesHeader {
  SiblingRecordType type = SiblingRecordType::kEntries;
  uint64_t transfer_id = 0;
  // Both of the sender.
  uint64_t config_version = 0;
  int64_t clock_ns = 0;
};

// A frame follows, which reached the source of a bucket transfer after the cut-over.
struct [[gnu::packed]] SiblingFrameHeader {
  SiblingRecordType type = SiblingRecordType::kFrame;
  // The logical link of its port.
  LinkId link_id = 0;
};

// A whole datagram follows, which may be larger than a tenant's frame.
struct SiblingPacketHeader {
  SiblingRecordType type = SiblingRecordType::kPacket;
  // The receiver owns it.
  uint8_t bucket = 0;
  uint8_t is_from_outside = 0;
  uint8_t has_passed_function = 0;
  uint8_t reversal_count = 0;
  // These three are as in Packet.
  uint8_t repeats_options = 0;
  uint16_t max_fragment_size = 0;
  uint32_t fragment_id = 0;
  uint32_t reserved = 0;
  // After a reversal, the packet continues at or behind this function, and otherwise at the first
  // one of its side. The receiver may have another configuration, so indexes would not serve.
  uint64_t function_id = 0;
  // The logical link of PacketBatch::get_outside_port(), or zero.
  LinkId outside_link_id = 0;
};

// An array of SiblingReportEntry follows.
struct SiblingReportHeader {
  SiblingRecordType type = SiblingRecordType::kReport;
  // Of the sender.
  uint8_t shard_index = 0;
  // The values that the report omits are zero. Otherwise they are unchanged.
  uint8_t is_complete = 0;
  // A shorter record would be a control record.
  std::array<uint8_t, 13> reserved{};
};

struct SharedValueKey {
  uint64_t function_id;
  // Distinguishes the values of one function.
  uint64_t value_id;

  auto operator<=>(const SharedValueKey&) const = default;
};

struct SiblingReportEntry {
  SharedValueKey key;
  uint64_t value;
};

}  // namespace zinnia
