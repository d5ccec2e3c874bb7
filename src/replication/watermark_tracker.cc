#include "replication/watermark_tracker.h"

namespace zinnia {
namespace {

// Far below a tick of the deadlines. It saves most turns the visit of every link.
constexpr Duration kUpdateInterval = 10ms;

}  // namespace

void WatermarkTracker::read_watermarks(Time now) {
  next_update_ = now + kUpdateInterval;
  const Time clock_origin = now - log_.get_state().get_clock(now);
  lowest_ = lowest_of_other_ports_ = lowest_outside_rings_ = now;
  for (uint32_t port = 0; port < links_.get_port_count(); ++port) {
    Time watermark = now;
    for (uint32_t index = links_.get_group(port).begin; index < links_.get_group(port).end;
         ++index) {
      // A peer without a generation has never run.
      if (links_[index]->get_end().peer_generation != 0) {
        watermark = std::min(watermark, links_[index]->get_receiver().advance_watermark());
      }
    }
    watermark = std::max(watermark, clock_origin);
    lowest_of_other_ports_ = std::min(lowest_of_other_ports_, std::max(lowest_, watermark));
    if (watermark < lowest_) {
      lowest_ = watermark;
      lowest_port_ = port;
    }
    if (!closes_cycle(port)) {
      lowest_outside_rings_ = std::min(lowest_outside_rings_, watermark);
    }
  }
  watermark_ = std::max(watermark_, lowest_);
}

Time WatermarkTracker::get_output_watermark(uint32_t port) const {
  if (closes_cycle(port)) {
    return lowest_outside_rings_;
  }
  return port == lowest_port_ ? lowest_of_other_ports_ : lowest_;
}

void WatermarkTracker::answer_queries(Time now) {
  for (uint32_t output = 0; output < links_.size(); ++output) {
    const uint32_t port = links_.get_port(output);
    if (!links_[output]->answer_watermark_query(get_output_watermark(port))) {
      continue;
    }
    for (uint32_t input = 0; input < links_.size(); ++input) {
      const uint32_t input_port = links_.get_port(input);
      if (input_port != port && !(closes_cycle(port) && closes_cycle(input_port))) {
        links_[input]->query_watermark(now);
      }
    }
  }
}

void WatermarkTracker::send_queries(Time now) {
  if (now >= next_query_) {
    next_query_ = now + kUpdateInterval;
    for (const auto& link : links_) {
      link->query_watermark(now);
    }
  }
}

}  // namespace zinnia
