#include "gateway/core/flow_queues.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "gateway/core/control_frame.h"
#include "packet/address_hash.h"
#include "packet/traffic_class.h"

namespace zinnia {
namespace {

constexpr ptrdiff_t kQuantum = 1514;
// The priority class gets at most this multiple of the other flows' bytes while those wait, after a
// burst.
constexpr ptrdiff_t kPriorityWeight = 3;
constexpr ptrdiff_t kPriorityBurstSize = 16 * kQuantum;
// A flow whose queue returns within this time resumes near its former rate of signals.
constexpr Duration kSignalMemory = 4 * FlowQueues::kInterval;
// A priority flow must be this many times as long as any other to lose frames first.
constexpr size_t kPriorityLengthFactor = 64;
// Repays the search for the longest flow.
constexpr size_t kMaxDropCount = 64;
// A flow takes the shortest of this many queues.
constexpr size_t kQueueChoiceCount = 8;

}  // namespace

FlowQueues::Priority FlowQueues::select_priority(Bytes bytes) {
  if (has_priority_dscp(bytes)) {
    return Priority::kDscp;
  }
  if (excess_control_bytes_ >= kMaxExcessControlBytes || !is_control_frame(bytes)) {
    return Priority::kNone;
  }
  excess_control_bytes_ += bytes.size();
  return Priority::kControl;
}

void FlowQueues::schedule_flow(Flow& flow, Schedule& default_schedule) {
  flow.is_scheduled = true;
  (has_priority(flow) ? priority_flows_ : default_schedule).push_back(&flow);
}

void FlowQueues::add_frame(Bytes bytes, TimeInterval arrival) {
  if (frame_count_ == 0) {
    // Frames bypass an empty queue.
    classifier_.forget_datagrams();
  }
  adopt_frame({{bytes.begin(), bytes.end()},
               arrival,
               0,
               classifier_.classify_frame(bytes),
               select_priority(bytes)});
}

void FlowQueues::adopt_frame(Frame frame) {
  frame.sequence = next_sequence_++;
  const FlowQueueKey key = frame.key;
  const auto assignment = assignments_.find(key);
  std::vector<Frame> older_frames;
  if (assignment == assignments_.end() && key == key.get_unknown_key()) {
    older_frames = remove_host_frames(key);
    assignments_[key] = {&select_queue(key, frame.priority)};
  } else if (assignment != assignments_.end() &&
             assignment->second.priority == Priority::kControl &&
             frame.priority == Priority::kNone) {
    // A control frame passes no priority on to the data of its flow.
    older_frames = remove_flows(key, key);
    std::ranges::for_each(older_frames, [](Frame& older) { older.priority = Priority::kNone; });
  }
  for (Frame& older : older_frames) {
    append_frame(std::move(older));
  }
  append_frame(std::move(frame));
  update_class(key);
}

void FlowQueues::update_class(FlowQueueKey key) {
  const auto entry = assignments_.find(key);
  if (entry == assignments_.end()) {
    return;
  }
  const Assignment& assignment = entry->second;
  const bool has_dscp_class = assignment.priority == Priority::kDscp;
  const size_t other_count = has_dscp_class ? assignment.frame_count - assignment.dscp_frame_count
                                            : assignment.dscp_frame_count;
  if (3 * other_count <= 2 * assignment.frame_count ||
      assignments_.contains(key.get_unknown_key())) {
    return;
  }
  const Priority priority = has_dscp_class ? Priority::kNone : Priority::kDscp;
  std::vector<Frame> frames = remove_flows(key, key);
  assignments_[key] = {&select_queue(key, priority), 0, priority};
  for (Frame& frame : frames) {
    append_frame(std::move(frame));
  }
}

FlowQueues::Flow& FlowQueues::select_queue(FlowQueueKey key, Priority priority) {
  const std::span<Flow> queues = priority == Priority::kNone
                                     ? std::span(flows_).first(kOrdinaryFlowCount)
                                     : std::span(flows_).subspan(kOrdinaryFlowCount);
  const size_t first_index =
      scale_hash(key.flow_hash ^ key.host_hash, queues.size() - kQueueChoiceCount + 1);
  return *std::ranges::min_element(queues.subspan(first_index, kQueueChoiceCount), {},
                                   &Flow::byte_count);
}

void FlowQueues::append_frame(Frame frame) {
  const Bytes bytes = frame.bytes;
  Assignment& assignment = assignments_[frame.key];
  if (assignment.flow == nullptr) {
    const auto unknown = assignments_.find(frame.key.get_unknown_key());
    assignment = unknown != assignments_.end()
                     ? Assignment{unknown->second.flow}
                     : Assignment{&select_queue(frame.key, frame.priority), 0, frame.priority};
  }
  ++assignment.frame_count;
  assignment.dscp_frame_count += frame.priority == Priority::kDscp ? 1 : 0;
  Flow& flow = *assignment.flow;
  // find_earliest_arrival() reads only the first frame of each queue.
  for (auto other = flow.frames.rbegin();
       other != flow.frames.rend() && other->arrival.earliest > frame.arrival.earliest; ++other) {
    other->arrival.earliest = frame.arrival.earliest;
  }
  flow.frames.push_back(std::move(frame));
  flow.byte_count += bytes.size();
  byte_count_ += bytes.size();
  priority_byte_count_ += has_priority(flow) ? bytes.size() : 0;
  ++frame_count_;
  if (!flow.is_scheduled) {
    flow.deficit = kQuantum;
    schedule_flow(flow, new_flows_);
  }
}

FlowQueues::Flow& FlowQueues::find_next_flow() {
  while (true) {
    Schedule& others = new_flows_.empty() ? old_flows_ : new_flows_;
    const bool is_priority_turn =
        !priority_flows_.empty() && (others.empty() || priority_debt_ <= 0);
    Schedule& schedule = is_priority_turn ? priority_flows_ : others;
    Flow& flow = *schedule.front();
    if (!flow.frames.empty() && flow.deficit > 0) {
      const ptrdiff_t size = std::ssize(flow.frames.front().bytes);
      flow.deficit -= size;
      priority_debt_ =
          others.empty()
              ? 0
              : std::max(priority_debt_ + (is_priority_turn ? size : -kPriorityWeight * size),
                         -kPriorityBurstSize);
      if (is_priority_turn && flow.frames.size() == 1) {
        schedule.pop_front();
        flow.is_scheduled = false;
      }
      return flow;
    }
    schedule.pop_front();
    flow.deficit += flow.deficit > 0 ? 0 : kQuantum;
    // An empty new flow becomes an old one, or a series of new flows could starve those.
    if (!flow.frames.empty() || &schedule == &new_flows_) {
      schedule_flow(flow, old_flows_);
    } else {
      flow.is_scheduled = false;
    }
  }
}

FlowQueues::Frame FlowQueues::remove_frame(Flow& flow, std::list<Frame>::iterator position) {
  Frame frame = std::move(*position);
  flow.frames.erase(position);
  flow.byte_count -= frame.bytes.size();
  byte_count_ -= frame.bytes.size();
  priority_byte_count_ -= has_priority(flow) ? frame.bytes.size() : 0;
  --frame_count_;
  const auto assignment = assignments_.find(frame.key);
  assignment->second.dscp_frame_count -= frame.priority == Priority::kDscp ? 1 : 0;
  if (--assignment->second.frame_count == 0) {
    assignments_.erase(assignment);
  }
  return frame;
}

std::vector<FlowQueues::Frame> FlowQueues::remove_flows(FlowQueueKey first, FlowQueueKey last) {
  absl::flat_hash_map<Flow*, size_t> frame_counts;
  for (auto next = assignments_.lower_bound(first);
       next != assignments_.end() && next->first <= last; ++next) {
    frame_counts[next->second.flow] += next->second.frame_count;
  }
  std::vector<Frame> frames;
  for (auto& [flow, frame_count] : frame_counts) {
    for (auto end = flow->frames.end(); frame_count != 0;) {
      if (const auto position = std::prev(end); first <= position->key && position->key <= last) {
        frames.push_back(remove_frame(*flow, position));
        --frame_count;
      } else {
        end = position;
      }
    }
  }
  std::ranges::sort(frames, {}, &Frame::sequence);
  return frames;
}

std::vector<FlowQueues::Frame> FlowQueues::remove_host_frames(FlowQueueKey key) {
  return remove_flows(key.get_unknown_key(), {key.host_hash, UINT32_MAX});
}

// The last unknown fragment of two hosts returns their flows to separate queues.
FlowQueues::Frame FlowQueues::remove_first_frame(Flow& flow) {
  Frame frame = remove_frame(flow, flow.frames.begin());
  if (frame.key == frame.key.get_unknown_key() && !assignments_.contains(frame.key)) {
    for (Frame& later : remove_host_frames(frame.key)) {
      append_frame(std::move(later));
    }
  }
  return frame;
}

bool FlowQueues::is_signal_due(Flow& flow, bool exceeds_target, Time now) {
  if (!exceeds_target) {
    flow.next_signal_time = kNever;
  } else if (flow.next_signal_time == kNever) {
    flow.next_signal_time = now + kInterval;
    flow.signal_count = now < flow.last_signal_time + kSignalMemory ? flow.signal_count / 2 : 0;
  } else if (now >= flow.next_signal_time) {
    flow.last_signal_time = now;
    flow.next_signal_time =
        now + std::chrono::duration_cast<Duration>(kInterval / std::sqrt(++flow.signal_count));
    return true;
  }
  return false;
}

std::optional<FlowQueues::Frame> FlowQueues::take_frame(Duration target_delay, bool may_drop,
                                                        Time now) {
  const ptrdiff_t former_debt = priority_debt_;
  Flow& flow = find_next_flow();
  Frame frame = remove_first_frame(flow);
  const bool exceeds_target = !flow.frames.empty() && now - frame.arrival.latest > target_delay;
  if (is_signal_due(flow, exceeds_target, now) && !mark_congestion(frame.bytes)) {
    // A priority flow may be waiting for bulk frames that are already in the link.
    if (may_drop && !has_priority(flow)) {
      priority_debt_ = former_debt;
      return std::nullopt;
    }
    flow.signal_count = 0;
  }
  if (frame.priority != Priority::kControl) {
    excess_control_bytes_ -=
        std::min(excess_control_bytes_, frame.bytes.size() / (kControlShareDivisor - 1));
  }
  update_class(frame.key);
  return frame;
}

std::vector<FlowQueues::Frame> FlowQueues::extract_frames(
    absl::FunctionRef<bool(Bytes)> is_selected) {
  std::vector<Frame> frames;
  for (Flow& flow : flows_) {
    for (auto next = flow.frames.begin(); next != flow.frames.end();) {
      if (const auto position = next++; is_selected(position->bytes)) {
        frames.push_back(remove_frame(flow, position));
      }
    }
  }
  std::ranges::sort(frames, {}, &Frame::sequence);
  return frames;
}

size_t FlowQueues::drop_from_longest_flow(bool includes_priority) {
  const std::span candidates(flows_.data(), includes_priority ? flows_.size() : kOrdinaryFlowCount);
  Flow& flow = *std::ranges::max_element(candidates, {}, [&](const Flow& candidate) {
    return candidate.byte_count * (has_priority(candidate) ? 1 : kPriorityLengthFactor);
  });
  const size_t max_count = std::min((flow.frames.size() + 1) / 2, kMaxDropCount);
  size_t count = 0;
  for (; count < max_count && !flow.frames.empty(); ++count) {
    remove_first_frame(flow);
  }
  return count;
}

Time FlowQueues::find_earliest_arrival() const {
  Time earliest = kNever;
  for (const Schedule* schedule : {&priority_flows_, &new_flows_, &old_flows_}) {
    for (const Flow* flow : *schedule) {
      earliest =
          std::min(earliest, flow->frames.empty() ? kNever : flow->frames.front().arrival.earliest);
    }
  }
  return earliest;
}

}  // namespace zinnia
