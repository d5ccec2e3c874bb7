#include "switch/switch_daemon.h"

#include <absl/random/random.h>
#include <fmt/format.h>
#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <filesystem>

#include <csignal>
#include <fstream>
#include <optional>
#include <sstream>
#include <thread>

#include "base/clock.h"
#include "gateway/port/stream/mount_monitor.h"
#include "gateway/port/stream/orphaned_output.h"
#include "gateway/port/stream/stream_listener.h"
#include "relay_key/relay_key.h"
#include "runtime/cpu_contention.h"
#include "switch/config_compiler.h"
#include "switch/controller_session.h"
#include "switch/copy_thread.h"
#include "switch/duplicate_filter.h"
#include "switch/gateway_record.h"
#include "switch/gateway_restart.h"
#include "switch/message_parts.h"
#include "switch/packet_heap.h"
#include "switch/packet_loop.h"
#include "switch/page_arena.h"
#include "switch/query_queue.h"
#include "switch/stop_sequence.h"
#include "transport/acceptor.h"
#include "transport/cpu_affinity.h"

namespace zinnia {
namespace {

constexpr Duration kOrphanedOutputPollInterval = 50ms;
// How long after a restart in place a drain waits for the first connection to a controller.
constexpr Duration kReconnectTimeout = 2s;

// See Hello.network_namespace_cookie. The kernel's cookies start again at each boot.
uint64_t read_namespace_cookie(uint64_t inode_number) {
  // The initial namespace has the first cookie, and from Linux 6.18 on a fixed inode number.
  constexpr uint64_t kInitialCookie = 1;
  constexpr uint64_t kInitialInodeNumber = 0xeffffff9;
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  if (getsockopt(descriptor.get_value(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) != 0 ||
      cookie == kInitialCookie || inode_number == kInitialInodeNumber) {
    return 0;
  }
  uint32_t boot_id_prefix = 0;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> std::hex >> boot_id_prefix;
  return cookie + (uint64_t{boot_id_prefix} << 32);
}

// Replaces the prefix of `session_secret` from which the relay secret derives by one that outlasts
// a restart. The session's key still depends on the random rest. Without TLS, anyone can get the
// relay keys from a controller.
void set_persistent_prefix(const TlsIdentityPointer& tls, Secret& session_secret) {
  std::ostringstream contents;
  contents << std::ifstream(tls != nullptr ? tls->get_directory() / kPrivateKeyFile
                                           : "/etc/machine-id")
                  .rdbuf();
  if (!contents.view().empty()) {
    const Secret secret = derive_secret(view_string(contents.view()), view_string("relay"));
    std::ranges::copy(Bytes(secret).first(sizeof(RelayKey)), session_secret.begin());
  }
}

void convert_to_unix_time(proto::CapturePage& page) {
  const Duration offset = read_unix_time() - read_clock();
  for (proto::CapturedPacket& packet : *page.mutable_packets()) {
    packet.set_time_ns(packet.time_ns() + offset.count());
  }
}

using ConnectionId = ControllerSession::ConnectionId;

// An endpoint takes about 20 us, and three controllers may connect at once.
constexpr size_t kEndpointsPerHelloStep = 16;
// The first packets of an endpoint take a page for each queue, and two for each table.
constexpr size_t kPagesPerAttachment = 2;
constexpr size_t kPagesPerReplica = 16;

proto::Hello build_hello(const SwitchOptions& options, const NodeOptions& node_options,
                         Address listen_address) {
  proto::Hello hello;
  hello.set_version(ZINNIA_VERSION);
  hello.set_execution_id(absl::Uniform<uint64_t>(absl::BitGen()) | 1);
  hello.set_reads_refresh_sections(true);
  hello.set_name(options.name);
  hello.set_site(options.site);
  hello.set_machine(options.machine);
  hello.set_rack(options.rack);
  hello.set_incarnation(node_options.incarnation.data(), node_options.incarnation.size());
  hello.set_address(node_options.address.value);
  hello.set_listen_address(listen_address.value);
  hello.set_gateway(options.is_gateway);
  std::error_code error;
  hello.set_working_directory(std::filesystem::current_path(error).string());
  struct stat network_namespace{};
  stat("/proc/self/ns/net", &network_namespace);
  hello.set_network_namespace(network_namespace.st_ino);
  hello.set_network_namespace_cookie(read_namespace_cookie(network_namespace.st_ino));
  hello.mutable_capacity()->set_flows(options.capacity_flows);
  hello.mutable_capacity()->set_packets_per_s(options.capacity_packets_per_s);
  hello.mutable_capacity()->set_memory_bytes(options.capacity_memory_bytes);
  return hello;
}

// Moves the calling thread off the CPUs that `options` names, unless the process has no other CPU.
absl::Status reserve_cpus(const SwitchOptions& options) {
  std::vector<int> cpus = get_allowed_cpus();
  for (const auto& [name, cpu] :
       {std::pair("--packet-cpu", options.packet_cpu), std::pair("--send-cpu", options.send_cpu)}) {
    if (cpu.has_value() && std::erase(cpus, *cpu) == 0) {
      return absl::InvalidArgumentError(
          fmt::format("{} is {}: expected one of this process's free CPUs, [{}]", name, *cpu,
                      fmt::join(cpus, ",")));
    }
  }
  set_thread_cpus(cpus);
  return absl::OkStatus();
}

proto::SwitchEnvelope wrap_report(proto::SwitchMessage report,
                                  std::set<std::string>& checked_socket_paths) {
  for (proto::AttachmentStatus& status : *report.mutable_attachments()) {
    add_real_socket_path(status, checked_socket_paths);
  }
  proto::SwitchEnvelope envelope;
  *envelope.mutable_report() = std::move(report);
  return envelope;
}

// Joins the control and packet threads, which share nothing but their task queues. Both queues are
// FIFO, so each controller receives reports, its hello among them, in the order in which the node
// produced them.
class SwitchDaemon {
 public:
  SwitchDaemon(const SwitchOptions& options, NodeOptions node_options, TunnelSocket tunnel)
      : hello_(build_hello(options, node_options, tunnel.get_address())),
        packet_cpu_(options.packet_cpu),
        stop_timeout_(options.stop_timeout_s * 1s),
        pool_([this](size_t page_count) {
          control_loop_.post_task([this, page_count] { supply_pages(page_count); });
        }) {
    control_loop_.handle_stop_signals([this](int signal) { handle_stop_signal(signal); });
    pool_.set_capacity(options.capacity_memory_bytes);
    if (options.is_gateway) {
      mount_monitor_.emplace(control_loop_, [this] { report_mount_table(); });
    }
    node_options.copy_worker = &copy_thread_.emplace(arena_, pool_, [this] {
      packet_loop_->post_task([this] { copy_thread_->collect_jobs(); });
    });
    packet_loop_.emplace(
        options, node_options, std::move(tunnel), pool_,
        PacketLoop::Handlers{
            .on_report = [this](proto::SwitchMessage report) { post_report(std::move(report)); },
            .on_tick = [this] { return handle_tick(); },
        });
  }

  void connect_to_controllers(const std::vector<HostPort>& addresses,
                              const TlsIdentityPointer& tls) {
    for (const HostPort& address : addresses) {
      const size_t index = sessions_.size();
      sessions_.push_back(std::make_unique<ControllerSession>(
          control_loop_, address,
          ControllerSession::Handlers{
              .on_connected =
                  [this, index](ConnectionId id) {
                    duplicates_.forget_updates();
                    packet_loop_->post_task([this, index, id] {
                      post_hello(index, id, packet_loop_->get_node().start_full_report());
                    });
                  },
              .on_message =
                  [this, index](ConnectionId id, proto::ControllerMessage message) {
                    // A restored store may not know that this process is the earlier one. Its
                    // answer would displace its replacement, and its connection would exclude it.
                    if (is_replaced_ && !message.predecessor().empty()) {
                      sessions_[index]->schedule_reconnect(
                          "another process has replaced this one; restart it to register again");
                      return;
                    }
                    if (message.has_stop_progress() && stop_sequence_.has_value()) {
                      stop_sequence_->handle_progress(message.stop_progress());
                    }
                    if (message.has_registration()) {
                      registration_ = message.registration();
                      if (record_.has_value()) {
                        record_->record_registration(registration_);
                      }
                      is_replaced_ = false;
                    }
                    duplicates_.remove_duplicates(index, message);
                    for (proto::ControllerMessage& part : split_message(std::move(message))) {
                      post_message(index, id, std::move(part));
                    }
                  },
              .on_replaced = [this] { is_replaced_ = true; },
          },
          tls));
    }
  }

  absl::Status open_gateway_record(const std::string& directory) {
    absl::StatusOr<GatewayRecord> record = GatewayRecord::open_record(directory, hello_);
    if (!record.ok()) {
      return record.status();
    }
    record_ = *std::move(record);
    return absl::OkStatus();
  }

  // See ProcessProber. The connections carry nothing.
  void accept_process_probes() {
    const Address address = packet_loop_->get_tunnel().get_address();
    const absl::StatusOr<HostPort> host_port = parse_host_port(format_address(address));
    auto acceptor = Acceptor::create(control_loop_, *host_port, nullptr, {},
                                     [](std::unique_ptr<Stream>, const HostPort&) {});
    if (!acceptor.ok()) {
      spdlog::warn("{}; a standby will take a pause of this gateway for a crash",
                   std::string(acceptor.status().message()));
      return;
    }
    probe_acceptor_ = *std::move(acceptor);
  }

  void enable_restart(GatewayRestart::Program program, const Incarnation& incarnation) {
    restart_.emplace(
        control_loop_, std::move(program), incarnation, packet_loop_->get_tunnel().get_descriptor(),
        GatewayRestart::Handlers{
            .pause_packets = [this] { stop_packet_thread(); },
            .resume_packets = [this] { start_packet_thread(); },
            .estimate_backlog_bytes = [this] { return packet_loop_->estimate_backlog_bytes(); },
            .save_state = std::bind_front(&PacketLoop::save_state, &*packet_loop_),
            .set_socket_options = std::bind_front(&PacketLoop::set_socket_options, &*packet_loop_),
        });
  }

  void run(std::optional<Predecessor> predecessor) {
    if (predecessor.has_value() && restart_.has_value()) {
      restart_->take_over(*std::move(predecessor),
                          std::bind_front(&PacketLoop::restore_state, &*packet_loop_));
      reconnect_deadline_ = read_clock() + kReconnectTimeout;
    } else {
      packet_loop_->set_orphaned_output(hello_.gateway() && !OrphanedOutput().poll_queues());
      start_packet_thread();
    }
    {
      const std::jthread thread(std::bind_front(&SwitchDaemon::wait_for_orphaned_output, this));
      control_loop_.run();
    }
    stop_packet_thread();
    copy_thread_.reset();
    packet_loop_.reset();
    arena_.return_pages(pool_.take_free_pages());
  }

 private:
  void wait_for_orphaned_output(const std::stop_token& token) {
    if (!packet_loop_->has_orphaned_output()) {
      return;
    }
    spdlog::info("releasing no VNI until the machine's neighbor queues and qdiscs have drained");
    for (OrphanedOutput output; !token.stop_requested();
         std::this_thread::sleep_for(kOrphanedOutputPollInterval)) {
      if (output.poll_queues()) {
        packet_loop_->post_task([this] { packet_loop_->set_orphaned_output(false); });
        return;
      }
    }
  }

  // These run on the packet thread.

  // Its counters must not follow newer ones.
  void discard_partial_load_report() {
    partial_load_.Clear();
    next_load_id_ = 0;
  }

  void post_hello(size_t session_index, ConnectionId id,
                  const std::shared_ptr<FullReport>& partial_report) {
    std::optional<proto::SwitchMessage> result =
        packet_loop_->get_node().extend_full_report(*partial_report, kEndpointsPerHelloStep);
    if (!result.has_value()) {
      packet_loop_->post_task([=, this] { post_hello(session_index, id, partial_report); });
      return;
    }
    proto::SwitchMessage& report = *result;
    packet_loop_->complete_full_report(report);
    report.mutable_hello()->MergeFrom(hello_);
    // The controller's metrics count from this report on.
    discard_partial_load_report();
    control_loop_.post_task(
        [this, session_index, id,
         hello = wrap_report(std::move(report), checked_socket_paths_)]() mutable {
          if (mount_monitor_.has_value()) {
            *hello.mutable_report()->mutable_hello()->mutable_mount_table() =
                mount_monitor_->get_table();
          }
          *hello.mutable_report()->mutable_hello()->mutable_registration() = registration_;
          if (record_.has_value()) {
            record_->record_report(hello.report());
            record_->complete_hello(*hello.mutable_report());
          }
          sessions_[session_index]->send_hello(id, hello);
        });
  }

  void post_report(proto::SwitchMessage report) {
    if (!report.final_statistics().empty()) {
      discard_partial_load_report();
    }
    control_loop_.post_task(
        [this, envelope = wrap_report(std::move(report), checked_socket_paths_)] {
          if (record_.has_value()) {
            record_->record_report(envelope.report());
          }
          for (const auto& session : sessions_) {
            // The next load report supersedes this one, so a slow controller does without it.
            if (!envelope.report().has_load() || !session->is_backlogged()) {
              session->send_report(envelope);
            }
          }
        });
  }

  void handle_message(const proto::ControllerMessage& message,
                      std::span<const ConfigPointer> configs) {
    packet_loop_->record_former_tap_devices(message);
    packet_loop_->get_node().handle_control(message, packet_loop_->get_time(), configs);
    pool_.set_expected_page_count(packet_loop_->get_node().get_endpoint_count() *
                                  (hello_.gateway() ? kPagesPerAttachment : kPagesPerReplica));
  }

  void answer_query(size_t session_index, ConnectionId id, const proto::Query& query) {
    proto::SwitchEnvelope envelope;
    proto::QueryReply& reply = *envelope.mutable_reply();
    reply = packet_loop_->get_node().answer_query(query, packet_loop_->get_time());
    if (query.has_statistics()) {
      packet_loop_->complete_load_report(*reply.mutable_statistics());
      reply.set_exceeds_underlay_mtu(packet_loop_->exceeds_underlay_mtu(query.egress_frame()));
    }
    if (reply.has_capture()) {
      convert_to_unix_time(*reply.mutable_capture());
    }
    control_loop_.post_task([this, session_index, id, envelope = std::move(envelope)] {
      sessions_[session_index]->send_reply(id, envelope);
    });
  }

  bool handle_tick() {
    next_load_id_ = packet_loop_->get_node().extend_load_report(next_load_id_, partial_load_);
    if (next_load_id_ != 0) {
      return false;
    }
    // Each huge page can stall this thread for milliseconds, and several for a failure timeout.
    if (heap_.has_value() && heap_->has_uncollapsed_pages() &&
        packet_loop_->get_node().get_activity().is_shared()) {
      control_loop_.post_task(
          [address = heap_->take_uncollapsed_page()] { PacketHeap::collapse_huge_page(address); });
    }
    packet_loop_->complete_load_report(partial_load_);
    proto::SwitchMessage report;
    *report.mutable_load() = std::exchange(partial_load_, {});
    post_report(std::move(report));
    const TunnelSocket& tunnel = packet_loop_->get_tunnel();
    control_loop_.post_task(
        [this, surplus = pool_.take_surplus_pages(), used_count = pool_.get_used_page_count(),
         miss_count = pool_.get_reserve_miss_count(),
         is_contended = packet_loop_->is_cpu_contended(),
         failure_count = tunnel.get_send_failure_count(), error = tunnel.get_last_send_error()] {
          spdlog::debug("{} pages in use; {} allocated without a reserve", used_count, miss_count);
          log_send_failures(failure_count, error);
          log_cpu_contention(is_contended);
          arena_.return_pages(surplus);
          release_memory();
          compiler_.free_unused_configs();
        });
    return true;
  }

  // These run on the control thread.

  void handle_stop_signal(int signal) {
    if (signal != SIGTERM || stop_sequence_.has_value() ||
        (restart_.has_value() && !restart_->disable_restarts())) {
      control_loop_.stop();
      return;
    }
    StopSequence& sequence = stop_sequence_.emplace(
        control_loop_, StopSequence::Handlers{
                           .request_drain = [this] { return request_drain(); },
                           .transfer_primaries = [this] { transfer_primaries(); },
                           .on_finished = [this] { control_loop_.stop(); },
                       });
    packet_loop_->post_task([this, &sequence] {
      const Node& node = packet_loop_->get_node();
      // An idle tunnel uses its relay once in kContendedIdleProbeInterval.
      const bool is_relay = node.get_relay_time() > read_clock() - 2 * kContendedIdleProbeInterval;
      const bool needs_drain = node.get_endpoint_count() != 0 || is_relay;
      control_loop_.post_task([this, &sequence, needs_drain] {
        needs_drain ? sequence.start_drain(stop_timeout_) : sequence.start_transfers();
      });
    });
  }

  bool request_drain() {
    proto::SwitchEnvelope envelope;
    envelope.mutable_report()->set_is_stopping(true);
    for (const auto& session : sessions_) {
      session->send_report(envelope);
    }
    return std::ranges::any_of(sessions_, &ControllerSession::has_sent_hello) ||
           read_clock() < reconnect_deadline_;
  }

  void transfer_primaries() {
    packet_loop_->post_task([this] {
      control_loop_.post_task(
          [this, pending_count = packet_loop_->get_node().transfer_primaries()] {
            stop_sequence_.value().handle_transfer_result(pending_count);
          });
    });
  }

  void report_mount_table() {
    proto::SwitchEnvelope envelope;
    *envelope.mutable_report()->mutable_mount_table() = mount_monitor_->get_table();
    for (const auto& session : sessions_) {
      session->send_report(envelope);
    }
  }

  void post_message(size_t session_index, ConnectionId id, proto::ControllerMessage message) {
    auto configs = compiler_.take_configs(message);
    const auto queries = std::move(*message.mutable_queries());
    packet_loop_->post_task(
        [this, message = std::move(message), configs = std::move(configs)]() mutable {
          handle_message(message, configs);
          // Freeing another thread's allocations takes about as long as the update.
          control_loop_.post_task([message = std::move(message)] {});
        });
    for (const proto::Query& query : queries) {
      post_query(session_index, id, query);
    }
  }

  void post_query(size_t session_index, ConnectionId id, const proto::Query& query) {
    const auto answer = [this, session_index, id, query] {
      answer_query(session_index, id, query);
    };
    if (!query.has_trace() && !query.has_statistics()) {
      packet_loop_->post_task(answer);
      return;
    }
    const auto answer_and_measure = [this, answer] {
      const Duration start = read_thread_cpu_time();
      answer();
      control_loop_.post_task(
          [this, cost = read_thread_cpu_time() - start] { queries_.finish_query(cost); });
    };
    if (!queries_.add_query(
            query.has_trace() ? query.trace().vswitch_id() : query.statistics().slice_id(),
            [this, answer_and_measure] { packet_loop_->post_task(answer_and_measure); })) {
      proto::SwitchEnvelope envelope;
      envelope.mutable_reply()->set_id(query.id());
      envelope.mutable_reply()->set_error(
          fmt::format("{} queries of this slice are already waiting at switch {}",
                      QueryQueue::kMaxQueriesPerSubject, hello_.name()));
      sessions_[session_index]->send_reply(id, envelope);
    }
  }

  void start_packet_thread() {
    packet_thread_ = std::thread([this] {
      heap_.emplace();
      if (packet_cpu_.has_value()) {
        set_thread_cpus({*packet_cpu_});
        heap_->prefault_pages();
      }
      packet_loop_->run();
    });
  }

  void stop_packet_thread() {
    packet_loop_->post_task([this] { packet_loop_->stop(); });
    packet_thread_.join();
  }

  void log_send_failures(uint64_t failure_count, int error) {
    if (std::exchange(logged_send_failure_count_, failure_count) != failure_count) {
      spdlog::warn(
          "{} tunnel sends have failed, the last with: {}{}", failure_count,
          std::generic_category().message(error),
          error == EMSGSIZE || error == EINVAL ? "; --mtu may exceed the interface's MTU" : "");
    }
  }

  void log_cpu_contention(bool is_contended) {
    if (std::exchange(has_logged_contention_, is_contended) != is_contended) {
      spdlog::info(is_contended ? "CPU contention: batching packets and acknowledgements"
                                : "CPU contention has ended");
    }
  }

  void supply_pages(size_t page_count) {
    PageList pages = arena_.prepare_pages(page_count);
    const size_t remaining_count = page_count - pages.size();
    packet_loop_->post_task([this, pages = std::move(pages)] { pool_.add_pages(pages); });
    if (remaining_count > 0) {
      control_loop_.post_task([this, remaining_count] { supply_pages(remaining_count); });
    }
  }

  void release_memory() {
    if (arena_.release_huge_page()) {
      control_loop_.post_task([this] { release_memory(); });
    }
  }

  const proto::Hello hello_;
  const std::optional<int> packet_cpu_;
  const Duration stop_timeout_;
  // State of the control thread.
  EventLoop control_loop_;
  QueryQueue queries_{control_loop_};
  std::thread packet_thread_;
  // Empty unless the switch is a gateway.
  std::optional<GatewayRestart> restart_;
  std::optional<MountMonitor> mount_monitor_;
  std::optional<GatewayRecord> record_;
  std::unique_ptr<Acceptor> probe_acceptor_;
  // Empty before SIGTERM.
  std::optional<StopSequence> stop_sequence_;
  Time reconnect_deadline_ = Time::min();
  PageArena arena_;
  ConfigCompiler compiler_;
  DuplicateFilter duplicates_;
  std::vector<std::unique_ptr<ControllerSession>> sessions_;
  uint64_t logged_send_failure_count_ = 0;
  bool has_logged_contention_ = false;
  bool is_replaced_ = false;
  proto::Registration registration_;
  // State of the packet thread.
  PagePool pool_;
  // Empty once it has huge pages, which cost too much memory for thousands of idle switches.
  std::optional<PacketHeap> heap_;
  std::set<std::string> checked_socket_paths_;
  // The periodic load report so far, and the endpoint at which it continues.
  proto::LoadReport partial_load_;
  EndpointId next_load_id_ = 0;
  std::optional<PacketLoop> packet_loop_;
  std::optional<CopyThread> copy_thread_;
};

}  // namespace

absl::Status run_switch(const SwitchOptions& options) {
  retain_freed_heap();
  std::signal(SIGUSR2, SIG_IGN);
  if (options.is_gateway) {
    reserve_descriptor_table();
  }
  auto found = find_predecessor();
  if (!found.ok()) {
    return found.status();
  }
  std::optional<Predecessor>& predecessor = *found;
  const GatewayRestart::Program program{options.arguments, get_allowed_cpus()};
  if (absl::Status status = reserve_cpus(options); !status.ok()) {
    return status;
  }
  const auto tls = load_daemon_identity(options.tls, {Role::kSwitch, options.name});
  if (!tls.ok()) {
    return tls.status();
  }
  absl::StatusOr<TunnelSocket> tunnel =
      predecessor.has_value()
          ? std::move(TunnelSocket::adopt_sockets(std::move(predecessor->descriptors)).front())
          : TunnelSocket::open_socket(options.listen_address);
  if (!tunnel.ok()) {
    return tunnel.status();
  }
  if (!set_socket_option(tunnel->get_descriptor(), IPPROTO_IP, IP_TOS,
                         static_cast<int>(options.tunnel_dscp << 2))) {
    return make_errno_status("cannot apply --tunnel-dscp");
  }
  NodeOptions node_options{
      .address = options.advertised_address.value != 0 ? options.advertised_address
                                                       : tunnel->get_address(),
      .datagram_size = options.mtu - kUnderlayHeaderSize,
      .failure_timeout = std::chrono::milliseconds(options.failure_timeout_ms),
      .bulk_packet_rate = BatchPolicy::get_bulk_packet_rate(options.packet_cpu.has_value()),
      .machine = options.machine,
      .feature_level = kMinFeatureLevel,
  };
  if (getentropy(node_options.incarnation.data(), node_options.incarnation.size()) != 0 ||
      getentropy(node_options.session_secret.data(), node_options.session_secret.size()) != 0) {
    return make_errno_status("getentropy");
  }
  set_persistent_prefix(*tls, node_options.session_secret);
  Incarnation& incarnation = node_options.incarnation;
  std::ranges::copy(bind_incarnation({incarnation.begin(), incarnation.end()}, options.name),
                    incarnation.begin());
  if (predecessor.has_value()) {
    std::ranges::copy(predecessor->offer.incarnation(), incarnation.begin());
  }
  const std::string listen_address = format_address(tunnel->get_address());
  SwitchDaemon daemon(options, node_options, *std::move(tunnel));
  // The temporary process of a restart in place runs too briefly to need a controller.
  if (!predecessor.has_value() || predecessor->offer.temporary_process_id() != 0) {
    if (options.is_gateway && !options.data_directory.empty()) {
      // After a restart in place, an exit would lose the tenants' packets.
      if (absl::Status status = daemon.open_gateway_record(options.data_directory);
          !status.ok() && !predecessor.has_value()) {
        return status;
      } else if (!status.ok()) {
        spdlog::warn("{}", std::string(status.message()));
      }
    }
    if (options.is_gateway) {
      daemon.accept_process_probes();
    }
    daemon.connect_to_controllers(options.controllers, *tls);
  }
  if (options.is_gateway) {
    daemon.enable_restart(program, incarnation);
  }
  spdlog::info("listening on UDP {}, advertised as {}", listen_address,
               format_address(node_options.address));
  daemon.run(std::move(predecessor));
  spdlog::info("stopped");
  return absl::OkStatus();
}

}  // namespace zinnia
