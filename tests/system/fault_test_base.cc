#include "system/fault_test_base.h"

#include "traffic/verdict.h"

namespace zinnia::lab {

FaultTest::FaultTest() {
  topology_options = "emulate_network: true";
  clock_offset_s = 3600;
  traffic_options = "new_flows_per_s: 100";
}

void FaultTest::prevent_wrong_suspicions() { topology_options += "\n  failure_timeout_ms: 1000"; }

absl::Status FaultTest::start_traffic(const AddressRouter& route_address) {
  ZINNIA_RETURN_IF_ERROR(start_cluster(kFirewallWithMeter, route_address));
  workload->start_traffic();
  return wait_for_traffic();
}

proto::VSwitchView FaultTest::read_vswitch() {
  const auto slice = lab->fetch_value([](ApiClient& api) { return api.get_slice("acme"); });
  EXPECT_EQ(slice.status(), absl::OkStatus());
  return slice.ok() ? slice->vswitches(0) : proto::VSwitchView();
}

absl::Status FaultTest::wait_for_vswitch(
    absl::FunctionRef<bool(const proto::VSwitchView&)> condition) {
  return lab->wait_until([&] {
    const proto::VSwitchView view = read_vswitch();
    return condition(view) ? absl::OkStatus() : absl::UnavailableError(view.ShortDebugString());
  });
}

absl::StatusOr<proto::OperationView> FaultTest::wait_for_operation(uint64_t id) {
  proto::OperationView view;
  ZINNIA_RETURN_IF_ERROR(lab->wait_until(
      [&]() -> absl::Status {
        ZINNIA_ASSIGN_OR_RETURN(view, lab->get_api().get_operation(id));
        return is_finished(view) ? absl::OkStatus()
                                 : absl::UnavailableError(view.ShortDebugString());
      },
      2ms));
  return view;
}

absl::Status FaultTest::move_vswitch(const std::string& target, const std::string& vswitch) {
  proto::OperationRequest request;
  request.mutable_move()->set_slice("acme");
  request.mutable_move()->set_vswitch(vswitch);
  request.mutable_move()->set_to(target);
  ZINNIA_ASSIGN_OR_RETURN(proto::OperationView view, lab->get_api().start_operation(request));
  ZINNIA_ASSIGN_OR_RETURN(view, wait_for_operation(view.id()));
  return view.state() == proto::OperationView::STATE_SUCCEEDED
             ? absl::OkStatus()
             : absl::AbortedError(view.ShortDebugString());
}

absl::Status FaultTest::wait_for_traffic() {
  const traffic::Progress progress = workload->get_progress();
  return wait_for_deliveries(progress.sent - std::min(progress.sent, progress.delivered) + 500);
}

uint64_t FaultTest::check_traffic() {
  EXPECT_EQ(wait_for_traffic(), absl::OkStatus());
  const auto results = workload->finish_traffic();
  if (!results.ok()) {
    ADD_FAILURE() << results.status();
    return 0;
  }
  const traffic::Verdict verdict = traffic::compute_verdict(results->traffic);
  EXPECT_EQ(verdict.invalid_reason, "");
  EXPECT_GT(verdict.new_flows, 0);
  EXPECT_GE(verdict.probed, kFlowCount);
  EXPECT_EQ(verdict.state_lost, 0);
  EXPECT_EQ(verdict.count_violations_except_loss(), 0);
  EXPECT_GE(results->tenants.at(0).meters.checked, kFlowCount);
  EXPECT_EQ(results->tenants.at(0).meters.mismatched, 0)
      << verdict.lost << " lost; " << results->tenants.at(0).statistics.ShortDebugString();
  EXPECT_EQ(read_vswitch().state_lost_at_s(), 0);
  return verdict.lost;
}

}  // namespace zinnia::lab
