// The report and the plot of a run that is interrupted, or whose traffic stops.
#include <gmock/gmock.h>

#include "lab/html_report.h"
#include "traffic/synthetic_stream.h"

namespace zinnia::lab::partial_run_test {
namespace {

using ::testing::HasSubstr;

// A run of 9 s, which gives the plot 100 px/s from x = 64. No packet arrives from 3 s on.
Observations make_observations() {
  Observations observations;
  observations.traffic_window = observations.measurement = {0s, 9s};
  traffic::add_stream(
      observations.workload.traffic, 1,
      [](Time time) { return time < 3s ? std::optional<Duration>(1ms) : std::nullopt; }, 9s);
  return observations;
}

TEST(PartialRunTest, AnInterruptedRunReportsThePacketsSoFar) {
  Observations observations = make_observations();
  observations.workload.traffic.mutable_receivers(0)->set_delivered(30'000);
  const proto::Report report =
      build_aborted_report(absl::CancelledError("interrupted"), observations);
  EXPECT_EQ(report.packets().delivered(), 30'000U);
  EXPECT_EQ(report.packets().sent(), 90'000U);
  EXPECT_THAT(report.violations(), ::testing::IsEmpty());
}

TEST(PartialRunTest, ThePlotShowsAnOperationDuringAFault) {
  Observations observations = make_observations();
  observations.events.operations.push_back({.window = {1s, 2s}});
  observations.events.faults = {{.injection = {0s, 0s}, .repair_time = 3s, .is_repaired = true}};
  const std::string plot = format_delay_plot(observations);
  EXPECT_THAT(plot, HasSubstr(R"(<rect x="164.0" y="34" width="100.0" height="100")"));
  EXPECT_THAT(plot, HasSubstr(R"(<rect x="64.0" y="134" width="300.0" height="100")"));
}

TEST(PartialRunTest, ThePlotShowsTheWholeOutageOfAnUnrepairedFault) {
  Observations observations = make_observations();
  observations.events.faults = {{.injection = {2s, 2s}, .repair_time = 2s}};
  const std::string plot = format_delay_plot(observations);
  EXPECT_THAT(plot, HasSubstr(R"(<rect x="264.0" y="134" width="700.0")"));
  EXPECT_THAT(plot, HasSubstr(R"(<rect x="364.0" y="234" width="600.0")"));
}

}  // namespace
}  // namespace zinnia::lab::partial_run_test
