#include "system/cluster_test_base.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/substitute.h>

#include "lab/wait.h"
#include "paths/paths.h"
#include "traffic/verdict.h"

namespace zinnia::lab {
namespace {

constexpr const char* kScenarioTemplate = R"(
topology:
  $2
  sites:
    - name: core
      machines:
        - {name: host, count: 5, clock_offset_s: $4, switches: [{name: s}]}
        - {name: small-host, switches: [{name: small, capacity: {flows: 100}}]}
        - {name: edge, count: 2, switches: [{name: gw, gateway: true}]}
tenants:
  - slice:
      name: acme
      attachments: [{name: lan, gateway: gw1}, {name: wan, gateway: gw2}]
      vswitches: [$0]
    traffic: {packets_per_s: 2000, persistent_flows: $1, $3}
)";
const std::string kFirewallFunction = R"({firewall: {rules: [{action: allow, from: inside}],
          timeouts: {udp_s: 900, udp_stream_s: 900, icmp_s: 900}}})";
const std::string kMeterFunction = "{meter: {idle_timeout_s: 900}}";

std::string format_vswitch(const std::string& name, const std::string& functions,
                           const std::string& primary = "s1",
                           const std::string& backups = "s2, s3") {
  return absl::Substitute("{name: $0, initial_switch: $1, initial_backups: [$2], functions: [$3]}",
                          name, primary, backups, functions);
}

}  // namespace

const std::string kFirewall = format_vswitch("edge", kFirewallFunction);
const std::string kFirewallWithMeter =
    format_vswitch("edge", kFirewallFunction + ", " + kMeterFunction);
const std::string kChain = format_vswitch("filter", kFirewallFunction) + ", " +
                           format_vswitch("count", kMeterFunction, "s2", "s1, s3") + ", " +
                           format_vswitch("recount", kMeterFunction);

void ClusterTest::TearDown() {
  workload.reset();
  if (lab != nullptr) {
    EXPECT_EQ(lab->get_cluster().check_processes(), absl::OkStatus());
    lab.reset();
  }
  ProgramTest::TearDown();
}

absl::Status ClusterTest::start_cluster(const std::string& vswitches,
                                        const AddressRouter& route_address) {
  return start_scenario(absl::Substitute(kScenarioTemplate, vswitches, kFlowCount, topology_options,
                                         traffic_options, clock_offset_s),
                        route_address);
}

absl::Status ClusterTest::start_scenario(const std::string& text,
                                         const AddressRouter& route_address) {
  ZINNIA_ASSIGN_OR_RETURN(Scenario scenario, parse_scenario(text, "test"));
  ZINNIA_ASSIGN_OR_RETURN(
      lab, Lab::start_lab(std::move(scenario), {.binary_directory = get_build_path("bin"),
                                                .log_directory = directory,
                                                .route_address = route_address,
                                                .is_insecure = route_address != nullptr}));
  environment.push_back("ZINNIA_ENDPOINTS=" +
                        absl::StrJoin(lab->get_cluster().get_api_endpoints(), ","));
  ZINNIA_RETURN_IF_ERROR(lab->create_slices());
  workload = std::make_unique<Workload>(*lab, 1);
  return workload->open_flows();
}

ProgramResult ClusterTest::run_cli(std::vector<std::string> arguments) {
  const TlsIdentityPointer& tls = lab->get_cluster().get_tls_identity();
  arguments.insert(
      arguments.begin(),
      {"zinnia", tls ? "--tls-directory=" + tls->get_directory().string() : "--insecure"});
  return run_program(std::move(arguments));
}

absl::StatusOr<uint64_t> ClusterTest::start_move(const std::string& target,
                                                 uint64_t copy_bytes_per_s) {
  proto::OperationRequest request;
  request.set_copy_bytes_per_s(copy_bytes_per_s);
  request.mutable_move()->set_slice("acme");
  request.mutable_move()->set_to(target);
  ZINNIA_ASSIGN_OR_RETURN(const proto::OperationView view, lab->get_api().start_operation(request));
  return view.id();
}

absl::Status ClusterTest::wait_for_move_state(uint64_t operation_id, proto::MoveView::State state) {
  return lab->wait_until([&]() -> absl::Status {
    ZINNIA_ASSIGN_OR_RETURN(const proto::OperationView view,
                            lab->get_api().get_operation(operation_id));
    if (!view.moves().empty() && view.moves(0).state() == state) {
      return absl::OkStatus();
    }
    return {is_finished(view) ? absl::StatusCode::kAborted : absl::StatusCode::kUnavailable,
            view.ShortDebugString()};
  });
}

absl::Status ClusterTest::wait_for_primaries(const std::vector<std::string>& expected) {
  return lab->wait_until([&]() -> absl::Status {
    ZINNIA_ASSIGN_OR_RETURN(const proto::SliceView view, lab->get_api().get_slice("acme"));
    return std::ranges::equal(view.vswitches(), expected, {}, &proto::VSwitchView::primary)
               ? absl::OkStatus()
               : absl::UnavailableError(view.ShortDebugString());
  });
}

absl::Status ClusterTest::wait_for_deliveries(uint64_t count, Duration timeout) {
  const uint64_t expected = workload->get_progress().delivered + count;
  return wait_until(
      [&] {
        const uint64_t delivered = workload->get_progress().delivered;
        return delivered >= expected ? absl::OkStatus()
                                     : absl::UnavailableError(absl::StrCat(
                                           delivered, " of ", expected, " packets arrived"));
      },
      timeout);
}

absl::Status ClusterTest::wait_for_load_report() {
  for (const char* controller : {"c1", "c2", "c3"}) {
    ZINNIA_RETURN_IF_ERROR(lab->wait_until([&]() -> absl::Status {
      ZINNIA_ASSIGN_OR_RETURN(const proto::SliceView view,
                              lab->get_api(controller).get_slice("acme"));
      return view.vswitches(0).flow_count() >= kFlowCount
                 ? absl::OkStatus()
                 : absl::UnavailableError(view.ShortDebugString());
    }));
  }
  return absl::OkStatus();
}

void ClusterTest::expect_clean_traffic(uint64_t meter_count) {
  const auto results = workload->finish_traffic();
  ASSERT_OK(results);
  const traffic::Verdict verdict = traffic::compute_verdict(results->traffic);
  EXPECT_EQ(verdict.invalid_reason, "");
  EXPECT_GT(verdict.sent, kFlowCount);
  EXPECT_EQ(verdict.delivered, verdict.sent);
  EXPECT_EQ(verdict.lost, 0);
  EXPECT_EQ(verdict.duplicated, 0);
  EXPECT_EQ(verdict.reordered, 0);
  EXPECT_EQ(verdict.probed, kFlowCount);
  EXPECT_EQ(verdict.count_violations_except_loss(), 0);
  EXPECT_EQ(results->tenants.at(0).meters.checked, meter_count * kFlowCount);
  EXPECT_EQ(results->tenants.at(0).meters.mismatched, 0);
}

}  // namespace zinnia::lab
