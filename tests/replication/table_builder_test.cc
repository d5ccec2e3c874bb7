#include <deque>

#include "replication/table_copy.h"

namespace zinnia::table_builder_test {
namespace {

constexpr uint64_t kKeyCount = 50'000;
constexpr int kMaxStepCount = 10'000;

struct ManualWorker : CopyWorker {
  bool is_available() const override { return is_enabled; }
  void start_job(Job job) override { jobs.push_back(std::move(job)); }

  void finish_jobs(PageAllocator& allocator) {
    for (; !jobs.empty(); jobs.pop_front(), ++finished_count) {
      jobs.front().run_work(allocator);
      jobs.front().handle_completion();
    }
  }

  bool is_enabled = true;
  std::deque<Job> jobs;
  int finished_count = 0;
};

class TableBuilderTest : public testing::Test {
 protected:
  void finish_copy(FeatureLevel level = kMaxFeatureLevel, uint64_t attempt = 1) {
    for (int step = 0; step < kMaxStepCount && !copy.builder->get_end_position(); ++step) {
      copy.run_step(level, attempt);
      if (step % 5 == 0) {
        worker.finish_jobs(allocator);
      }
    }
  }

  HeapPageAllocator allocator;
  ManualWorker worker;
  TableCopy copy{allocator, &worker, kKeyCount};
};

TEST_F(TableBuilderTest, WorkerBuildsTablesThatTheLogContinues) {
  finish_copy();
  EXPECT_GT(worker.finished_count, 10);
  EXPECT_TRUE(copy.learner.apply_changes(copy.change_source(kKeyCount)));
  copy.expect_equal_tables();
}

TEST_F(TableBuilderTest, Level4HasPlainSectionsAndLevel5IsSmaller) {
  finish_copy(4);
  copy.expect_equal_tables();
  ByteVector section = copy.change_source(1);
  ByteVector chunk;
  append_chunk(copy.source, section, 4, chunk);
  EXPECT_EQ(chunk, section);

  const uint64_t plain_byte_count = copy.chunk_byte_count;
  TableCopy compressed(allocator, nullptr, kKeyCount);
  while (!compressed.builder->get_end_position().has_value()) {
    compressed.run_step(5);
  }
  compressed.expect_equal_tables();
  EXPECT_LT(compressed.chunk_byte_count, plain_byte_count / 2);
}

TEST_F(TableBuilderTest, PacketThreadContinuesWhereTheWorkerStopped) {
  for (int step = 0; step < 20; ++step) {
    copy.run_step();
  }
  worker.is_enabled = false;
  // As from a starved thread.
  worker.jobs.front().run_work = [](PageAllocator&) {};
  finish_copy();
  EXPECT_EQ(worker.finished_count, 1);
  copy.expect_equal_tables();
}

TEST_F(TableBuilderTest, RepairDoesNotWaitForAnIdleCpu) {
  copy.placement.mutable_pending()->add_members();
  finish_copy();
  EXPECT_EQ(worker.finished_count, 0);
  copy.expect_equal_tables();
}

TEST_F(TableBuilderTest, StalledJobStopsChunksAndThenTheLog) {
  for (int step = 0; step < kMaxStepCount; ++step) {
    copy.run_step();
  }
  EXPECT_FALSE(copy.builder->request_chunk_space());
  EXPECT_FALSE(copy.builder->accepts_changes());
  finish_copy();
  copy.expect_equal_tables();
}

TEST_F(TableBuilderTest, FinishesBesideALogThatFillsEveryJob) {
  copy.changes_per_step = 4000;
  finish_copy();
  copy.expect_equal_tables();
}

TEST_F(TableBuilderTest, FollowsTablesThatAreAddedAndDroppedDuringTheCopy) {
  copy.run_step();
  for (const uint64_t function_id : {8, 9, 8}) {
    copy.source.drop_tables(function_id);
    copy.learner.drop_tables(function_id);
    TableCopy::TestTable table(copy.source, {function_id, 0});
    const TableCopy::TestTable learner_table(copy.learner, {function_id, 0});
    const uint64_t key = copy.chunk_byte_count;
    table.insert_entry(key, table.compute_hash(key), {1}, kNoDeadline);
    copy.run_step();
  }
  copy.source.drop_tables(9);
  copy.learner.drop_tables(9);
  finish_copy();
  copy.expect_equal_tables();
}

TEST_F(TableBuilderTest, MalformedChunkVoidsItsAttempt) {
  copy.builder->add_chunk({1, 0}, ByteVector{CompressedChunkHeader::kVersion, 1});
  finish_copy();
  EXPECT_EQ(copy.builder->get_end_position(), std::nullopt);
  EXPECT_EQ(copy.counters.drops.get_count(proto::DROP_REASON_TUNNEL_MALFORMED), 1);
  copy.restart_scan();
  finish_copy(kMaxFeatureLevel, 2);
  copy.expect_equal_tables();
}

TEST_F(TableBuilderTest, RemovalDuringAJobFreesAllPages) {
  copy.run_step();
  ASSERT_EQ(worker.jobs.size(), 1);
  copy.builder.reset();
  worker.finish_jobs(allocator);
  EXPECT_GT(allocator.get_used_page_count(), 0);
  for (int step = 0; step < 100; ++step) {
    copy.scheduler.run_tasks(Priority::kBackground, 0s);
  }
  EXPECT_EQ(allocator.get_used_page_count(), 0);
}

}  // namespace
}  // namespace zinnia::table_builder_test
