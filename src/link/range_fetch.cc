#include "link/range_fetch.h"

namespace zinnia {
namespace {

// The requester asks again if it still needs the range.
constexpr uint32_t kMaxUnansweredProbeCount = 6;
// Holes that are further apart are requested separately.
constexpr uint64_t kMaxRedundantBytes = uint64_t{64} << 10;

}  // namespace

ByteRange RangeSource::find_range(ByteRange range) const {
  if (queue == nullptr) {
    return {};
  }
  const ByteRange known = queue->find_known_range(range.begin);
  return {known.begin, std::min({known.end, range.end, limit})};
}

RangeFetches::RangeFetches(SliceContext& slice)
    : slice_(slice),
      task_(
          slice.local.scheduler, Priority::kForeground, [this](Time now) { return transmit(now); },
          &slice.account) {}

bool RangeFetches::Server::is_finished() const {
  const uint64_t consumed = stream->get_consumed();
  return consumed >= header.range.end || consumed < queue->get_begin() ||
         header.range.end > queue->get_end() ||
         stream->get_unanswered_probe_count() > kMaxUnansweredProbeCount;
}

void RangeFetches::handle_request(const RangeHeader& request, const RangeSource& source,
                                  Address requester) {
  const std::pair key(requester, request.stream);
  // No later packet of the link can be delivered before an urgent range, as before a commit.
  const TrafficClass traffic_class =
      request.urgent_offset != 0 ? TrafficClass::kLog : TrafficClass::kPackets;
  if (const auto server = servers_.find(key);
      server != servers_.end() && server->second.header.request_id >= request.request_id) {
    server->second.stream->set_traffic_class(traffic_class);
    return;
  }
  const RangeHeader header{request.stream, request.request_id, source.find_range(request.range),
                           source.wait_hop_count};
  if (header.range.is_empty()) {
    append_segment({slice_.get_writer(requester), MessageType::kRangeData, view_object(header)}, 0,
                   0, 0, UINT64_MAX);
    return;
  }
  servers_.erase(key);
  const Server& server = servers_[key] = {
      header, source.queue,
      std::make_unique<StreamSender>(source.queue->get_bytes(), header.range.begin, traffic_class)};
  server.stream->set_destination(
      {slice_.get_writer(requester), MessageType::kRangeData, view_object(server.header)});
  server.stream->release_output(header.range.end);
  task_.wake();
}

void RangeFetches::handle_ack(const RangeHeader& header, const Ack& ack, Address requester,
                              Time now) {
  const auto server = servers_.find({requester, header.stream});
  if (server != servers_.end() && server->second.header.request_id == header.request_id &&
      !server->second.is_finished()) {
    server->second.stream->handle_ack(ack, now);
    task_.wake();
  }
}

void RangeFetches::handle_segment(const RangeHeader& header, const Segment& segment, Time now) {
  if (const auto client = clients_.find(header.request_id); client != clients_.end()) {
    client->second->handle_segment(header, segment, now);
  }
}

Time RangeFetches::transmit(Time now) {
  std::erase_if(servers_, [](const auto& entry) { return entry.second.is_finished(); });
  Time deadline = kNever;
  for (auto& [key, server] : servers_) {
    server.stream->transmit_stream(now);
    deadline = std::min(deadline, server.stream->get_due_time());
  }
  return deadline;
}

RangeClient::RangeClient(RangeFetches& transfers, std::shared_ptr<SparseQueue> queue,
                         const LogPrefix& prefix, Task& task)
    : transfers_(transfers), queue_(std::move(queue)), prefix_(prefix), task_(task) {}

RangeClient::~RangeClient() { transfers_.clients_.erase(request_.request_id); }

void RangeClient::handle_segment(const RangeHeader& header, const Segment& segment, Time now) {
  if (header.stream != request_.stream) {
    return;
  }
  task_.wake();
  pass_hop_count_ = std::max(pass_hop_count_, header.wait_hop_count);
  if (header.range.is_empty()) {
    next_offset_ = request_.range.end;
    download_.reset();
    if (select_range(header.stream, now)) {
      retry_ = {};
    }
    return;
  }
  if (header.range.begin < request_.range.begin || header.range.end > request_.range.end) {
    return;
  }
  // A holder that had given up starts again, perhaps with less.
  if (download_ == nullptr || header.range.begin > download_->stream.get_position() ||
      header.range.end != download_->end) {
    download_ = std::make_unique<Download>(transfers_.slice_.local.allocator, header.range);
  }
  download_->stream.receive_segment(download_->stream.get_sender(0, holder_), segment, {}, now);
}

void RangeClient::store_records(Time now) {
  SliceContext& slice = transfers_.slice_;
  StreamReceiver& stream = download_->stream;
  const uint64_t first_position = stream.get_position();
  for (RecordBatch& batch = slice.local.batch; stream.peek_records(SIZE_MAX, batch);) {
    const uint64_t offset = stream.get_position();
    if (queue_->overlaps_hole({offset, offset + batch.bytes.size()})) {
      queue_->fill(offset, batch.bytes);
      has_progress_ = true;
      is_exhausted_ = false;
    }
    stream.consume_batch(batch);
  }
  download_->queue.trim(stream.get_position());
  stream.send_acks(stream.get_position(), now, [&](const StreamReceiver::Sender&, Bytes ack) {
    slice.get_writer(holder_).send_message(MessageType::kRangeAck, view_object(request_), ack);
  });
  if (stream.get_position() > first_position) {
    next_offset_ = stream.get_position();
    retry_ = {};
    if (next_offset_ < download_->end) {
      // The server repairs losses by itself, so only its failure needs another request.
      retry_.record_attempt(now + kMaxRetryInterval);
    }
  }
}

// A late answer must not count for the next pass, which starts again at the first hole.
void RangeClient::finish_pass(Time now) {
  wait_hop_count_ = std::exchange(pass_hop_count_, 0);
  is_exhausted_ = wait_hop_count_ == 0;
  next_offset_ = 0;
  download_.reset();
  request_.stream = {};
  pass_retry_.record_attempt(now);
  retry_ = pass_retry_;
}

// Returns false if the holder has been asked for every hole.
bool RangeClient::select_range(const LinkStreamId& stream, Time now) {
  const std::span<const ByteRange> holes = queue_->get_holes();
  const auto hole = std::ranges::upper_bound(holes, next_offset_, {}, &ByteRange::end);
  if (hole == holes.end()) {
    finish_pass(now);
    return false;
  }
  auto last_hole = hole;
  while (last_hole + 1 != holes.end() &&
         last_hole[1].begin - last_hole->end <= kMaxRedundantBytes) {
    ++last_hole;
  }
  // An unanswered request keeps its ID, so that a slow answer still counts.
  const ByteRange range{std::max(hole->begin, next_offset_), last_hole->end};
  if (download_ != nullptr || stream != request_.stream || range != request_.range) {
    download_.reset();
    transfers_.clients_.erase(request_.request_id);
    request_ = {stream, ++transfers_.last_request_id_, range};
    transfers_.clients_[request_.request_id] = this;
  }
  return true;
}

void RangeClient::set_urgent_offset(uint64_t offset) {
  urgent_offset_ = offset;
  if (offset != skip_offset_ &&
      offset > std::max(next_offset_, request_.range.begin) + kMaxRedundantBytes &&
      queue_->overlaps_hole({offset, UINT64_MAX})) {
    next_offset_ = skip_offset_ = offset;
    // A pass that skips holes cannot show that the holder lacks them.
    pass_hop_count_ = std::max<uint64_t>(pass_hop_count_, 1);
    download_.reset();
    request_.stream = {};
    retry_ = {};
  }
}

Time RangeClient::run(const LinkStreamId& stream, Address holder, Time now) {
  if (std::exchange(holder_, holder) != holder) {
    finish_pass(now);
    retry_ = pass_retry_ = {};
    skip_offset_ = 0;
    is_exhausted_ = false;
  }
  if (download_ != nullptr) {
    store_records(now);
  }
  SliceContext& slice = transfers_.slice_;
  // No answer is outstanding between two passes.
  const auto get_answer_delay = [&] {
    return request_.stream == LinkStreamId{} ? Duration{} : 2 * slice.estimate_rtt(holder_);
  };
  if (retry_.is_due(now, get_answer_delay())) {
    retry_.record_attempt(now);
    // A repeated request does not disturb a transfer that is only slow.
    const bool is_unfinished = download_ != nullptr && stream == request_.stream &&
                               download_->stream.get_position() < download_->end;
    if (is_unfinished || select_range(stream, now)) {
      request_.urgent_offset = urgent_offset_;
      slice.get_writer(holder_).send_message(MessageType::kRangeRequest, view_object(request_),
                                             view_object(prefix_));
    }
  }
  return retry_.get_deadline(get_answer_delay());
}

}  // namespace zinnia
