#include "switch/duplicate_filter.h"

#include <gmock/gmock.h>

namespace zinnia::duplicate_filter_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class DuplicateFilterTest : public ::testing::Test {
 protected:
  // Returns the IDs of the vswitches whose updates remain.
  std::vector<uint64_t> filter_updates(size_t session_index, const std::vector<uint64_t>& ids,
                                       uint64_t version, uint64_t drain_fence = 0) {
    proto::ControllerMessage message;
    for (const uint64_t id : ids) {
      proto::VSwitchUpdate& update = *message.add_vswitches();
      update.mutable_placement()->set_vswitch_id(id);
      update.mutable_placement()->set_version(version);
      update.set_drain_fence(drain_fence);
    }
    filter.remove_duplicates(session_index, message);
    std::vector<uint64_t> remaining_ids;
    for (const proto::VSwitchUpdate& update : message.vswitches()) {
      remaining_ids.push_back(update.placement().vswitch_id());
    }
    return remaining_ids;
  }

  DuplicateFilter filter;
};

TEST_F(DuplicateFilterTest, RemovesOnlyWhatAnotherControllerHasSent) {
  EXPECT_THAT(filter_updates(0, {1, 3}, 5), ElementsAre(1, 3));
  EXPECT_THAT(filter_updates(1, {1, 4, 3, 2}, 5), ElementsAre(4, 2));
  EXPECT_THAT(filter_updates(1, {1}, 5), ElementsAre(1));
  EXPECT_THAT(filter_updates(2, {3}, 5, /*drain_fence=*/1), ElementsAre(3));
}

TEST_F(DuplicateFilterTest, LaggingControllerDoesNotDisplaceTheLatestVersion) {
  filter_updates(0, {1}, 6);
  EXPECT_THAT(filter_updates(1, {1}, 5), ElementsAre(1));
  EXPECT_THAT(filter_updates(1, {1}, 6), IsEmpty());
}

TEST_F(DuplicateFilterTest, NewConnectionGetsAnAnswerToEveryUpdate) {
  filter_updates(0, {1}, 5);
  filter.forget_updates();
  EXPECT_THAT(filter_updates(1, {1}, 5), ElementsAre(1));
}

}  // namespace
}  // namespace zinnia::duplicate_filter_test
