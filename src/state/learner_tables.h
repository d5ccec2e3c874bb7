#pragma once

#include <variant>
#include <vector>

#include "state/snapshot_chunk.h"

namespace zinnia {

// What happens to a learner's tables, in order.
class LearnerOperations {
 public:
  struct OpenTable {
    TableId id;
    size_t key_size = 0;
    size_t entry_size = 0;
  };
  struct RegisterFunction {
    uint64_t function_id = 0;
  };
  struct DropTables {
    uint64_t function_id = 0;
  };
  // Its bytes have passed StateStore::validate_changes().
  struct ApplyChanges {};
  struct ApplyChunk {
    // Of the scan. A malformed chunk voids the later ones of its attempt.
    uint64_t attempt = 0;
    // Non-zero in the last chunk. See SnapshotRecordHeader.
    uint64_t end_position = 0;
  };
  using Action = std::variant<OpenTable, RegisterFunction, DropTables, ApplyChanges, ApplyChunk>;

  void add_operation(const Action& action, Bytes bytes = {}) {
    operations_.push_back({action, bytes_.size(), bytes.size()});
    append_bytes(bytes_, bytes);
  }
  bool is_empty() const { return next_index_ == operations_.size(); }
  size_t get_byte_count() const { return bytes_.size(); }

 private:
  friend class LearnerTables;

  struct Operation {
    Action action;
    size_t offset = 0;
    size_t size = 0;
  };

  std::vector<Operation> operations_;
  size_t next_index_ = 0;
  ByteVector bytes_;
};

// The tables of a learner during its copy. They share nothing with the replica's store, so any
// thread may build them, one at a time.
class LearnerTables final : private PageAllocator {
 public:
  struct Progress {
    uint64_t entry_count = 0;
    // Of the last chunk, once that is applied.
    uint64_t end_position = 0;
    // The latest attempt that had a malformed chunk, or zero.
    uint64_t failed_attempt = 0;
  };

  // Destruction frees the pages to `allocator`.
  LearnerTables(PageAllocator& allocator, uint64_t hash_seed);

  // Executes and removes `operations` until they have written `max_bytes`. New pages come from
  // `allocator`.
  void execute_operations(LearnerOperations& operations, size_t max_bytes,
                          PageAllocator& allocator);

  const Progress& get_progress() const { return progress_; }
  StateStore& get_store() { return store_; }

 private:
  uint8_t* allocate_page() override { return allocator_->allocate_page(); }
  void free_page(uint8_t* page) override { allocator_->free_page(page); }

  // Returns false if it has only extended an index, and must be called again. Adds what it has
  // written to `byte_count`.
  bool apply_chunk(const LearnerOperations::ApplyChunk& action, Bytes bytes, size_t& byte_count);

  PageAllocator* allocator_;
  StateStore store_;
  Progress progress_;
  ByteVector sections_;
};

}  // namespace zinnia
