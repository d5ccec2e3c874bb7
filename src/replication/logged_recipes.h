#pragma once

#include "replication/output_recipe.h"
#include "replication/record_end.h"
#include "replication/replica_log.h"

namespace zinnia {

// Returns the recipes of the record at `position`, and advances `position` to the next record or to
// `end`. Overwrites `buffer`.
inline std::vector<Recipe> read_logged_recipes(const ReplicaLog& log, uint64_t& position,
                                               uint64_t end, ByteVector& buffer) {
  buffer.resize(find_record_end(log.get_bytes(), position, end) - position);
  log.get_bytes().read(position, buffer);
  position += buffer.size();
  ByteReader record(buffer);
  record.read_bytes(kRecordHeaderSize);
  std::vector<Recipe> recipes;
  if (record.read_object<RecordHeader>().type == RecordType::kBatch) {
    ByteReader reader(parse_batch(record).value_or(BatchRecord{}).recipes);
    while (std::optional<Recipe> recipe = read_recipe(reader)) {
      recipes.push_back(std::move(*recipe));
    }
  }
  return recipes;
}

}  // namespace zinnia
