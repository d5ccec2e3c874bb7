#pragma once

#include "reconciler/contracts/plan_filter.h"
#include "reconciler/operations/planning.h"

namespace zinnia::reconciler {

// The slices, links and attachments of the planner's input, with the records that their indexes
// stand for. It outlives changes of the cache.
class SliceSnapshot {
 public:
  // The rest of the input. Each member must outlive the snapshot.
  struct Context {
    const ClusterState& state;
    const proto::OperationRecord& operation;
    planner::Fleet& fleet;
    // By the planner's indexes.
    const std::vector<const proto::Hello*>& identities;
    const std::vector<const proto::VSwitchRecord*>& vswitches;
    std::function<planner::Index(const std::string&)> intern_switch;
  };

  explicit SliceSnapshot(Context context) : context_(std::move(context)) {}

  // Call once the fleet has its vswitches.
  void add_slices(double unix_time_s);
  // Call once the fleet has all its switches. `get_rtt_ms` is called by the planner.
  void add_contracts(SliceCommitments::RttLookup get_rtt_ms);
  // The share of a switch that contracts have reserved.
  double get_committed_share(const proto::Hello& identity) const;
  // A clause to append to a blocker, or empty.
  std::string describe_contract_refusal(planner::Index slice) const;
  // Adds the moves and blockers of attachments, and the delay changes. `result` must already have
  // the moves of vswitches.
  void convert_plan(const planner::Plan& plan, OperationPlan& result) const;

 private:
  planner::Index intern_slice(const std::string& name);
  void collect_failures();
  void add_attachment(const RecordPointer& record, double unix_time_s);
  std::vector<planner::Index> list_targets(const proto::AttachmentRecord& record);
  void add_lane_drains(const proto::AttachmentRecord& record);
  void add_links();
  bool is_vacated(const std::string& name) const;
  proto::PlannedMove convert_move(const planner::Plan& plan,
                                  const planner::AttachmentMove& move) const;
  void insert_moves(const planner::Plan& plan, OperationPlan& result) const;
  std::string describe_unplaced_attachment(planner::Index index) const;

  Context context_;
  std::map<std::string, planner::Index> slice_indexes_;
  std::vector<std::string> slice_names_;
  std::vector<RecordPointer> attachments_;
  // The details of the operation's aborted moves, by attachment and target or lane. Each is tried
  // once.
  std::map<std::pair<EndpointId, std::string>, std::string> failures_;
  // They leave the planner no choice.
  std::vector<proto::PlannedMove> lane_drains_;
  std::vector<std::string> blockers_;
  // Null if contracts do not restrict the plan.
  std::shared_ptr<ContractFilter::Context> contracts_;
};

}  // namespace zinnia::reconciler
