#include "replication/log_follower.h"

#include "replication/log_shipper.h"

namespace zinnia {

LogFollower::LogFollower(const VSwitchContext& context, ReplicaId replica_id, ByteQueue& log,
                         ReplicaState& state)
    : context_(context),
      replica_id_(replica_id),
      log_(log),
      state_(state),
      stream_(log, 2 * kMaxLogTail) {}

void LogFollower::handle_segment(const LogHeader& header, const Segment& segment, Address primary,
                                 Time now) {
  stream_.handle_segment(stream_.get_sender(header.epoch, primary), segment, Duration{}, now);
  tail_ = std::max(tail_, header.tail);
  if (header.start != LogHeader::kNoStartBulk) {
    context_.slice.local.activity.add_urgent_work();
  }
}

bool LogFollower::apply_records(uint64_t max_bytes, Time now) {
  const uint64_t budget_end = stream_.get_position() + max_bytes;
  RecordBatch& batch = context_.slice.local.batch;
  while (!has_failed_ && stream_.get_position() < budget_end && stream_.peek_records(1, batch)) {
    stream_.consume_batch(batch);
    has_failed_ = !state_.apply_record(batch.bodies.front(), stream_.get_position(), now);
  }
  log_.trim(std::min(tail_, stream_.get_position()));
  return !has_failed_ && stream_.get_position() >= budget_end;
}

void LogFollower::seal(Time now) {
  apply_records(log_.get_size(), now);
  stream_.discard_unread();
}

void LogFollower::send_acks(bool is_complete, Time now) {
  if (has_failed_) {
    return;
  }
  stream_.send_acks(
      stream_.get_position(), now, [&](const StreamReceiver::Sender& sender, Bytes ack) {
        const LogAckHeader header{context_.id, replica_id_, sender.epoch, is_complete ? 1U : 0U};
        context_.slice.get_writer(sender.address)
            .send_message(MessageType::kLogAck, view_object(header), ack);
      });
}

}  // namespace zinnia
