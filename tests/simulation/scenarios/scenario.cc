#include "simulation/scenarios/scenario.h"

#include <iostream>

namespace zinnia::simulation {
namespace {

Profile build_profile(const ScenarioOptions& options) {
  Profile profile = options.profile;
  size_t machine = 0;
  for (const size_t site : options.gateway_sites) {
    profile.switch_locations.push_back({site, machine++});
  }
  for (const size_t site : options.host_sites) {
    profile.switch_locations.push_back({site, machine++});
  }
  if (options.is_first_host_on_gateway_machine) {
    profile.switch_locations[kGatewayCount] = profile.switch_locations[0];
  }
  for (ProcessLocation& location : profile.controller_locations) {
    location = {options.controller_site, machine++};
  }
  Random random(options.seed);
  for (size_t index = 0; index < options.slice_count; ++index) {
    proto::SliceSpec& spec =
        profile.slice_specs.emplace_back(draw_slice_spec(random, index, options.chain));
    options.edit_spec(spec);
    size_t primary_index = kGatewayCount;
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      vswitch.set_initial_switch(format_switch_name(primary_index));
      for (size_t backup = 1; backup <= spec.backups(); ++backup) {
        vswitch.add_initial_backups(format_switch_name(primary_index + backup));
      }
      primary_index += 4;
    }
  }
  return profile;
}

}  // namespace

ScenarioOptions create_narrow_link_options() {
  return {.chain = {.vswitch_count = 2, .bits_per_s = 100'000'000},
          .host_sites = {0, 0, 0, 0, 1, 1, 1, 1},
          .gateway_sites = {0, 1},
          .profile = {.wan_delay = 10ms, .wan_bytes_per_s = 30'000'000 / 8}};
}

void start_burst(Scenario& scenario) {
  scenario.start_traffic(667us, kMaxFrameSize);
  scenario.run_for(1s);
  scenario.start_traffic(222us, kMaxFrameSize);
  scenario.environment.schedule_action(1s, [&] { scenario.start_traffic(667us, kMaxFrameSize); });
}

Scenario::Scenario(const ScenarioOptions& options)
    : Simulation({.seed = options.seed,
                  .trace = std::getenv("ZINNIA_TRACE") != nullptr ? &std::cerr : nullptr,
                  .continues_after_violation = true},
                 build_profile(options)) {
  // The switches must have registered.
  run_for(std::max<Duration>(100ms, 2 * options.profile.wan_delay));
  for (const Slice& slice : cluster.slices) {
    cluster.controllers[0]->submit_request(
        ApplySliceRequest{slice.spec},
        [](const ApiResponse& response) { EXPECT_EQ(response.status, absl::OkStatus()); });
    EXPECT_TRUE(run_until([&] { return slice.view.health() == proto::HEALTH_PROTECTED; }, 5s));
  }
  start_traffic(5ms);
  run_for(1s);
  stop_traffic();
  cluster.add_observer(*this);
}

Processes Scenario::list_hosts(std::initializer_list<size_t> indexes) {
  Processes hosts;
  for (const size_t index : indexes) {
    hosts.push_back(&get_host(index));
  }
  return hosts;
}

void Scenario::start_traffic(Duration interval, size_t size) {
  send_traffic(++traffic_version_, interval, size);
}

void Scenario::send_traffic(uint64_t version, Duration interval, size_t size) {
  if (version != traffic_version_) {
    return;
  }
  ++sent_count_;
  for (CheckedTenant& checked : tenants) {
    checked.tenant.send_packets(0, 1, size);
    if (sent_count_ % 4 == 0) {
      checked.tenant.send_packets(1, 1, kMinFrameSize);
    }
  }
  environment.schedule_action(interval, [=, this] { send_traffic(version, interval, size); });
}

bool Scenario::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Time deadline = environment.get_time() + timeout; !condition(); run_for(100us)) {
    if (environment.get_time() >= deadline) {
      return false;
    }
  }
  return true;
}

void Scenario::crash_processes(const Processes& processes, Duration duration) {
  start_fault(create_crash(cluster, processes), duration);
}

void Scenario::cut_paths(const Processes& side, const Processes& others, Duration duration,
                         PathDirection direction) {
  start_fault(create_path_fault(cluster, kCut, side, others, direction), duration);
}

void Scenario::isolate_processes(const Processes& side, Duration duration,
                                 PathDirection direction) {
  const Processes others = cluster.list_processes(
      [&](const Process& process) { return std::ranges::count(side, &process) == 0; });
  cut_paths(side, others, duration, direction);
}

void Scenario::isolate_controllers(Duration duration) {
  cut_paths(cluster.list_controllers(), cluster.list_processes([](const Process&) { return true; }),
            duration);
}

void Scenario::request_move(const std::vector<size_t>& host_indexes,
                            std::optional<int> vswitch_index) {
  proto::OperationRequest request;
  proto::MoveRequest& move = *request.mutable_move();
  move.set_slice(get_slice_view().name());
  if (vswitch_index.has_value()) {
    move.set_vswitch(get_vswitch_view(*vswitch_index).name());
  }
  move.set_to(get_host(host_indexes.front()).name);
  for (const size_t index : std::span(host_indexes).subspan(1)) {
    move.add_backups(get_host(index).name);
  }
  submit_move(std::move(request));
}

void Scenario::submit_move(proto::OperationRequest request) {
  request.set_idempotency_key(std::to_string(cluster.allocate_id()));
  is_move_committed_.reset();
  operation_id_ = 0;
  cluster.controllers[0]->submit_request(request, [this](const ApiResponse& response) {
    if (!response.status.ok()) {
      environment.write_trace("the move is refused: {}", response.status.ToString());
      is_move_committed_ = false;
    } else {
      operation_id_ = std::get<proto::OperationView>(response.body).id();
    }
  });
}

void Scenario::cancel_move() {
  if (operation_id_ == 0) {
    environment.schedule_action(100us, [this] { cancel_move(); });
  } else {
    cluster.controllers[0]->submit_request(CancelRequest{operation_id_}, [](const ApiResponse&) {});
  }
}

bool Scenario::wait_for_move() {
  EXPECT_TRUE(run_until([&] { return is_move_committed_.has_value(); }, 60s));
  return is_move_committed_.value_or(false);
}

void Scenario::handle_move_change(const proto::MoveView&, const proto::MoveView& after) {
  if (after.operation_id() != 0 && is_move_finished(after)) {
    is_move_committed_ = after.state() == proto::MoveView::STATE_COMMITTED;
  }
}

void Scenario::handle_protocol_step(EndpointId, SimulatedSwitch*) {
  step_times_.insert(environment.get_time());
}

void Scenario::expect_no_violation() {
  stop_traffic();
  finish_run();
  EXPECT_THAT(environment.get_violations(), ::testing::IsEmpty());
}

void Scenario::expect_no_loss(Duration max_delay) {
  expect_no_violation();
  EXPECT_EQ(count_lost_packets(), 0);
  EXPECT_EQ(get_counter("state_losses.after_double_fault"), 0);
  Duration worst_delay{};
  for (const CheckedTenant& checked : tenants) {
    worst_delay = std::max(worst_delay, checked.delivery.get_worst_delay());
  }
  EXPECT_LE(worst_delay / 1.0ms, max_delay / 1.0ms);
}

}  // namespace zinnia::simulation
