#include "lab/windows.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace zinnia::lab::windows_test {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;

Windows plan_without_backlog(const EventResults& events, Time measurement_begin) {
  return plan_windows(events, measurement_begin, {proto::TrafficResults(), {}});
}

TEST(WindowsTest, ControlsUseTheFirstLaterGapThatIsLongEnough) {
  EventResults events;
  events.operations = {
      {.window = {10s, 11s, {1}}}, {.window = {15s, 17s, {1}}}, {.window = {19s, 20s, {2}}}};
  const Windows windows = plan_without_backlog(events, 5s);
  EXPECT_THAT(windows.moves,
              ElementsAre(FieldsAre(10s, 12s, ElementsAre(1)), FieldsAre(15s, 18s, ElementsAre(1)),
                          FieldsAre(19s, 21s, ElementsAre(2))));
  EXPECT_THAT(windows.controls,
              ElementsAre(FieldsAre(12s, 14s, ElementsAre(1)), FieldsAre(21s, 24s, ElementsAre(1)),
                          FieldsAre(24s, 26s, ElementsAre(2))));
}

TEST(WindowsTest, ALongSeriesOfOverlappingMovesHasControlsForItsBeginning) {
  EventResults events;
  events.operations = {{.window = {0s, 80s, {1}}}, {.window = {80s, 200s, {2}}}};
  EXPECT_THAT(plan_without_backlog(events, 0s).controls,
              ElementsAre(FieldsAre(201s, 282s, ElementsAre(1))));
}

TEST(WindowsTest, ControlsOfOverlappingMovesOverlapAlikeAndAvoidFaults) {
  EventResults events;
  events.operations = {{.window = {1s, 2s, {1}}}, {.window = {2s, 3s, {2}}}};
  events.faults = {{.injection = {5s, 5s}, .repair_time = 9s}};
  const Windows windows = plan_without_backlog(events, 0s);
  EXPECT_THAT(windows.controls, ElementsAre(FieldsAre(10s, 12s, ElementsAre(1)),
                                            FieldsAre(11s, 13s, ElementsAre(2))));
  ASSERT_EQ(windows.steady.size(), 3);
  EXPECT_EQ(windows.steady[1].begin, 4s);
  EXPECT_EQ(windows.steady[1].end, 5s - kInFlightTime);
}

}  // namespace
}  // namespace zinnia::lab::windows_test
