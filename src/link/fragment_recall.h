#pragma once

// Before an update ends an attachment's link, the gateway *recalls* the fragments of incomplete
// datagrams from the vswitch, and sends them on the next link with the remaining ones. See
// journal/bugs/FN-71-update-between-fragments.md.

#include "link/lane_marker.h"
#include "link/link_sender.h"

namespace zinnia {

// A control record. Unlike the others, LinkReceiver::peek_packets() returns it.
struct RecallMarker {
  enum class Kind : uint8_t {
    // From the gateway, which then holds its ingress.
    kRequest,
    // From the vswitch: the next record is a recalled fragment.
    kFragment,
    // From the vswitch: it has no further fragment.
    kEnd,
  };

  ControlRecordType type = ControlRecordType::kRecall;
  Kind kind;
  // For Kind::kFragment.
  uint16_t fragment_size = 0;
};

inline void queue_recall_marker(LinkSender& sender, const RecallMarker& marker) {
  std::array<uint8_t, kRecordHeaderSize + sizeof(marker)> record;
  store_be32(record.data(), sizeof(marker));
  store(&record[kRecordHeaderSize], marker);
  sender.queue_records(record, 0);
}

}  // namespace zinnia
