#pragma once

#include "reconciler/membership/site_check.h"
#include "reconciler/state/committer.h"
#include "reconciler/updates/excluded_gateways.h"
#include "reconciler/updates/link_closures.h"

namespace zinnia::reconciler {

// Runs API requests. Each waits for a barrier, so that a refusal never rests on a stale cache and a
// replica without a quorum changes nothing. It is then evaluated until its transaction commits.
class RequestQueue {
 public:
  RequestQueue(const ClusterState& state, const ReconcilerOptions& options, Committer& committer,
               PlanQueue& plan_queue)
      : state_(state), options_(options), committer_(committer), plan_queue_(plan_queue) {}

  void add_request(RequestId id, ApiRequest request, const RequestOrigin& origin, Time now);
  void handle_report(const Session& session, const proto::SwitchMessage& message);
  // Evaluates the requests, oldest first, within a TurnBudget.
  void run_requests(Time now, double unix_time_s);
  // Replaces run_requests() while the controller makes no decisions. A `refusal` fails the requests
  // with UNAVAILABLE, so that their clients try another controller.
  void defer_requests(Time now, const absl::Status& refusal);
  bool has_backlog() const { return has_backlog_; }
  // Fails the requests whose timeout has expired, and moves all responses and messages to `output`.
  void flush_output(Time now, ReconcilerOutput& output);

 private:
  struct Request {
    ApiRequest body;
    RequestOrigin origin;
    // Postponed, up to `final_deadline`, whenever the store decides a request's transaction.
    Time deadline = kNever;
    Time final_deadline = kNever;
    uint64_t barrier = 0;
    // Its transaction is unresolved, or waits for another one.
    bool is_waiting = false;
    // Transactions of this request that may have committed.
    int uncertain_count = 0;
    // What its last evaluation waited for, other than the store.
    std::string blocker;
    // Present if the request may have to empty links. A wait for it postpones `deadline`.
    std::optional<LinkCloser> link_closer;
    ExcludedGatewayMover gateway_mover{};
    proto::ApplyReply::Outcome outcome = proto::ApplyReply::OUTCOME_UNSPECIFIED;
    std::vector<std::string> discarded_functions;
    uint64_t operation_id = 0;
    uint32_t former_key_id = 0;
    uint32_t released_count = 0;
    proto::RecoverSiteReply site_recovery{};
    SiteCheck site_check{};
    // The result if its transaction commits. That of a refused retry holds only the receipt.
    absl::Status status;
    PlanCache plan_cache;
  };

  absl::Status evaluate_request(Step& step, Request& request) const;
  // Returns kAborted while the update in `step` must wait for a move or for its links.
  absl::Status prepare_update(RequestId id, const Step& step, Request& request);
  // Keeps `request` waiting for up to the deadline of its LinkCloser.
  void postpone_deadline(Request& request, Time now) const;
  // Evaluates the request again.
  void resume_request(RequestId id);
  void write_receipt(Step& step, const Request& request) const;
  // Returns whether an attempt has left a receipt, and if so copies its result to `request`.
  bool read_receipt(Request& request) const;
  void run_request(RequestId id, Request& request, Step step);
  void handle_result(RequestId id, TransactionOutcome outcome);
  // `planned` holds the writes of a dry run.
  void complete_request(RequestId id, const absl::Status& status, const Step* planned = nullptr);

  const ClusterState& state_;
  const ReconcilerOptions& options_;
  Committer& committer_;
  PlanQueue& plan_queue_;
  std::map<RequestId, Request> requests_;
  // Where run_requests() continues. Zero starts a new pass.
  RequestId next_request_id_ = 0;
  bool has_backlog_ = false;
  std::vector<ApiResponse> responses_;
  std::vector<OutgoingMessage> messages_;
  // Since the last flush_output().
  bool has_store_decided_ = false;
};

}  // namespace zinnia::reconciler
