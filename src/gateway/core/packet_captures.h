#pragma once

#include <absl/status/status.h>

#include <deque>
#include <map>

#include "base/bytes.h"
#include "runtime/scheduler.h"
#include "zinnia/inspection.pb.h"

namespace zinnia {

// The running captures of one attachment. Each buffers a bounded number of bytes until its client
// reads them, and is freed when the client stops asking.
class PacketCaptures {
 public:
  explicit PacketCaptures(Scheduler& scheduler);

  // Takes whole records.
  void record_frames(Bytes records, bool is_egress, Time now) {
    if (!captures_.empty()) [[unlikely]] {
      copy_frames(records, is_egress, now);
    }
  }

  // A repeated query has the same effect as one. Times in `page` are on the clock of `now`.
  absl::Status answer_query(const proto::CaptureQuery& query, Time now, proto::CapturePage& page);

 private:
  struct Capture {
    size_t snap_length = 0;
    bool is_stopped = false;
    Time request_time{};
    std::deque<proto::CapturedPacket> packets;
    // The number of packets before the first of `packets`.
    uint64_t cursor = 0;
    size_t buffered_bytes = 0;
    uint64_t missed_count = 0;
  };

  void copy_frames(Bytes records, bool is_egress, Time now);
  Time expire_captures(Time now);

  std::map<uint64_t, Capture> captures_;
  // Stopped and empty. Their clients keep asking while they read other attachments.
  std::map<uint64_t, Capture> finished_captures_;
  Task task_;
};

}  // namespace zinnia
