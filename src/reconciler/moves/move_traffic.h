#pragma once

#include <deque>

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Adds MoveView.traffic to the committed moves that this replica has seen running.
class MoveTrafficRecorder {
 public:
  explicit MoveTrafficRecorder(const ReconcilerOptions& options) : options_(options) {}

  void record_reports(const proto::SwitchMessage& message, Time now);
  // Follows each change of the MoveRecord under `key`.
  void reconcile_move(Step& step, const std::string& key);

 private:
  // An endpoint and a MoveReport.move_key.
  using MoveKey = std::pair<EndpointId, uint64_t>;

  struct Measurement {
    SliceId slice_id = 0;
    uint64_t failover_count = 0;
    // The slice's totals before the move. Absent if this replica does not know them.
    std::optional<google::protobuf::Map<std::string, uint64_t>> former_drops;
    Time committed_at = kNever;
    // Session.load_report_count of the slice's primaries and gateways at that time.
    std::map<IncarnationId, uint64_t> report_counts;
  };

  Measurement start_measurement(const Step& step, const proto::MoveRecord& move,
                                const proto::SliceRecord& slice) const;
  // Returns false if a report is missing.
  bool write_traffic(Step& step, const proto::MoveRecord& move, const Measurement& measurement,
                     bool has_all_drops) const;

  const ReconcilerOptions& options_;
  std::map<std::string, Measurement> measurements_;
  std::map<MoveKey, std::vector<proto::MoveReport>> reports_;
  // The keys of `reports_`, oldest first.
  std::deque<std::pair<Time, MoveKey>> report_times_;
};

}  // namespace zinnia::reconciler
