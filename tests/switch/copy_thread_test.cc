#include "switch/copy_thread.h"

#include <latch>

#include "replication/table_copy.h"

namespace zinnia::copy_thread_test {
namespace {

class CopyThreadTest : public testing::Test {
 protected:
  ~CopyThreadTest() override {
    thread.reset();
    EXPECT_EQ(pool.get_used_page_count(), 0);
    arena.return_pages(pool.take_free_pages());
  }

  void collect_jobs() {
    if (has_returned_jobs.exchange(false)) {
      thread->collect_jobs();
    }
    // The main thread also stands for the control thread, which shares the arena.
    while (missing_page_count > 0) {
      const PageList pages = arena.prepare_pages(missing_page_count);
      missing_page_count -= pages.size();
      pool.add_pages(pages);
    }
    std::this_thread::sleep_for(50us);
  }

  PageArena arena;
  size_t missing_page_count = 0;
  PagePool pool{[this](size_t page_count) { missing_page_count += page_count; }};
  std::atomic<bool> has_returned_jobs = false;
  std::optional<CopyThread> thread{std::in_place, arena, pool,
                                   [this] { has_returned_jobs = true; }};
};

TEST_F(CopyThreadTest, BuildsSeveralLearnersBesideTheirLogs) {
  TableCopy first(pool, &*thread, 100'000);
  TableCopy second(pool, &*thread, 60'000);
  while (!first.builder->get_end_position() || !second.builder->get_end_position()) {
    first.run_step();
    second.run_step();
    collect_jobs();
  }
  first.expect_equal_tables();
  second.expect_equal_tables();
}

TEST_F(CopyThreadTest, ShutdownDuringAJobFreesItsPages) {
  TableCopy copy(pool, &*thread, 100'000);
  while (!thread->has_thread()) {
    collect_jobs();
    copy.run_step();
  }
  EXPECT_GE(copy.builder->get_entry_count(), thread->get_min_entry_count());
  thread.reset();
}

TEST_F(CopyThreadTest, IdleThreadEndsAndTheNextJobStartsAnother) {
  for (int round = 0; round < 2; ++round) {
    bool is_complete = false;
    thread->start_job({[](PageAllocator&) {}, [&] { is_complete = true; }});
    while (!is_complete || thread->has_thread()) {
      collect_jobs();
    }
  }
}

TEST_F(CopyThreadTest, StarvedThreadReturnsItsJobsUnrun) {
  int policy = 0;
  int completion_count = 0;
  std::latch is_queued(1);
  thread->start_job({[&](PageAllocator&) {
                       policy = sched_getscheduler(0);
                       is_queued.wait();
                       std::this_thread::sleep_for(4 * CopyThread::kMaxExcessWait);
                     },
                     [&] { EXPECT_EQ(completion_count++, 0); }});
  thread->start_job({[](PageAllocator&) { ADD_FAILURE() << "the second job has run"; },
                     [&] {
                       EXPECT_EQ(completion_count++, 1);
                       EXPECT_FALSE(thread->is_available());
                     }});
  is_queued.count_down();
  while (completion_count < 2) {
    collect_jobs();
  }
  EXPECT_EQ(policy, SCHED_IDLE);
}

}  // namespace
}  // namespace zinnia::copy_thread_test
