// RST-58: the work of a turn is bounded, and that of a step does not grow with the slices.

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing::many_slices_test {
namespace {

class ManySlicesTest : public FleetTest {
 protected:
  ManySlicesTest() {
    tick = 1ms;
    skips_idle_switches = true;
    // The recomputation would count as work.
    replica_options.verifies_totals = false;
    rebuild_store();
    run_for(2s);
  }

  void rebuild_store() {
    ++store.generation;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
  }

  proto::SliceSpec make_next_spec() {
    proto::SliceSpec spec = make_spec(1, fmt::format("slice{}", ++slice_count));
    spec.mutable_vswitches(0)->clear_initial_switch();
    spec.mutable_vswitches(0)->clear_initial_backups();
    proto::VxlanAttachment& vxlan = *spec.mutable_attachments(1)->mutable_vxlan();
    vxlan.set_vni(slice_count);
    vxlan.set_remote("192.0.2.1");
    return spec;
  }

  void set_switches_running(bool is_running) {
    for (auto& [name, fake] : switches) {
      fake.is_running = is_running;
    }
  }

  // A fake switch rebuilds its whole report for each update, so the switches get all at once.
  void create_slices(uint32_t total_count) {
    set_switches_running(false);
    while (slice_count < total_count) {
      ASSERT_EQ(send_request(ApplySliceRequest{make_next_spec()}).status, absl::OkStatus());
    }
    set_switches_running(true);
    run_for(2s);
    ASSERT_EQ(get_core().get_cluster_status().protected_vswitch_count(), slice_count);
  }

  uint64_t count_reads(const std::function<void()>& action) {
    const uint64_t start_count = get_core().get_read_count();
    action();
    return get_core().get_read_count() - start_count;
  }

  uint64_t count_request_reads(const ApiRequest& request) {
    set_switches_running(false);
    const uint64_t read_count =
        count_reads([&] { EXPECT_EQ(send_request(request).status, absl::OkStatus()); });
    set_switches_running(true);
    return read_count;
  }

  uint32_t slice_count = 0;
};

TEST_F(ManySlicesTest, RestartOfAllControllersTakesBoundedTurnsAndFewTransactions) {
  create_slices(400);
  rebuild_store();
  size_t max_transaction_count = 0;
  int max_update_count = 0;
  uint64_t max_read_count = 0;
  for (const Time end = now + 3s; now < end;) {
    max_read_count = std::max(max_read_count, count_reads([&] { run_for(tick); }));
    max_transaction_count = std::max(max_transaction_count, replicas[0].transactions.size());
    for (const proto::ControllerMessage& message : switches["gw1"].inbox) {
      max_update_count = std::max(max_update_count, message.attachments_size());
    }
  }
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(get_core().get_cluster_status().problems(), IsEmpty());
  EXPECT_EQ(get_core().get_cluster_status().protected_vswitch_count(), slice_count);
  EXPECT_LE(max_transaction_count, 40);
  EXPECT_LE(count_commits(), slice_count / 4);
  EXPECT_LE(max_update_count, 64);
  EXPECT_LE(max_read_count, 30'000);
}

TEST_F(ManySlicesTest, EvaluationOfAllRecordsSpansSeveralTurns) {
  // The budget, one step beyond it, and the totals of each vswitch.
  constexpr uint64_t kMaxReadCount = 11'000;
  // In two batches, so that no switch is silent for kSilenceTimeout.
  create_slices(300);
  create_slices(600);
  set_switches_running(false);
  start_replica(0);
  uint64_t total_read_count = 0;
  for (int turn = 0; turn < 20; ++turn) {
    const uint64_t read_count = count_reads([&] { run_for(tick); });
    EXPECT_LE(read_count, kMaxReadCount);
    total_read_count += read_count;
  }
  EXPECT_GT(total_read_count, kMaxReadCount);
}

TEST_F(ManySlicesTest, AdmissionOfAContractDoesNotGrowWithTheContracts) {
  const auto count_admission_reads = [&] {
    proto::SliceSpec spec = make_next_spec();
    spec.mutable_attachments(0)->mutable_contract()->set_committed_packets_per_s(10);
    return count_request_reads(ApplySliceRequest{spec});
  };
  count_admission_reads();
  const uint64_t first_read_count = count_admission_reads();
  uint64_t lowest_read_count = UINT64_MAX;
  while (slice_count < 300) {
    const uint64_t read_count = count_admission_reads();
    if (slice_count > 290) {
      lowest_read_count = std::min(lowest_read_count, read_count);
    }
  }
  EXPECT_LE(lowest_read_count, 2 * first_read_count);
}

TEST_F(ManySlicesTest, ViewsOfTheWholeClusterTakeBoundedTurns) {
  create_slices(300);
  create_slices(600);
  const auto build_view = [&](const auto& builder) {
    decltype(builder()) view;
    int turn_count = 0;
    for (; !view; ++turn_count) {
      EXPECT_LE(count_reads([&] { view = builder(); }), 12'000);
    }
    EXPECT_GT(turn_count, 1);
    return *view;
  };
  EXPECT_EQ(build_view(get_core().scan_cluster_status()).protected_vswitch_count(), slice_count);
  EXPECT_EQ(build_view(get_core().scan_slices()).slices_size(), slice_count);

  // The last slice in key order is deleted between two turns.
  const ViewBuilder<proto::ClusterStatus> builder = get_core().scan_cluster_status();
  ASSERT_FALSE(builder().has_value());
  ASSERT_EQ(send_request(DeleteSliceRequest{"slice99"}).status, absl::OkStatus());
  EXPECT_THAT(complete_view(builder).problems(), IsEmpty());
}

TEST_F(ManySlicesTest, StepsWithTheirOwnTransactionsAreSubmittedInLimitedNumbers) {
  constexpr int kAddedSwitchCount = 300;
  for (int index = 0; index < kAddedSwitchCount; ++index) {
    start_switch(fmt::format("added{}", index));
  }
  size_t max_transaction_count = 0;
  for (const Time end = now + 1100ms; now < end; run_for(tick)) {
    max_transaction_count = std::max(max_transaction_count, replicas[0].transactions.size());
  }
  EXPECT_EQ(get_core().get_cluster_status().connected_switch_count(), switches.size());
  EXPECT_LE(max_transaction_count, 40);
}

TEST_F(ManySlicesTest, ViewOfAnUnconfirmedSliceDoesNotReadEverySwitch) {
  create_slices(1);
  const auto count_view_reads = [&] {
    rebuild_store();
    set_switches_running(false);
    run_for(tick);
    set_switches_running(true);
    return count_reads([&] {
      EXPECT_THAT(get_core().get_slice("slice1")->vswitches(0).detail(),
                  HasSubstr("waiting for s"));
    });
  };
  const uint64_t small_read_count = count_view_reads();
  for (int index = 0; index < 300; ++index) {
    start_switch(fmt::format("spare{}", index));
  }
  run_for(2s);
  EXPECT_LE(count_view_reads(), 2 * small_read_count);
}

TEST_F(ManySlicesTest, CostOfACreationOrAMoveDoesNotGrow) {
  const proto::OperationRequest move =
      parse_request("dry_run: true move {slice: 'slice1' to: 's5'}");
  create_slices(10);
  const uint64_t move_read_count = count_request_reads(move);
  const uint64_t creation_read_count = count_request_reads(ApplySliceRequest{make_next_spec()});
  create_slices(300);
  EXPECT_LE(count_request_reads(move), move_read_count * 3 / 2);
  EXPECT_LE(count_request_reads(ApplySliceRequest{make_next_spec()}), creation_read_count * 3 / 2);
}

TEST_F(ManySlicesTest, CostOfAMoveInAnEvacuationOrItsReturnGrowsSlowly) {
  for (const char* name : {"w1", "w2", "w3"}) {
    start_switch(name, "west").hello.set_rack(name);
  }
  start_switch("gw1", "edge");
  start_switch("gw2", "edge");
  run_for(3s);
  run_operation("configure { site_rtts { from: 'edge' to: 'east' rtt_ms: 1 } }");
  const auto count_reads_per_slice = [&] {
    uint64_t read_count = 0;
    for (const char* text : {"drain { of { site: 'east' } to_sites: 'west' }", "rebalance {}"}) {
      uint64_t id = 0;
      // A view of the operation reads all its moves, so the test does not poll it.
      read_count += count_reads([&] {
        id = start_operation(parse_request(text));
        run_for(slice_count * 10ms);
      });
      EXPECT_EQ(get_core().get_operation(id)->committed_move_count(), slice_count);
      wait_for_operation(id);
      run_operation("uncordon { site: 'east' }");
    }
    return read_count / slice_count;
  };
  create_slices(20);
  const uint64_t small_read_count = count_reads_per_slice();
  create_slices(160);
  EXPECT_LE(count_reads_per_slice(), small_read_count * 3 / 2);
}

TEST_F(ManySlicesTest, RepairsWithoutASpareTakeBoundedTurnsAndStartWithOne) {
  remove_spares();
  create_slices(400);
  lose_switch("s1");
  tick = 10ms;
  now += tick - now % tick;
  run_for(3s);
  uint64_t max_read_count = 0;
  for (const Time end = now + 1s; now < end;) {
    const uint64_t read_count = count_reads([&] { run_for(tick); });
    // All load reports arrive in one tick.
    max_read_count = std::max(max_read_count, now % 1s == 0s ? 0 : read_count);
  }
  EXPECT_LE(max_read_count, 25'000);
  connect_switch("s4");
  for (int second = 0;
       second < 10 && get_core().get_cluster_status().protected_vswitch_count() < slice_count;
       ++second) {
    run_for(1s);
  }
  EXPECT_EQ(get_core().get_cluster_status().protected_vswitch_count(), slice_count);
}

TEST_F(ManySlicesTest, ApplyRefusesGrowthBeyondTheLimits) {
  create_slices(3);
  replica_options.max_endpoint_count = 8;
  rebuild_store();
  run_for(2s);
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(send_request(ApplySliceRequest{make_next_spec()}).status.ToString(),
              HasSubstr("RESOURCE_EXHAUSTED: with slice slice4, the cluster would exceed its limit "
                        "of 8 vswitches and attachments"));
  EXPECT_EQ(get_core().list_slices().slices_size(), 3);
  // An update that adds no endpoint is accepted above the limit.
  EXPECT_EQ(send_request(ApplySliceRequest{make_spec(1, "slice3")}).status, absl::OkStatus());

  replica_options.max_endpoint_count = 100;
  replica_options.max_spec_bytes = 100;
  rebuild_store();
  run_for(2s);
  ASSERT_EQ(release_addresses("_unknown"), absl::OkStatus());
  EXPECT_THAT(send_request(ApplySliceRequest{make_spec(2, "slice3")}).status.ToString(),
              HasSubstr("its limit of 100 bytes of slice specifications"));
}

}  // namespace
}  // namespace zinnia::testing::many_slices_test
