#include "controller/event_log.h"

#include <gmock/gmock.h>

namespace zinnia::event_log_test {
namespace {

// Returns the events after `cursor` of a store in generation 0 that has one event at `revision`.
proto::EventList read_store_events(uint32_t store_id, kv::Revision revision,
                                   std::optional<EventCursor> cursor) {
  EventLog log([](const proto::MoveView&) {});
  proto::StoreRecord record;
  record.mutable_meta()->set_slice_id_offset(store_id);
  log.add_snapshot_entries(
      {{{"/zinnia/state/meta", "", 1, std::make_shared<proto::StoreRecord>(record)}}});
  log.finish_snapshot(0, revision);
  log.add_observed_events({proto::ClusterEvent()});
  return log.read_events(cursor, 10);
}

TEST(EventLogTest, CursorOfALostStoreHidesNoEvent) {
  auto cursor = parse_event_cursor(read_store_events(7, 100, std::nullopt).next_cursor());
  ASSERT_TRUE(cursor.ok());
  const proto::EventList list = read_store_events(8, 1, *cursor);
  EXPECT_TRUE(list.incomplete());
  EXPECT_EQ(list.events_size(), 1);
  cursor = parse_event_cursor(list.next_cursor());
  ASSERT_TRUE(cursor.ok());
  EXPECT_EQ(cursor->revision, 1);
  EXPECT_FALSE(read_store_events(8, 1, *cursor).incomplete());
}

TEST(EventLogTest, AReloadIsAGapAfterTheLastEarlierEvent) {
  EventLog log([](const proto::MoveView&) {});
  for (const kv::Revision revision : {10, 10, 20}) {
    log.finish_snapshot(0, revision);
    log.add_observed_events({proto::ClusterEvent()});
  }
  log.finish_snapshot(0, 30);
  EXPECT_THAT(log.read_events(EventCursor(), 10).gap_indexes(), testing::ElementsAre(1, 2));
}

TEST(EventLogTest, TheZeroCursorMissesEventsOnlyIfTheSnapshotImpliesAny) {
  EventLog log([](const proto::MoveView&) {});
  log.finish_snapshot(0, 10);
  EXPECT_FALSE(log.read_events(EventCursor(), 10).incomplete());
  proto::StoreRecord record;
  record.mutable_switch_record();
  log.add_snapshot_entries(
      {{{"/zinnia/state/switches/s1", "", 1, std::make_shared<proto::StoreRecord>(record)}}});
  log.finish_snapshot(0, 20);
  EXPECT_TRUE(log.read_events(EventCursor(), 10).incomplete());
}

}  // namespace
}  // namespace zinnia::event_log_test
