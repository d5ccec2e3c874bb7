#include "replication/watermark_tracker.h"

namespace zinnia {
namespace {

// Far below a tick of the deadlines. It saves most turns the visit of every link.
constexpr Duration kUpdateInterval = 10ms;

bool can_return_packets(const proto::FunctionSpec& function) {
  return function.has_router() || function.has_nat() || function.has_load_balancer();
}

}  // namespace

void WatermarkTracker::read_config() {
  const proto::VSwitchConfig& config = log_.get_state().get_config();
  ports_.assign(config.ports_size() + 1, {});
  for (int index = 0; index < config.ports_size(); ++index) {
    if (const proto::Port& port = config.ports(index); port.closes_cycle()) {
      ports_[index].max_cycle_hop_count =
          std::clamp(port.cycle_port_count(), 2U, Watermarks::kMaxPassageCount);
    }
  }
  can_return_packets_ = std::ranges::any_of(config.functions(), can_return_packets);
  config_version_ = config.version();
}

Time WatermarkTracker::compute_input_watermark(const LinkGroup& group, size_t cycle_hop_count,
                                               Time now) const {
  Time watermark = now;
  for (uint32_t index = group.begin; index < group.end; ++index) {
    // A peer without a generation has never run.
    if (links_[index]->get_end().peer_generation != 0) {
      LinkReceiver& receiver = links_[index]->get_receiver();
      const Time complete = receiver.advance_watermark();
      const std::vector<Time>& partial = receiver.get_times().get_partial_watermarks();
      watermark = std::min(watermark, cycle_hop_count < partial.size()
                                          ? std::max(complete, partial[cycle_hop_count])
                                          : complete);
    }
  }
  const Time clock_origin = now - log_.get_state().get_clock(now);
  return std::max(watermark, clock_origin);
}

WatermarkTracker::Minima WatermarkTracker::compute_minima(size_t cycle_hop_count, Time now) const {
  Minima minima{0, now, now, now};
  for (uint32_t port = 0; port < links_.get_port_count(); ++port) {
    const Time watermark = compute_input_watermark(links_.get_group(port), cycle_hop_count, now);
    minima.lowest_of_other_ports =
        std::min(minima.lowest_of_other_ports, std::max(minima.lowest, watermark));
    if (watermark < minima.lowest) {
      minima.lowest = watermark;
      minima.lowest_port = port;
    }
    if (get_max_cycle_hop_count(port) == 0) {
      minima.lowest_outside_rings = std::min(minima.lowest_outside_rings, watermark);
    }
  }
  return minima;
}

bool WatermarkTracker::is_returning(uint32_t input_port, uint32_t port) const {
  if (input_port == links_.get_port_count()) {
    return links_.get_siblings().get_size() != 0;
  }
  // A gateway has no entries that wait for a watermark.
  const LinkGroup& group = links_.get_group(input_port);
  return can_return_packets_ && input_port == port && group.get_size() != 0 &&
         !links_[group.begin]->is_peer_gateway();
}

Time WatermarkTracker::get_returning_watermark(uint32_t port, size_t cycle_hop_count) const {
  return cycle_hop_count == 0
             ? kNever
             : ports_[port]
                   .returning_watermarks[std::min(cycle_hop_count, kReturnPassageCount) - 1];
}

void WatermarkTracker::read_returning_watermarks(Time now) {
  const uint32_t sibling_port = links_.get_port_count();
  for (size_t count = 0; count < kReturnPassageCount; ++count) {
    const Time sibling_watermark = is_returning(sibling_port, sibling_port)
                                       ? compute_input_watermark(links_.get_siblings(), count, now)
                                       : kNever;
    ports_[sibling_port].returning_watermarks[count] = sibling_watermark;
    for (uint32_t port = 0; port < sibling_port; ++port) {
      ports_[port].returning_watermarks[count] =
          is_returning(port, port)
              ? std::min(sibling_watermark,
                         compute_input_watermark(links_.get_group(port), count, now))
              : sibling_watermark;
    }
  }
}

void WatermarkTracker::read_watermarks(Time now) {
  next_update_ = now + kUpdateInterval;
  if (std::exchange(has_new_checkpoint_, false) &&
      config_version_ != log_.get_state().get_config().version()) {
    read_config();
  }
  complete_ = compute_minima(SIZE_MAX, now);
  watermark_ = std::max(
      watermark_,
      std::min(complete_.lowest, compute_input_watermark(links_.get_siblings(), SIZE_MAX, now)));
  read_returning_watermarks(now);
  partial_.clear();
  for (const auto& link : links_) {
    while (partial_.size() < link->get_receiver().get_times().get_partial_watermarks().size()) {
      partial_.push_back(compute_minima(partial_.size(), now));
    }
  }
  for (uint32_t port = 0; port <= links_.get_port_count(); ++port) {
    ports_[port].output_watermark = compute_output_watermark(port);
  }
}

Time WatermarkTracker::compute_output_watermark(uint32_t port) const {
  const uint32_t max_cycle_hop_count = get_max_cycle_hop_count(port);
  const Time passing = max_cycle_hop_count == 0
                           ? complete_.get_lowest_except(port)
                           : std::min(complete_.lowest_outside_rings,
                                      get_minima(max_cycle_hop_count - 1).get_lowest_except(port));
  return std::min(passing, get_returning_watermark(port, kReturnPassageCount));
}

Watermarks WatermarkTracker::get_output_watermarks(uint32_t port) const {
  Watermarks watermarks{get_output_watermark(port)};
  if (const uint32_t max_cycle_hop_count = get_max_cycle_hop_count(port);
      max_cycle_hop_count != 0) {
    for (uint32_t count = 0; count < max_cycle_hop_count; ++count) {
      const Time passing = count == 0 ? kNever : get_minima(count - 1).get_lowest_except(port);
      watermarks.partial.push_back(std::min(get_minima(count).lowest_outside_rings, passing));
    }
  } else if (get_returning_watermark(port, kReturnPassageCount) != kNever) {
    for (size_t count = 0; count < std::max(partial_.size(), kReturnPassageCount); ++count) {
      watermarks.partial.push_back(get_minima(count).get_lowest_except(port));
    }
  } else if (port < links_.get_port_count()) {
    for (const Minima& minima : partial_) {
      watermarks.partial.push_back(minima.get_lowest_except(port));
    }
  }
  for (size_t count = 0; count < watermarks.partial.size(); ++count) {
    watermarks.partial[count] =
        std::min(watermarks.partial[count], get_returning_watermark(port, count));
  }
  return watermarks;
}

void WatermarkTracker::answer_queries(Time now) {
  for (uint32_t output = 0; output < links_.size(); ++output) {
    if (!links_[output]->has_watermark_query()) {
      continue;
    }
    const uint32_t port = links_.get_port(output);
    const std::optional<uint64_t> cycle_hop_count =
        links_[output]->answer_watermark_query(get_output_watermarks(port));
    for (uint32_t input = 0; cycle_hop_count.has_value() && input < links_.size(); ++input) {
      const uint32_t input_port = links_.get_port(input);
      const bool is_passage =
          get_max_cycle_hop_count(port) != 0 && get_max_cycle_hop_count(input_port) != 0;
      // A query may have spent the passages of a cycle before those of a return, or after them.
      if (is_returning(input_port, port)) {
        if (*cycle_hop_count < Watermarks::kMaxPassageCount + kReturnPassageCount) {
          links_[input]->query_watermark(*cycle_hop_count + 1, now);
        }
      } else if (input_port != port && !links_.is_sibling_link(input) &&
                 (!is_passage ||
                  *cycle_hop_count < get_max_cycle_hop_count(port) + kReturnPassageCount)) {
        links_[input]->query_watermark(*cycle_hop_count + (is_passage ? 1 : 0), now);
      }
    }
  }
}

void WatermarkTracker::send_queries(Time now) {
  if (now >= next_query_) {
    next_query_ = now + kUpdateInterval;
    for (const auto& link : links_) {
      link->query_watermark(/*cycle_hop_count=*/0, now);
    }
  }
}

}  // namespace zinnia
