#pragma once

#include <gtest/gtest.h>

#include <random>

#include "replication/table_builder.h"
#include "state/table.h"

namespace zinnia {

// Copies a table that keeps changing to a learner, through a TableBuilder.
class TableCopy {
 public:
  using TestTable = Table<uint64_t, std::array<uint32_t, 3>>;
  static constexpr TableId kTableId{7, 0};
  static constexpr uint64_t kEndPosition = 99;

  TableCopy(PageAllocator& allocator, CopyWorker* worker, uint64_t key_count)
      : key_count_(key_count), allocator_(allocator), worker_(worker) {
    change_source(2 * key_count);
    learner.begin_learning();
    builder.emplace(context_, learner, placement);
  }

  // Inserts, updates or erases `change_count` entries, and returns the change set.
  ByteVector change_source(size_t change_count) {
    for (size_t index = 0; index < change_count; ++index) {
      const uint64_t key = random_() % key_count_;
      const uint32_t hash = source_table_.compute_hash(key);
      const auto value = static_cast<uint32_t>(random_());
      if (const auto entry = source_table_.find_entry(key, hash, 0); !entry) {
        source_table_.insert_entry(key, hash, {value}, kDeadline);
      } else if (value % 3 == 0) {
        source_table_.erase_entry(entry);
      } else {
        source_table_.update_entry(entry, {value}, kDeadline);
      }
    }
    ByteVector changes;
    source.write_changes(changes);
    return changes;
  }

  // Passes a change set and the next chunk, if the builder accepts them, and runs its tasks.
  void run_step(FeatureLevel level = kMaxFeatureLevel, uint64_t attempt = 1) {
    if (builder->accepts_changes()) {
      EXPECT_TRUE(learner.apply_changes(change_source(changes_per_step)));
    }
    if (!is_scan_finished_ && builder->request_chunk_space()) {
      ByteVector section;
      ByteVector chunk;
      is_scan_finished_ = source.read_snapshot(cursor_, 14'000, section);
      append_chunk(source, section, level, chunk);
      chunk_byte_count += chunk.size();
      builder->add_chunk({attempt, is_scan_finished_ ? kEndPosition : 0}, chunk);
    }
    scheduler.run_tasks(Priority::kBackground, 0s);
  }

  void restart_scan() {
    cursor_ = {};
    is_scan_finished_ = false;
  }

  // Compares the slots, the index and the next expiry.
  void expect_equal_tables() {
    EXPECT_EQ(builder->get_end_position(), kEndPosition);
    EXPECT_EQ(learner.compute_digest(), source.compute_digest());
    EXPECT_EQ(learner.get_next_expiry(), source.get_next_expiry());
    for (uint64_t key = 0; key < key_count_; ++key) {
      const auto* bytes = view_object(key).data();
      ASSERT_EQ(learner.find_table(kTableId)->find_slot(bytes),
                source.find_table(kTableId)->find_slot(bytes));
    }
  }

 private:
  static constexpr Tick kDeadline = 1'000'000;

  uint64_t key_count_;
  PageAllocator& allocator_;
  CopyWorker* worker_;
  HeapPageAllocator source_allocator_;

 public:
  Scheduler scheduler;
  EndpointCounters counters;
  proto::Placement placement;
  StateStore source{source_allocator_, 1};
  StateStore learner{allocator_, 2};
  uint64_t chunk_byte_count = 0;
  size_t changes_per_step = 20;

 private:
  std::mt19937_64 random_{1};
  TestTable source_table_{source, kTableId};
  TestTable learner_table_{learner, kTableId};
  SnapshotCursor cursor_;
  bool is_scan_finished_ = false;
  Outbox outbox_{{}, allocator_, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor_{scheduler, outbox_, 1s};
  SwitchContext switch_context_{{}, {}, 1s, allocator_, scheduler, outbox_, monitor_};
  SliceContext slice_{switch_context_, 1};
  StateReclaimer reclaimer_{scheduler};
  Task task_{scheduler, Priority::kControl, [](Time) { return kNever; }};
  RangeFetches transfers_{slice_};
  VSwitchContext context_{slice_, transfers_, 1, counters, reclaimer_, task_, task_, worker_};

 public:
  std::optional<TableBuilder> builder;
};

}  // namespace zinnia
