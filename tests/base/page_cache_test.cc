#include "base/page_cache.h"

#include <gtest/gtest.h>

namespace zinnia::page_cache_test {
namespace {

TEST(PageCache, ReusesItsOwnPageAfterOthersWereFreed) {
  HeapPageAllocator allocator;
  PageCache cache(allocator);
  uint8_t* other_page = allocator.allocate_page();
  uint8_t* page = cache.allocate_page();
  cache.free_page(page);
  allocator.free_page(other_page);
  ASSERT_EQ(cache.allocate_page(), page);
  cache.free_page(page);
}

TEST(PageCache, KeepsABoundedNumberOfPagesUntilTheyAreReleased) {
  HeapPageAllocator allocator;
  PageCache cache(allocator);
  std::vector<uint8_t*> pages(3 * PageCache::kMaxPageCount);
  for (uint8_t*& page : pages) {
    page = cache.allocate_page();
  }
  for (uint8_t* page : pages) {
    cache.free_page(page);
  }
  EXPECT_EQ(allocator.get_used_page_count(), PageCache::kMaxPageCount);
  cache.release_pages();
  EXPECT_EQ(allocator.get_used_page_count(), 0);
}

}  // namespace
}  // namespace zinnia::page_cache_test
