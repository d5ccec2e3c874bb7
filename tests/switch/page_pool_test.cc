#include "switch/page_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "switch/page_arena.h"

namespace zinnia::page_pool_test {
namespace {

bool is_resident(uint8_t* page) {
  std::array<unsigned char, kPageSize / 4096> flags{};
  return mincore(page, kPageSize, flags.data()) == 0 &&
         std::ranges::all_of(flags, [](unsigned char flag) { return (flag & 1) != 0; });
}

class PagePoolTest : public testing::Test {
 protected:
  void TearDown() override { arena.return_pages(pool.take_free_pages()); }

  // Does the control thread's work.
  void serve_requests() {
    while (requested_count > 0) {
      const PageList pages = arena.prepare_pages(requested_count);
      requested_count -= pages.size();
      pool.add_pages(pages);
    }
  }

  void run_ticks(int count) {
    for (int tick = 0; tick < count; ++tick) {
      arena.return_pages(pool.take_surplus_pages());
      while (arena.release_huge_page()) {
      }
    }
  }

  // Allocates as a learner does, with a control thread that runs only when the reserve is low.
  PageList allocate_pages(size_t count) {
    PageList pages;
    while (pages.size() < count) {
      if (!pool.has_reserve()) {
        serve_requests();
      }
      pages.push_back(pool.allocate_page());
    }
    return pages;
  }

  void free_pages(const PageList& pages) {
    for (uint8_t* page : pages) {
      pool.free_page(page);
    }
  }

  size_t requested_count = 0;
  PageArena arena;
  PagePool pool{[this](size_t count) { requested_count += count; }};
};

TEST_F(PagePoolTest, UnusedPoolRequestsNothing) {
  run_ticks(3);
  EXPECT_EQ(requested_count, 0);
}

TEST_F(PagePoolTest, AnIdlePoolKeepsTheExpectedPagesForASuddenStart) {
  PageList pages(600);
  pool.set_expected_page_count(800);
  serve_requests();
  run_ticks(5);
  std::ranges::generate(pages, [&] { return pool.allocate_page(); });
  EXPECT_EQ(pool.get_reserve_miss_count(), 0);
  free_pages(pages);
  pool.set_expected_page_count(0);
  run_ticks(3);
  EXPECT_EQ(std::ranges::count_if(pages, is_resident), 0);
}

TEST_F(PagePoolTest, AllocatesWithoutReserveAndReusesLastFreedPage) {
  uint8_t* first = pool.allocate_page();
  uint8_t* second = pool.allocate_page();
  std::memset(first, 1, kPageSize);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(first) % 64, 0);
  EXPECT_EQ(pool.get_reserve_miss_count(), 2);
  free_pages({second, first});
  serve_requests();
  EXPECT_EQ(pool.allocate_page(), first);
  pool.free_page(first);
}

TEST_F(PagePoolTest, SuppliesDistinctResidentPagesAheadOfUse) {
  const PageList pages = allocate_pages(2000);
  EXPECT_EQ(pool.get_reserve_miss_count(), 0);
  EXPECT_EQ(std::set(pages.begin(), pages.end()).size(), pages.size());
  EXPECT_TRUE(std::ranges::all_of(pages, is_resident));
  free_pages(pages);
}

TEST_F(PagePoolTest, ReleasesSurplusAndPreservesPagesInUse) {
  PageList pages = allocate_pages(2000);
  serve_requests();
  uint8_t* kept = pages[1000];
  std::memset(kept, 7, kPageSize);
  std::erase(pages, kept);
  free_pages(pages);
  run_ticks(2);
  EXPECT_LT(std::ranges::count_if(pages, is_resident), 128);
  EXPECT_EQ(std::count(kept, kept + kPageSize, 7), kPageSize);
  EXPECT_TRUE(pool.has_reserve());

  pool.free_page(kept);
  run_ticks(3);
  EXPECT_EQ(std::ranges::count_if(pages, is_resident), 0);
  pages = allocate_pages(100);
  EXPECT_TRUE(std::ranges::all_of(pages, is_resident));
  free_pages(pages);
}

#ifdef __SANITIZE_ADDRESS__
TEST_F(PagePoolTest, PoisonsFreedPages) {
  uint8_t* page = pool.allocate_page();
  pool.free_page(page);
  EXPECT_TRUE(__asan_address_is_poisoned(page + kPageSize - 1));
  ASSERT_EQ(pool.allocate_page(), page);
  EXPECT_EQ(__asan_region_is_poisoned(page, kPageSize), nullptr);
  pool.free_page(page);
}
#endif

}  // namespace
}  // namespace zinnia::page_pool_test
