#include "gateway/protocol/underlay_monitor.h"

#include <gtest/gtest.h>

#include "base/gateway_timeouts.h"

namespace zinnia::underlay_monitor_test {
namespace {

using enum UnderlayFault::Kind;
using Observation = UnderlayMonitor::Observation;

constexpr Observation kAnswered{.replies = {EchoReply::kSmall}};
constexpr Observation kControlOnly{.replies = {.has_control_reply = true}};

class UnderlayMonitorTest : public testing::Test {
 protected:
  UnderlayFault::Kind repeat_observation(const Observation& observation,
                                         Duration duration = 2 * kUnderlayTimeout) {
    for (const Time end = now + duration; now < end; now += kAddressRefreshInterval) {
      monitor.update_state(observation, now);
      request_count += monitor.needs_echo_request() ? 1 : 0;
    }
    return monitor.get_fault().kind;
  }

  UnderlayMonitor monitor{true, false, {}};
  Time now = 100s;
  int request_count = 0;
};

TEST_F(UnderlayMonitorTest, ALinkErrorIsConfirmedAfterTheTimeout) {
  EXPECT_EQ(repeat_observation({"down"}, kUnderlayTimeout), kNone);
  EXPECT_EQ(repeat_observation({"down"}, kAddressRefreshInterval), kConfirmed);
  EXPECT_EQ(repeat_observation({}, kAddressRefreshInterval), kNone);
}

TEST_F(UnderlayMonitorTest, SilenceLeavesTheRouteUnknownAndOnlyWithoutASession) {
  EXPECT_EQ(repeat_observation({}), kNone);
  monitor.record_missing_bgp_session(false);
  EXPECT_EQ(repeat_observation(kAnswered), kNone);
  EXPECT_EQ(repeat_observation({}, 600s), kUnknown);
  EXPECT_TRUE(monitor.needs_echo_request());
  EXPECT_EQ(repeat_observation({.has_ingress = true}, kAddressRefreshInterval), kNone);
}

TEST_F(UnderlayMonitorTest, ASuspicionNeedsAnEarlierReplyAndACurrentControlReply) {
  monitor.record_missing_bgp_session(false);
  EXPECT_EQ(repeat_observation(kControlOnly), kUnknown);
  EXPECT_EQ(repeat_observation(kAnswered), kNone);
  EXPECT_EQ(repeat_observation({}), kUnknown);
  EXPECT_EQ(repeat_observation(kControlOnly, 600s), kSuspected);
}

TEST_F(UnderlayMonitorTest, RepliesThatStoppedLongBeforeTheSessionEndedAreNoEvidence) {
  for (const auto& [duration, expected] : {std::pair{60s, kSuspected}, {600s, kUnknown}}) {
    monitor.record_bgp_session();
    repeat_observation(kAnswered);
    repeat_observation(kControlOnly, duration);
    monitor.record_missing_bgp_session(false);
    EXPECT_EQ(repeat_observation(kControlOnly), expected);
  }
}

TEST_F(UnderlayMonitorTest, AReplyOfTheFirstHopPreventsASuspicion) {
  repeat_observation(kAnswered);
  monitor.record_missing_bgp_session(false);
  EXPECT_EQ(repeat_observation({.replies = {.has_first_hop_reply = true}}), kNone);
  EXPECT_EQ(
      repeat_observation({.replies = {.has_control_reply = true, .has_first_hop_reply = true}}),
      kUnknown);
  EXPECT_EQ(repeat_observation({.replies = {.has_first_hop_control_reply = true}}), kSuspected);
}

TEST_F(UnderlayMonitorTest, AnAnsweredGatewayWithASessionSendsTwoRequestsPerMinute) {
  repeat_observation(kAnswered);
  request_count = 0;
  repeat_observation(kAnswered, 600s);
  EXPECT_EQ(request_count, 20);
}

TEST_F(UnderlayMonitorTest, ASuspicionDoesNotShortenTheTimeoutOfAConfirmation) {
  monitor.record_missing_bgp_session(false);
  repeat_observation(kAnswered);
  repeat_observation(kControlOnly);
  monitor.record_missing_bgp_session(true);
  EXPECT_EQ(repeat_observation({}, kUnderlayTimeout), kSuspected);
  EXPECT_EQ(repeat_observation({}), kConfirmed);
}

TEST_F(UnderlayMonitorTest, FilteredEgressConfirmsTheLossOfTheSession) {
  EXPECT_EQ(repeat_observation({.has_filtered_egress = true}), kNone);
  monitor.record_missing_bgp_session(false);
  EXPECT_EQ(repeat_observation({.has_filtered_egress = true}), kConfirmed);
}

TEST_F(UnderlayMonitorTest, AGatewayThatNeverHadASessionSendsNoRequest) {
  monitor = UnderlayMonitor();
  monitor.record_missing_bgp_session(true);
  EXPECT_EQ(repeat_observation({}), kNone);
  EXPECT_EQ(request_count, 0);
}

}  // namespace
}  // namespace zinnia::underlay_monitor_test
