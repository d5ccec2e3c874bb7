#include "gateway/core/packet_captures.h"

#include <fmt/core.h>

#include "base/capture_timeout.h"
#include "gateway/protocol/records.h"

namespace zinnia {
namespace {

constexpr size_t kMaxCaptureCount = 4;
constexpr size_t kMaxFinishedCaptureCount = 1024;
constexpr size_t kMaxBufferedBytes = size_t{4} << 20;
// Bounds the work of one query on the packet thread.
constexpr size_t kMaxPageBytes = size_t{256} << 10;
// After this time without a request, a capture may be evicted by a new one.
constexpr Duration kEvictionTimeout = 10s;

// Includes an allowance for the message and its heap blocks.
size_t get_charged_bytes(size_t frame_size) { return frame_size + 128; }

auto find_least_recent(const auto& captures) {
  return std::ranges::min_element(captures, {},
                                  [](const auto& entry) { return entry.second.request_time; });
}

}  // namespace

PacketCaptures::PacketCaptures(Scheduler& scheduler)
    : task_(scheduler, Priority::kForeground, [this](Time now) { return expire_captures(now); }) {}

absl::Status PacketCaptures::answer_query(const proto::CaptureQuery& query, Time now,
                                          proto::CapturePage& page) {
  const proto::CaptureRequest& request = query.request();
  captures_.insert(finished_captures_.extract(request.id()));
  if (!captures_.contains(request.id())) {
    if (request.action() != proto::CaptureRequest::ACTION_START) {
      return absl::NotFoundError("the capture has timed out, or the gateway has restarted");
    }
    if (captures_.size() >= kMaxCaptureCount) {
      const auto oldest = find_least_recent(captures_);
      if (now < oldest->second.request_time + kEvictionTimeout) {
        return absl::ResourceExhaustedError(
            fmt::format("the attachment has {} captures already", kMaxCaptureCount));
      }
      captures_.erase(oldest);
    }
    captures_[request.id()].snap_length =
        request.snap_length() == 0 ? kMaxPacketSize : request.snap_length();
    task_.wake();
  }
  Capture& capture = captures_.at(request.id());
  capture.request_time = now;
  capture.is_stopped |= request.action() == proto::CaptureRequest::ACTION_STOP;
  for (; capture.cursor < query.cursor() && !capture.packets.empty(); ++capture.cursor) {
    capture.buffered_bytes -= get_charged_bytes(capture.packets.front().frame().size());
    capture.packets.pop_front();
  }
  size_t page_bytes = 0;
  for (size_t index = 0; index < capture.packets.size() && page_bytes < kMaxPageBytes; ++index) {
    *page.add_packets() = capture.packets[index];
    page_bytes += get_charged_bytes(capture.packets[index].frame().size());
  }
  page.set_missed_count(capture.missed_count);
  if (capture.is_stopped && capture.packets.empty()) {
    if (finished_captures_.size() == kMaxFinishedCaptureCount) {
      finished_captures_.erase(find_least_recent(finished_captures_));
    }
    finished_captures_.insert(captures_.extract(request.id()));
  }
  return absl::OkStatus();
}

void PacketCaptures::copy_frames(Bytes records, bool is_egress, Time now) {
  for (auto& [id, capture] : captures_) {
    for (Bytes remaining = records; !capture.is_stopped && !remaining.empty();) {
      const Bytes frame = take_record(remaining);
      const size_t size = std::min(frame.size(), capture.snap_length);
      if (capture.buffered_bytes + get_charged_bytes(size) > kMaxBufferedBytes) {
        ++capture.missed_count;
        continue;
      }
      capture.buffered_bytes += get_charged_bytes(size);
      proto::CapturedPacket& packet = capture.packets.emplace_back();
      packet.set_time_ns(now.count());
      packet.set_frame(frame.data(), size);
      packet.set_length(frame.size());
      packet.set_egress(is_egress);
    }
  }
}

Time PacketCaptures::expire_captures(Time now) {
  Time deadline = kNever;
  for (auto* captures : {&captures_, &finished_captures_}) {
    std::erase_if(*captures, [now](const auto& entry) {
      return entry.second.request_time + kCaptureIdleTimeout <= now;
    });
    for (const auto& [id, capture] : *captures) {
      deadline = std::min(deadline, capture.request_time + kCaptureIdleTimeout);
    }
  }
  return deadline;
}

}  // namespace zinnia
