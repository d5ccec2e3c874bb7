#include "controller/move_metrics.h"

#include "config/scalar_text.h"
#include "spec/request_text.h"

namespace zinnia {
namespace {

using Buckets = prometheus::Histogram::BucketBoundaries;
using proto::MoveView;

Buckets get_duration_buckets() { return {0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100, 300}; }
Buckets get_pause_buckets() {
  return {1e-4, 2.5e-4, 5e-4, 1e-3, 2e-3, 5e-3, 0.01, 0.02, 0.05, 0.1, 1};
}

}  // namespace

MoveMetrics::MoveMetrics()
    : outcomes_(prometheus::BuildCounter()
                    .Name("zinnia_moves_total")
                    .Help("Finished moves, automatic repairs included.")
                    .Register(registry_)),
      resharding_outcomes_(prometheus::BuildCounter()
                               .Name("zinnia_reshardings_total")
                               .Help("Finished splits and merges, which also count as moves.")
                               .Register(registry_)),
      phase_durations_(prometheus::BuildHistogram()
                           .Name("zinnia_move_phase_duration_seconds")
                           .Help("Time that committed moves spent in each phase.")
                           .Register(registry_)),
      copy_duration_(phase_durations_.Add({{"phase", "copying"}}, get_duration_buckets())),
      armed_duration_(phase_durations_.Add({{"phase", "armed"}}, get_duration_buckets())),
      pause_(prometheus::BuildHistogram()
                 .Name("zinnia_move_pause_seconds")
                 .Help("Time from the source's last record to the target's first commit.")
                 .Register(registry_)
                 .Add({}, get_pause_buckets())) {
  // A series that starts at zero lets increase() see the first move.
  for (const MoveView::State state :
       {MoveView::STATE_COMMITTED, MoveView::STATE_ABORTED, MoveView::STATE_CANCELLED}) {
    get_outcome_counter(state);
    for (const char* kind : {"split", "merge"}) {
      resharding_outcomes_.Add({{"kind", kind}, {"outcome", format_enum(state)}});
    }
  }
}

void MoveMetrics::record_move(const MoveView& move) {
  if (move.finished_at_s() == 0) {
    return;
  }
  get_outcome_counter(move.state()).Increment();
  if (move.has_resharding()) {
    resharding_outcomes_
        .Add({{"kind", get_move_kind(move)}, {"outcome", format_enum(move.state())}})
        .Increment();
  }
  if (move.state() != MoveView::STATE_COMMITTED || move.armed_at_s() == 0) {
    return;
  }
  // The timestamps may come from controllers whose clocks differ.
  copy_duration_.Observe(move.armed_at_s() - move.started_at_s());
  armed_duration_.Observe(move.finished_at_s() - move.armed_at_s());
  if (move.pause_s() != 0) {
    pause_.Observe(move.pause_s());
  }
}

prometheus::Counter& MoveMetrics::get_outcome_counter(MoveView::State state) {
  return outcomes_.Add({{"outcome", format_enum(state)}});
}

}  // namespace zinnia
