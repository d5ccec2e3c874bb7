#include "replication/replica_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace zinnia::replica_log_test {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr View kView{1, 1};
constexpr uint64_t kPacketRecordSize = kRecordHeaderSize + kMinPacketSize;

struct CommittedLink {
  uint32_t link_index;
  uint64_t input;
  uint64_t output;
  uint64_t record_end;
};

// Each link has its serial as its link ID and as its peer's ID.
class ReplicaLogTest : public testing::Test {
 protected:
  ReplicaLogTest() {
    append_checkpoint({11, 12});
    commit_records(log.get_position());
    take_control_wake_up();
  }

  // A link that continues keeps its cursors.
  uint64_t append_checkpoint(const std::vector<uint32_t>& serials) {
    proto::Checkpoint checkpoint;
    checkpoint.mutable_replica_set()->set_epoch(kView.epoch);
    checkpoint.mutable_replica_set()->set_term(kView.term);
    checkpoint.mutable_replica_set()->add_members();
    proto::VSwitchConfig config;
    config.set_version(log.get_state().get_config().version() + 1);
    for (const uint32_t serial : serials) {
      proto::Port& port = *config.add_ports();
      port.set_name(config.ports_size() == 1 ? "inside" : "outside");
      port.set_link_id(serial);
      port.set_peer_id(serial);
      proto::Checkpoint::Link& entry = *checkpoint.add_links();
      entry.set_serial(serial);
      if (const ReplicaState::Link* link = log.get_state().find_link(serial)) {
        entry.set_input_cursor(link->cursors.input);
        entry.set_output_cursor(link->cursors.output);
      }
    }
    checkpoint.set_config(config.SerializeAsString());
    EXPECT_TRUE(log.append_checkpoint(checkpoint, 0s));
    return log.get_position();
  }

  // Advances both cursors of the link by one packet. Returns the end of the record.
  uint64_t append_packet(uint32_t link_index) {
    const ReplicaState::Link& link = log.get_state().get_links()[link_index];
    link.outputs->append_record(ByteVector(kMinPacketSize));
    ++log.get_state().get_processed_traffic().packets_in;
    log.get_state().get_unlogged_drops().count_drop(proto::DROP_REASON_POLICY);
    log.append_batch(
        std::array{LinkUpdate{link_index, link.cursors.input + 1, link.outputs->get_end(), 0}}, {},
        {}, log.get_position(), 0s);
    return log.get_position();
  }

  std::vector<CommittedLink> commit_records(uint64_t position) {
    std::vector<CommittedLink> links;
    log.commit_records(position, [&](uint32_t index, const LinkCursors& cursors, uint64_t end) {
      links.push_back({index, cursors.input, cursors.output / kPacketRecordSize, end});
    });
    return links;
  }

  // The number of packets that a primary whose log ends at `position` may get for that link.
  uint64_t count_valid_outputs(uint32_t serial, uint64_t position) const {
    return log.find_outputs({context.id, serial, 0, 0}, {kView, position})
               .find_range({0, UINT64_MAX})
               .end /
           kPacketRecordSize;
  }

  bool undo_records(uint64_t position) {
    return log.undo_conflicts(std::array{ViewStart{kView, 0}, ViewStart{{1, 2}, position}});
  }

  bool take_control_wake_up() {
    scheduler.run_tasks(Priority::kControl, 0s);
    return std::exchange(has_control_task_run, false);
  }

  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 1s};
  SwitchContext switch_context{{}, {}, 1s, allocator, scheduler, outbox, monitor};
  SliceContext slice{switch_context, 1};
  EndpointCounters counters;
  StateReclaimer reclaimer{scheduler};
  bool has_control_task_run = false;
  Task task{scheduler, Priority::kControl, [this](Time) {
              has_control_task_run = true;
              return kNever;
            }};
  RangeFetches transfers{slice};
  VSwitchContext context{slice, transfers, 1, counters, reclaimer, task, task};
  ReplicaLog log{context, 0s};
};

TEST_F(ReplicaLogTest, CommitReleasesOnlyTheLinksOfWholeRecords) {
  const uint64_t first_end = append_packet(1);
  const uint64_t second_end = append_packet(0);
  const uint64_t third_end = append_packet(1);
  EXPECT_THAT(commit_records(first_end - 1), IsEmpty());
  EXPECT_THAT(commit_records(third_end - 1),
              ElementsAre(FieldsAre(1, 1, 1, first_end), FieldsAre(0, 1, 1, second_end)));
  EXPECT_EQ(log.get_commit_position(), second_end);
  EXPECT_EQ(log.get_edit_floor(), first_end);
  EXPECT_EQ(counters.packets_in, 2);
  EXPECT_EQ(counters.drops.get_total(), 2);
  EXPECT_THAT(commit_records(third_end), ElementsAre(FieldsAre(1, 2, 2, third_end)));
  EXPECT_FALSE(take_control_wake_up());
}

TEST_F(ReplicaLogTest, CommitFollowsARenumberedLinkAndSkipsARemovedOne) {
  append_packet(0);
  const uint64_t batch_end = append_packet(1);
  const uint64_t checkpoint_end = append_checkpoint({12, 13});
  take_control_wake_up();
  EXPECT_THAT(commit_records(batch_end), ElementsAre(FieldsAre(0, 1, 1, batch_end)));
  EXPECT_FALSE(take_control_wake_up());
  EXPECT_THAT(commit_records(checkpoint_end),
              ElementsAre(FieldsAre(0, 1, 1, checkpoint_end), FieldsAre(1, 0, 0, checkpoint_end)));
  EXPECT_TRUE(take_control_wake_up());
}

TEST_F(ReplicaLogTest, DeposedPrimaryUndoesThreeRecordsAndReleasesNoneOfThem) {
  const uint64_t kept_end = append_packet(0);
  append_packet(0);
  append_checkpoint({12, 13});
  append_packet(0);
  EXPECT_FALSE(undo_records(kept_end + 1));
  ASSERT_TRUE(undo_records(kept_end));
  EXPECT_EQ(log.get_bytes().get_end(), kept_end);
  const std::vector<ReplicaState::Link>& links = log.get_state().get_links();
  EXPECT_EQ(links[0].serial, 11);
  EXPECT_EQ(links[0].cursors, (LinkCursors{1, kPacketRecordSize}));
  EXPECT_EQ(links[0].outputs->get_end(), kPacketRecordSize);
  EXPECT_EQ(links[1].outputs->get_end(), 0);
  EXPECT_THAT(commit_records(UINT64_MAX), ElementsAre(FieldsAre(0, 1, 1, kept_end)));
  EXPECT_EQ(counters.packets_in, 1);
  EXPECT_EQ(counters.drops.get_total(), 1);
  EXPECT_FALSE(undo_records(kept_end - 1));
}

TEST_F(ReplicaLogTest, SuppliesOnlyTheOutputsOfTheRequestersPrefix) {
  const std::array ends{append_packet(0), append_packet(0), append_packet(1), append_packet(0)};
  // The queues of pending records then start above the beginning of their storage.
  commit_records(ends[0]);
  append_checkpoint({12, 11});
  const uint64_t last_end = append_packet(1);
  EXPECT_EQ(count_valid_outputs(11, ends[0]), 1);
  EXPECT_EQ(count_valid_outputs(11, ends[2]), 2);
  EXPECT_EQ(count_valid_outputs(11, ends[3]), 3);
  EXPECT_EQ(count_valid_outputs(11, last_end), 4);
  EXPECT_EQ(count_valid_outputs(12, ends[1]), 0);
  EXPECT_EQ(count_valid_outputs(12, ends[2]), 1);
}

TEST_F(ReplicaLogTest, WatchWakesTheControlTaskOnceItsPositionCommits) {
  const std::array ends{append_packet(0), append_packet(0), append_packet(0)};
  log.watch_commit(ends[1]);
  commit_records(ends[0]);
  EXPECT_FALSE(take_control_wake_up());
  commit_records(ends[2]);
  EXPECT_TRUE(take_control_wake_up());
  log.watch_commit(ends[1]);
  EXPECT_TRUE(take_control_wake_up());
}

}  // namespace
}  // namespace zinnia::replica_log_test
