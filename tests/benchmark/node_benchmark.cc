// The primary's time per packet, without system calls, when many slices share a packet rate. Its
// input is recorded and replayed, so that the other nodes do not share its cache.
#include <benchmark/benchmark.h>

#include <random>

#include "benchmark/benchmark_support.h"
#include "node/wide_fabric.h"

namespace zinnia {
namespace {

constexpr uint32_t kFlowsPerSlice = 1000;
constexpr Duration kDuration = 400ms;

void replay_turns(WideFabric::Machine& primary, std::span<WideFabric::Turn> turns) {
  for (WideFabric::Turn& turn : turns) {
    for (ByteVector& datagram : turn.datagrams) {
      primary.node.handle_datagram(datagram, turn.now);
    }
    primary.node.poll(turn.now);
  }
}

[[gnu::noinline]] double measure_replay_ns(WideFabric::Machine& primary,
                                           std::span<WideFabric::Turn> turns) {
  const auto start = std::chrono::steady_clock::now();
  replay_turns(primary, turns);
  return static_cast<double>((std::chrono::steady_clock::now() - start).count());
}

void measure_thin_slices(benchmark::State& state) {
  const auto slice_count = static_cast<size_t>(state.range(0));
  WideFabric fabric(slice_count, get_allocator());
  fabric.turn_duration = state.range(2) * 1us;
  const size_t packets_per_turn = state.range(1) * fabric.turn_duration / 1s;
  const size_t turn_count = kDuration / fabric.turn_duration;
  for (size_t slice = 0; slice < slice_count; ++slice) {
    for (uint32_t flow = 0; flow < kFlowsPerSlice; ++flow) {
      fabric.send_packet(WideFabric::kInside, slice, flow);
      fabric.send_packet(WideFabric::kOutside, slice, flow);
    }
    fabric.run_turn();
  }
  fabric.run_until_idle();
  const size_t setup_turn_count = fabric.primary_turns.size();
  std::mt19937 random(1);
  for (size_t turn = 0; turn < turn_count; ++turn) {
    for (size_t index = 0; index < packets_per_turn; ++index) {
      const size_t slice = random() % slice_count;
      fabric.send_packet(index % 2, slice, random() % kFlowsPerSlice);
    }
    fabric.run_turn();
  }
  fabric.run_until_idle();

  std::vector<double> costs_ns;
  while (state.KeepRunning()) {
    std::vector<WideFabric::Turn> turns = fabric.primary_turns;
    WideFabric::Machine primary(WideFabric::kPrimary, slice_count, get_allocator());
    primary.is_output_discarded = true;
    replay_turns(primary, std::span(turns).first(setup_turn_count));
    costs_ns.push_back(measure_replay_ns(primary, std::span(turns).subspan(setup_turn_count)) /
                       static_cast<double>(turn_count * packets_per_turn));
    const proto::LoadReport report = primary.node.build_load_report(0);
    for (size_t slice = 0; slice < slice_count; ++slice) {
      const auto& sides = fabric.machines;
      if (!fabric.has_delivered_all(slice) ||
          report.endpoints(static_cast<int>(slice)).packets_out() !=
              sides[0].delivered[slice].size() + sides[1].delivered[slice].size()) {
        state.SkipWithError("packets were dropped in the recording or in the replay");
        return;
      }
    }
  }
  std::ranges::sort(costs_ns);
  state.counters["min_ns"] = costs_ns.front();
  state.counters["median_ns"] = costs_ns[costs_ns.size() / 2];
}

// The arguments are the slice count, the total packets per second and the microseconds per poll.
BENCHMARK(measure_thin_slices)
    ->Args({200, 100'000, 40})
    ->Args({200, 1'000'000, 40})
    ->Args({200, 800'000, 300})
    ->Args({200, 800'000, 1000})
    ->Iterations(7);

}  // namespace
}  // namespace zinnia
