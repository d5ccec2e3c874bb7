#include "replication/snapshot_client.h"

#include "replication/snapshot_server.h"

namespace zinnia {
namespace {

constexpr uint64_t kWindow = uint64_t{128} << 20;
constexpr int kChunksPerTurn = 4;

}  // namespace

SnapshotClient::SnapshotClient(const VSwitchContext& context, StateStore& store,
                               const SnapshotHeader& header, const SnapshotRequest& request,
                               proto::Member source)
    : context_(context),
      store_(store),
      header_(header),
      request_(request),
      source_(std::move(source)),
      queue_(context.slice.local.allocator, 0),
      stream_(queue_, kWindow),
      task_(context.slice.local.scheduler, Priority::kBackground,
            [this](Time now) { return run(now); }),
      watch_(context.slice.watch_peer(Address{source_.address()}, &task_)) {
  task_.wake();
}

void SnapshotClient::handle_segment(const SnapshotHeader& header, const Segment& segment,
                                    Time now) {
  if (header.attempt == header_.attempt) {
    stream_.receive_segment(stream_.get_sender(0, Address{source_.address()}), segment, Duration{},
                            now);
    task_.wake();
  }
}

Time SnapshotClient::run(Time now) {
  const MessageWriter writer = context_.slice.get_writer(Address{source_.address()});
  if (stream_.get_senders().empty()) {
    const Duration rtt = context_.slice.estimate_first_contact_rtt(Address{source_.address()});
    if (retry_.is_due(now, rtt)) {
      writer.send_message(MessageType::kSnapshotRequest, view_object(header_),
                          view_object(request_));
      retry_.record_attempt(now);
    }
    return retry_.get_deadline(rtt);
  }
  watch_.reset();
  const Time deadline = apply_chunks(now);
  stream_.send_acks(stream_.get_position(), now, [&](const StreamReceiver::Sender&, Bytes ack) {
    writer.send_message(MessageType::kSnapshotAck, view_object(header_), ack);
  });
  return deadline;
}

Time SnapshotClient::apply_chunks(Time now) {
  RecordBatch& batch = context_.slice.local.batch;
  for (int index = 0; index < kChunksPerTurn; ++index) {
    if (has_failed_ || end_position_.has_value() || !stream_.peek_records(1, batch)) {
      return kNever;
    }
    if (!context_.slice.local.allocator.has_reserve()) {
      return now + kReservePollInterval;
    }
    has_failed_ = !apply_chunk(batch.bodies.front());
    stream_.consume_batch(batch);
    queue_.trim(stream_.get_position());
  }
  return now;
}

bool SnapshotClient::apply_chunk(Bytes record) {
  ByteReader reader(record);
  const auto header = reader.read_object<SnapshotRecordHeader>();
  const std::optional<size_t> entry_count = store_.apply_snapshot(reader.get_remaining());
  if (reader.has_failed() || !entry_count.has_value()) {
    context_.counters.drops.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
    return false;
  }
  entry_count_ += *entry_count;
  if (header.end_position != 0) {
    end_position_ = header.end_position;
    context_.task.wake();
  }
  return true;
}

}  // namespace zinnia
