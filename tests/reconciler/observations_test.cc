#include "reconciler/state/observations.h"

#include <gtest/gtest.h>

namespace zinnia::testing::observations_test {
namespace {

TEST(ObservationsTest, PacketRateIgnoresFirstSamplesAndBursts) {
  reconciler::Observations observations;
  observations.open_session(1, {}, {});
  const auto report_load = [&](uint64_t time_ms, std::optional<uint64_t> packet_count) {
    proto::SwitchMessage message;
    message.mutable_load()->set_time_ns(time_ms * 1'000'000);
    if (packet_count) {
      message.mutable_load()->add_endpoints()->set_packets_in(*packet_count);
    }
    observations.record_message(1, message, {});
    return packet_count ? observations.find_connection(1)->loads.at(0).resources.packets_per_s : 0;
  };
  report_load(1000, std::nullopt);
  EXPECT_EQ(report_load(2000, 16'000'000), 0U);
  EXPECT_EQ(report_load(3000, 16'002'000), 2000U);
  EXPECT_EQ(report_load(3001, 16'003'000), 2000U);
  EXPECT_EQ(report_load(4000, 16'004'000), 2000U);
}

}  // namespace
}  // namespace zinnia::testing::observations_test
