#include "base/index_set.h"

#include <gmock/gmock.h>

namespace zinnia::index_set_test {
namespace {

using ::testing::ElementsAre;

std::vector<uint32_t> list_indexes(const IndexSet& set) {
  std::vector<uint32_t> indexes;
  set.visit_indexes([&](uint32_t index) { indexes.push_back(index); });
  return indexes;
}

TEST(IndexSetTest, VisitsTheIndexesOfAllWordsInAscendingOrder) {
  IndexSet set;
  EXPECT_THAT(list_indexes(set), ElementsAre());
  for (const uint32_t index : {200, 63, 64, 0, 63}) {
    set.insert(index);
  }
  EXPECT_THAT(list_indexes(set), ElementsAre(0, 63, 64, 200));
  EXPECT_TRUE(set.contains(200));
  EXPECT_FALSE(set.contains(136));
  EXPECT_FALSE(set.contains(1000));
}

TEST(IndexSetTest, AVisitorMayEraseItsIndex) {
  IndexSet set;
  for (const uint32_t index : {1, 2, 65, 66}) {
    set.insert(index);
  }
  set.visit_indexes([&](uint32_t index) {
    if (index % 2 == 1) {
      set.erase(index);
    }
  });
  EXPECT_THAT(list_indexes(set), ElementsAre(2, 66));
}

}  // namespace
}  // namespace zinnia::index_set_test
