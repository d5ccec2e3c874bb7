#include "link/time/time_record.h"

#include <gtest/gtest.h>

#include <random>

namespace zinnia::time_record_test {
namespace {

TEST(TimeRecord, EncodingOnlyWidensTheBounds) {
  std::mt19937_64 random(1);
  const auto draw_duration = [&](int max_bit_count) {
    const uint64_t bits = random();
    return Duration(bits >> (63 - random() % max_bit_count));
  };
  for (int round = 0; round < 10'000; ++round) {
    const Time clock = draw_duration(61);
    const Time latest = clock - draw_duration(55);
    const TimeRecord record{{latest - draw_duration(55), latest}, latest - draw_duration(55)};
    const EncodedTimeRecord bytes = encode_time_record(record);
    const Bytes body = Bytes(bytes).subspan(kRecordHeaderSize);
    ASSERT_TRUE(is_control_record(body.size()));
    const TimeRecord parsed = parse_time_record(body, clock).value();
    ASSERT_GE(parsed.arrival.latest, latest);
    ASSERT_LT(parsed.arrival.latest, latest + 1us);
    for (const auto& [actual, expected] :
         {std::pair(parsed.arrival.earliest, record.arrival.earliest),
          {parsed.watermark, record.watermark}}) {
      ASSERT_LE(actual, expected);
      ASSERT_GE(actual, expected - (latest - expected) / 100'000 - 2us);
    }
  }
}

TEST(TimeRecord, OtherControlRecordsAreNotParsed) {
  EncodedTimeRecord bytes = encode_time_record({});
  const MutableBytes body = MutableBytes(bytes).subspan(kRecordHeaderSize);
  EXPECT_FALSE(parse_time_record({}, 0s));
  EXPECT_FALSE(parse_time_record(body.first(body.size() - 1), 0s));
  ++body[0];
  EXPECT_FALSE(parse_time_record(body, 0s));
}

}  // namespace
}  // namespace zinnia::time_record_test
