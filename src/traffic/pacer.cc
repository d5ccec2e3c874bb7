#include "traffic/pacer.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace zinnia::traffic {
namespace {

// About 30 years. A schedule that passes it has ended.
constexpr double kHorizonNs = 1e18;

}  // namespace

void Pacer::start_schedule(Time now, double rate, double phase,
                           const proto::TrafficProfile* profile, Time profile_start) {
  rate_ = rate;
  profile_ = profile;
  profile_start_ns_ = static_cast<double>(profile_start.count());
  next_ns_ = static_cast<double>(now.count());
  load_segment();
  advance_schedule(phase);
}

void Pacer::load_segment() {
  double rate = rate_;
  segment_end_ns_ = kHorizonNs;
  if (profile_ != nullptr) {
    // Adding 1 ns keeps rounding from selecting the segment that just ended.
    const double elapsed_ns = next_ns_ - profile_start_ns_ + 1;
    for (const proto::RateChange& change : profile_->rate_changes()) {
      if (change.at_s() * 1e9 > elapsed_ns) {
        segment_end_ns_ = profile_start_ns_ + change.at_s() * 1e9;
        break;
      }
      rate = rate_ * change.factor();
    }
    if (profile_->has_bursts() && rate > 0) {
      const proto::Bursts& bursts = profile_->bursts();
      const double offset_ns = std::fmod(elapsed_ns, bursts.period_s() * 1e9);
      const bool is_burst = offset_ns < bursts.duration_s() * 1e9;
      const double end_offset_ns = (is_burst ? bursts.duration_s() : bursts.period_s()) * 1e9;
      rate *= is_burst ? bursts.factor() : 1;
      segment_end_ns_ = std::min(segment_end_ns_, next_ns_ + 1 + end_offset_ns - offset_ns);
    }
  }
  interval_ns_ = rate > 0 ? 1e9 / rate : std::numeric_limits<double>::infinity();
}

void Pacer::cross_segment_end(double event_count) {
  while (!(next_ns_ + event_count * interval_ns_ < segment_end_ns_)) {
    if (segment_end_ns_ == kHorizonNs) {
      stop_schedule();
      return;
    }
    event_count -= (segment_end_ns_ - next_ns_) / interval_ns_;
    next_ns_ = segment_end_ns_;
    load_segment();
  }
  advance_schedule(event_count);
}

}  // namespace zinnia::traffic
