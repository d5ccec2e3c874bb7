// One node's time per packet, without system calls. Its input is recorded and replayed, so that the
// other nodes do not share its cache. count_instructions.py runs it under Callgrind.
#include <benchmark/benchmark.h>
#include <valgrind/callgrind.h>

#include <cmath>
#include <fstream>
#include <random>

#include "benchmark/benchmark_support.h"
#include "node/wide_fabric.h"

namespace zinnia {
namespace {

constexpr uint32_t kFlowsPerSlice = 250;
constexpr Duration kDuration = 200ms;
// Exceeds the probe timeout of the last datagrams.
constexpr Duration kRepairDuration = 50ms;
// Ethernet, IPv4 and UDP.
constexpr size_t kHeaderSize = 42;

using Layout = WideFabric::Layout;

struct Workload {
  size_t slice_count;
  int64_t packets_per_s;
  // The gateways read their attachments at this interval, which is a multiple of `poll_interval`.
  Duration ingress_interval;
  Duration poll_interval;
  std::span<const size_t> frame_sizes;
  double zipf_exponent = 0;
  // Of each port.
  uint32_t link_count = 1;
  Layout layout = Layout::kOneFirewall;
  double loss_probability = 0;
};

constexpr std::array<size_t, 1> kSmallFrames{64};
constexpr std::array<size_t, 1> kLargeFrames{1514};
constexpr std::array<size_t, 12> kImix{64, 64, 64, 64, 64, 64, 64, 590, 590, 590, 590, 1514};
// Most packets have a log record of their own.
constexpr Workload kLonePackets{200, 100'000, 40us, 40us, kSmallFrames};
// As in scenarios/thin-slices.yaml.
constexpr Workload kThinSlices{200, 800'000, 1ms, 50us, kImix, 0.7};
constexpr Workload kThinSteered{200, 800'000, 1ms, 50us, kImix, 0.7, 4};
constexpr Workload kThinMoving{200, 800'000, 1ms, 50us, kImix, 0.7, 1, Layout::kMovingFirewall};
constexpr Workload kThinChains{100, 400'000, 1ms, 50us, kImix, 0.7, 1, Layout::kChain};
constexpr Workload kThinLossy{200, 800'000, 1ms, 50us, kImix, 0.7, 1, Layout::kOneFirewall, 0.001};
constexpr Workload kBulk{1, 800'000, 100us, 50us, kLargeFrames};
// One of four shards at 10M packets/s, without and with steering of its outputs.
constexpr Workload kBusy{1, 2'500'000, 100us, 50us, kSmallFrames};
constexpr Workload kSteered{1, 2'500'000, 100us, 50us, kSmallFrames, 0, 4};

void open_flows(WideFabric& fabric, size_t slice_count) {
  for (size_t slice = 0; slice < slice_count; ++slice) {
    for (uint32_t flow = 0; flow < kFlowsPerSlice; ++flow) {
      fabric.send_packet(WideFabric::kInside, slice, flow);
      fabric.send_packet(WideFabric::kOutside, slice, flow);
    }
    fabric.run_turn();
  }
  fabric.run_until_idle();
}

// Returns the number of packets.
size_t run_workload(WideFabric& fabric, const Workload& workload) {
  std::vector<double> weights;
  for (size_t rank = 1; rank <= workload.slice_count; ++rank) {
    weights.push_back(std::pow(rank, -workload.zipf_exponent));
  }
  std::discrete_distribution<size_t> slices(weights.begin(), weights.end());
  std::mt19937 random(1);
  size_t packet_count = 0;
  fabric.loss_probability = workload.loss_probability;
  for (Duration time{}; time < kDuration; time += workload.poll_interval) {
    const size_t due_count =
        workload.packets_per_s * (time - time % workload.ingress_interval) / 1s;
    for (; packet_count < due_count; ++packet_count) {
      const size_t slice = slices(random);
      const size_t frame_size = workload.frame_sizes[random() % workload.frame_sizes.size()];
      fabric.send_packet(packet_count % 2, slice, random() % kFlowsPerSlice,
                         frame_size - kHeaderSize);
    }
    fabric.run_turn();
  }
  fabric.loss_probability = 0;
  fabric.run_until_idle();
  for (Duration time{}; workload.loss_probability > 0 && time < kRepairDuration;
       time += workload.poll_interval) {
    fabric.run_turn();
  }
  return packet_count;
}

[[gnu::noinline]] void replay_turn(Node& node, const WideFabric::Turn& turn, MutableBytes input) {
  for (const ByteVector& datagram : turn.datagrams) {
    node.handle_datagram(input.first(datagram.size()), turn.now);
    input = input.subspan(datagram.size());
  }
  for (const auto& [id, records] : turn.ingress) {
    node.handle_ingress(id, input.first(records.size()), turn.now);
    input = input.subspan(records.size());
  }
  node.poll(turn.now);
}

// Returns the time in the node. The copy to `input` stands for the kernel's, and is not timed.
Duration replay_turns(Node& node, std::span<const WideFabric::Turn> turns) {
  Duration duration{};
  ByteVector input;
  for (const WideFabric::Turn& turn : turns) {
    input.clear();
    for (const ByteVector& datagram : turn.datagrams) {
      append_bytes(input, datagram);
    }
    for (const auto& [id, records] : turn.ingress) {
      append_bytes(input, records);
    }
    const auto start = std::chrono::steady_clock::now();
    CALLGRIND_TOGGLE_COLLECT;
    replay_turn(node, turn, input);
    CALLGRIND_TOGGLE_COLLECT;
    duration += std::chrono::steady_clock::now() - start;
  }
  return duration;
}

// The input of one node, and its expected result.
struct Recording {
  std::vector<WideFabric::Turn> turns;
  size_t setup_turn_count = 0;
  // Zero if a packet was lost.
  size_t packet_count = 0;
  std::string load_report;
};

Recording record_workload(WideFabric::NodeIndex node, const Workload& workload) {
  WideFabric fabric(workload.slice_count, get_allocator(), node, workload.link_count,
                    workload.layout);
  fabric.turn_duration = workload.poll_interval;
  open_flows(fabric, workload.slice_count);
  const size_t setup_turn_count = fabric.recorded_turns.size();
  const size_t packet_count = run_workload(fabric, workload);
  for (size_t slice = 0; slice < workload.slice_count; ++slice) {
    if (!fabric.has_delivered_all(slice)) {
      return {};
    }
  }
  return {std::move(fabric.recorded_turns), setup_turn_count, packet_count,
          fabric.machines[node].node.build_load_report(0).DebugString()};
}

// Passes each field to `copy_bytes`, which either writes it to a file or reads it.
void copy_recording(Recording& recording, absl::FunctionRef<void(void*, size_t)> copy_bytes) {
  const auto copy_object = [&](auto& object) { copy_bytes(&object, sizeof(object)); };
  const auto copy_size = [&](auto& container) {
    size_t size = container.size();
    copy_object(size);
    container.resize(size);
  };
  const auto copy_buffer = [&](auto& buffer) {
    copy_size(buffer);
    copy_bytes(buffer.data(), buffer.size());
  };
  copy_object(recording.setup_turn_count);
  copy_object(recording.packet_count);
  copy_buffer(recording.load_report);
  copy_size(recording.turns);
  for (WideFabric::Turn& turn : recording.turns) {
    copy_object(turn.now);
    copy_size(turn.datagrams);
    std::ranges::for_each(turn.datagrams, copy_buffer);
    std::vector<std::pair<EndpointId, ByteVector>> ingress(turn.ingress.begin(),
                                                           turn.ingress.end());
    copy_size(ingress);
    for (auto& [id, records] : ingress) {
      copy_object(id);
      copy_buffer(records);
    }
    turn.ingress.insert(ingress.begin(), ingress.end());
  }
}

// Recording takes a minute under Valgrind, so a native run writes the file ZINNIA_RECORDING first.
Recording get_recording(WideFabric::NodeIndex node, const Workload& workload) {
  const char* path = std::getenv("ZINNIA_RECORDING");
  Recording recording;
  if (path != nullptr && RUNNING_ON_VALGRIND != 0) {
    std::ifstream file(path);
    copy_recording(recording, [&](void* data, std::streamsize size) {
      file.read(static_cast<char*>(data), size);
    });
    return recording;
  }
  recording = record_workload(node, workload);
  if (path != nullptr) {
    std::ofstream file(path);
    copy_recording(recording, [&](void* data, std::streamsize size) {
      file.write(static_cast<char*>(data), size);
    });
  }
  return recording;
}

void measure_node(benchmark::State& state, WideFabric::NodeIndex node, const Workload& workload) {
  const Recording recording = get_recording(node, workload);
  if (recording.packet_count == 0) {
    state.SkipWithError("packets were dropped in the recording");
    return;
  }
  const auto packet_count = static_cast<double>(recording.packet_count);
  const size_t setup_turn_count = recording.setup_turn_count;
  const std::span turns(recording.turns);
  std::vector<double> costs_ns;
  while (state.KeepRunning()) {
    WideFabric::Machine machine(node, workload.slice_count, get_allocator(), workload.link_count,
                                workload.layout);
    machine.is_output_discarded = true;
    replay_turns(machine.node, turns.first(setup_turn_count));
    CALLGRIND_START_INSTRUMENTATION;
    costs_ns.push_back(replay_turns(machine.node, turns.subspan(setup_turn_count)) /
                       (packet_count * 1ns));
    CALLGRIND_STOP_INSTRUMENTATION;
    if (machine.node.build_load_report(0).DebugString() != recording.load_report) {
      state.SkipWithError("the load report of the replay differs from that of the recording");
      return;
    }
  }
  std::ranges::sort(costs_ns);
  state.counters["packets"] = packet_count;
  state.counters["min_ns"] = costs_ns.front();
  state.counters["median_ns"] = costs_ns[costs_ns.size() / 2];
}

// Callgrind's counts are the same in every replay.
void set_replay_count(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(RUNNING_ON_VALGRIND != 0 ? 1 : 7);
}

BENCHMARK_CAPTURE(measure_node, lone_primary, WideFabric::kPrimary, kLonePackets)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, lone_backup, WideFabric::kBackup, kLonePackets)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, lone_gateway, WideFabric::kInside, kLonePackets)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, thin_primary, WideFabric::kPrimary, kThinSlices)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, thin_backup, WideFabric::kBackup, kThinSlices)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, thin_gateway, WideFabric::kInside, kThinSlices)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, thin_learner, WideFabric::kPrimary, kThinMoving)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, thin_chain, WideFabric::kPrimary, kThinChains)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, thin_loss, WideFabric::kPrimary, kThinLossy)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, thin_steering, WideFabric::kPrimary, kThinSteered)
    ->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, bulk_primary, WideFabric::kPrimary, kBulk)->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, busy_primary, WideFabric::kPrimary, kBusy)->Apply(set_replay_count);
BENCHMARK_CAPTURE(measure_node, steering_primary, WideFabric::kPrimary, kSteered)
    ->Apply(set_replay_count);

}  // namespace
}  // namespace zinnia
