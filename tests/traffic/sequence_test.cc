#include "traffic/sequence.h"

#include <gtest/gtest.h>

#include <set>

#include "traffic/random.h"

namespace zinnia::traffic::sequence_test {
namespace {

TEST(SequenceTracker, AgreesWithASetForGapsOfEveryAge) {
  Random random(1);
  SequenceTracker tracker;
  std::set<uint64_t> arrivals;
  for (int count = 0; count < 100'000; ++count) {
    const uint64_t end = tracker.get_sequence_end();
    const uint64_t distance = random.draw_below(count % 100 == 0 ? 1 << 20 : 80);
    const uint64_t sequence =
        random.draw_below(4) == 0 ? end + distance : end - std::min(end, distance);
    ASSERT_EQ(tracker.record_arrival(sequence) != SequenceTracker::Arrival::kDuplicate,
              arrivals.insert(sequence).second);
  }
  proto::ReceiverRecord expected;
  for (const uint64_t sequence : arrivals) {
    if (expected.sequence_end() < sequence) {
      expected.add_gap_begins(expected.sequence_end());
      expected.add_gap_ends(sequence);
    }
    expected.set_sequence_end(sequence + 1);
  }
  proto::ReceiverRecord record;
  tracker.write_record(record);
  EXPECT_TRUE(record.SerializeAsString() == expected.SerializeAsString());
}

}  // namespace
}  // namespace zinnia::traffic::sequence_test
