#pragma once

#include "replication/output_edit.h"
#include "replication/record_end.h"
#include "replication/replica_log.h"

namespace zinnia {

// Returns the edits of the record at `position`, and advances `position` to the next record or to
// `end`. Overwrites `buffer`.
inline std::vector<OutputEdit> read_logged_edits(const ReplicaLog& log, uint64_t& position,
                                                 uint64_t end, ByteVector& buffer) {
  buffer.resize(find_record_end(log.get_bytes(), position, end) - position);
  log.get_bytes().read(position, buffer);
  position += buffer.size();
  ByteReader record(buffer);
  record.read_bytes(kRecordHeaderSize);
  std::vector<OutputEdit> edits;
  if (record.read_object<RecordHeader>().type == RecordType::kBatch) {
    ByteReader reader(parse_batch(record).value_or(BatchRecord{}).edits);
    while (std::optional<OutputEdit> edit = read_edit(reader)) {
      edits.push_back(std::move(*edit));
    }
  }
  return edits;
}

}  // namespace zinnia
