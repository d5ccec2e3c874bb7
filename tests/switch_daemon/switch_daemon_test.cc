// Runs real zinnia-switch processes against fake controllers.

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>

#include "lab/proc_files.h"
#include "lab/process.h"
#include "paths/paths.h"
#include "switch/fake_controller.h"
#include "switch/stream_client.h"
#include "transport/cpu_affinity.h"
#include "transport/loop_runner.h"

namespace zinnia::switch_daemon_test {
namespace {

using testing::HasSubstr;

constexpr SliceId kSliceId = 1;

const proto::Hello& get_hello(const FakeController& controller) {
  return controller.envelopes.at(0).report().hello();
}

const proto::AttachmentStatus* find_attachment_status(const FakeController& controller) {
  for (const proto::SwitchEnvelope& envelope : controller.envelopes) {
    if (envelope.report().attachments_size() > 0) {
      return &envelope.report().attachments(0);
    }
  }
  return nullptr;
}

class SwitchDaemonTest : public SocketDirectoryTest {
 protected:
  void TearDown() override {
    for (const auto& process : processes) {
      process->send_signal(SIGTERM);
      EXPECT_EQ(process->wait_for_exit(), 0) << lab::read_file_or_empty(log_path);
    }
  }

  std::unique_ptr<lab::Process> start_process(const std::string& options) {
    std::vector<std::string> arguments = absl::StrSplit(
        "--insecure --name s1 --site east --machine m1 " + options, ' ', absl::SkipEmpty());
    arguments.insert(arguments.begin(), get_program_path("zinnia-switch"));
    return lab::Process::start_process({.arguments = arguments, .output_path = log_path}).value();
  }

  // Returns once each of `controllers` has the hello.
  void start_switch(const std::vector<FakeController*>& controllers, const std::string& options) {
    std::string addresses;
    for (const FakeController* controller : controllers) {
      addresses += (addresses.empty() ? "" : ",") + format_host_port(controller->get_address());
    }
    processes.push_back(start_process("--listen 127.0.0.1:0 --controllers " + addresses + options));
    for (const FakeController* controller : controllers) {
      ASSERT_TRUE(run_until(loop, [&] { return !controller->envelopes.empty(); }));
    }
  }

  std::string get_listen_address(EndpointId id) const {
    return "unix:" + directory + "/" + std::to_string(id);
  }

  // Opens attachment `id` on the switch of `controller`, linked to attachment `peer_id` on the
  // switch of `peer_controller`. Returns once the switch has reported it.
  void add_attachment(FakeController& controller, EndpointId id,
                      const FakeController& peer_controller, EndpointId peer_id) {
    proto::ControllerMessage message;
    proto::AttachmentUpdate& update = *message.add_attachments();
    update.set_slice_id(kSliceId);
    update.set_attachment_id(id);
    update.set_version(1);
    update.set_epoch(1);
    update.set_generation(1);
    update.set_incarnation(get_hello(controller).incarnation());
    update.mutable_spec()->mutable_stream()->set_listen(get_listen_address(id));
    update.mutable_limits()->set_packets_per_s(10'000'000);
    update.mutable_limits()->set_bits_per_s(10'000'000'000);
    update.mutable_port()->set_link_id(1);
    update.mutable_port()->set_peer_id(peer_id);
    update.mutable_keys()->set_version(1);
    update.mutable_keys()->set_send_key_id(1);
    proto::SliceKeys::Key& key = *update.mutable_keys()->add_keys();
    key.set_id(1);
    key.set_secret(std::string(32, 'k'));
    proto::ForwardingEntry& neighbor = *update.add_neighbors();
    neighbor.set_slice_id(kSliceId);
    neighbor.set_endpoint_id(peer_id);
    neighbor.set_epoch(1);
    neighbor.set_generation(1);
    neighbor.set_address(get_hello(peer_controller).address());
    controller.connection->send_message(message);
    ASSERT_TRUE(run_until(loop, [&] { return find_attachment_status(controller) != nullptr; }));
  }

  std::string log_path = directory + "/log";
  EventLoop loop;
  FakeController first{loop};
  FakeController second{loop};
  std::vector<std::unique_ptr<lab::Process>> processes;
};

TEST_F(SwitchDaemonTest, TheTracesOfOneSliceWaitInABoundedQueueBehindOtherWork) {
  constexpr uint64_t kTraceCount = 100;
  start_switch({&first}, "");
  proto::ControllerMessage message;
  for (uint64_t id = 0; id < kTraceCount; ++id) {
    message.add_queries()->mutable_trace()->set_vswitch_id(7);
  }
  message.add_queries()->mutable_statistics()->set_slice_id(kSliceId);
  first.connection->send_message(message);
  std::vector<proto::QueryReply> replies;
  ASSERT_TRUE(run_until(loop, [&] {
    for (const proto::SwitchEnvelope& envelope : std::exchange(first.envelopes, {})) {
      if (envelope.has_reply()) {
        replies.push_back(envelope.reply());
      }
    }
    return replies.size() == kTraceCount + 1;
  }));
  const auto is_refused = [](const proto::QueryReply& reply) {
    return reply.error().find("already waiting") != std::string::npos;
  };
  // The first trace runs, and 64 wait.
  EXPECT_EQ(std::erase_if(replies, is_refused), kTraceCount - 65);
  EXPECT_TRUE(replies.at(1).has_statistics());
}

TEST_F(SwitchDaemonTest, ReportsToEveryControllerAndRepliesToTheOneThatAsked) {
  start_switch({&first, &second}, " --advertise 127.0.0.1:9 --capacity-flows 123");
  EXPECT_EQ(get_hello(first).DebugString(), get_hello(second).DebugString());
  EXPECT_EQ(get_hello(first).name(), "s1");
  EXPECT_EQ(get_hello(first).address(), parse_address("127.0.0.1:9")->value);
  EXPECT_EQ(get_hello(first).capacity().flows(), 123);

  proto::ControllerMessage message;
  proto::Query& query = *message.add_queries();
  query.set_id(7);
  query.mutable_statistics();
  // Only a long batch counts as busy time, and an idle switch may have none.
  for (int count = 0; count < 100'000; ++count) {
    message.add_forwarding()->set_slice_id(kSliceId);
  }
  second.connection->send_message(message);
  const auto is_reply = [](const auto& envelope) { return envelope.reply().id() == 7; };
  ASSERT_TRUE(run_until(loop, [&] { return std::ranges::any_of(second.envelopes, is_reply); }));

  // A later load report on the other connection shows that no reply is still on its way there.
  const uint64_t reply_time =
      std::ranges::find_if(second.envelopes, is_reply)->reply().statistics().time_ns();
  ASSERT_TRUE(run_until(
      loop, [&] { return first.envelopes.back().report().load().time_ns() > reply_time; }));
  EXPECT_GT(first.envelopes.back().report().load().busy_ns(), 0);
  EXPECT_TRUE(std::ranges::none_of(first.envelopes, is_reply));
}

TEST_F(SwitchDaemonTest, HelloAfterReconnectCarriesCurrentStatus) {
  start_switch({&first}, " --gateway");
  add_attachment(first, 10, first, 11);
  const std::string incarnation = get_hello(first).incarnation();
  first.connection.reset();
  ASSERT_TRUE(
      run_until(loop, [&] { return first.connection_count == 2 && !first.envelopes.empty(); }));
  EXPECT_EQ(get_hello(first).incarnation(), incarnation);
  EXPECT_EQ(first.envelopes[0].report().attachments_size(), 1);
}

TEST_F(SwitchDaemonTest, OnlyGatewayOpensAttachments) {
  start_switch({&first}, "");
  add_attachment(first, 10, first, 11);
  EXPECT_THAT(find_attachment_status(first)->error(), HasSubstr("--gateway"));
}

TEST_F(SwitchDaemonTest, ForwardsWithoutControllers) {
  start_switch({&first}, " --gateway");
  start_switch({&second}, " --gateway");
  add_attachment(first, 10, second, 11);
  add_attachment(second, 11, first, 10);
  for (FakeController* controller : {&first, &second}) {
    controller->listener.reset();
    controller->connection.reset();
  }
  StreamClient sender(get_listen_address(10));
  StreamClient receiver(get_listen_address(11));
  // Frames in the other direction show when both clients have been accepted.
  ASSERT_TRUE(run_until(loop, [&] {
    receiver.send_bytes(make_record(60, 0));
    return !sender.read_input().empty();
  }));

  // The receiver reads only afterwards, so its attachment blocks and resumes.
  ByteVector expected;
  for (size_t index = 0; index < 5000; ++index) {
    append_bytes(expected, make_record(kMinPacketSize + index * 7 % 9000, index));
  }
  sender.send_bytes(expected);
  ASSERT_TRUE(run_until(loop, [&] { return receiver.read_input().size() >= expected.size(); }));
  EXPECT_TRUE(receiver.read_input() == expected);
}

TEST_F(SwitchDaemonTest, OnlyThePacketThreadRunsOnThePacketCpu) {
  const std::vector<int> cpus = get_allowed_cpus();
  start_switch({&first}, " --packet-cpu " + std::to_string(cpus.back()));
  int packet_thread_count = 0;
  for (const auto& task : std::filesystem::directory_iterator(
           "/proc/" + std::to_string(processes[0]->get_pid()) + "/task")) {
    cpu_set_t set;
    ASSERT_EQ(sched_getaffinity(std::stoi(task.path().filename()), sizeof(set), &set), 0);
    const bool is_packet_thread =
        lab::read_file_or_empty(task.path() / "comm") == "zinnia-packet\n";
    packet_thread_count += is_packet_thread ? 1 : 0;
    std::vector<int> expected_cpus{cpus.back()};
    if (!is_packet_thread && cpus.size() > 1) {
      expected_cpus.assign(cpus.begin(), cpus.end() - 1);
    }
    const cpu_set_t expected_set = make_cpu_set(expected_cpus);
    EXPECT_TRUE(CPU_EQUAL(&set, &expected_set)) << task.path();
  }
  EXPECT_EQ(packet_thread_count, 1);
}

TEST_F(SwitchDaemonTest, RefusesAPacketCpuOutsideItsCpuSet) {
  EXPECT_EQ(start_process("--listen 127.0.0.1:0 --packet-cpu 100000 --controllers " +
                          format_host_port(first.get_address()))
                ->wait_for_exit(),
            1);
  EXPECT_THAT(lab::read_file_or_empty(log_path), HasSubstr("--packet-cpu is 100000"));
}

TEST_F(SwitchDaemonTest, NamesTheInvalidOption) {
  const std::string controllers = " --controllers " + format_host_port(first.get_address());
  const std::vector<std::pair<std::string, std::string>> cases{
      {"--listen nowhere" + controllers, "--listen: "},
      {"--listen 0.0.0.0:0" + controllers, "--advertise: "},
      {"--listen 127.0.0.1:0 --controllers c1", "--controllers: "},
      {"--listen 127.0.0.1:0 --mtu 100" + controllers, "--mtu: "},
      {"--listen 127.0.0.1:0 --capacity-flows -1" + controllers, "--capacity-flows: "},
  };
  for (const auto& [options, expected] : cases) {
    EXPECT_EQ(start_process(options)->wait_for_exit(), 2) << options;
    EXPECT_THAT(lab::read_file_or_empty(log_path), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace zinnia::switch_daemon_test
