#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/time_interval.h"
#include "gateway/protocol/flow_classifier.h"

namespace zinnia {

// Schedules frames fairly by flow, and signals each flow's standing queue, as FQ-CoDel does
// (RFC 8290). A flow's frames keep their order, also if their DSCPs differ. For that, all flows of
// two hosts share one queue while a fragment of theirs waits whose flow is unknown.
class FlowQueues {
 public:
  // A delay must last this long before it is signaled.
  static constexpr Duration kInterval = 100ms;

  // Why a frame has priority.
  enum class Priority : uint8_t { kNone, kControl, kDscp };

  struct Frame {
    ByteVector bytes;
    TimeInterval arrival;
    // Rises with each added frame.
    uint64_t sequence;
    FlowQueueKey key;
    Priority priority;
  };

  void add_frame(Bytes bytes, TimeInterval arrival);
  // Requires a frame. Marks it if its flow is due a signal, or else returns nullopt for a drop
  // if `may_drop`.
  std::optional<Frame> take_frame(Duration target_delay, bool may_drop, Time now);
  // Adds a frame of another instance, which may be older than those that wait here.
  void adopt_frame(Frame frame);
  // Removes the frames that `is_selected` accepts, and returns them in their order of arrival.
  std::vector<Frame> extract_frames(absl::FunctionRef<bool(Bytes)> is_selected);
  // Removes a few frames from the longest flow, preferably one without priority. Returns their
  // number.
  size_t drop_from_longest_flow(bool includes_priority);

  size_t get_byte_count() const { return byte_count_; }
  size_t get_ordinary_byte_count() const { return byte_count_ - priority_byte_count_; }
  size_t get_frame_count() const { return frame_count_; }
  // kNever without frames.
  Time find_earliest_arrival() const;

 private:
  struct Flow {
    std::list<Frame> frames;
    size_t byte_count = 0;
    ptrdiff_t deficit = 0;
    bool is_scheduled = false;
    // kNever while its delay is below the target.
    Time next_signal_time = kNever;
    Time last_signal_time = Time::min();
    uint32_t signal_count = 0;
  };
  using Schedule = std::deque<Flow*>;

  // The queue that holds a flow's waiting frames.
  struct Assignment {
    Flow* flow = nullptr;
    size_t frame_count = 0;
    Priority priority = Priority::kNone;
    // Of the frames with Priority::kDscp.
    size_t dscp_frame_count = 0;
  };

  static constexpr size_t kOrdinaryFlowCount = 1024;
  static constexpr size_t kPriorityFlowCount = 256;

  Priority select_priority(Bytes bytes);
  bool has_priority(const Flow& flow) const { return &flow >= &flows_[kOrdinaryFlowCount]; }
  Flow& select_queue(FlowQueueKey key, Priority priority);
  void append_frame(Frame frame);
  // Moves the flow of `key` to the other class if over two thirds of its frames belong there. That
  // margin amortizes the cost of the move.
  void update_class(FlowQueueKey key);
  // Removes the frames of the keys from `first` to `last`, and returns them in their order.
  std::vector<Frame> remove_flows(FlowQueueKey first, FlowQueueKey last);
  std::vector<Frame> remove_host_frames(FlowQueueKey key);
  Frame remove_first_frame(Flow& flow);
  Frame remove_frame(Flow& flow, std::list<Frame>::iterator position);
  void schedule_flow(Flow& flow, Schedule& default_schedule);
  Flow& find_next_flow();
  static bool is_signal_due(Flow& flow, bool exceeds_target, Time now);

  std::array<Flow, kOrdinaryFlowCount + kPriorityFlowCount> flows_;
  absl::btree_map<FlowQueueKey, Assignment> assignments_;
  FlowClassifier classifier_;
  // Each flow with frames is in one of these. They are served in this order.
  Schedule priority_flows_;
  Schedule new_flows_;
  Schedule old_flows_;
  // The priority class waits for the others while this is positive.
  ptrdiff_t priority_debt_ = 0;
  // By how much control frames have exceeded their share.
  size_t excess_control_bytes_ = 0;
  size_t byte_count_ = 0;
  size_t priority_byte_count_ = 0;
  size_t frame_count_ = 0;
  uint64_t next_sequence_ = 0;
};

}  // namespace zinnia
