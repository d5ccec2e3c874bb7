#include "controller/event_log.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace zinnia {
namespace {

// Returns the events after `cursor` of a store in generation 0 that has one event at `revision`.
proto::EventList read_store_events(kv::Revision revision, std::optional<EventCursor> cursor) {
  EventLog log([](const proto::MoveView&) {});
  kv::Snapshot snapshot{};
  snapshot.revision = revision;
  log.handle_reload(snapshot);
  log.add_observed_events({proto::ClusterEvent()});
  return log.read_events(cursor, 10);
}

TEST(EventLogTest, KnownBugTheCursorOfALostStoreHidesEvents) {
  const auto cursor = parse_event_cursor(read_store_events(100, std::nullopt).next_cursor());
  ASSERT_TRUE(cursor.ok());
  const proto::EventList list = read_store_events(1, *cursor);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(list.incomplete() || !list.events().empty()) << "OPS-32",
                          "OPS-32");
}

}  // namespace
}  // namespace zinnia
