#include "traffic/lane_analysis.h"

#include <algorithm>
#include <set>
#include <unordered_map>

#include "traffic/frame.h"
#include "traffic/lane_client.h"

namespace zinnia::traffic {
namespace {

// Bounds a lane's backlog beyond that of the others, and a fault's effects after its eviction or
// repair.
constexpr Duration kMargin = 1s;

// One direction of a path.
struct Stream {
  const proto::SenderRecord* sender = nullptr;
  const proto::ReceiverRecord* receiver = nullptr;
  // The lanes at its receiver that the fault hit.
  std::set<uint32_t> hit_indexes;
};

// Zero if the fault caused none.
Time find_eviction_time(const proto::ReceiverRecord& receiver, uint32_t index,
                        const Window& fault) {
  Time eviction_time{};
  for (const proto::ReceiverRecord::LaneChange& change : receiver.lane_changes()) {
    const Time time{change.time_ns()};
    if (change.has_evicted_index() && change.evicted_index() == index && time >= fault.begin &&
        time - kMargin <= fault.end) {
      eviction_time = time;
    }
  }
  return eviction_time;
}

// Of the delivered packets that were in flight at `time`.
Time find_oldest_send_time(const proto::DelayRecord& delays, Time time) {
  for (int index = 0; index < delays.maximum_delays_size(); ++index) {
    const Time send_time = delays.maximum_milliseconds(index) * 1ms;
    if (send_time + delays.maximum_delays(index) * kTick >= time) {
      return std::min(send_time, time);
    }
  }
  return time;
}

// Each flow has kept its lanes from `stable_since` until the fault.
void add_samples(const Stream& stream, const std::set<uint32_t>& sender_hit_indexes,
                 Time stable_since, const Window& analyzed, Time fault_time,
                 LaneFaultEffect& effect) {
  const proto::SentSamples& sent = stream.sender->samples();
  const proto::ReceivedSamples& received = stream.receiver->samples();
  std::unordered_map<uint64_t, int> arrivals;
  for (int index = 0; index < received.sequences_size(); ++index) {
    arrivals[received.sequences(index)] = index;
  }
  std::unordered_map<uint32_t, bool> uses_other_lanes;
  for (int index = 0; index < sent.sequences_size(); ++index) {
    const Time time{sent.times_ns(index)};
    const auto arrival = arrivals.find(sent.sequences(index));
    // A packet that arrives after the fault may already have taken another lane.
    if (time > stable_since && arrival != arrivals.end() &&
        time + received.delays(arrival->second) * kTick < fault_time) {
      uses_other_lanes[sent.flows(index)] =
          sent.lane_indexes(index) != LaneClient::kNoLane &&
          !sender_hit_indexes.contains(sent.lane_indexes(index)) &&
          !stream.hit_indexes.contains(received.lane_indexes(arrival->second));
    }
  }
  for (int index = 0; index < sent.sequences_size(); ++index) {
    const Time time{sent.times_ns(index)};
    if (time < analyzed.begin || time >= analyzed.end) {
      continue;
    }
    const auto arrival = arrivals.find(sent.sequences(index));
    const bool is_lost = arrival == arrivals.end();
    const Duration delay = is_lost ? Duration{} : received.delays(arrival->second) * kTick;
    if (!is_lost && time + delay < fault_time) {
      continue;
    }
    // An earlier loss belongs to an earlier fault.
    if (uses_other_lanes[sent.flows(index)] && time > stable_since) {
      ++effect.other_lane_packet_count;
      effect.other_lane_lost_count += is_lost ? 1 : 0;
      effect.other_lane_max_delay = std::max(effect.other_lane_max_delay, delay);
    } else {
      effect.outage = std::max(effect.outage, is_lost ? time - fault_time : delay);
    }
  }
}

}  // namespace

LaneFaultEffect analyze_lane_fault(const proto::TrafficResults& results, uint32_t tenant,
                                   const Window& fault, Time next_event_time,
                                   const std::function<bool(const std::string&)>& is_hit) {
  // By path and direction.
  std::map<std::pair<uint32_t, bool>, Stream> streams;
  for (const proto::SenderRecord& sender : results.senders()) {
    if (sender.stream().tenant() == tenant) {
      streams[{sender.stream().path(), sender.stream().reverse()}].sender = &sender;
    }
  }
  Time oldest_send_time = fault.begin;
  Time stable_since{};
  Time eviction_time{};
  for (const proto::ReceiverRecord& receiver : results.receivers()) {
    if (receiver.stream().tenant() != tenant) {
      continue;
    }
    Stream& stream = streams[{receiver.stream().path(), receiver.stream().reverse()}];
    stream.receiver = &receiver;
    oldest_send_time =
        std::min(oldest_send_time, find_oldest_send_time(receiver.delays(), fault.begin));
    for (int index = 0; index < receiver.lane_addresses_size(); ++index) {
      if (is_hit(receiver.lane_addresses(index))) {
        stream.hit_indexes.insert(index);
        eviction_time = std::max(eviction_time, find_eviction_time(receiver, index, fault));
      }
    }
    for (const proto::ReceiverRecord::LaneChange& change : receiver.lane_changes()) {
      if (const Time time{change.time_ns()}; time < fault.begin) {
        stable_since = std::max(stable_since, time);
      }
    }
  }
  LaneFaultEffect effect;
  if (eviction_time != Time{}) {
    effect.window = {oldest_send_time - kMargin, eviction_time};
  }
  const Window analyzed{oldest_send_time - kMargin,
                        std::min(std::max(eviction_time, fault.begin) + kMargin, next_event_time)};
  for (const auto& [key, stream] : streams) {
    const auto opposite = streams.find({key.first, !key.second});
    if (stream.sender != nullptr && stream.receiver != nullptr && opposite != streams.end()) {
      add_samples(stream, opposite->second.hit_indexes, stable_since, analyzed, fault.begin,
                  effect);
    }
  }
  return effect;
}

}  // namespace zinnia::traffic
