#include "gateway/flow_queues.h"

#include <cmath>

#include "gateway/control_frame.h"
#include "packet/address_hash.h"
#include "packet/fragment.h"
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

size_t scale_hash(uint32_t hash, size_t size) { return uint64_t{hash} * size >> 32; }

}  // namespace

uint32_t FlowQueues::hash_flow(Bytes bytes) {
  PacketView view;
  if (!parse_constant_frame(bytes, view) ||
      view.get_network_protocol() == NetworkProtocol::kOther) {
    return 0;
  }
  const uint32_t address_hash = hash_addresses(view);
  const auto hash_ports = [&](uint8_t protocol, Bytes transport) {
    const bool has_ports =
        (protocol == kProtocolTcp || protocol == kProtocolUdp) && transport.size() >= 4;
    return has_ports ? extend_hash(address_hash, transport.data()) : address_hash;
  };
  if (!view.is_fragment()) {
    return hash_ports(view.get_protocol(), view.get_transport_bytes());
  }
  const FragmentHeader header = read_fragment_header(view);
  const uint32_t datagram_hash =
      extend_hash(address_hash, view_object(header.identification).data());
  uint32_t& flow_hash = fragment_flows_[scale_hash(datagram_hash, fragment_flows_.size())];
  if (header.offset == 0) {
    flow_hash = hash_ports(view.get_protocol(), view.get_transport_bytes());
  }
  return flow_hash;
}

void FlowQueues::schedule_flow(Flow& flow, Schedule& default_schedule) {
  flow.is_scheduled = true;
  (has_priority(flow) ? priority_flows_ : default_schedule).push_back(&flow);
}

void FlowQueues::add_frame(Bytes bytes, TimeInterval arrival) {
  append_frame({{bytes.begin(), bytes.end()}, arrival, 0, hash_flow(bytes)});
}

void FlowQueues::adopt_frame(Frame frame) {
  const Time earliest = frame.arrival.earliest;
  std::list<Frame>& frames = append_frame(std::move(frame)).frames;
  // find_earliest_arrival() reads only the first frame of each queue.
  for (auto other = std::next(frames.rbegin());
       other != frames.rend() && other->arrival.earliest > earliest; ++other) {
    other->arrival.earliest = earliest;
  }
}

FlowQueues::Flow& FlowQueues::append_frame(Frame frame) {
  const Bytes bytes = frame.bytes;
  const uint32_t flow_hash = frame.flow_hash;
  frame.sequence = next_sequence_++;
  Assignment& assignment = assignments_[flow_hash];
  if (assignment.frame_count++ == 0) {
    assignment.flow = &flows_[has_priority_dscp(bytes)
                                  ? kOrdinaryFlowCount + scale_hash(flow_hash, kPriorityFlowCount)
                                  : scale_hash(flow_hash, kOrdinaryFlowCount)];
  }
  Flow& flow = *assignment.flow;
  flow.frames.push_back(std::move(frame));
  flow.byte_count += bytes.size();
  byte_count_ += bytes.size();
  priority_byte_count_ += has_priority(flow) ? bytes.size() : 0;
  ++frame_count_;
  if (!flow.is_scheduled) {
    flow.deficit = kQuantum;
    schedule_flow(flow, new_flows_);
  }
  return flow;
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
  if (const auto assignment = assignments_.find(frame.flow_hash);
      --assignment->second.frame_count == 0) {
    assignments_.erase(assignment);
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
  Flow& flow = find_next_flow();
  Frame frame = remove_frame(flow, flow.frames.begin());
  const bool exceeds_target = !flow.frames.empty() && now - frame.arrival.latest > target_delay;
  if (is_signal_due(flow, exceeds_target, now) && !mark_congestion(frame.bytes)) {
    // A priority flow may be waiting for bulk frames that are already in the link.
    if (may_drop && !has_priority(flow)) {
      return std::nullopt;
    }
    flow.signal_count = 0;
  }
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
  const size_t count = std::min((flow.frames.size() + 1) / 2, kMaxDropCount);
  for (size_t index = 0; index < count; ++index) {
    remove_frame(flow, flow.frames.begin());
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
