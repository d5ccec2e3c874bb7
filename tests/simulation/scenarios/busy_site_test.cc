// Crashes and drains among switches that are so busy that every message waits for a batch.

#include "simulation/scenarios/scenario.h"

namespace zinnia::simulation::busy_site_test {
namespace {

constexpr size_t kHostCount = 8;
constexpr size_t kSliceCount = 12;

// Each slice is a chain of two vswitches, whose replicas are on random hosts.
class BusySite : public Scenario {
 public:
  BusySite(uint64_t seed, Duration max_batch_duration)
      : Scenario({.seed = seed,
                  .chain = {.vswitch_count = 2, .bits_per_s = 10'000'000'000},
                  .slice_count = kSliceCount,
                  .host_sites = std::vector<size_t>(kHostCount),
                  .profile = {.max_flow_count = 100}}),
        random_(seed),
        max_batch_duration_(max_batch_duration) {
    for (const int vswitch_index : {0, 1}) {
      for (const Slice& slice : cluster.slices) {
        request_random_move(slice, vswitch_index);
      }
      run_for(3s);
    }
    for (size_t index = 0; index < kHostCount; ++index) {
      run_batches(get_host(index));
    }
    start_traffic(500us);
    run_for(300ms);
  }

  void stop_batches() { is_stopped_ = true; }

 private:
  void request_random_move(const Slice& slice, int vswitch_index) {
    std::vector<size_t> indexes{0, 1, 2, 3, 4};
    const auto draw_host = [&] {
      const size_t index = indexes[random_.draw_index(indexes.size())];
      std::erase(indexes, index);
      return get_host(index).name;
    };
    proto::OperationRequest request;
    proto::MoveRequest& move = *request.mutable_move();
    move.set_slice(slice.spec.name());
    move.set_vswitch(slice.spec.vswitches(vswitch_index).name());
    move.set_to(draw_host());
    move.add_backups(draw_host());
    move.add_backups(draw_host());
    cluster.controllers[0]->submit_request(request, [](const ApiResponse&) {});
  }

  void run_batches(SimulatedSwitch& target) {
    if (is_stopped_) {
      return;
    }
    target.pause_process();
    environment.schedule_action(
        max_batch_duration_ / 2 + random_.draw_duration(max_batch_duration_ / 2), [this, &target] {
          target.resume_process();
          environment.schedule_action(6us, [this, &target] { run_batches(target); });
        });
  }

  Random random_;
  Duration max_batch_duration_;
  bool is_stopped_ = false;
};

TEST(BusySite, ACrashCostsTheFailureTimeoutAndTwelveBatches) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    BusySite site(seed, 2ms);
    site.crash_processes(site.list_hosts({0}));
    site.run_for(300ms);
    site.stop_batches();
    site.expect_no_loss(kDefaultFailureTimeout + 12 * 2ms);
  }
}

// Without a move, a packet waits for up to six batches.
TEST(BusySite, ADrainAddsAtMostOneBatch) {
  BusySite site(1, 1ms);
  const uint64_t move_count = site.get_counter("moves.committed");
  proto::OperationRequest request;
  request.mutable_drain()->mutable_of()->set_machine("machine2");
  site.submit_move(request);
  site.run_for(500ms);
  EXPECT_GT(site.get_counter("moves.committed"), move_count + 10);
  site.stop_batches();
  site.expect_no_loss(7ms);
}

}  // namespace
}  // namespace zinnia::simulation::busy_site_test
