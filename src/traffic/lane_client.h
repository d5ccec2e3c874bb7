#pragma once

#include <array>
#include <map>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/lane_record.h"
#include "traffic/frame_queue.h"
#include "traffic/random.h"

namespace zinnia::traffic {

// Precedes the addresses of an attachment with `all_active` in a TrafficPath.
inline constexpr std::string_view kLanesPrefix = "lanes:";

// The client's side of the protocol in docs/lanes.md, without I/O. A lane's index is that of its
// gateway's address. Flows hash to buckets, and a bucket's frames wait while it changes its lane.
class LaneClient {
 public:
  static constexpr uint8_t kNoLane = UINT8_MAX;

  // A record that shows a change of the lanes.
  struct Change {
    // The lane that every shard has evicted, or kNoLane.
    uint8_t evicted_index = kNoLane;
  };

  explicit LaneClient(size_t lane_count) : lanes_(lane_count) {}

  // As in FrameQueue.
  uint8_t* append_frame(uint32_t size, uint32_t flow) {
    return can_append(size, flow) ? append_record(size, flow) : nullptr;
  }
  bool can_append(uint32_t size, uint32_t flow) const {
    const uint8_t index = get_lane_index(flow);
    return index != kNoLane ? lanes_[index].output.can_append(size) : held_size_ < kMaxHeldSize;
  }
  uint8_t* append_record(uint32_t size, uint32_t flow) {
    Bucket& bucket = buckets_[mix_bits(flow) % kBucketCount];
    return bucket.lane_index != kNoLane ? lanes_[bucket.lane_index].output.append_record(size)
                                        : hold_frame(bucket, size);
  }
  // kNoLane while the frames of `flow` wait.
  uint8_t get_lane_index(uint32_t flow) const {
    return buckets_[mix_bits(flow) % kBucketCount].lane_index;
  }

  void handle_connection(size_t index);
  // Drops the lane's unwritten frames.
  void handle_disconnection(size_t index);
  // Returns a lane whose connection the caller must close before it reads another record.
  std::optional<size_t> handle_record(size_t index, const LaneRecord& record);

  FrameQueue& get_output(size_t index) { return lanes_[index].output; }
  std::vector<Change> take_changes() { return std::exchange(changes_, {}); }
  size_t count_started_lanes() const;
  uint64_t count_queued_frames() const;

 private:
  static constexpr size_t kBucketCount = 256;
  static constexpr size_t kMaxHeldSize = size_t{256} << 20;

  struct Lane {
    FrameQueue output;
    bool is_connected = false;
    bool is_started = false;
    // Zero until the lane has answered the open record.
    uint64_t id = 0;
    uint32_t session = 0;
  };

  struct Bucket {
    uint8_t lane_index = kNoLane;
    // The flush or lost record whose echo lets it leave its former lane.
    std::optional<LaneRecord> awaited_echo;
    ByteVector held_records;
  };

  struct LostSession {
    LaneRecord record;
    uint8_t lane_index = 0;
    bool is_fenced = false;
  };

  uint8_t* hold_frame(Bucket& bucket, uint32_t size);
  void release_frames(Bucket& bucket);
  static void send_record(Lane& lane, const LaneRecord& record);
  uint8_t select_lane(size_t bucket_index) const;
  void assign_buckets();
  void broadcast_record(const LaneRecord& record);
  void release_buckets(const LaneRecord& awaited_echo);
  void handle_echo(const LaneRecord& record);
  void handle_fence(const LaneRecord& record);
  std::optional<size_t> find_closed_lane() const;

  std::vector<Lane> lanes_;
  std::array<Bucket, kBucketCount> buckets_;
  size_t held_size_ = 0;
  size_t held_count_ = 0;
  uint32_t last_flush_number_ = 0;
  // Not echoed yet.
  std::vector<LostSession> lost_sessions_;
  // By lane ID, the highest session in a close record.
  std::map<uint64_t, uint32_t> closed_sessions_;
  std::vector<Change> changes_;
};

}  // namespace zinnia::traffic
