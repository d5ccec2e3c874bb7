// The replicas of one vswitch, on one switch, with each message delivered or withheld by the test.
#include <gtest/gtest.h>

#include "failover/replica.h"

namespace zinnia::simulation::log_messages_test {
namespace {

constexpr Address kAddress{1};
constexpr EndpointId kVSwitchId = 7;
constexpr ReplicaId kPrimaryId = 1;
constexpr ReplicaId kBackupId = 2;
constexpr ReplicaId kCandidateId = 3;
constexpr Time kNow = 1s;

struct Message {
  ReplicaHeader get_header() const { return load<ReplicaHeader>(body.data()); }

  MessageType type;
  ByteVector body;
};

// The third member never answers, so each commit needs the backup.
class LogMessages : public ::testing::Test {
 protected:
  LogMessages() {
    desired.placement.set_generation(1);
    proto::ReplicaSet& replica_set = *desired.placement.mutable_current();
    replica_set.set_epoch(1);
    replica_set.set_term(1);
    replica_set.set_planned_primary_id(kPrimaryId);
    for (const ReplicaId id : {kPrimaryId, kBackupId, kCandidateId}) {
      proto::Member& member = *replica_set.add_members();
      member.set_replica_id(id);
      member.set_address(kAddress.value);
    }
    outbox.set_time(kNow);
    primary.emplace(context, desired, kPrimaryId, false, kNow);
    backup.emplace(context, desired, kBackupId, false, kNow);
    primary->run_control(kNow);
    for (int round = 0; round < 2; ++round) {
      deliver_messages(take_messages(kBackupId), *backup);
      deliver_messages(take_messages(kPrimaryId), *primary);
    }
  }

  // Runs the queued work, and returns what it has sent to `replica_id`.
  std::vector<Message> take_messages(ReplicaId replica_id) {
    for (const Priority priority : kPriorities) {
      scheduler.run_tasks(priority, kNow);
    }
    outbox.flush();
    outbox.deliver_local_sections([&](Bytes sections) {
      for (ByteReader reader(sections); !reader.is_empty();) {
        for (ByteReader section(reader.read_bytes(reader.read_object<SliceSectionHeader>().size));
             !section.is_empty();) {
          const auto header = section.read_object<MessageHeader>();
          const Bytes body = section.read_bytes(header.size);
          Message message{header.type, {body.begin(), body.end()}};
          inboxes[message.get_header().to_replica].push_back(std::move(message));
        }
      }
    });
    return std::exchange(inboxes[replica_id], {});
  }

  static void deliver_messages(const std::vector<Message>& messages, Replica& replica) {
    for (const Message& message : messages) {
      EXPECT_TRUE(replica.handle_message(message.type, message.body, kAddress, kNow));
    }
  }

  // Returns the messages that carry the new record to the backup.
  std::vector<Message> append_record() {
    EXPECT_TRUE(primary->append_barrier(kNow));
    return take_messages(kBackupId);
  }

  // The candidate's log is as the backup's applied one.
  void request_vote() {
    Message request{MessageType::kVote};
    append_object(request.body, ReplicaHeader{kVSwitchId, kBackupId, kCandidateId, {1, 2}});
    append_object(request.body, Vote{Vote::Kind::kRequest, backup->get_log().get_prefix()});
    deliver_messages({request}, *backup);
  }

  Vote take_vote() {
    const std::vector<Message> messages = take_messages(kCandidateId);
    const auto vote = std::ranges::find(messages, MessageType::kVote, &Message::type);
    EXPECT_NE(vote, messages.end());
    return vote == messages.end() ? Vote{} : load<Vote>(&vote->body[sizeof(ReplicaHeader)]);
  }

  bool is_log_committed() const {
    return primary->get_log().get_commit_position() == primary->get_log().get_position();
  }

  // Whether `record` commits, if the backup gets it now and the primary only its acknowledgements.
  bool try_commit(const std::vector<Message>& record) {
    deliver_messages(record, *backup);
    std::vector<Message> acks = take_messages(kPrimaryId);
    std::erase_if(acks, [](const Message& ack) { return ack.type != MessageType::kLogAck; });
    deliver_messages(acks, *primary);
    return is_log_committed();
  }

  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{kAddress}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 1s};
  FunctionGuard guard;
  SwitchContext local{.address = kAddress,
                      .failure_timeout = 1s,
                      .allocator = allocator,
                      .scheduler = scheduler,
                      .outbox = outbox,
                      .monitor = monitor,
                      .guard = &guard};
  SliceContext slice{local, 1};
  EndpointCounters counters;
  StateReclaimer reclaimer{scheduler};
  Task task{scheduler, Priority::kForeground, [this](Time now) { return primary->run(now); }};
  Task control_task{scheduler, Priority::kControl, [](Time) { return kNever; }};
  RangeFetches transfers{slice};
  VSwitchContext context{slice, transfers, kVSwitchId, counters, reclaimer, task, control_task};
  DesiredVSwitch desired;
  std::optional<Replica> primary;
  std::optional<Replica> backup;
  std::map<ReplicaId, std::vector<Message>> inboxes;
};

// The same on a switch with many active slices.
class DeferredRecords : public LogMessages {
 protected:
  DeferredRecords() {
    outbox.raise_feature_level(kMaxFeatureLevel);
    for (int index = 0; index < 100; ++index) {
      Time last_window = Time::min();
      local.activity.add_slice(last_window);
    }
    local.activity.update_window(kNow);
    EXPECT_TRUE(try_commit(append_record()));
  }

  bool is_log_applied() const {
    return backup->get_log().get_position() == primary->get_log().get_position();
  }
};

TEST_F(DeferredRecords, CommitAtOnceAndAreAppliedByATimer) {
  EXPECT_FALSE(is_log_applied());
  scheduler.run_tasks(Priority::kRelease, kNow + 7ms);
  EXPECT_FALSE(is_log_applied());
  scheduler.run_tasks(Priority::kRelease, kNow + 12ms);
  EXPECT_TRUE(is_log_applied());
}

TEST_F(DeferredRecords, AreAppliedWhenThePrimaryEndsHedging) {
  ASSERT_FALSE(is_log_applied());
  primary->get_term()->get_shipper().set_hedging(false);
  task.wake();
  EXPECT_TRUE(try_commit(take_messages(kBackupId)));
  EXPECT_TRUE(is_log_applied());
}

TEST_F(DeferredRecords, AreAppliedBeforeAControlStep) {
  ASSERT_FALSE(is_log_applied());
  backup->run_control(kNow);
  EXPECT_TRUE(is_log_applied());
}

TEST_F(DeferredRecords, CountInAVote) {
  ASSERT_FALSE(is_log_applied());
  request_vote();
  EXPECT_EQ(take_vote().kind, Vote::Kind::kRefusal);
}

TEST_F(LogMessages, BackupCommitsARecordOfItsTerm) {
  ASSERT_TRUE(is_log_committed());
  const std::vector<Message> record = append_record();
  ASSERT_FALSE(is_log_committed());
  EXPECT_TRUE(try_commit(record));
}

TEST_F(LogMessages, BackupThatHasVotedAcknowledgesNothingOfTheEarlierTerm) {
  const std::vector<Message> record = append_record();
  request_vote();
  ASSERT_EQ(take_vote().kind, Vote::Kind::kGrant);
  EXPECT_FALSE(try_commit(record));
}

TEST_F(LogMessages, FencedBackupAcknowledgesNothing) {
  const std::vector<Message> record = append_record();
  desired.placement.set_fence_epoch(2);
  EXPECT_FALSE(try_commit(record));
}

// A backup acknowledges the records that it has received, and may apply them in later turns.
TEST_F(LogMessages, VoteCountsUnappliedRecords) {
  deliver_messages(append_record(), *backup);
  ASSERT_LT(backup->get_log().get_position(), primary->get_log().get_position());
  request_vote();
  const Vote vote = take_vote();
  EXPECT_EQ(vote.kind, Vote::Kind::kRefusal);
  EXPECT_EQ(vote.log, primary->get_log().get_prefix());
}

// A follower discards its unapplied bytes when it starts a session.
TEST_F(LogMessages, AcknowledgementOfAnEarlierSessionCommitsNothing) {
  const uint64_t position = primary->get_log().get_position();
  deliver_messages(append_record(), *backup);
  const std::vector<Message> former_acks = take_messages(kPrimaryId);
  ASSERT_EQ(former_acks.size(), 1);
  auto header = load<LogAckHeader>(former_acks[0].body.data());
  ++header.status.session;
  Message ack{MessageType::kLogAck};
  append_object(ack.body, header);
  append_object(ack.body, AckHeader{position, position});
  deliver_messages({ack}, *primary);
  deliver_messages(former_acks, *primary);
  EXPECT_FALSE(is_log_committed());
}

}  // namespace
}  // namespace zinnia::simulation::log_messages_test
