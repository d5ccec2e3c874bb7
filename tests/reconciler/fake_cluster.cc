#include "reconciler/fake_cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/protocol.h"

namespace zinnia::testing {

FakeCluster::FakeCluster(FeatureLevel initial_feature_level)
    : initial_feature_level_(initial_feature_level) {
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  for (const char* name : {"gw1", "gw2", "s1", "s2", "s3", "s4", "s5"}) {
    start_switch(name);
  }
  run_for(500ms);
}

void FakeCluster::start_replica(size_t index, Duration unix_time_offset) {
  const auto generate_random_bytes = [this](size_t size) {
    std::string bytes(size, 0);
    std::ranges::generate(bytes, [&] { return static_cast<char>(random_()); });
    return bytes;
  };
  ReconcilerOptions options = replica_options;
  options.replica_name = fmt::format("c{}", index);
  options.generate_random_bytes = generate_random_bytes;
  options.unix_time_offset = unix_time_offset;
  options.initial_feature_level = initial_feature_level_;
  replicas[index] = {.core = std::make_unique<Reconciler>(std::move(options), now),
                     .watch_index = store.log.size()};
  replicas[index].core->handle_store_snapshot(store.read_snapshot(), store.revision,
                                              store.generation, now, store.lossless_rebuild_count);
  replicas[index].core->set_live_replicas({"c0", "c1", "c2"});
  for (auto& [name, fake] : switches) {
    if (fake.connections.contains(index)) {
      switch_names_[fake.connections[index] = ++last_id_] = name;
    }
  }
}

void FakeCluster::set_replicas_running(bool is_running) {
  for (FakeReplica& replica : replicas) {
    replica.is_running = is_running;
  }
}

FakeSwitch& FakeCluster::start_switch(const std::string& name, const std::string& site,
                                      uint64_t flow_capacity) {
  disconnect_switch(name);
  FakeSwitch& fake = switches[name];
  const bool is_restart = fake.hello.address() != 0;
  const uint64_t address = is_restart ? fake.hello.address() : ++last_id_;
  fake = {};
  fake.hello.set_protocol_version(kMinFeatureLevel);
  fake.hello.set_max_feature_level(kMaxFeatureLevel);
  fake.hello.set_name(name);
  fake.hello.set_site(site);
  fake.hello.set_machine("machine-" + name);
  fake.hello.set_incarnation(fmt::format("{:016}", ++last_id_));
  fake.hello.set_address(address);
  fake.hello.set_gateway(name.starts_with("gw"));
  fake.hello.mutable_capacity()->set_flows(flow_capacity);
  connect_switch(name);
  if (is_restart) {
    resume_switch(name);
  }
  return fake;
}

void FakeCluster::disconnect_switch(const std::string& name) {
  for (const auto& [index, connection] : std::exchange(switches[name].connections, {})) {
    replicas[index].core->handle_disconnect(connection, now);
  }
}

void FakeCluster::remove_spares() {
  disconnect_switch("s4");
  disconnect_switch("s5");
}

void FakeCluster::connect_switch(const std::string& name) {
  for (size_t index = 0; index < replicas.size(); ++index) {
    switch_names_[switches[name].connections[index] = ++last_id_] = name;
  }
}

void FakeCluster::lose_switch(const std::string& name) {
  switches[name].is_running = false;
  for (auto& [other_name, other] : switches) {
    if (other_name != name) {
      other.suspects.insert(name);
    }
  }
}

void FakeCluster::cut_path(const std::string& first, const std::string& second) {
  switches[first].suspects.insert(second);
  switches[second].suspects.insert(first);
}

void FakeCluster::resume_switch(const std::string& name) {
  switches[name].is_running = true;
  for (auto& [other_name, other] : switches) {
    other.suspects.erase(name);
  }
}

void FakeCluster::run_replica(size_t index) {
  FakeReplica& replica = replicas[index];
  if (replica.reaches_store && replica.receives_watch) {
    replica.core->handle_store_events(
        std::span(store.log).subspan(std::exchange(replica.watch_index, store.log.size())), now);
  }
  for (const StateTransaction& transaction : std::exchange(replica.transactions, {})) {
    auto outcome = TransactionOutcome::kUnknown;
    if (replica.reaches_store) {
      const bool committed = store.commit_transaction(transaction);
      outcome = committed ? TransactionOutcome::kSuccess : TransactionOutcome::kConflict;
      if (committed && !transaction.comparisons.empty()) {
        ++replica.commit_count;
        if (replica.lost_result_count > 0) {
          --replica.lost_result_count;
          outcome = TransactionOutcome::kUnknown;
        }
      }
    }
    replica.core->handle_transaction_result(transaction.id, outcome, store.revision, now);
  }
  if (runs_jobs) {
    for (const BackgroundJob& job : std::exchange(replica.jobs, {})) {
      job.run();
      job.on_completion();
    }
  }
  ReconcilerOutput output = replica.core->poll(now);
  std::ranges::move(output.jobs, std::back_inserter(replica.jobs));
  EXPECT_GT(output.deadline, now);
  replica.transactions = std::move(output.transactions);
  for (OutgoingMessage& outgoing : output.messages) {
    FakeSwitch& fake = switches[switch_names_[outgoing.connection]];
    if (fake.connections.contains(index) && fake.connections[index] == outgoing.connection) {
      ++fake.message_count;
      fake.forwarding_count += outgoing.message.forwarding_size();
      if (!outgoing.message.refusal().empty()) {
        fake.refusal = outgoing.message.refusal();
        fake.connections.erase(index);
      }
      fake.inbox.push_back(std::move(outgoing.message));
    }
  }
  for (ApiResponse& response : output.responses) {
    EXPECT_TRUE(responses_.emplace(response.request_id, response).second);
  }
}

void FakeCluster::run_tick() {
  now += tick;
  for (auto& [name, fake] : switches) {
    const bool is_idle =
        !std::exchange(fake.has_new_log_record, false) && fake.inbox.empty() && now % 1s != 0s;
    if (fake.is_running && !(skips_idle_switches && is_idle)) {
      run_switch(fake);
    }
  }
  for (size_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index].is_running) {
      const auto start = read_thread_cpu_time();
      run_replica(index);
      controller_time += read_thread_cpu_time() - start;
    }
  }
}

void FakeCluster::run_for(Duration duration) {
  for (const Time end = now + duration; now < end;) {
    run_tick();
  }
}

bool FakeCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Time end = now + timeout; now < end; run_tick()) {
    if (condition()) {
      return true;
    }
  }
  return false;
}

ApiResponse FakeCluster::send_request(ApiRequest request, size_t replica_index) {
  const RequestId id = ++last_id_;
  replicas[replica_index].core->handle_request(id, std::move(request), now);
  EXPECT_TRUE(run_until([&] { return responses_.contains(id); }));
  return responses_[id];
}

proto::SliceSpec FakeCluster::make_spec(int vswitch_count, const std::string& name) {
  proto::SliceSpec spec;
  spec.set_name(name);
  for (const auto& [port, gateway] : {std::pair{"lan", "gw1"}, std::pair{"wan", "gw2"}}) {
    proto::AttachmentSpec& attachment = *spec.add_attachments();
    attachment.set_name(port);
    attachment.set_gateway(gateway);
    attachment.mutable_stream()->set_listen(fmt::format("unix:/run/{}-{}", name, port));
  }
  spec.add_links()->set_from("lan");
  for (int index = 0; index < vswitch_count; ++index) {
    proto::VSwitchSpec& vswitch = *spec.add_vswitches();
    vswitch.set_name(fmt::format("v{}", index));
    vswitch.set_initial_switch("s1");
    vswitch.add_initial_backups("s2");
    vswitch.add_initial_backups("s3");
    vswitch.add_functions()->mutable_meter();
    spec.mutable_links(index)->set_to(vswitch.name() + ".inside");
    spec.add_links()->set_from(vswitch.name() + ".outside");
  }
  spec.mutable_links(vswitch_count)->set_to("wan");
  return spec;
}

void FakeCluster::create_slice(const proto::SliceSpec& spec) {
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

absl::Status FakeCluster::release_addresses(const std::string& slice_name, bool force) {
  proto::ReleaseRequest request;
  request.set_slice(slice_name);
  request.set_force(force);
  return send_request(request).status;
}

proto::OperationRequest FakeCluster::make_move(const std::string& target,
                                               const std::string& vswitch) {
  proto::OperationRequest request;
  request.mutable_move()->set_slice("acme");
  request.mutable_move()->set_vswitch(vswitch);
  request.mutable_move()->set_to(target);
  return request;
}

uint64_t FakeCluster::start_operation(const proto::OperationRequest& request,
                                      size_t replica_index) {
  const ApiResponse response = send_request(request, replica_index);
  EXPECT_EQ(response.status, absl::OkStatus());
  return response.status.ok() ? std::get<proto::OperationView>(response.body).id() : 0;
}

proto::OperationView FakeCluster::wait_for_operation(uint64_t id) {
  proto::OperationView view;
  EXPECT_TRUE(run_until([&] {
    view = get_core().get_operation(id).value_or(view);
    return view.id() == id && view.state() != proto::OperationView::STATE_RUNNING;
  })) << view.DebugString();
  return view;
}

bool FakeCluster::wait_for_phase(proto::Placement::Phase phase, int vswitch_index) {
  return run_until([&] { return read_placement(vswitch_index).phase() == phase; });
}

bool FakeCluster::wait_for_health(proto::Health health) {
  return run_until([&] { return get_core().get_slice("acme")->health() == health; });
}

proto::SliceRecord FakeCluster::read_slice() const {
  proto::StoreRecord record;
  record.ParseFromString(*store.entries.at(fmt::format("{}slices/acme", kStateKeyPrefix)).value);
  return record.slice();
}

proto::Placement FakeCluster::read_placement(int vswitch_index) const {
  const uint64_t id = read_slice().vswitches(vswitch_index).id();
  proto::StoreRecord record;
  record.ParseFromString(
      *store.entries.at(fmt::format("{}vswitches/{}", kStateKeyPrefix, id)).value);
  return record.vswitch().placement();
}

std::vector<std::string> FakeCluster::read_members(int vswitch_index) const {
  const proto::Placement placement = read_placement(vswitch_index);
  std::vector<std::string> names;
  for (const proto::Member& member : placement.current().members()) {
    names.push_back(member.switch_name());
  }
  return names;
}

proto::ReplicaStatus& FakeCluster::get_status(const std::string& switch_name) {
  return switches.at(switch_name)
      .statuses.at(read_placement().vswitch_id())
      .mutable_replicas()
      ->at(0);
}

Reconciler& FakeCluster::get_core() {
  return *std::ranges::find(replicas, true, &FakeReplica::is_running)->core;
}

size_t FakeCluster::count_commits() const {
  return replicas[0].commit_count + replicas[1].commit_count + replicas[2].commit_count;
}

}  // namespace zinnia::testing
