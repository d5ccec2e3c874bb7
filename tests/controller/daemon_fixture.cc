#include "controller/daemon_fixture.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>
#include <httplib.h>

#include <mutex>

#include "base/address.h"
#include "base/protocol.h"
#include "controller/loop_call.h"
#include "controller/random_bytes.h"
#include "paths/paths.h"
#include "system/failure_logs.h"
#include "transport/daemon.h"

namespace zinnia {

void DaemonTest::SetUp() {
  loop_thread_ = std::thread([this] { loop_.run(); });
  // Raises the limit on open files.
  static std::once_flag initialized;
  std::call_once(initialized, initialize_daemon, "test", "text");
  addresses_ = get_value(lab::AddressRange::reserve_range());
  directory_ = get_value(lab::TemporaryDirectory::create_directory());
}

void DaemonTest::TearDown() {
  loop_.post_task([this] { loop_.stop(); });
  loop_thread_.join();
  if (HasFailure()) {
    lab::print_logs(directory_->get_path());
  }
}

void DaemonTest::start_cluster(size_t replica_count, size_t switch_count) {
  std::string cluster;
  replicas_.resize(replica_count);
  for (size_t index = 0; index < replica_count; ++index) {
    const std::string peer_address = addresses_->allocate_address();
    const uint16_t supervisor_port =
        get_value(parse_host_port(addresses_->allocate_address())).port;
    replicas_[index].name = fmt::format("c{}", index + 1);
    cluster += fmt::format("{}{}={}:{}", index == 0 ? "" : ",", replicas_[index].name, peer_address,
                           supervisor_port);
  }
  for (Replica& replica : replicas_) {
    replica.api_address = addresses_->allocate_address();
    replica.switch_address = addresses_->allocate_address();
    replica.arguments = {get_program_path("zinnia-controller"),
                         "--insecure",
                         "--name=" + replica.name,
                         "--data-directory=" + (directory_->get_path() / replica.name).string(),
                         "--api-listen=" + replica.api_address,
                         "--switch-listen=" + replica.switch_address,
                         "--store-client-listen=" + addresses_->allocate_address(),
                         "--cluster=" + cluster};
    replica.client = std::make_unique<ApiClient>(
        ApiClientOptions{.endpoints = {replica.api_address}, .retry_timeout = 0s});
    start_replica(replica);
  }
  const auto wait_for_switches = [this](size_t count) {
    for (const Replica& replica : replicas_) {
      wait_until(fmt::format("{} has a quorum and {} switches", replica.name, count), [&] {
        const auto status = replica.client->get_status();
        return status.ok() && status->quorum() && status->connected_switch_count() == count;
      });
    }
  };
  wait_for_switches(0);
  for (size_t index = 0; index <= switch_count; ++index) {
    const std::string name = index == 0 ? "gw" : fmt::format("s{}", index);
    start_switch(name, create_hello(name));
  }
  wait_for_switches(switch_count + 1);
}

void DaemonTest::start_replica(Replica& replica, const std::vector<std::string>& extra_arguments) {
  lab::ProcessOptions options{.arguments = replica.arguments,
                              .output_path = directory_->get_path() / (replica.name + ".log")};
  options.arguments.insert(options.arguments.end(), extra_arguments.begin(), extra_arguments.end());
  replica.process = get_value(lab::Process::start_process(options));
}

proto::Hello DaemonTest::create_hello(const std::string& name) {
  proto::Hello hello;
  hello.set_protocol_version(kMinFeatureLevel);
  hello.set_max_feature_level(kMaxFeatureLevel);
  hello.set_name(name);
  hello.set_site("site");
  hello.set_machine("machine-" + name);
  hello.set_incarnation(generate_random_bytes(sizeof(Incarnation)));
  hello.set_address(Address::from_parts(INADDR_LOOPBACK, ++last_tunnel_port_).value);
  hello.set_gateway(name == "gw");
  hello.mutable_capacity()->set_flows(100'000'000);
  hello.mutable_capacity()->set_packets_per_s(100'000'000);
  hello.mutable_capacity()->set_memory_bytes(uint64_t{64} << 30);
  return hello;
}

void DaemonTest::start_switch(const std::string& key, const proto::Hello& hello) {
  std::vector<HostPort> controllers;
  controllers.reserve(replicas_.size());
  for (const Replica& replica : replicas_) {
    controllers.push_back(get_value(parse_host_port(replica.switch_address)));
  }
  run_on_loop(loop_, [&] {
    return switches_.emplace(key, std::make_unique<FakeSwitch>(loop_, hello, controllers));
  });
}

void DaemonTest::stop_switch(const std::string& key) {
  run_on_loop(loop_, [&] { return switches_.erase(key); });
}

void DaemonTest::access_switch(const std::string& key,
                               const std::function<void(FakeSwitch&)>& function) {
  run_on_loop(loop_, [&] {
    function(*switches_.at(key));
    return true;
  });
}

proto::SliceSpec DaemonTest::create_slice(const std::string& name) {
  proto::SliceSpec spec;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
      fmt::format(R"(name: "{0}"
        attachments {{ name: "lan" gateway: "gw" stream {{ listen: "unix:/run/{0}-lan" }} }}
        attachments {{ name: "wan" gateway: "gw" stream {{ listen: "unix:/run/{0}-wan" }} }}
        vswitches {{ name: "a" {1} }}
        vswitches {{ name: "b" {1} }}
        links {{ from: "lan" to: "a.inside" }}
        links {{ from: "a.outside" to: "b.inside" }}
        links {{ from: "b.outside" to: "wan" }})",
                  name,
                  R"(initial_switch: "s1" initial_backups: ["s2", "s3"] functions { meter {} })"),
      &spec));
  return spec;
}

uint64_t DaemonTest::deploy_slice(const std::string& name) {
  const uint64_t id = get_value(get_client().apply_slice(create_slice(name))).slice().id();
  for (const Replica& replica : replicas_) {
    wait_until(name + " is protected", [&] {
      return get_value(replica.client->get_slice(name)).health() == proto::HEALTH_PROTECTED;
    });
  }
  return id;
}

proto::OperationRequest DaemonTest::create_move(const std::string& slice,
                                                const std::string& target) {
  proto::OperationRequest request;
  request.mutable_move()->set_slice(slice);
  request.mutable_move()->set_to(target);
  return request;
}

DaemonTest::RawReply DaemonTest::send_request(const std::string& method, const std::string& target,
                                              const std::string& body, size_t replica_index) {
  httplib::Client client(replicas_[replica_index].api_address);
  client.set_read_timeout(120s);
  httplib::Request request;
  request.method = method;
  request.path = target;
  request.body = body;
  const httplib::Result reply = client.send(request);
  return reply ? RawReply{reply->status, reply->body} : RawReply{0, to_string(reply.error())};
}

void DaemonTest::wait_until(const std::string& description,
                            const std::function<bool()>& condition) {
  const Time deadline = read_clock() + 60s;
  while (!condition()) {
    if (read_clock() > deadline) {
      throw std::runtime_error("timeout while waiting until " + description);
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace zinnia
