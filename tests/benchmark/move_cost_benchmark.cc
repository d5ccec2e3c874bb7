// What one move of a consolidation costs three reconcilers, among simulated switches.
#include <fmt/format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing {
namespace {

constexpr int kVSwitchesPerSlice = 5;
constexpr int kSwitchesPerSite = 25;

struct Costs {
  Duration controller_time{};
  int64_t transaction_count = 0;
  size_t write_count = 0;
  size_t written_bytes = 0;
  size_t message_count = 0;
  size_t forwarding_count = 0;
};

class MoveCostBenchmark : public FakeCluster, public ::testing::WithParamInterface<int> {
 protected:
  // Each site has a gateway, and as many vswitches as switches.
  void create_fleet() {
    const int site_count = GetParam() / kSwitchesPerSite;
    for (int site = 0; site < site_count; ++site) {
      start_switch(fmt::format("gw-{}", site), fmt::format("site{}", site));
      for (int index = 0; index < kSwitchesPerSite; ++index) {
        start_switch(fmt::format("s{}-{}", site, index), fmt::format("site{}", site), 12'000)
            .flow_count = 1000;
      }
    }
    run_for(2s);
    for (int index = 0; index < GetParam() / kVSwitchesPerSlice; ++index) {
      proto::SliceSpec spec = make_spec(kVSwitchesPerSlice, fmt::format("slice{}", index));
      for (proto::AttachmentSpec& attachment : *spec.mutable_attachments()) {
        attachment.set_gateway(fmt::format("gw-{}", index % site_count));
      }
      for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
        vswitch.clear_initial_switch();
        vswitch.clear_initial_backups();
      }
      // One slice per site at a time, so that each sees the load of the earlier ones.
      if (index % site_count == site_count - 1) {
        ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
        run_for(1s);
      } else {
        get_core().handle_request(UINT32_MAX + uint64_t{1} + index, ApplySliceRequest{spec}, now);
      }
    }
    run_for(4s);
  }

  Costs read_costs() const {
    Costs costs{controller_time, store.revision, store.log.size()};
    for (const StateEvent& event : store.log) {
      costs.written_bytes += event.value ? event.value->size() : 0;
    }
    for (const auto& [name, fake] : switches) {
      costs.message_count += fake.message_count;
      costs.forwarding_count += fake.forwarding_count;
    }
    return costs;
  }
};

TEST_P(MoveCostBenchmark, Consolidation) {
  skips_idle_switches = true;
  tick = 5ms;
  replica_options.verifies_totals = false;
  replica_options.max_endpoint_count = SIZE_MAX;
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  create_fleet();
  ASSERT_EQ(get_core().get_cluster_status().protected_vswitch_count(), GetParam());
  load_report_time = {};
  run_for(1s);
  const Duration idle_time = load_report_time;
  const Costs start = read_costs();
  proto::OperationRequest request;
  request.mutable_consolidate();
  const uint64_t id = start_operation(request);
  const Duration planning_time = controller_time - start.controller_time;
  ASSERT_TRUE(run_until([&] { return !get_core().is_operation_running(id); }, 600s));
  const Costs end = read_costs();
  const proto::OperationView view = *get_core().get_operation(id);
  ASSERT_EQ(view.state(), proto::OperationView::STATE_SUCCEEDED);
  const auto divide = [&](auto total) { return static_cast<double>(total) / view.moves_size(); };
  fmt::print(
      "{} switches, {} moves; request and plan {} ms; load reports {} ms/s per controller\n"
      "per move: {:.0f} us per controller, {:.2f} transactions, {:.2f} writes, {:.0f} bytes, "
      "{:.1f} messages and {:.2f} forwarding updates per controller\n",
      GetParam(), view.moves_size(), planning_time / 1ms, idle_time / 3 / 1ms,
      divide((end.controller_time - start.controller_time) / 1us) / 3,
      divide(end.transaction_count - start.transaction_count),
      divide(end.write_count - start.write_count), divide(end.written_bytes - start.written_bytes),
      divide(end.message_count - start.message_count) / 3,
      divide(end.forwarding_count - start.forwarding_count) / 3);
}

INSTANTIATE_TEST_SUITE_P(Switches, MoveCostBenchmark, ::testing::Values(200, 2000, 20'000));

}  // namespace
}  // namespace zinnia::testing
