#include "replication/snapshot_client.h"

#include "replication/snapshot_server.h"

namespace zinnia {
namespace {

constexpr uint64_t kWindow = uint64_t{128} << 20;
// A turn only copies them.
constexpr int kMaxChunksPerTurn = 32;

}  // namespace

SnapshotClient::SnapshotClient(const VSwitchContext& context, TableBuilder& builder,
                               const SnapshotHeader& header, const SnapshotRequest& request,
                               proto::Member source)
    : context_(context),
      builder_(builder),
      header_(header),
      request_(request),
      source_(std::move(source)),
      queue_(context.slice.local.allocator, 0),
      stream_(queue_, kWindow),
      task_(context.slice.local.scheduler, Priority::kBackground,
            [this](Time now) { return receive_snapshot(now); }),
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

Time SnapshotClient::receive_snapshot(Time now) {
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
  const Time deadline = forward_chunks(now);
  stream_.send_acks(stream_.get_position(), now, [&](const StreamReceiver::Sender&, Bytes ack) {
    writer.send_message(MessageType::kSnapshotAck, view_object(header_), ack);
  });
  return deadline;
}

Time SnapshotClient::forward_chunks(Time now) {
  RecordBatch& batch = context_.slice.local.batch;
  for (int index = 0; index < kMaxChunksPerTurn; ++index) {
    if (has_failed_ || !stream_.peek_records(1, batch) || !builder_.request_chunk_space()) {
      return kNever;
    }
    ByteReader reader(batch.bodies.front());
    const auto header = reader.read_object<SnapshotRecordHeader>();
    has_failed_ = reader.has_failed();
    if (has_failed_) {
      context_.counters.drops.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
    } else {
      builder_.add_chunk({header_.attempt, header.end_position}, reader.get_remaining());
    }
    stream_.consume_batch(batch);
    queue_.trim(stream_.get_position());
  }
  return now;
}

}  // namespace zinnia
