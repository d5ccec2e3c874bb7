#include "switch/packet_loop.h"

#include <fcntl.h>
#include <immintrin.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <thread>

#include "base/time_slice.h"
#include "transport/event_loop.h"
#include "tunnel/path/path_timeouts.h"

namespace zinnia {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr Duration kTickStepInterval = 1ms;
// A drain sends a switch hundreds of updates at once, and every packet waits for several batches.
constexpr Duration kMaxTaskTimePerBatch = 100us;
constexpr size_t kAggregatesPerRead = 32;
// A batch reads on until it has this much. A limit on the count alone would leave a standing queue
// in the socket when peers send small datagrams more often than this thread polls.
constexpr size_t kBytesPerBatch = 256 * 1024;
// The node interprets silence as loss, so once the socket has not been empty for kStallThreshold a
// batch reads far enough to reach the newest acknowledgements.
constexpr Duration kStallThreshold = 5ms;
constexpr size_t kMaxAggregatesPerBatch = 4096;
constexpr Duration kMaxClockLag = 100us;
// A shorter sleep costs more CPU time than it saves.
constexpr Duration kMinPacingSleep = 20us;
// Between the reads of an attachment whose socket buffer could fill within an ingress period.
constexpr Duration kHeavyIngressInterval = 300us;

constexpr Duration kFaultLogInterval = 1s;
// The send buffer usage from which an unreachable peer gets no datagram. Dead machines keep the
// usage at kSuspectBufferShare, so a peer that was cut off only briefly needs a larger share.
constexpr double kSuspectBufferShare = 0.5;
constexpr double kRecentSuspectBufferShare = 0.75;
constexpr Duration kMaxRecentSilence = 2 * kIdleProbeInterval;
// Nothing acknowledges the notice of a stopping process.
constexpr int kNoticeCopyCount = 8;

long count_preemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

// Zero on a kernel without CONFIG_SCHED_INFO.
SchedulerCounters read_scheduler_counters(const FileDescriptor& file) {
  std::array<char, 64> text{};
  std::ignore = pread(file.get_value(), text.data(), text.size() - 1, 0);
  char* cursor = text.data();
  const auto parse_number = [&] { return std::strtol(cursor, &cursor, 10); };
  return {parse_number() * 1ns, parse_number() * 1ns, parse_number()};
}

}  // namespace

PacketLoop::PacketLoop(const SwitchOptions& options, const NodeOptions& node_options,
                       TunnelSocket tunnel, PagePool& pages, Handlers handlers)
    : handlers_(std::move(handlers)),
      pages_(pages),
      tasks_(poller_),
      tunnel_(std::move(tunnel)),
      spin_policy_(std::chrono::microseconds(options.poll_us)),
      batch_policy_(std::chrono::microseconds(options.batch_interval_us), options.is_gateway),
      has_dedicated_cpu_(options.packet_cpu.has_value()),
      node_(node_options, *this, pages) {
  tunnel_.enable_timestamps();
  if (options.send_cpu.has_value()) {
    send_thread_.emplace(tunnel_, *options.send_cpu);
  }
  if (options.is_gateway) {
    attachment_context_.emplace(poller_, tasks_);
    attachment_context_->vxlan_dscp = options.vxlan_dscp;
  }
}

void PacketLoop::run() {
  prctl(PR_SET_NAME, "zinnia-packet");
  // The default slack would delay every deadline by up to 50 us.
  prctl(PR_SET_TIMERSLACK, 1);
  shorten_time_slice();
  contention_policy_ = {};
  scheduler_statistics_ = FileDescriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  guard_ = std::make_unique<FaultGuard>();
  now_ = read_clock();
  while (true) {
    batch_start_ = now_;
    const Time deadline = process_batch();
    if (std::exchange(is_stopped_, false)) {
      guard_.reset();
      return;
    }
    const Time batch_end = read_clock();
    measure_batch(batch_end);
    wait_for_next_batch(pace_batches(batch_end, deadline), deadline);
    // The clock is read before the tunnel socket, so the node has every datagram that arrived
    // before `now_` even if this thread is preempted in between.
    now_ = read_clock();
    spin_policy_.record_idle_time(now_ - batch_end);
  }
}

void PacketLoop::read_tunnel() {
  const bool is_stalled = now_ - drain_time_ > kStallThreshold;
  size_t byte_count = 0;
  const auto handle_datagram = [&](MutableBytes datagram) {
    byte_count += datagram.size();
    node_.handle_datagram(datagram, now_, tunnel_.get_arrival_time());
  };
  const auto update_time = [&] {
    // An arrival time from before a preemption would shorten the path's minimum round-trip time.
    if (const Time now = read_clock(); now - now_ > kMaxClockLag) {
      now_ = now;
    }
  };
  for (size_t count = 0;
       count < kMaxAggregatesPerBatch && (is_stalled || byte_count < kBytesPerBatch);
       count += kAggregatesPerRead) {
    const Time read_time = now_;
    if (tunnel_.receive_datagrams(kAggregatesPerRead, handle_datagram, update_time) &&
        now_ - read_time < kStallThreshold) {
      drain_time_ = now_;
      return;
    }
  }
}

void PacketLoop::dispatch_input() {
  if (!attachment_context_.has_value()) {
    poller_.dispatch_events();
    return;
  }
  IngressScheduler& scheduler = attachment_context_->ingress_scheduler;
  scheduler.poll_sources(batch_policy_.get_ingress_policy(node_.get_activity(),
                                                          batch_time_meter_.get_max_batch_time()),
                         now_, now_ + (read_unix_time() - read_clock()));
  poller_.dispatch_events();
  next_port_poll_time_ = scheduler.get_deadline();
  node_.report_waiting_port(scheduler.find_oldest_read_time(), now_);
}

Time PacketLoop::process_batch() {
  read_tunnel();
  dispatch_input();
  const bool has_tasks = tasks_.run_tasks(kMaxTaskTimePerBatch);
  const Time deadline = node_.poll(now_);
  if (now_ >= closed_ports_.get_deadline()) {
    proto::SwitchMessage report;
    closed_ports_.collect_statuses(report, now_);
    if (!report.attachments().empty()) {
      handlers_.on_report(std::move(report));
    }
  }
  if (now_ >= next_tick_time_) {
    run_tick();
  }
  return has_tasks || poller_.has_remaining_input() || poller_.has_remaining_events()
             ? now_
             : std::min(
                   {deadline, next_port_poll_time_, next_tick_time_, closed_ports_.get_deadline()});
}

void PacketLoop::measure_batch(Time end) {
  const bool is_shared = batch_policy_.is_shared(node_.get_activity());
  busy_time_meter_.record_batch(end - batch_start_, attachment_context_.has_value() || is_shared);
  if (batch_time_meter_.record_batch(batch_start_, end)) {
    // The batches of a few slices are long because of their packets, which no ingress period saves.
    batch_time_meter_.finish_window(
        end, node_.exchange_batch_times(is_shared ? batch_time_meter_.get_batch_time() : 0us));
  }
}

void PacketLoop::run_tick() {
  if (!handlers_.on_tick()) {
    next_tick_time_ = now_ + kTickStepInterval;
    return;
  }
  next_tick_time_ = now_ + kTickInterval;
  contention_policy_.add_sample(read_scheduler_counters(scheduler_statistics_));
  batch_policy_.set_cpu_contended(is_cpu_contended());
  node_.set_cpu_contended(is_cpu_contended());
}

Time PacketLoop::pace_batches(Time now, Time deadline) {
  const Duration remainder =
      std::min({next_ingress_time_, next_port_poll_time_,
                batch_policy_.get_next_start(node_.get_activity(), batch_start_, deadline)}) -
      now;
  if (remainder < kMinPacingSleep || drain_time_ != now_ || deadline <= now_) {
    return now;
  }
  if (!batch_policy_.is_dense(node_.get_activity()) ||
      remainder > spin_policy_.get_spin_duration(now)) {
    std::this_thread::sleep_for(remainder);
    return read_clock();
  }
  for (const Time end = now + remainder; now < end;) {
    // Leaves the core's execution units to its other hardware thread.
    _mm_pause();
    const Time iteration_start = std::exchange(now, read_clock());
    spin_policy_.record_spin_iteration(iteration_start, now, count_preemptions);
  }
  return now;
}

void PacketLoop::wait_for_next_batch(Time now, Time deadline) {
  const bool is_timer_driven = batch_policy_.is_timer_driven(node_.get_activity());
  set_tunnel_watched(!is_timer_driven && next_ingress_time_ == kNever);
  if (next_ingress_time_ != kNever) {
    wait_with_moderation(now, is_timer_driven ? now : deadline);
    return;
  }
  if (!is_timer_driven) {
    wait_for_work(now, deadline);
  }
  schedule_ingress();
}

void PacketLoop::set_tunnel_watched(bool is_watched) {
  if (std::exchange(is_tunnel_watched_, is_watched) == is_watched) {
    return;
  }
  if (is_watched) {
    const absl::Status status =
        poller_.watch_descriptor(tunnel_.get_descriptor(), EPOLLIN, tunnel_handler_);
    check_system_call(status.ok() ? 0 : -1, "epoll_ctl");
  } else {
    poller_.unwatch_descriptor(tunnel_.get_descriptor());
  }
}

void PacketLoop::wait_for_work(Time now, Time deadline) {
  const Time spin_end = batch_policy_.allows_spinning(node_.get_activity(), has_dedicated_cpu_)
                            ? std::min(deadline, now + spin_policy_.get_spin_duration(now))
                            : now;
  while (now < spin_end) {
    const bool has_events = poller_.wait_for_events(Duration::zero());
    const Time iteration_start = std::exchange(now, read_clock());
    spin_policy_.record_spin_iteration(iteration_start, now, count_preemptions);
    if (has_events) {
      return;
    }
  }
  poller_.wait_for_events(std::max(deadline, now) - now);
}

void PacketLoop::wait_with_moderation(Time now, Time deadline) {
  const Time end =
      std::min({deadline, next_ingress_time_,
                poller_.has_retained_events() ? batch_start_ + kHeavyIngressInterval : kNever});
  if (now < end) {
    wait_until_readable(tunnel_.get_descriptor(), end - now);
    now = read_clock();
  }
  if (now >= next_ingress_time_ || poller_.has_remaining_events()) {
    poller_.wait_for_events(Duration::zero());
    ingress_time_ = now;
    schedule_ingress();
  }
}

void PacketLoop::schedule_ingress() {
  const Duration delay = batch_policy_.get_ingress_delay(node_.get_activity(), read_unix_time());
  next_ingress_time_ = delay > Duration::zero() ? read_clock() + delay : kNever;
}

void PacketLoop::complete_full_report(proto::SwitchMessage& report) {
  closed_ports_.defer_releases(report);
  report.mutable_hello()->set_has_orphaned_output(has_orphaned_output_);
  complete_load_report(*report.mutable_load());
}

void PacketLoop::set_orphaned_output(bool is_present) {
  if (has_orphaned_output_.exchange(is_present) && !is_present) {
    proto::SwitchMessage report;
    report.set_is_orphaned_output_drained(true);
    handlers_.on_report(std::move(report));
  }
}

void PacketLoop::complete_load_report(proto::LoadReport& report) {
  report.set_time_ns(now_.count());
  report.set_busy_ns(busy_time_meter_.get_busy_time().count());
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  report.set_thread_cpu_ns((cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns) / 1ns);
  report.set_memory_bytes(report.memory_bytes() + pages_.get_used_page_count() * kPageSize);
  if (const uint64_t count = tunnel_.get_send_failure_count(); count > 0) {
    (*report.mutable_drops())["tunnel_send_failed"] = count;
  }
  if (const uint64_t count = tunnel_.read_receive_drop_count(); count > 0) {
    (*report.mutable_drops())["tunnel_receive_overflow"] = count;
  }
  const auto has_tap_name = [](const auto& entry) { return !entry.second.empty(); };
  if (attachment_context_.has_value() && (!attachment_context_->vxlan_sockets.empty() ||
                                          std::ranges::any_of(opened_tap_names_, has_tap_name))) {
    AttachmentContext& context = *attachment_context_;
    if (const uint64_t count = context.qdisc_drops.poll_count(context.get_probe_thread());
        count > 0) {
      context.drop_counts["machine_qdisc"] = count;
    }
  }
  if (attachment_context_.has_value()) {
    for (const auto& [name, count] : attachment_context_->drop_counts) {
      (*report.mutable_drops())[std::string(name)] = count;
    }
  }
}

void PacketLoop::send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) {
  if (send_mode_ == SendMode::kDiscard) {
    return;
  }
  // Datagrams to a dead machine occupy the send buffer for seconds, until its ARP entry fails.
  if (node_.is_peer_unreachable(destination)) {
    const bool is_recent = node_.get_peer_receive_time(destination) > now_ - kMaxRecentSilence;
    if (tunnel_.read_send_buffer_usage() >=
        (is_recent ? kRecentSuspectBufferShare : kSuspectBufferShare)) {
      return;
    }
  }
  busy_time_meter_.record_send(datagrams.size());
  tunnel_.send_or_drop_datagrams(destination, datagrams, datagram_size);
}

bool PacketLoop::defer_datagrams(const PlaintextDatagrams& datagrams) {
  return send_mode_ == SendMode::kNormal && send_thread_.has_value() &&
         !node_.is_peer_unreachable(datagrams.destination) &&
         send_thread_->defer_datagrams(datagrams);
}

FunctionGuard::Outcome PacketLoop::run_guarded(EndpointId vswitch_id,
                                               absl::FunctionRef<void()> call) {
  const Time start_time = read_clock();
  const Outcome outcome = guard_->run_call(call);
  guarded_time_ += read_clock() - start_time;
  guarded_vswitch_id_ = vswitch_id;
  if (outcome == Outcome::kContainedFault && now_ >= next_fault_log_time_) {
    next_fault_log_time_ = now_ + kFaultLogInterval;
    spdlog::error("a function of vswitch {} crashed, and the call is undone: {}", vswitch_id,
                  guard_->describe_fault());
  }
  return outcome;
}

void PacketLoop::stop_process(absl::FunctionRef<void()> send_notice) {
  // The fault may have left a lock of the allocator held.
  alarm(1);
  send_mode_ = SendMode::kDiscard;
  send_notice();
  send_mode_ = SendMode::kDirect;
  for (int copy = 0; copy < kNoticeCopyCount; ++copy) {
    send_notice();
  }
  spdlog::critical("stopping: a function of vswitch {} crashed and may have corrupted memory: {}",
                   guarded_vswitch_id_, guard_->describe_fault());
  std::abort();
}

absl::Status PacketLoop::create_port(EndpointId id, const proto::AttachmentSpec& spec,
                                     const InheritedPort* inherited) {
  if (!attachment_context_.has_value()) {
    return absl::FailedPreconditionError("the switch was started without --gateway");
  }
  auto attachment = create_attachment(
      spec, *attachment_context_,
      {
          .on_ingress = [this, id](Bytes records) { node_.handle_ingress(id, records, now_); },
          .on_unread_ingress = [this, id] { node_.report_unread_ingress(id); },
          .on_drop = [this, id](proto::DropReason reason) { node_.count_ingress_drop(id, reason); },
          .on_sent = [this, id](Bytes records) { node_.record_egress(id, records, now_); },
          .on_egress_resumed = [this, id] { node_.resume_egress(id); },
          .on_status_changed = [this, id] { node_.reopen_attachment(id); },
          .slice_id = node_.get_slice_id(id),
          .get_commitment = [this, id] { return node_.get_commitment(id); },
      },
      spec.has_tap() && opened_tap_names_[id] == spec.tap().name(), inherited);
  if (!attachment.ok()) {
    return attachment.status();
  }
  attachments_[id] = *std::move(attachment);
  return absl::OkStatus();
}

size_t PacketLoop::estimate_backlog_bytes() const {
  // Each of an attachment's two queues takes a page, however little it holds.
  const size_t page_count = pages_.get_used_page_count();
  return (page_count - std::min(page_count, 2 * attachments_.size())) * kPageSize;
}

absl::Status PacketLoop::save_state(proto::SavedGateway& saved, DescriptorList& descriptors) {
  if (!node_.announce_restart(read_clock())) {
    return absl::UnavailableError("a vswitch has not answered the notice of the restart");
  }
  if (!closed_ports_.is_empty()) {
    return absl::UnavailableError("the output of a closed VXLAN port has not left the machine");
  }
  if (absl::Status status = node_.save_state(saved); !status.ok()) {
    return status;
  }
  for (proto::SavedAttachment& attachment : *saved.mutable_attachments()) {
    if (const auto port = attachments_.find(attachment.update().attachment_id());
        port != attachments_.end()) {
      port->second->save_state(*attachment.mutable_port(), descriptors);
    }
    if (attachment.port().descriptors().empty()) {
      attachment.clear_port();
    }
  }
  saved.set_has_orphaned_output(has_orphaned_output_);
  saved.mutable_opened_tap_names()->insert(opened_tap_names_.begin(), opened_tap_names_.end());
  return absl::OkStatus();
}

absl::Status PacketLoop::restore_state(const proto::SavedGateway& saved,
                                       std::vector<FileDescriptor>& descriptors) {
  // Until it commits, the predecessor may resume and use the same nonces.
  send_mode_ = SendMode::kDiscard;
  now_ = read_clock();
  node_.restore_state(saved, now_);
  send_mode_ = SendMode::kNormal;
  has_orphaned_output_ = saved.has_orphaned_output();
  opened_tap_names_.insert(saved.opened_tap_names().begin(), saved.opened_tap_names().end());
  absl::Status status;
  for (const proto::SavedAttachment& attachment : saved.attachments()) {
    if (attachment.has_port() && status.ok()) {
      const InheritedPort inherited{attachment.port(), descriptors};
      status =
          create_port(attachment.update().attachment_id(), attachment.update().spec(), &inherited);
      // The node's own call preceded the port.
      restore_learned_state(attachment.update().attachment_id(), attachment);
    }
  }
  return status;
}

void PacketLoop::set_socket_options() {
  for (const auto& [id, port] : attachments_) {
    port->set_socket_options();
  }
}

absl::Status PacketLoop::open_attachment(EndpointId id, const proto::AttachmentSpec& spec) {
  if (!attachments_.contains(id)) {
    if (absl::Status status = create_port(id, spec, nullptr); !status.ok()) {
      return status;
    }
  }
  const AttachmentPort& attachment = *attachments_[id];
  absl::Status status = attachment.get_status();
  if (status.ok()) {
    opened_tap_names_[id] = spec.tap().name();
  } else if (!attachment.is_opening()) {
    close_port(id);
  }
  return status;
}

void PacketLoop::update_attachment(EndpointId id, const proto::AttachmentSpec& spec) {
  if (const auto entry = attachments_.find(id); entry != attachments_.end()) {
    entry->second->update_spec(spec);
  }
}

bool PacketLoop::is_socket_alias(EndpointId id, const std::string& listen) const {
  const auto entry = attachments_.find(id);
  return entry != attachments_.end() && entry->second->is_socket_alias(listen);
}

void PacketLoop::close_port(EndpointId id) {
  if (auto entry = attachments_.extract(id)) {
    closed_ports_.add_sockets(id, entry.mapped()->take_send_sockets());
  }
}

void PacketLoop::close_attachment(EndpointId id) {
  close_port(id);
  opened_tap_names_.erase(id);
}

void PacketLoop::record_former_tap_devices(const proto::ControllerMessage& message) {
  for (const proto::AttachmentUpdate& update : message.attachments()) {
    if (update.had_tap_device() && !update.deleted()) {
      opened_tap_names_[update.attachment_id()] = update.spec().tap().name();
    }
  }
}

void PacketLoop::set_port_mode(EndpointId id, PortMode mode, const View& view) {
  attachments_.at(id)->set_mode(mode, view, now_);
}

void PacketLoop::set_anycast_route(EndpointId id, bool is_announced) {
  attachments_.at(id)->set_anycast_route(is_announced);
}

bool PacketLoop::has_read_ingress(EndpointId id, Time time) {
  return attachments_.at(id)->has_read_ingress(time);
}

void PacketLoop::set_egress_deadline(EndpointId id, Time deadline) {
  attachments_.at(id)->set_egress_deadline(deadline);
}

void PacketLoop::drop_unsent_egress(EndpointId id) { attachments_.at(id)->drop_unsent_egress(); }

bool PacketLoop::is_egress_flushed(EndpointId id) {
  return attachments_.at(id)->is_egress_flushed();
}

PortState PacketLoop::get_port_state(EndpointId id) const {
  PortState state = attachments_.at(id)->get_state();
  state.unread_since = next_ingress_time_ == kNever ? kNever : ingress_time_;
  return state;
}

void PacketLoop::probe_tenant_path(EndpointId id, Time min_proof_time) {
  if (const auto entry = attachments_.find(id); entry != attachments_.end()) {
    entry->second->probe_path(min_proof_time);
  }
}

EchoState PacketLoop::ping_remote(EndpointId id, EchoSender sender) {
  const auto entry = attachments_.find(id);
  return entry != attachments_.end() ? entry->second->ping_remote(sender) : EchoState{};
}

bool PacketLoop::has_route_left(EndpointId id) {
  const auto entry = attachments_.find(id);
  return entry == attachments_.end() || entry->second->has_route_left();
}

VxlanCodec* PacketLoop::find_codec(EndpointId id) const {
  const auto entry = attachments_.find(id);
  return entry == attachments_.end() ? nullptr : entry->second->get_codec();
}

void PacketLoop::save_learned_state(EndpointId id, proto::SavedAttachment& saved) const {
  if (const VxlanCodec* codec = find_codec(id)) {
    codec->save_state(saved);
  }
}

void PacketLoop::restore_learned_state(EndpointId id, const proto::SavedAttachment& saved) {
  if (VxlanCodec* codec = find_codec(id)) {
    codec->restore_state(saved);
  }
}

uint32_t PacketLoop::get_min_path_mtu(EndpointId id) const {
  const VxlanCodec* codec = find_codec(id);
  return codec != nullptr ? codec->get_min_path_mtu() : 0;
}

uint32_t PacketLoop::get_learned_state_version(EndpointId id) const {
  const VxlanCodec* codec = find_codec(id);
  return codec != nullptr ? codec->get_state_version() : 0;
}

EgressResult PacketLoop::write_egress(EndpointId id, Bytes records) {
  const auto entry = attachments_.find(id);
  return entry == attachments_.end() ? EgressResult::kDown : entry->second->write_egress(records);
}

bool PacketLoop::exceeds_underlay_mtu(const proto::Query::EgressFrame& frame) const {
  const auto entry = attachments_.find(frame.attachment_id());
  return entry != attachments_.end() && entry->second->exceeds_underlay_mtu(frame.size());
}

void PacketLoop::send_report(proto::SwitchMessage message) {
  closed_ports_.defer_releases(message);
  handlers_.on_report(std::move(message));
}

}  // namespace zinnia
