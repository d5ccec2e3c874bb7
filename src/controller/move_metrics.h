#pragma once

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include "zinnia/api.pb.h"

namespace zinnia {

// Counts and times the moves that finish while this process runs. Thread-safe.
class MoveMetrics {
 public:
  MoveMetrics();

  // Call once for each state that a move enters.
  void record_move(const proto::MoveView& move);
  std::vector<prometheus::MetricFamily> collect_families() const { return registry_.Collect(); }

 private:
  prometheus::Counter& get_outcome_counter(proto::MoveView::State state);

  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& outcomes_;
  prometheus::Family<prometheus::Counter>& resharding_outcomes_;
  prometheus::Family<prometheus::Histogram>& phase_durations_;
  prometheus::Histogram& copy_duration_;
  prometheus::Histogram& armed_duration_;
  prometheus::Histogram& pause_;
};

}  // namespace zinnia
