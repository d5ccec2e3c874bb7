#include "state/learner_tables.h"

#include <utility>

#include "state/raw_table.h"

namespace zinnia {
namespace {

// A larger index grows with its entries, so a wrong count in a chunk wastes at most 90 MB.
constexpr uint32_t kMaxReservedEntryCount = 1 << 22;

}  // namespace

LearnerTables::LearnerTables(PageAllocator& allocator, uint64_t hash_seed)
    : allocator_(&allocator), store_(*this, hash_seed) {
  store_.begin_learning();
}

void LearnerTables::execute_operations(LearnerOperations& operations, size_t max_bytes,
                                       PageAllocator& allocator) {
  using Operations = LearnerOperations;
  PageAllocator* const own_allocator = std::exchange(allocator_, &allocator);
  for (size_t byte_count = 0; !operations.is_empty() && byte_count < max_bytes;) {
    const Operations::Operation& operation = operations.operations_[operations.next_index_];
    const Bytes bytes = Bytes(operations.bytes_).subspan(operation.offset, operation.size);
    const Operations::Action* action = &operation.action;
    if (const auto* chunk = std::get_if<Operations::ApplyChunk>(action)) {
      if (!apply_chunk(*chunk, bytes, byte_count)) {
        continue;
      }
    } else if (const auto* table = std::get_if<Operations::OpenTable>(action)) {
      store_.open_table(table->id, table->key_size, table->entry_size);
    } else if (const auto* function = std::get_if<Operations::RegisterFunction>(action)) {
      store_.register_function(function->function_id);
    } else if (const auto* drop = std::get_if<Operations::DropTables>(action)) {
      store_.drop_tables(drop->function_id);
    } else {
      store_.apply_valid_changes(bytes);
      byte_count += bytes.size();
    }
    ++operations.next_index_;
  }
  store_.run_maintenance();
  if (operations.is_empty()) {
    operations.operations_.clear();
    operations.bytes_.clear();
    operations.next_index_ = 0;
  }
  allocator_ = own_allocator;
}

bool LearnerTables::apply_chunk(const LearnerOperations::ApplyChunk& action, Bytes bytes,
                                size_t& byte_count) {
  // A later attempt's entries may be newer than `end_position`.
  if (action.attempt == progress_.failed_attempt || progress_.end_position != 0) {
    return true;
  }
  const std::optional<SnapshotChunk> chunk = parse_chunk(bytes, sections_);
  if (chunk.has_value() && chunk->table_entry_count != 0) {
    const auto header = ByteReader(chunk->sections).read_object<SectionHeader>();
    if (RawTable* table = store_.find_table({header.function_id, header.table_index});
        table != nullptr &&
        table->extend_index(std::min(chunk->table_entry_count, kMaxReservedEntryCount))) {
      byte_count += kPageSize;
      return false;
    }
  }
  const std::optional<size_t> entry_count =
      chunk.has_value() ? store_.apply_snapshot(chunk->sections) : std::nullopt;
  if (!entry_count.has_value()) {
    progress_.failed_attempt = action.attempt;
    return true;
  }
  byte_count += chunk->sections.size();
  progress_.entry_count += *entry_count;
  progress_.end_position = action.end_position;
  return true;
}

}  // namespace zinnia
