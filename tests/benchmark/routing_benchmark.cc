// Single-core rates of the router and the load balancer, and the durations of their longest calls.
#include <fmt/format.h>

#include "benchmark/benchmark_support.h"
#include "function/router/router_settings.h"
#include "packet/frame_builder.h"
#include "packet/ip_address.h"
#include "packet/rewrite.h"

namespace zinnia {
namespace {

// Sends minimal UDP packets, in which `set_flow(view)` sets the addresses.
template <typename FlowSetter>
void send_batches(benchmark::State& state, Replica& replica, bool is_ipv6, size_t packet_count,
                  const std::string& name, FlowSetter set_flow) {
  const ByteVector original = build_frame({.source = is_ipv6 ? "fd00::1" : "10.0.0.1",
                                           .destination = is_ipv6 ? "fd01::1" : "192.0.2.1",
                                           .payload_size = 18});
  std::vector<ByteVector> frames(kMaxBatchSize, original);
  const std::vector<MutableBytes> views(frames.begin(), frames.end());
  CallTimer timer;
  ByteVector changes;
  for (size_t sent_count = 0; sent_count < packet_count; sent_count += kMaxBatchSize) {
    for (const MutableBytes frame : views) {
      std::ranges::copy(original, frame.begin());
      PacketView view;
      view.parse_frame(frame);
      set_flow(view);
    }
    changes.clear();
    timer.time_call([&] {
      if (replica.pipeline.process_frames(0, views, 0s).size() != kMaxBatchSize) {
        state.SkipWithError("packets were dropped");
      }
      replica.store.write_changes(changes);
    });
  }
  timer.report_calls(state, name, packet_count);
}

// Arguments: route count, IPv6. The routes are random /24s, or /48s in 2000::/3 that cluster in
// /32s. Each packet goes to a random route.
void measure_router(benchmark::State& state) {
  const bool is_ipv6 = state.range(1) != 0;
  proto::VSwitchConfig config;
  proto::RouterSpec& router = *config.add_functions()->mutable_router();
  for (int port = 0; port < 16; ++port) {
    config.add_ports()->set_name(fmt::format("port{}", port));
    router.add_ports()->set_name(config.ports(port).name());
  }
  uint64_t counter = 0;
  std::vector<std::array<uint8_t, 16>> addresses(state.range(0));
  const size_t address_size = is_ipv6 ? 16 : 4;
  for (auto& address : addresses) {
    if (is_ipv6) {
      store_be32(address.data(), 0x20000000 + pick_flow(counter, 5000) * 100'003);
      store_be16(&address[4], pick_flow(counter, 1 << 16));
    } else {
      store_be32(address.data(), (0x010000 + pick_flow(counter, 0x7e0000)) << 8);
    }
    proto::Route& route = *router.add_routes();
    route.set_port(config.ports(address[is_ipv6 ? 5 : 2] % 16).name());
    route.add_prefixes(format_ip_address({address.data(), address_size}) +
                       (is_ipv6 ? "/48" : "/24"));
  }
  std::array<CallTimer, 2> timers;
  timers[0].time_call([&] { compile_routes(config); });
  Replica replica({});
  timers[1].time_call([&] { replica.pipeline.apply_config(config).IgnoreError(); });
  timers[0].report_calls(state, "compile", addresses.size());
  timers[1].report_calls(state, "configure", addresses.size());
  while (state.KeepRunning()) {
    send_batches(state, replica, is_ipv6, 1 << 22, "packet", [&](const PacketView& view) {
      rewrite_endpoint(view, PacketEnd::kDestination,
                       {addresses[pick_flow(counter, addresses.size())].data(), address_size}, 80);
    });
  }
}
BENCHMARK(measure_router)->ArgsProduct({{16, 100'000}, {0, 1}})->Iterations(1);

proto::VSwitchConfig make_balancer_config(int backend_count, bool is_ipv6) {
  proto::VSwitchConfig config;
  config.add_ports()->set_name("outside");
  config.add_ports()->set_name("inside");
  proto::Service& service = *config.add_functions()->mutable_load_balancer()->add_services();
  service.set_protocol("udp");
  service.set_address(is_ipv6 ? "fd01::1" : "192.0.2.1");
  service.set_port(80);
  for (int index = 0; index < backend_count; ++index) {
    service.add_backends()->set_address(is_ipv6 ? fmt::format("fd02::{}", index)
                                                : fmt::format("172.16.{}.1", index));
  }
  return config;
}

// Arguments: flow count, IPv6. Packets of known flows are uniform over them.
void measure_load_balancer(benchmark::State& state) {
  const bool is_ipv6 = state.range(1) != 0;
  const uint32_t flow_count = state.range(0);
  Replica replica(make_balancer_config(16, is_ipv6));
  while (replica.pipeline.get_next_timer(0s) == 0s) {
    replica.pipeline.run_timers(0s);
  }
  const auto set_client = [](const PacketView& view, uint32_t flow) {
    std::array<uint8_t, 16> address{};
    store_be32(address.data(), 0x20000000 + flow);
    rewrite_endpoint(view, PacketEnd::kSource, {address.data(), view.get_address_size()}, 1000);
  };
  uint64_t counter = 0;
  while (state.KeepRunning()) {
    send_batches(state, replica, is_ipv6, flow_count, "new",
                 [&](const PacketView& view) { set_client(view, counter++); });
    send_batches(state, replica, is_ipv6, 1 << 22, "known",
                 [&](const PacketView& view) { set_client(view, pick_flow(counter, flow_count)); });
  }
}
BENCHMARK(measure_load_balancer)->ArgsProduct({{1 << 13, 1 << 21}, {0, 1}})->Iterations(1);

// Argument: backend count. Changes a weight each second, while all health checks fail.
void measure_load_balancer_updates(benchmark::State& state) {
  proto::VSwitchConfig config = make_balancer_config(static_cast<int>(state.range(0)), false);
  proto::Service& service =
      *config.mutable_functions(0)->mutable_load_balancer()->mutable_services(0);
  service.mutable_health_check()->set_interval_s(1);
  Replica replica(config);
  std::array<CallTimer, 2> timers;
  ByteVector changes;
  for (Time clock = 0s; state.KeepRunning(); clock += 1s) {
    service.mutable_backends(0)->set_weight(1 + clock / 1s % 2);
    timers[0].time_call([&] { replica.pipeline.apply_config(config).IgnoreError(); });
    while (replica.pipeline.get_next_timer(clock) == clock) {
      changes.clear();
      timers[1].time_call([&] {
        replica.pipeline.run_timers(clock);
        replica.store.write_changes(changes);
      });
    }
  }
  timers[0].report_calls(state, "configure", state.iterations());
  timers[1].report_calls(state, "timer", state.iterations());
}
BENCHMARK(measure_load_balancer_updates)->Arg(16)->Arg(256)->Iterations(200);

}  // namespace
}  // namespace zinnia
