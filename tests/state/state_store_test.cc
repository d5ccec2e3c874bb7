#include "state/state_store.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "state/batch_lookup.h"

namespace zinnia::state_store_test {
namespace {

// Large values give 63 slots per page, so that small tests span many pages.
using LargeValue = std::array<uint32_t, 255>;
using SmallValue = std::array<uint32_t, 1>;

template <typename Value>
struct Replica {
  explicit Replica(uint64_t seed = 0) : store(allocator, seed) {}

  void put_value(uint64_t key, uint32_t value, Tick deadline = kNoDeadline) {
    const uint32_t hash = table.compute_hash(key);
    if (const auto entry = table.find_entry(key, hash, 0)) {
      table.update_entry(entry, {value}, deadline);
    } else {
      table.insert_entry(key, hash, {value}, deadline);
    }
  }
  void erase_key(uint64_t key) {
    if (const auto entry = table.find_entry(key, table.compute_hash(key), 0)) {
      table.erase_entry(entry);
    }
  }
  std::optional<uint32_t> get_value(uint64_t key, Tick now = 0) {
    const auto entry = table.find_entry(key, table.compute_hash(key), now);
    return entry ? std::optional(entry->value[0]) : std::nullopt;
  }
  ByteVector take_changes() {
    ByteVector changes;
    store.write_changes(changes);
    return changes;
  }
  ByteVector read_first_chunk() const {
    ByteVector chunk;
    SnapshotCursor cursor;
    store.read_snapshot(cursor, 4096, chunk);
    return chunk;
  }

  HeapPageAllocator allocator;
  StateStore store;
  Table<uint64_t, Value> table{store, {7, 0}};
};

using SmallReplica = Replica<SmallValue>;

// Delivers log records and chunks to a learner in a random interleaving while the primary changes.
template <typename Value>
class Interleaving {
 public:
  Interleaving(uint32_t seed, uint32_t key_count) : random_(seed), key_count_(key_count) {}

  void run_copy(bool from_follower) {
    mutate_table(primary_, key_count_ * 2);
    ASSERT_TRUE(follower_.store.apply_changes(primary_.take_changes()));
    learner_.store.begin_learning();
    SnapshotCursor cursor;
    for (bool finished = false; !finished || !chunks_.empty() || !log_.empty();) {
      const uint32_t action = random_() % 4;
      if (action == 0 && !finished) {
        append_record();
      } else if (action == 1 && !finished) {
        // The primary may have changes that are not in the log yet.
        mutate_table(primary_, 2);
        finished = (from_follower ? follower_ : primary_)
                       .store.read_snapshot(cursor, random_() % 8000, chunks_.emplace_back());
        append_record();
      } else if (action == 2 && !chunks_.empty()) {
        std::swap(chunks_.front(), chunks_[random_() % chunks_.size()]);
        ASSERT_TRUE(learner_.store.apply_snapshot(chunks_.front()));
        chunks_.pop_front();
      }
      while (action == 3 && !log_.empty() && random_() % 3 != 0) {
        ASSERT_TRUE(learner_.store.apply_changes(log_.front()));
        log_.pop_front();
      }
    }
    learner_.store.finish_learning();
    expect_equal_replicas();

    // The promoted learner allocates slots that are free on the other replicas too.
    mutate_table(learner_, key_count_);
    const ByteVector changes = learner_.take_changes();
    ASSERT_TRUE(primary_.store.apply_changes(changes) && follower_.store.apply_changes(changes));
    expect_equal_replicas();
  }

 private:
  void append_record() {
    mutate_table(primary_, random_() % (key_count_ / 8));
    ASSERT_TRUE(follower_.store.apply_changes(log_.emplace_back(primary_.take_changes())));
  }

  void mutate_table(Replica<Value>& replica, size_t count) {
    const uint32_t erase_percent = random_() % 100;
    for (size_t step = 0; step < count; ++step) {
      const uint64_t key = random_() % key_count_;
      if (random_() % 100 < erase_percent) {
        model_.erase(key);
        replica.erase_key(key);
      } else {
        replica.put_value(key, model_[key] = random_());
      }
    }
  }

  void expect_equal_replicas() {
    for (Replica<Value>* replica : {&primary_, &follower_, &learner_}) {
      ASSERT_EQ(replica->store.compute_digest(), primary_.store.compute_digest());
      ASSERT_EQ(replica->store.get_entry_count(), model_.size());
      for (uint64_t key = 0; key < key_count_; ++key) {
        ASSERT_EQ(replica->get_value(key),
                  model_.contains(key) ? std::optional(model_[key]) : std::nullopt);
      }
    }
  }

  std::mt19937 random_;
  uint32_t key_count_;
  std::map<uint64_t, uint32_t> model_;
  Replica<Value> primary_{1};
  Replica<Value> follower_{2};
  Replica<Value> learner_{3};
  std::deque<ByteVector> log_;
  std::deque<ByteVector> chunks_;
};

TEST(StateStoreTest, ReplicasAgreeUnderRandomInterleavings) {
  for (uint32_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Interleaving<LargeValue>(seed, 16 + seed).run_copy(seed % 2 == 0);
    if (seed % 10 < 2) {
      Interleaving<SmallValue>(seed, 12'000).run_copy(seed % 2 == 0);
    }
  }
}

TEST(StateStoreTest, ReplicasAgreeUnderEveryOrderOfThreeChunksAndThreeRecords) {
  SmallReplica primary;
  for (uint64_t key = 0; key < 3; ++key) {
    primary.put_value(key, 1);
  }
  primary.take_changes();
  std::array<ByteVector, 3> chunks;
  std::array<ByteVector, 3> records;
  SnapshotCursor cursor;
  primary.store.read_snapshot(cursor, 1, chunks[0]);
  // Key 0 moves from slot 0 to slot 2, so the chunks hold it twice.
  primary.erase_key(0);
  primary.put_value(9, 2);
  records[0] = primary.take_changes();
  primary.erase_key(2);
  primary.put_value(0, 3);
  records[1] = primary.take_changes();
  primary.store.read_snapshot(cursor, 1, chunks[1]);
  ASSERT_TRUE(primary.store.read_snapshot(cursor, 1, chunks[2]));
  primary.erase_key(1);
  records[2] = primary.take_changes();

  // Values below 3 are chunks; each 3 is the next record.
  std::array order = {0, 1, 2, 3, 3, 3};
  do {
    SmallReplica learner;
    learner.store.begin_learning();
    size_t record_count = 0;
    for (const int step : order) {
      ASSERT_TRUE(step < 3 ? learner.store.apply_snapshot(chunks[step]) == 1
                           : learner.store.apply_changes(records[record_count++]));
    }
    ASSERT_EQ(learner.store.compute_digest(), primary.store.compute_digest());
    ASSERT_EQ(learner.get_value(0), 3);
    ASSERT_EQ(learner.get_value(1), std::nullopt);
  } while (std::ranges::next_permutation(order).found);
}

TEST(StateStoreTest, DigestDependsOnValuesAndDeadlines) {
  SmallReplica replica;
  std::set<uint64_t> digests = {replica.store.compute_digest()};
  for (const auto& [value, deadline] : {std::pair{1, 5}, {2, 5}, {2, 6}}) {
    replica.put_value(1, value, deadline);
    EXPECT_TRUE(digests.insert(replica.store.compute_digest()).second);
  }
}

TEST(StateStoreTest, ChangeSetHoldsEachSlotOnce) {
  SmallReplica replica;
  replica.put_value(1, 1);
  const size_t size = replica.take_changes().size();
  EXPECT_FALSE(replica.store.has_changes());
  replica.put_value(1, 2);
  replica.put_value(1, 3);
  EXPECT_TRUE(replica.store.has_changes());
  EXPECT_EQ(replica.take_changes().size(), size);
}

TEST(StateStoreTest, MalformedInputChangesNothing) {
  SmallReplica primary;
  primary.put_value(1, 1);
  primary.put_value(2, 2);
  const ByteVector valid = primary.take_changes();
  std::vector<ByteVector> inputs;
  for (size_t size = 1; size < valid.size(); ++size) {
    inputs.emplace_back(valid.begin(), valid.begin() + size);
  }
  // The version, the entry size, both counts, and the last slot's page number.
  for (const size_t offset : {0, 2, 7, 11, 43}) {
    inputs.emplace_back(valid).at(offset) ^= 0x80;
  }
  SmallReplica learner;
  learner.store.begin_learning();
  for (const ByteVector& input : inputs) {
    EXPECT_FALSE(learner.store.apply_changes(input));
    EXPECT_FALSE(learner.store.apply_snapshot(input));
  }
  EXPECT_EQ(learner.store.get_entry_count(), 0);
  learner.store.finish_learning();
  EXPECT_FALSE(learner.store.apply_snapshot(valid));
  EXPECT_TRUE(learner.store.apply_changes(valid));
}

TEST(StateStoreTest, UnknownTableOfAnExistingFunctionIsRejectedInChunks) {
  SmallReplica primary;
  primary.put_value(1, 1);
  const uint64_t function_id = primary.store.find_next_table({})->get_id().function_id;
  StateStore learner(primary.allocator);
  learner.register_function(function_id);
  learner.begin_learning();
  EXPECT_EQ(learner.apply_snapshot(primary.read_first_chunk()), std::nullopt);
  learner.drop_tables(function_id);
  EXPECT_EQ(learner.apply_snapshot(primary.read_first_chunk()), 1);
}

TEST(StateStoreTest, UnknownFunctionIsIgnoredInChunksAndRejectedInChanges) {
  SmallReplica primary;
  primary.put_value(1, 1);
  StateStore learner(primary.allocator);
  learner.begin_learning();
  EXPECT_EQ(learner.apply_snapshot(primary.read_first_chunk()), 1);
  EXPECT_FALSE(learner.apply_changes(primary.take_changes()));
  EXPECT_EQ(learner.get_entry_count(), 0);
}

TEST(StateStoreTest, RestartedLearnerForgetsEntriesAndTouchedSlots) {
  SmallReplica primary;
  SmallReplica learner;
  learner.store.begin_learning();
  primary.put_value(1, 1);
  primary.put_value(2, 1);
  ASSERT_TRUE(learner.store.apply_changes(primary.take_changes()));
  primary.put_value(1, 2);
  primary.erase_key(2);
  learner.store.begin_learning();
  ASSERT_TRUE(learner.store.apply_snapshot(primary.read_first_chunk()));
  EXPECT_EQ(learner.store.compute_digest(), primary.store.compute_digest());
}

TEST(StateStoreTest, PagesAreAllocatedLazilyAndFreedIncrementally) {
  SmallReplica replica;
  EXPECT_EQ(replica.get_value(1), std::nullopt);
  EXPECT_EQ(replica.store.get_memory_bytes(), 0);
  constexpr uint32_t kEntryCount = 300'000;
  for (uint32_t key = 0; key < kEntryCount; ++key) {
    const size_t page_count = replica.allocator.get_used_page_count();
    replica.put_value(key, key);
    ASSERT_LE(replica.allocator.get_used_page_count(), page_count + 3);
  }
  for (uint32_t key = 0; key < kEntryCount; ++key) {
    ASSERT_EQ(replica.get_value(key), key);
  }
  // Firewall entries have at most 56 bytes, so this keeps them under 96.
  EXPECT_LT(replica.store.get_memory_bytes(), kEntryCount * (16 + 30));

  replica.store.drop_all_tables();
  EXPECT_EQ(replica.get_value(1), std::nullopt);
  EXPECT_FALSE(replica.store.has_changes());
  for (bool remaining = true; remaining;) {
    const size_t page_count = replica.allocator.get_used_page_count();
    remaining = replica.store.run_maintenance();
    ASSERT_LE(page_count - replica.allocator.get_used_page_count(), 32);
  }
  EXPECT_EQ(replica.allocator.get_used_page_count(), 0);
  EXPECT_EQ(replica.store.get_memory_bytes(), 0);
}

TEST(StateStoreTest, ExpiredEntryIsAbsentAtLookup) {
  SmallReplica replica;
  replica.put_value(1, 5, 100);
  EXPECT_EQ(replica.get_value(1, 99), 5);
  EXPECT_EQ(replica.get_value(1, 100), std::nullopt);
}

TEST(StateStoreTest, ProbeSeesInsertionsAndDeletionsOfItsBatch) {
  SmallReplica replica;
  replica.put_value(1, 5);
  replica.put_value(2, 6);
  BatchLookup lookups(replica.table);
  lookups.add_key(1);
  lookups.add_key(3);
  lookups.probe_entries();
  EXPECT_TRUE(lookups.find_entry(0, 0));
  replica.put_value(3, 7);
  EXPECT_TRUE(lookups.find_entry(1, 0));
  replica.erase_key(1);
  EXPECT_FALSE(lookups.find_entry(0, 0));
}

TEST(StateStoreTest, ExpiryKeepsUpWithManyInsertionsPerCall) {
  SmallReplica replica;
  uint64_t key = 0;
  for (Time clock = 0s; clock < 10s; clock += 20ms) {
    for (int index = 0; index < 1000; ++index) {
      replica.put_value(key++, 0, get_tick(clock + 1s));
    }
    replica.store.expire_entries(clock);
    replica.take_changes();
    // 50,000 entries are live, and a sweep starts once a second.
    ASSERT_LT(replica.store.get_entry_count(), 150'000) << "at " << clock / 1ms << " ms";
  }
}

TEST(StateStoreTest, ReclaimingDeletesABoundedNumberOfOverdueEntries) {
  constexpr uint64_t kEntryCount = 100'000;
  SmallReplica replica;
  for (uint64_t key = 0; key < kEntryCount; ++key) {
    replica.put_value(key, 0, get_tick(key % 2 == 0 ? 5s : 20s));
  }
  replica.store.expire_entries(10s, 1s);
  ASSERT_EQ(replica.store.get_entry_count(), kEntryCount);
  for (int batch = 0; batch < 100; ++batch) {
    const size_t entry_count = replica.store.get_entry_count();
    replica.store.set_times(10s, 1s);
    while (replica.table.reclaim_entries()) {
    }
    ASSERT_LE(entry_count - replica.store.get_entry_count(), 4096);
  }
  for (uint64_t key = 0; key < kEntryCount; ++key) {
    ASSERT_EQ(replica.get_value(key).has_value(), key % 2 != 0);
  }
}

class FullPageAllocator final : public PageAllocator {
 public:
  uint8_t* allocate_page() override { return heap_.allocate_page(); }
  void free_page(uint8_t* page) override { heap_.free_page(page); }
  uint64_t count_free_bytes() const override { return 0; }

 private:
  HeapPageAllocator heap_;
};

// Inserts 3,000,000 entries while the watermark stays at zero, and checks the table's size.
void insert_behind_held_watermark(PageAllocator& allocator, uint64_t min_count,
                                  uint64_t max_count) {
  StateStore store(allocator);
  Table<uint64_t, SmallValue> table(store, {7, 0});
  uint64_t key = 0;
  for (Time clock = 0s; key < 3'000'000; clock += 10ms) {
    for (int index = 0; index < 1000; ++index, ++key) {
      table.insert_entry(key, table.compute_hash(key), {}, get_tick(clock + 1s));
    }
    if (store.get_next_expiry(0s) <= clock) {
      store.expire_entries(clock, 0s);
    }
    ByteVector changes;
    store.write_changes(changes);
    store.set_times(clock, 0s);
    ASSERT_GE(store.get_entry_count(), std::min(key, min_count));
    ASSERT_LE(store.get_entry_count(), max_count);
  }
}

TEST(StateStoreTest, AHeldWatermarkKeepsAllOverdueEntriesWhileMemoryIsFree) {
  HeapPageAllocator allocator;
  insert_behind_held_watermark(allocator, 3'000'000, 3'000'000);
}

TEST(StateStoreTest, AHeldWatermarkKeepsABoundedNumberOfOverdueEntriesOverCapacity) {
  FullPageAllocator allocator;
  insert_behind_held_watermark(allocator, 1'000'000, 2'499'999);
}

TEST(StateStoreTest, SweepsDeleteExactlyTheExpiredEntriesAcrossPromotions) {
  std::array<SmallReplica, 2> replicas;
  std::map<uint64_t, Tick> deadlines;
  std::mt19937 random(1);
  Time clock = 0s;
  size_t primary_index = 0;
  for (int step = 0; step < 3000 || replicas[primary_index].store.get_next_expiry() != kNever;
       ++step) {
    SmallReplica& primary = replicas[primary_index];
    for (int write = 0; write < 100 && step < 3000; ++write) {
      const uint64_t key = random() % 40'000;
      primary.put_value(key, 0, deadlines[key] = get_tick(clock) + 1 + random() % 300);
    }
    clock = std::max(clock, primary.store.get_next_expiry());
    const size_t entry_count = primary.store.get_entry_count();
    primary.store.expire_entries(clock);
    ASSERT_LE(entry_count - primary.store.get_entry_count(), 256);
    ASSERT_TRUE(replicas[1 - primary_index].store.apply_changes(primary.take_changes()));
    for (auto pair = deadlines.begin(); step % 50 == 0 && pair != deadlines.end(); ++pair) {
      const bool is_present = primary.get_value(pair->first).has_value();
      ASSERT_TRUE(is_present || pair->second <= get_tick(clock));
      // A sweep that a demotion interrupted finishes before the next one starts.
      ASSERT_TRUE(!is_present || get_tick_time(pair->second) + 5s > clock);
    }
    primary_index ^= static_cast<size_t>(step % 97 == 0);
  }
  EXPECT_EQ(replicas[0].store.get_entry_count() + replicas[1].store.get_entry_count(), 0);
}

TEST(StateStoreTest, LongSweepIsSpreadOverMostOfItsInterval) {
  constexpr uint64_t kEntriesPerSweep = 400'000;
  SmallReplica replica;
  Time clock = 1s;
  Duration duration{};
  // The first sweep shows the second how many steps to expect.
  for (int sweep = 0; sweep < 2; ++sweep) {
    for (uint64_t key = 0; key < kEntriesPerSweep; ++key) {
      replica.put_value(key, 0, get_tick(clock) + 1);
    }
    const Time begin = std::max(clock, replica.store.get_next_expiry());
    while (replica.store.get_entry_count() > 0) {
      clock = std::max(clock, replica.store.get_next_expiry());
      replica.store.expire_entries(clock);
    }
    duration = clock - begin;
  }
  EXPECT_GT(duration, 500ms);
  EXPECT_LT(duration, 1s);
}

TEST(StateStoreTest, PromotedFollowerExpiresEntriesThatItNeverWrote) {
  SmallReplica primary;
  SmallReplica follower;
  primary.put_value(1, 0, 1000);
  ASSERT_TRUE(follower.store.apply_changes(primary.take_changes()));
  EXPECT_EQ(follower.store.get_next_expiry(), get_tick_time(1000));
  follower.store.expire_entries(get_tick_time(1000));
  EXPECT_EQ(follower.store.get_entry_count(), 0);
}

TEST(StateStoreTest, NextExpiryIsTheEarliestDeadline) {
  SmallReplica replica;
  EXPECT_EQ(replica.store.get_next_expiry(), kNever);
  replica.put_value(1, 0, 1000);
  replica.put_value(1, 0, 2000);
  replica.store.expire_entries(replica.store.get_next_expiry());
  EXPECT_EQ(replica.store.get_next_expiry(), get_tick_time(2000));
}

TEST(StateStoreTest, CachedExpiryEqualsItsRecomputation) {
  std::array<SmallReplica, 2> replicas;
  auto& [primary, follower] = replicas;
  primary.store.set_undo_recording(true);
  std::mt19937 random(1);
  Time clock{};
  for (int step = 0; step < 50'000; ++step) {
    const UndoLog::Mark mark = primary.store.get_undo_mark();
    const uint32_t action = random() % 8;
    if (action < 2) {
      primary.put_value(random() % 8, step, get_tick(clock) + 1 + random() % 100);
    } else if (action == 2) {
      primary.erase_key(random() % 8);
    } else if (action == 3) {
      primary.store.expire_entries(clock += random() % 500 * 1ms);
    } else {
      ASSERT_TRUE(follower.store.apply_changes(primary.take_changes()));
      ASSERT_EQ(primary.store.compute_digest(), follower.store.compute_digest());
    }
    if (action < 3 && random() % 4 == 0) {
      primary.store.undo_changes(mark);
    }
    for (const SmallReplica& replica : replicas) {
      // Any other watermark than kNever bypasses the cache.
      ASSERT_EQ(replica.store.get_next_expiry(), replica.store.get_next_expiry(kNever - 1ns))
          << "step " << step;
    }
  }
}

TEST(UndoLog, RestoresEveryUncommittedStateAfterRandomChanges) {
  constexpr uint64_t kKeyCount = 300;
  for (uint32_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    HeapPageAllocator allocator;
    StateStore store(allocator, seed);
    store.set_undo_recording(true);
    // The mark and the digest after the last committed record and after each later one.
    std::deque states{std::pair(store.get_undo_mark(), store.compute_digest())};
    for (Time clock{}; clock < 300s; clock += 1s) {
      const uint64_t function_id = random() % 3;
      Table<uint64_t, SmallValue> table(store, {function_id, 0});
      for (uint32_t count = random() % 100; count > 0; --count) {
        const uint64_t key = random() % kKeyCount;
        const auto entry = table.find_entry(key, table.compute_hash(key), get_tick(clock));
        if (entry && random() % 3 == 0) {
          table.erase_entry(entry);
        } else {
          table.write_entry(entry, key, {count}, get_tick(clock + count * 300ms));
        }
      }
      size_t indexed_count = 0;
      for (uint64_t key = 0; key < kKeyCount; ++key) {
        indexed_count += table.find_stored_entry(key) ? 1 : 0;
      }
      ASSERT_EQ(indexed_count, table.get_entry_count());
      store.expire_entries(clock);
      ByteVector changes;
      store.write_changes(changes);
      if (random() % 10 == 0) {
        store.drop_tables(function_id);
      }
      states.emplace_back(store.get_undo_mark(), store.compute_digest());

      const auto state = states.begin() + static_cast<ptrdiff_t>(random() % states.size());
      if (const uint32_t action = random() % 6; action == 0) {
        store.commit_changes(state->first);
        store.run_maintenance();
        states.erase(states.begin(), state);
      } else if (action == 1) {
        store.undo_changes(state->first);
        ASSERT_EQ(store.compute_digest(), state->second);
        states.erase(state + 1, states.end());
      }
    }
  }
}

TEST(Snapshot, EndsAlthoughTheTableGrowsFaster) {
  SmallReplica primary;
  SmallReplica learner;
  uint64_t key = 0;
  const auto add_entries = [&] {
    for (const uint64_t end = key + 5000; key < end; ++key) {
      primary.put_value(key, 1);
    }
    return primary.take_changes();
  };
  add_entries();
  learner.store.begin_learning();
  const Table<uint64_t, SmallValue> learner_table{learner.store, {7, 0}};
  SnapshotCursor cursor;
  bool is_finished = false;
  for (int chunk_count = 0; chunk_count < 50 && !is_finished; ++chunk_count) {
    ByteVector chunk;
    is_finished = primary.store.read_snapshot(cursor, 16384, chunk);
    ASSERT_TRUE(learner.store.apply_snapshot(chunk).has_value());
    ASSERT_TRUE(learner.store.apply_changes(add_entries()));
  }
  EXPECT_TRUE(is_finished);
  EXPECT_EQ(learner.store.compute_digest(), primary.store.compute_digest());
}

}  // namespace
}  // namespace zinnia::state_store_test
