// A slice keeps its committed rate on a link that another slice overloads.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::committed_rate_test {
namespace {

// The parameter has the sites of `lan` and `wan`, so either a gateway or the primary sends over the
// link of 30 Mbit/s.
class CommittedSlice : public ::testing::TestWithParam<std::array<size_t, 2>> {
 protected:
  void SetUp() override {
    proto::OperationRequest request;
    auto& link = *request.mutable_configure()->add_site_links();
    link.set_from("site0");
    link.set_to("site1");
    link.set_bits_per_s(30'000'000);
    submit_request(request);
    Slice& slice = scenario.cluster.slices[0];
    proto::SliceSpec spec = slice.spec;
    spec.mutable_attachments(0)->mutable_contract()->set_committed_bits_per_s(22'000'000);
    apply_defaults(spec);
    slice.submitted_specs[scenario.cluster.allocate_id()] = {spec.SerializeAsString()};
    submit_request(ApplySliceRequest{spec});
  }

  void submit_request(const ApiRequest& request) {
    std::optional<absl::Status> status;
    scenario.cluster.controllers[0]->submit_request(
        request, [&](const ApiResponse& response) { status = response.status; });
    ASSERT_TRUE(scenario.run_until([&] { return status.has_value(); }, 10s));
    ASSERT_EQ(status, absl::OkStatus());
    scenario.run_for(500ms);
  }

  // Each slice sends 20 Mbit/s for 2 s. An equal share would delay the last packet by about 1 s.
  void expect_committed_rate(const std::function<void()>& event) {
    scenario.start_traffic(560us, 1400);
    scenario.run_for(700ms);
    event();
    scenario.run_for(1300ms);
    scenario.expect_no_loss(3s);
    EXPECT_LT(scenario.tenants[0].delivery.get_worst_delay() / 1ms, 500);
    EXPECT_GT(scenario.tenants[1].delivery.get_worst_delay() / 1ms, 1000);
  }

  Scenario scenario{{.chain = {.bits_per_s = 100'000'000},
                     .slice_count = 2,
                     .gateway_sites = GetParam(),
                     .profile = {.wan_delay = 5ms, .wan_bytes_per_s = 30'000'000 / 8}}};
};

TEST_P(CommittedSlice, KeepsItsRateThroughAMove) {
  expect_committed_rate([&] {
    scenario.request_move({1});
    EXPECT_TRUE(scenario.wait_for_move());
  });
}

TEST_P(CommittedSlice, KeepsItsRateThroughAFailover) {
  expect_committed_rate([&] { scenario.crash_processes(scenario.list_hosts({0})); });
}

INSTANTIATE_TEST_SUITE_P(Senders, CommittedSlice,
                         ::testing::Values(std::array<size_t, 2>{1, 0},
                                           std::array<size_t, 2>{0, 1}));

}  // namespace
}  // namespace zinnia::simulation::committed_rate_test
