#include "traffic/lane_client.h"

#include <algorithm>

namespace zinnia::traffic {
namespace {

using Type = LaneRecord::Type;

}  // namespace

uint8_t* LaneClient::hold_frame(Bucket& bucket, uint32_t size) {
  const size_t offset = bucket.held_records.size();
  bucket.held_records.resize(offset + kRecordHeaderSize + size);
  store_be32(&bucket.held_records[offset], size);
  held_size_ += kRecordHeaderSize + size;
  ++held_count_;
  return &bucket.held_records[offset + kRecordHeaderSize];
}

void LaneClient::release_frames(Bucket& bucket) {
  const ByteVector records = std::exchange(bucket.held_records, {});
  held_size_ -= records.size();
  for (size_t offset = 0; offset < records.size(); --held_count_) {
    const uint32_t size = load_be32(&records[offset]);
    std::copy_n(&records[offset + kRecordHeaderSize], size,
                lanes_[bucket.lane_index].output.append_record(size));
    offset += kRecordHeaderSize + size;
  }
}

void LaneClient::send_record(Lane& lane, const LaneRecord& record) {
  std::copy_n(&encode_lane_record(record)[kRecordHeaderSize], kLaneRecordSize,
              lane.output.append_record(kLaneRecordSize));
}

// A rendezvous hash moves only the buckets of a lane that starts or stops.
uint8_t LaneClient::select_lane(size_t bucket_index) const {
  std::pair<uint64_t, uint8_t> best{0, kNoLane};
  for (size_t index = 0; index < lanes_.size(); ++index) {
    if (lanes_[index].is_started) {
      best = std::max(best, {mix_bits((index + 1) * kBucketCount + bucket_index) | 1, index});
    }
  }
  return best.second;
}

void LaneClient::assign_buckets() {
  std::vector<std::optional<LaneRecord>> flushes(lanes_.size());
  for (size_t index = 0; index < kBucketCount; ++index) {
    Bucket& bucket = buckets_[index];
    const uint8_t target = select_lane(index);
    if (bucket.awaited_echo.has_value() || bucket.lane_index == target) {
      continue;
    }
    if (bucket.lane_index == kNoLane) {
      bucket.lane_index = target;
      release_frames(bucket);
      continue;
    }
    const uint8_t source = std::exchange(bucket.lane_index, kNoLane);
    if (!flushes[source].has_value()) {
      flushes[source] = {Type::kFlush, lanes_[source].id, ++last_flush_number_};
      send_record(lanes_[source], *flushes[source]);
    }
    bucket.awaited_echo = flushes[source];
  }
}

void LaneClient::handle_connection(size_t index) {
  Lane& lane = lanes_[index];
  lane.is_connected = true;
  send_record(lane, {Type::kOpen, 0, kLaneProtocolVersion});
  for (const LostSession& lost : lost_sessions_) {
    send_record(lane, {lost.is_fenced ? Type::kFence : Type::kLost, lost.record.lane_id,
                       lost.record.number});
  }
}

void LaneClient::broadcast_record(const LaneRecord& record) {
  for (Lane& lane : lanes_) {
    if (lane.is_connected) {
      send_record(lane, record);
    }
  }
}

void LaneClient::handle_disconnection(size_t index) {
  if (!lanes_[index].is_connected) {
    return;
  }
  const LaneRecord lost{Type::kLost, lanes_[index].id, lanes_[index].session};
  lanes_[index] = {};
  if (lost.lane_id == 0) {
    return;
  }
  lost_sessions_.push_back({lost, static_cast<uint8_t>(index)});
  broadcast_record(lost);
  for (Bucket& bucket : buckets_) {
    const bool awaits_flush = bucket.awaited_echo.has_value() &&
                              bucket.awaited_echo->type == Type::kFlush &&
                              bucket.awaited_echo->lane_id == lost.lane_id;
    if (bucket.lane_index == index || awaits_flush) {
      bucket.lane_index = kNoLane;
      bucket.awaited_echo = lost;
    }
  }
}

void LaneClient::handle_echo(const LaneRecord& record) {
  if (const auto lost = std::ranges::find(lost_sessions_, record, &LostSession::record);
      lost != lost_sessions_.end()) {
    changes_.push_back({lost->lane_index});
    lost_sessions_.erase(lost);
  }
  release_buckets(record);
}

void LaneClient::handle_fence(const LaneRecord& record) {
  const LaneRecord request{Type::kLost, record.lane_id, record.number};
  if (const auto lost = std::ranges::find(lost_sessions_, request, &LostSession::record);
      lost != lost_sessions_.end() && !std::exchange(lost->is_fenced, true)) {
    broadcast_record(record);
    release_buckets(request);
  }
}

void LaneClient::release_buckets(const LaneRecord& awaited_echo) {
  for (Bucket& bucket : buckets_) {
    if (bucket.awaited_echo == awaited_echo) {
      bucket.awaited_echo.reset();
    }
  }
  assign_buckets();
}

std::optional<size_t> LaneClient::find_closed_lane() const {
  for (size_t index = 0; index < lanes_.size(); ++index) {
    const auto closed = closed_sessions_.find(lanes_[index].id);
    if (closed != closed_sessions_.end() && lanes_[index].session <= closed->second) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<size_t> LaneClient::handle_record(size_t index, const LaneRecord& record) {
  Lane& lane = lanes_[index];
  switch (record.type) {
    case Type::kOpen:
      lane.id = record.lane_id;
      lane.session = record.number;
      return find_closed_lane();
    case Type::kClose:
      closed_sessions_[record.lane_id] = std::max(closed_sessions_[record.lane_id], record.number);
      return find_closed_lane();
    case Type::kStart:
    case Type::kStop:
      lane.is_started = record.type == Type::kStart;
      changes_.emplace_back();
      assign_buckets();
      break;
    case Type::kBarrier:
      changes_.emplace_back();
      send_record(lane, record);
      break;
    case Type::kFlush:
    case Type::kLost:
      handle_echo(record);
      break;
    case Type::kFence:
      handle_fence(record);
      break;
  }
  return std::nullopt;
}

size_t LaneClient::count_started_lanes() const {
  return std::ranges::count_if(lanes_, &Lane::is_started);
}

uint64_t LaneClient::count_queued_frames() const {
  uint64_t count = held_count_;
  for (const Lane& lane : lanes_) {
    count += lane.output.count_frames();
  }
  return count;
}

}  // namespace zinnia::traffic
