#pragma once

#include "reconciler/state/committer.h"

namespace zinnia::reconciler {

// Tells the other controller replicas, through the store, which switches this one cannot reach, and
// finds the replicas with a partial view: those that reach a strict subset of another's switches.
class ConnectionExchange {
 public:
  ConnectionExchange(ClusterState& state, const ReconcilerOptions& options, Committer& committer)
      : state_(state), options_(options), committer_(committer) {}

  void set_live_replicas(std::vector<std::string> names,
                         std::map<std::string, FeatureLevel> max_levels);
  // Publishes this replica's record if the store has another, and updates `has_partial_view`.
  void exchange_records(Time now, bool has_liveness_changed);
  // The live replicas without a partial view.
  std::vector<std::string> list_ranked_replicas() const;
  // The highest feature level of each live replica that has announced one.
  const std::map<std::string, FeatureLevel>& get_max_levels() const { return max_levels_; }

 private:
  void select_working_replicas();
  proto::BarrierRecord publish_record();
  bool has_partial_view(const std::string& name) const;

  ClusterState& state_;
  const ReconcilerOptions& options_;
  Committer& committer_;
  std::vector<std::string> live_names_;
  std::map<std::string, FeatureLevel> max_levels_;
  // For each working replica, since when the records have shown a partial view, or kNever.
  std::map<std::string, Time> partial_since_;
  Time exchanged_at_ = Time::min();
  uint64_t barrier_ = 0;
};

}  // namespace zinnia::reconciler
