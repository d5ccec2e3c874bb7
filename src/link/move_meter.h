#pragma once

#include "link/slice_context.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// Measures one endpoint on one switch for a MoveReport, from the construction of the meter on.
class MoveMeter {
 public:
  MoveMeter(EndpointId endpoint_id, uint64_t move_key, const EndpointCounters& counters)
      : endpoint_id_(endpoint_id), move_key_(move_key), counters_(counters), start_(counters) {}

  uint64_t get_move_key() const { return move_key_; }

  void set_paused(bool is_paused, Time now) {
    pause_ += now - std::min(paused_since_, now);
    paused_since_ = is_paused ? now : kNever;
  }

  void add_report(proto::SwitchMessage& message) const {
    proto::MoveReport& report = *message.add_move_reports();
    report.set_endpoint_id(endpoint_id_);
    report.set_move_key(move_key_);
    report.set_packets_in(counters_.packets_in - start_.packets_in);
    report.set_packets_out(counters_.packets_out - start_.packets_out);
    report.set_packets_dropped(counters_.drops.get_total() - start_.drops.get_total());
    report.set_pause_ns(pause_.count());
  }

 private:
  EndpointId endpoint_id_;
  uint64_t move_key_;
  const EndpointCounters& counters_;
  EndpointCounters start_;
  Duration pause_{};
  Time paused_since_ = kNever;
};

}  // namespace zinnia
