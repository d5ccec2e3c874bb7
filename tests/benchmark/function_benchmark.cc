// Single-core rates and call durations of the tables and the functions.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <memory>

#include "benchmark/benchmark_support.h"
#include "function/pipeline.h"
#include "packet/frame_builder.h"
#include "packet/reply.h"
#include "packet/rewrite.h"
#include "state/batch_lookup.h"
#include "state/learner_tables.h"

namespace zinnia {
namespace {

// Only the last of `rule_count` rules matches the traffic. No rules select the meter.
proto::VSwitchConfig make_config(int rule_count) {
  proto::VSwitchConfig config;
  config.add_ports()->set_name("inside");
  config.add_ports()->set_name("outside");
  proto::FunctionSpec& function = *config.add_functions();
  function.mutable_meter();
  for (int index = 1; index <= rule_count; ++index) {
    proto::FirewallRule& rule = *function.mutable_firewall()->add_rules();
    rule.set_action(proto::FirewallRule::ACTION_ALLOW);
    if (index < rule_count) {
      rule.add_source(fmt::format("10.{}.{}.0/24", index % 64, index / 64));
      rule.add_destination(fmt::format("198.18.{}.{}", index / 256, index % 256));
      rule.add_source_ports(std::to_string(index * 7));
      rule.add_destination_ports(fmt::format("{}-{}", index * 9, index * 9 + 3));
    }
  }
  return config;
}

// Sends batches of minimal UDP packets through a primary, and their changes to a follower.
class Workload {
 public:
  Workload(int rule_count, bool is_ipv6)
      : config(make_config(rule_count)),
        address_offset_(is_ipv6 ? 34 : 26),
        frames_(kMaxBatchSize, build_frame({.source = is_ipv6 ? "fd00::" : "0.0.0.0",
                                            .destination = is_ipv6 ? "fd01::1" : "192.0.2.1",
                                            .payload_size = 18})),
        template_(frames_[0]),
        views_(frames_.begin(), frames_.end()) {}

  template <typename FlowSource>
  void send_batch(Time clock, FlowSource get_flow) {
    const size_t checksum_offset = address_offset_ == 26 ? 24 : 60;
    for (ByteVector& frame : frames_) {
      store_be32(&frame[address_offset_], 0x0a000000 + get_flow());
      const uint16_t checksum = compute_reference_checksum(
          {&frame[address_offset_], 4},
          static_cast<uint16_t>(~load_be16(&template_[checksum_offset])));
      store_be16(&frame[checksum_offset], checksum == 0 ? 0xffff : checksum);
      if (address_offset_ == 26) {
        store_be16(&frame[40], 0);
      }
    }
    changes_.clear();
    primary_timer.time_call([&] {
      lost_count += kMaxBatchSize - primary.pipeline.process_frames(0, views_, clock).size();
      primary.store.write_changes(changes_);
    });
    follower_timer.time_call([&] { follower.store.apply_changes(changes_); });
  }

  void open_flows(uint32_t count, Time clock) {
    for (const uint32_t end = flow_count + count; flow_count < end;) {
      send_batch(clock, [&] { return flow_count++; });
    }
  }

  void report_batches(benchmark::State& state, size_t packet_count) {
    primary_timer.report_calls(state, "primary", packet_count);
    follower_timer.report_calls(state, "follower", packet_count);
    if (lost_count != 0 || primary.store.compute_digest() != follower.store.compute_digest()) {
      state.SkipWithError("packets were dropped, or the replicas differ");
    }
  }

  proto::VSwitchConfig config;
  Replica primary{config};
  Replica follower{config};
  CallTimer primary_timer;
  CallTimer follower_timer;
  uint32_t flow_count = 0;
  size_t lost_count = 0;

 private:
  size_t address_offset_;
  std::vector<ByteVector> frames_;
  ByteVector template_;
  std::vector<MutableBytes> views_;
  ByteVector changes_;
};

// The roofline: independent reads of random cache lines in 256 MiB. A lookup needs two.
void measure_cache_misses(benchmark::State& state) {
  PagedArray<std::array<uint64_t, 8>> lines(get_allocator());
  while (lines.get_length() < 1 << 22) {
    lines.append_element();
  }
  uint64_t counter = 0;
  std::array<const uint64_t*, 128> addresses;
  while (state.KeepRunningBatch(addresses.size())) {
    for (const uint64_t*& address : addresses) {
      address = lines[pick_flow(counter, 1 << 22)].data();
      __builtin_prefetch(address);
    }
    for (const uint64_t* address : addresses) {
      benchmark::DoNotOptimize(*address + 1);
    }
  }
}
BENCHMARK(measure_cache_misses)->Iterations(20'000'000);

// Argument: entry count.
void measure_lookups(benchmark::State& state) {
  using Key = std::array<uint64_t, 2>;
  StateStore store(get_allocator());
  Table<Key, std::array<uint32_t, 3>> table(store, {});
  const uint32_t entry_count = state.range(0);
  for (uint32_t index = 0; index < entry_count; ++index) {
    table.insert_entry({index, 0}, table.compute_hash({index, 0}), {}, kNoDeadline);
  }
  uint64_t counter = 0;
  while (state.KeepRunningBatch(kMaxProbeCount)) {
    BatchLookup lookups(table);
    for (size_t index = 0; index < kMaxProbeCount; ++index) {
      lookups.add_key({pick_flow(counter, entry_count), 0});
    }
    lookups.probe_entries();
    for (size_t index = 0; index < kMaxProbeCount; ++index) {
      if (!lookups.find_entry(index, 0)) {
        state.SkipWithError("an entry is missing");
      }
    }
  }
}
BENCHMARK(measure_lookups)->Arg(10'000)->Arg(4'500'000)->Arg(10'000'000)->Iterations(5'000'000);

// Arguments: flow count, rule count, IPv6.
void measure_new_flows(benchmark::State& state) {
  Workload workload(state.range(1), state.range(2) != 0);
  while (state.KeepRunning()) {
    workload.open_flows(state.range(0), 0s);
  }
  workload.report_batches(state, workload.flow_count);
  state.counters["entry_bytes"] =
      static_cast<double>(workload.primary.store.get_memory_bytes()) / workload.flow_count;
}
BENCHMARK(measure_new_flows)
    ->Args({4'500'000, 1, 0})
    ->Args({10'000'000, 1, 0})
    ->Args({4'500'000, 1000, 0})
    ->Args({4'500'000, 1, 1})
    ->Args({4'500'000, 0, 0})
    ->Iterations(1);

// Arguments: rule count, IPv6. Packets are uniform over 4.5M flows.
void measure_known_flows(benchmark::State& state) {
  Workload workload(state.range(0), state.range(1) != 0);
  workload.open_flows(4'500'000, 0s);
  workload.primary_timer = workload.follower_timer = {};
  uint64_t counter = 0;
  while (state.KeepRunningBatch(kMaxBatchSize)) {
    workload.send_batch(0s, [&] { return pick_flow(counter, workload.flow_count); });
  }
  workload.report_batches(state, counter);
}
BENCHMARK(measure_known_flows)->Args({1, 0})->Args({1, 1})->Args({0, 0})->Iterations(10'000'000);

// Argument: chunk size. Copies 4.5M entries, then frees them.
void measure_snapshot(benchmark::State& state) {
  Workload workload(1, false);
  workload.open_flows(4'500'000, 0s);
  Replica learner(workload.config);
  learner.store.begin_learning();
  std::array<CallTimer, 3> timers;
  SnapshotCursor cursor;
  ByteVector chunk;
  while (state.KeepRunning()) {
    for (bool finished = false; !finished; chunk.clear()) {
      timers[0].time_call(
          [&] { finished = workload.follower.store.read_snapshot(cursor, state.range(0), chunk); });
      timers[1].time_call([&] { learner.store.apply_snapshot(chunk); });
    }
  }
  if (learner.store.compute_digest() != workload.primary.store.compute_digest()) {
    state.SkipWithError("the learner differs from the primary");
  }
  learner.store.drop_all_tables();
  for (bool remaining = true; remaining;) {
    timers[2].time_call([&] { remaining = learner.store.run_maintenance(); });
  }
  timers[0].report_calls(state, "read", workload.flow_count);
  timers[1].report_calls(state, "apply", workload.flow_count);
  timers[2].report_calls(state, "free", workload.flow_count);
}
BENCHMARK(measure_snapshot)->Arg(16 << 10)->Arg(32 << 10)->Iterations(1);

// Argument: feature level. A copy of 2M entries in that level's chunks, without the tunnel. A
// learner's packet thread only queues them, and its copy thread builds the tables.
void measure_chunks(benchmark::State& state) {
  Workload workload(1, false);
  workload.open_flows(2'000'000, 0s);
  const StateStore& source = workload.follower.store;
  HeapPageAllocator allocator;
  // The timers exclude page faults.
  std::vector<uint8_t*> pages(2 * source.get_memory_bytes() / kPageSize);
  std::ranges::generate(
      pages, [&] { return std::fill_n(allocator.allocate_page(), kPageSize, 0) - kPageSize; });
  std::ranges::for_each(pages, [&](uint8_t* page) { allocator.free_page(page); });
  LearnerTables tables(allocator, 0);
  for (const RawTable* table : source.get_used_tables()) {
    tables.get_store().open_table(table->get_id(), table->get_key_size(), table->get_entry_size());
  }
  LearnerOperations operations;
  std::array<CallTimer, 3> timers;
  SnapshotCursor cursor;
  ByteVector section;
  ByteVector chunk;
  double byte_count = 0;
  while (state.KeepRunning()) {
    for (bool is_finished = false; !is_finished; section.clear(), chunk.clear()) {
      timers[0].time_call([&] {
        is_finished = source.read_snapshot(cursor, 14 << 10, section);
        append_chunk(source, section, state.range(0), chunk);
      });
      timers[1].time_call(
          [&] { operations.add_operation(LearnerOperations::ApplyChunk{1}, chunk); });
      timers[2].time_call([&] { tables.execute_operations(operations, SIZE_MAX, allocator); });
      byte_count += static_cast<double>(chunk.size());
    }
  }
  if (tables.get_store().compute_digest() != source.compute_digest()) {
    state.SkipWithError("the learner differs from its source");
  }
  timers[0].report_calls(state, "read", workload.flow_count);
  timers[1].report_calls(state, "queue", workload.flow_count);
  timers[2].report_calls(state, "build", workload.flow_count);
  state.counters["bytes"] = byte_count / workload.flow_count;
}
BENCHMARK(measure_chunks)->Arg(4)->Arg(5)->Iterations(1);

// Opens 150,000 flows per simulated second, which expire after 30 s.
void measure_expiry(benchmark::State& state) {
  Workload workload(1, false);
  Pipeline& pipeline = workload.primary.pipeline;
  CallTimer timer;
  ByteVector changes;
  while (state.KeepRunning()) {
    for (Time clock = 0s, next_batch = 0s; clock < 90s;) {
      clock = std::min(next_batch, pipeline.get_next_timer(clock));
      if (clock == next_batch) {
        workload.open_flows(kMaxBatchSize, clock);
        next_batch += Duration(1s) * kMaxBatchSize / 150'000;
        continue;
      }
      changes.clear();
      timer.time_call([&] {
        pipeline.run_timers(clock);
        workload.primary.store.write_changes(changes);
      });
      workload.follower.store.apply_changes(changes);
    }
  }
  const size_t live_count = workload.primary.store.get_entry_count();
  timer.report_calls(state, "expiry", workload.flow_count - live_count);
  workload.report_batches(state, workload.flow_count);
  state.counters["live_flows"] = static_cast<double>(live_count);
}
BENCHMARK(measure_expiry)->Iterations(1);

// The traffic of scenarios/flow-setup.yaml at 2M flows per simulated second, with the undo log and
// compression. Argument: the UDP timeout in ms. Times are per flow.
void measure_flow_setup(benchmark::State& state) {
  constexpr uint32_t kLiveFlowCount = 200 * kMaxBatchSize;
  proto::VSwitchConfig config = make_config(1);
  auto& timeouts = *config.mutable_functions(0)->mutable_firewall()->mutable_timeouts();
  timeouts.set_udp_s(static_cast<double>(state.range(0)) / 1000);
  timeouts.set_udp_stream_s(timeouts.udp_s());
  Replica primary(config);
  Replica follower(config);
  const FrameSpec request{.payload_size = 22};
  const std::array templates = {build_frame(request), build_frame(request.make_reply(0))};
  std::vector frames(kMaxBatchSize, templates[0]);
  const std::vector<MutableBytes> views(frames.begin(), frames.end());
  std::array<CallTimer, 3> timers;
  size_t log_size = 0;
  Time clock{};
  const auto send_batch = [&](uint32_t port, uint32_t flow) {
    for (ByteVector& frame : frames) {
      std::ranges::copy(templates[port], frame.begin());
      PacketView view;
      view.parse_frame(frame);
      rewrite_endpoint(view, port == 0 ? PacketEnd::kSource : PacketEnd::kDestination,
                       view_object(__builtin_bswap32(0x0a000000 + flow++)), 1000);
    }
    timers[0].time_call([&] { primary.pipeline.run_functions(port, views, clock); });
  };
  std::array<ByteVector, 2> buffers;
  for (uint32_t flow = 0; state.KeepRunningBatch(kMaxBatchSize); flow += kMaxBatchSize) {
    clock += kMaxBatchSize * 500ns;
    send_batch(0, flow);
    send_batch(1, flow);
    send_batch(0, flow - std::min(flow, kLiveFlowCount));
    Bytes changes;
    timers[1].time_call([&] {
      primary.pipeline.run_timers(clock);
      changes = primary.commit_changes(buffers[0]);
    });
    log_size += changes.size();
    timers[2].time_call([&] {
      decompress_sections(changes, buffers[1]);
      follower.store.apply_changes(buffers[1]);
    });
  }
  timers[0].report_calls(state, "packets", state.iterations());
  timers[1].report_calls(state, "expiry_and_log", state.iterations());
  timers[2].report_calls(state, "follower", state.iterations());
  state.counters["log_bytes"] = {static_cast<double>(log_size), benchmark::Counter::kAvgIterations};
  if (primary.drops.get_total() != 0 ||
      primary.store.compute_digest() != follower.store.compute_digest()) {
    state.SkipWithError("packets were dropped, or the replicas differ");
  }
}
BENCHMARK(measure_flow_setup)->Arg(3000)->Iterations(20'000'000);

// Sends minimal packets of many flows through a NAT, with or without a firewall before it.
class NatWorkload {
 public:
  NatWorkload(bool has_firewall, const std::string& pool, uint32_t udp_percent = 0)
      : primary_(make_nat_config(has_firewall, pool)), udp_percent_(udp_percent) {}

  // `get_flow` selects each packet's flow. `port` is 0 for the inside. UDP ignores `flags`.
  template <typename FlowSource>
  void send_batch(uint32_t port, uint8_t flags, FlowSource get_flow) {
    std::array<uint32_t, kMaxBatchSize> flows;
    for (size_t index = 0; index < kMaxBatchSize; ++index) {
      flows[index] = get_flow();
      frames_[index] = make_frame(flows[index], port, flags);
      views_[index] = frames_[index];
    }
    changes_.clear();
    timer.time_call([&] {
      forwarded_count += primary_.pipeline.process_frames(port, views_, clock).size();
      primary_.store.write_changes(changes_);
    });
    change_bytes += changes_.size();
    for (size_t index = 0; flags == kTcpSyn && index < kMaxBatchSize; ++index) {
      outside_endpoints_.resize(flows[index] + 1);
      outside_endpoints_.back() = {load<uint32_t>(&frames_[index][26]),
                                   load_be16(&frames_[index][34])};
    }
  }

  void send_to_flows(uint32_t port, uint8_t flags, uint32_t first_flow, uint32_t end_flow) {
    for (uint32_t flow = first_flow; flow < end_flow;) {
      send_batch(port, flags, [&] { return flow++; });
    }
  }

  void report_phase(benchmark::State& state, const std::string& name, size_t packet_count,
                    size_t expected_count) {
    std::exchange(timer, {}).report_calls(state, name, packet_count);
    state.counters[name + "_log_bytes"] =
        static_cast<double>(std::exchange(change_bytes, 0)) / static_cast<double>(packet_count);
    if (std::exchange(forwarded_count, 0) != expected_count) {
      state.SkipWithError("the number of forwarded packets is wrong");
    }
  }

  size_t get_memory_bytes() const { return primary_.store.get_memory_bytes(); }

  Time clock{};
  CallTimer timer;
  size_t forwarded_count = 0;
  size_t change_bytes = 0;

 private:
  using OutsideEndpoint = std::pair<uint32_t, uint16_t>;

  static proto::VSwitchConfig make_nat_config(bool has_firewall, const std::string& pool) {
    proto::VSwitchConfig config = make_config(1);
    if (!has_firewall) {
      config.clear_functions();
    }
    proto::FunctionSpec& function = *config.add_functions();
    function.set_id(9);
    function.mutable_nat()->add_pool(pool);
    return config;
  }

  ByteVector make_frame(uint32_t flow, uint32_t port, uint8_t flags) const {
    const uint32_t inside = __builtin_bswap32(0x0a000000 + flow % 65536);
    const uint32_t server = __builtin_bswap32(0xc0000201);
    const auto [outside, outside_port] = port == 0 ? OutsideEndpoint() : outside_endpoints_[flow];
    ByteVector frame = make_tcp_segment(
        {view_object(port == 0 ? inside : server), view_object(port == 0 ? server : outside)},
        {static_cast<uint16_t>(port == 0 ? 1024 + flow / 65536 : 80),
         port == 0 ? uint16_t{80} : outside_port, (flags & kTcpSyn) != 0 ? 0U : 1U, 1, flags});
    if (uint64_t counter = flow; pick_flow(counter, 100) < udp_percent_) {
      frame[23] = kProtocolUdp;
      store_be16(&frame[24], 0);
      store_be16(&frame[24], compute_reference_checksum(Bytes(frame).subspan(14, 20)));
      // The UDP length, and no checksum.
      store_be32(&frame[38], (frame.size() - 34) << 16);
    }
    return frame;
  }

  Replica primary_;
  uint32_t udp_percent_;
  std::vector<OutsideEndpoint> outside_endpoints_;
  std::array<ByteVector, kMaxBatchSize> frames_;
  std::array<MutableBytes, kMaxBatchSize> views_;
  ByteVector changes_;
};

// Arguments: with a firewall, percentage of UDP flows. Opens 1M flows, sends uniformly in both
// directions, and sends once more on each flow when the deadlines of UDP need to be extended.
void measure_nat(benchmark::State& state) {
  constexpr uint32_t kFlowCount = 1 << 20;
  NatWorkload workload(state.range(0) != 0, "203.0.113.0/26", state.range(1));
  workload.send_to_flows(0, kTcpSyn, 0, kFlowCount);
  workload.report_phase(state, "new", kFlowCount, kFlowCount);
  workload.send_to_flows(1, kTcpSyn | kTcpAck, 0, kFlowCount);
  workload.send_to_flows(0, kTcpAck, 0, kFlowCount);
  workload.report_phase(state, "handshake", size_t{2} * kFlowCount, size_t{2} * kFlowCount);
  uint64_t counter = 0;
  while (state.KeepRunningBatch(kMaxBatchSize)) {
    workload.send_batch(counter / kMaxBatchSize % 2, kTcpAck,
                        [&] { return pick_flow(counter, kFlowCount); });
  }
  workload.report_phase(state, "known", counter, counter);
  workload.clock = 20s;
  for (uint32_t index = 0; index < kFlowCount;) {
    // An odd multiplier permutes the flows.
    workload.send_batch(0, kTcpAck, [&] { return index++ * 2654435761U % kFlowCount; });
  }
  workload.report_phase(state, "refresh", kFlowCount, kFlowCount);
  state.counters["flow_bytes"] = static_cast<double>(workload.get_memory_bytes()) / kFlowCount;
}
BENCHMARK(measure_nat)->Args({0, 0})->Args({1, 0})->Args({1, 40})->Iterations(10'000'000);

// Allocates all 64,512 ports of one address, and then offers more flows.
void measure_nat_exhaustion(benchmark::State& state) {
  NatWorkload workload(false, "203.0.113.1");
  while (state.KeepRunning()) {
    workload.send_to_flows(0, kTcpSyn, 0, 64256);
    workload.report_phase(state, "first", 64256, 64256);
    workload.send_to_flows(0, kTcpSyn, 64256, 64512);
    workload.report_phase(state, "last", 256, 256);
    workload.send_to_flows(0, kTcpSyn, 64512, 64512 + 25600);
    // The only outputs are the burst of ICMP errors.
    workload.report_phase(state, "refused", 25600, 1000);
  }
}
BENCHMARK(measure_nat_exhaustion)->Iterations(1);

// Argument: rule count.
void measure_configuration(benchmark::State& state) {
  const proto::VSwitchConfig config = make_config(state.range(0));
  CallTimer compile_timer;
  CallTimer install_timer;
  Replica replica({});
  // As in a switch, the thread that compiles a configuration frees it.
  ConfigPointer compiled;
  while (state.KeepRunning()) {
    const ConfigPointer former = compiled;
    compile_timer.time_call([&] { compiled = *compile_config(config); });
    install_timer.time_call([&] { replica.pipeline.install_config(compiled); });
  }
  compile_timer.report_calls(state, "compile", state.iterations());
  install_timer.report_calls(state, "install", state.iterations());
}
BENCHMARK(measure_configuration)->Arg(1)->Arg(3500)->Iterations(100);

}  // namespace
}  // namespace zinnia
