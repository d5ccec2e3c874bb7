#include "node/node.h"

#include <openssl/sha.h>

#include "base/gateway_timeouts.h"
#include "base/page_cache.h"
#include "node/endpoint_queries.h"
#include "node/frame_dispatcher.h"
#include "node/full_report.h"

namespace zinnia {
namespace {

// An endpoint that is not in the cache takes about 5 us.
constexpr size_t kEndpointsPerReportStep = 16;
// An idle switch holds no pages, and those of one that sleeps this long leave the CPU's cache.
constexpr Duration kMaxPageCacheIdleTime = 5ms;
constexpr size_t kMinTurnsForSeparateSend = 32;
// The range of a poll's turns, of about 2 us each. See journal/batch-feedback.md.
constexpr size_t kMinTurnBudget = 32;
constexpr size_t kMaxTurnBudget = 512;
// Each hop of a committed packet waits for a poll, so polls stay short for a while after one.
constexpr size_t kMaxCommittedTurnBudget = 128;
constexpr Duration kCommittedTurnLifetime = 100ms;

// One event, such as the failure of a peer, can wake a task of each of thousands of slices.
size_t get_max_tasks_per_poll(Priority priority) {
  switch (priority) {
    case Priority::kForeground:
      return kMaxTurnBudget;
    case Priority::kRelease:
    case Priority::kSend:
      return 1024;
    case Priority::kPath:
      return SIZE_MAX;
    case Priority::kControl:
      return 64;
    case Priority::kBackground:
      // A step of a copy takes up to 100 us, and a drain runs dozens of copies on one switch.
      return 2;
  }
  std::abort();
}

// Never zero. Two machines with the same ID cost only speed.
uint64_t compute_machine_id(const std::string& machine) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(view_string(machine).data(), machine.size(), digest.data());
  return uint64_t{1} + load<uint16_t>(digest.data());
}
// Copies yield to queued turns, but a saturated switch must still finish a repair.
constexpr uint32_t kBusyPollsPerBackgroundStage = 4;
constexpr Duration kMaxPollLateness = 10ms;

}  // namespace

class Node::Implementation {
 public:
  Implementation(const NodeOptions& options, Host& host, PageAllocator& allocator)
      : host_(host),
        datagram_pages_(allocator),
        input_pages_(allocator),
        outbox_({options.address, options.incarnation, options.session_secret,
                 options.datagram_size, options.feature_level},
                datagram_pages_, std::bind_front(&Host::send_datagrams, &host),
                std::bind_front(&Host::defer_datagrams, &host)),
        monitor_(scheduler_, outbox_, options.failure_timeout),
        context_{options.address,
                 options.incarnation,
                 options.failure_timeout,
                 allocator,
                 scheduler_,
                 outbox_,
                 monitor_,
                 compute_machine_id(options.machine),
                 options.max_literal_batch_bytes,
                 &host,
                 input_pages_},
        endpoints_(context_, host, report_, options.copy_worker),
        rtt_prober_(scheduler_, monitor_, options.incarnation, report_),
        dispatcher_(context_, endpoints_, rtt_prober_, drops_) {
    context_.activity.set_bulk_packet_rate(options.bulk_packet_rate);
  }

  void handle_control(const proto::ControllerMessage& message, Time now,
                      std::span<const ConfigPointer> configs) {
    outbox_.set_time(now);
    follow_feature_level(message.feature_level());
    if (!message.predecessor().empty()) {
      proto::SwitchMessage answer;
      answer.set_predecessor(message.predecessor());
      host_.send_report(std::move(answer));
    }
    for (int index = 0; index < message.vswitches_size(); ++index) {
      endpoints_.apply_update(message.vswitches(index), now,
                              configs.empty() ? nullptr : configs[index]);
    }
    for (const proto::AttachmentUpdate& update : message.attachments()) {
      endpoints_.apply_update(update);
    }
    for (const proto::LinkClosure& closure : message.link_closures()) {
      const EndpointId id = std::max(closure.vswitch_id(), closure.attachment_id());
      const HostedSlice* slice = endpoints_.find_slice_of(id);
      if (auto* vswitch = slice != nullptr ? slice->find_vswitch(id) : nullptr) {
        vswitch->handle_link_closure(closure, now);
      } else if (auto* attachment = slice != nullptr ? slice->find_attachment(id) : nullptr) {
        attachment->handle_link_closure(closure, now);
      }
    }
    for (const proto::RelayTickets& tickets : message.relay_tickets()) {
      monitor_.set_relay_tickets(tickets);
    }
    for (const proto::RttProbe& probe : message.rtt_probes()) {
      rtt_prober_.start_probe(probe, now);
    }
    for (const proto::ForwardingEntry& entry : message.forwarding()) {
      if (HostedSlice* slice = endpoints_.find_slice(entry.slice_id())) {
        slice->update_forwarding(entry);
      }
    }
  }

  void handle_datagram(MutableBytes datagram, Time now, std::optional<Time> arrival_time) {
    dispatcher_.get_inbox().handle_datagram(datagram, now, arrival_time);
  }

  void handle_ingress(EndpointId id, Bytes records, Time now) {
    if (HostedSlice* slice = endpoints_.find_slice_of(id)) {
      outbox_.set_time(now);
      slice->record_input();
      if (Attachment* attachment = slice->find_attachment(id)) {
        record_stall(now);
        attachment->credit_pause(stall_);
        attachment->set_node_delay(total_delay_);
        attachment->handle_ingress(records, now);
      }
    }
  }

  size_t transfer_primaries() {
    context_.is_stopping = true;
    return std::ranges::count_if(endpoints_.get_counter_records(), [&](const auto& entry) {
      const HostedSlice* slice = endpoints_.find_slice_of(entry.first);
      HostedVSwitch* vswitch = slice != nullptr ? slice->find_vswitch(entry.first) : nullptr;
      return vswitch != nullptr && vswitch->request_transfer();
    });
  }

  Scheduler& get_scheduler() { return scheduler_; }
  Outbox& get_outbox() { return outbox_; }
  EndpointRegistry& get_endpoints() { return endpoints_; }
  const ActivityMeter& get_activity() const { return context_.activity; }
  PauseDetector& get_pauses() { return context_.pauses; }
  PeerMonitor& get_monitor() { return monitor_; }
  Inbox& get_inbox() { return dispatcher_.get_inbox(); }

  Time poll(Time now) {
    record_stall(now);
    outbox_.set_time(now);
    dispatcher_.get_inbox().handle_local_sections(now);
    run_stage(Priority::kRelease, now);
    run_stage(Priority::kSend, now);
    if (should_flush_releases()) {
      outbox_.flush();
    }
    run_turns(now);
    run_stage(Priority::kSend, now);
    outbox_.flush();
    for (const Priority priority :
         {Priority::kPath, Priority::kControl, Priority::kBackground, Priority::kSend}) {
      run_stage(priority, now);
    }
    outbox_.flush();
    context_.activity.update_window(now);
    if (monitor_.take_suspects_change()) {
      add_suspicions(report_);
    }
    send_changes();
    const Time deadline = outbox_.has_local_sections() ? now : scheduler_.get_next_deadline(now);
    context_.pauses.record_poll(now, deadline);
    if (deadline > now + kMaxPageCacheIdleTime) {
      datagram_pages_.release_pages();
      input_pages_.release_pages();
    }
    poll_time_ = now;
    poll_deadline_ = std::max(deadline, now);
    return deadline;
  }

  std::shared_ptr<FullReport> start_full_report() {
    auto report = std::make_shared<FullReport>(endpoints_);
    std::erase_if(full_reports_, [](const auto& other) { return other.expired(); });
    full_reports_.push_back(report);
    return report;
  }

  proto::SwitchMessage finish_full_report(FullReport& full_report) {
    // These statuses may be older than those in `full_report`, so they must not follow it.
    send_changes();
    proto::SwitchMessage report = full_report.take_message();
    report.mutable_hello()->set_protocol_version(outbox_.get_feature_level());
    report.mutable_hello()->set_max_feature_level(kMaxFeatureLevel);
    report.mutable_hello()->set_relay_secret(outbox_.get_relay_secret().data(), sizeof(RelayKey));
    endpoints_.get_served_addresses().add_former_attachments(report);
    add_suspicions(report);
    add_switch_statistics(*report.mutable_load());
    return report;
  }

  EndpointId extend_load_report(SliceId slice_id, EndpointId first_id, size_t max_count,
                                proto::LoadReport& report) const {
    if (const EndpointId next_id =
            add_endpoint_statistics(endpoints_, slice_id, first_id, max_count, report)) {
      return next_id;
    }
    add_switch_statistics(report);
    return 0;
  }

 private:
  void run_stage(Priority priority, Time now) {
    if (priority == Priority::kBackground &&
        scheduler_.count_queued_items(Priority::kForeground) > 0 &&
        ++busy_poll_count_ % kBusyPollsPerBackgroundStage != 0) {
      return;
    }
    scheduler_.run_tasks(priority, now, get_max_tasks_per_poll(priority));
  }

  // Short polls keep commits from waiting behind turns, but each costs a send to most peers. They
  // therefore grow for as long as they leave turns waiting.
  void run_turns(Time now) {
    scheduler_.run_tasks(Priority::kForeground, now, turn_budget_);
    const bool has_backlog = scheduler_.count_queued_items(Priority::kForeground) > 0;
    const size_t max_budget = scheduler_.get_committed_turn_time() > now - kCommittedTurnLifetime
                                  ? kMaxCommittedTurnBudget
                                  : kMaxTurnBudget;
    turn_budget_ = std::clamp(has_backlog ? turn_budget_ * 3 / 2 : turn_budget_ * 3 / 4,
                              kMinTurnBudget, max_budget);
  }

  void add_switch_statistics(proto::LoadReport& report) const {
    drops_.add_to(*report.mutable_drops());
    report.set_excess_stall_ratio(
        static_cast<float>(monitor_.compute_excess_stall_ratio(poll_time_)));
    for (const auto& [address, rtt] : monitor_.list_rtts()) {
      (*report.mutable_peer_rtts_ns())[address.value] = rtt.count();
    }
  }

  void send_changes() {
    for (const auto& [address, rtt] : monitor_.take_echo_rtts()) {
      (*report_.mutable_probed_rtts_ns())[address.value] = rtt.count();
    }
    if (report_.vswitches().empty() && report_.attachments().empty() && !report_.has_suspicions() &&
        report_.probed_rtts_ns().empty() && report_.move_reports().empty()) {
      return;
    }
    for (const std::weak_ptr<FullReport>& pointer : full_reports_) {
      if (const std::shared_ptr<FullReport> full_report = pointer.lock()) {
        full_report->follow_changes(report_);
      }
    }
    host_.send_report(std::exchange(report_, {}));
  }

  // A controller's cache may lag, so the level never falls under an endpoint. A switch without any
  // may have come from another cluster.
  void follow_feature_level(FeatureLevel level) {
    if (is_feature_level_supported(level)) {
      endpoints_.is_empty() ? outbox_.set_feature_level(level) : outbox_.raise_feature_level(level);
    }
  }

  void record_stall(Time now) {
    if (now - kMaxPollLateness <= poll_deadline_) {
      return;
    }
    total_delay_ += now - std::max(poll_time_, std::exchange(delay_end_, now));
    if (now - poll_time_ > kMaxGatewayStall) {
      stall_ = {poll_time_, now};
    }
  }

  // With many slices, a separate send for released packets pays only ahead of much new input.
  bool should_flush_releases() const {
    return !context_.activity.is_shared() ||
           scheduler_.count_queued_items(Priority::kForeground) >= kMinTurnsForSeparateSend;
  }

  void add_suspicions(proto::SwitchMessage& report) const {
    proto::Suspicions& suspicions = *report.mutable_suspicions();
    for (const Address address : monitor_.get_suspects()) {
      suspicions.add_addresses(address.value);
    }
    *suspicions.mutable_detours() = monitor_.list_detours();
  }

  Host& host_;
  // For bytes that live for about one poll, and for one visit of a slice.
  PageCache datagram_pages_;
  PageCache input_pages_;
  Scheduler scheduler_;
  Outbox outbox_;
  PeerMonitor monitor_;
  SwitchContext context_;
  DropCounters drops_;
  // What has changed since the last poll.
  proto::SwitchMessage report_;
  EndpointRegistry endpoints_;
  std::vector<std::weak_ptr<FullReport>> full_reports_;
  RttProber rtt_prober_;
  FrameDispatcher dispatcher_;
  size_t turn_budget_ = kMinTurnBudget;
  // Of the polls that left turns queued.
  uint32_t busy_poll_count_ = 0;
  Time poll_time_{};
  Time poll_deadline_ = kNever;
  // The latest one that the rate limits' burst does not cover.
  IngressPause stall_;
  // The sum of all stalls, short ones included, and the end of the latest.
  Duration total_delay_{};
  Time delay_end_{};
};

Node::Node(const NodeOptions& options, Host& host, PageAllocator& allocator)
    : implementation_(std::make_unique<Implementation>(options, host, allocator)) {}

Node::~Node() = default;

void Node::handle_control(const proto::ControllerMessage& message, Time now,
                          std::span<const ConfigPointer> configs) {
  implementation_->handle_control(message, now, configs);
}

void Node::handle_datagram(MutableBytes datagram, Time now, std::optional<Time> arrival_time) {
  implementation_->handle_datagram(datagram, now, arrival_time);
}

void Node::handle_ingress(EndpointId id, Bytes records, Time now) {
  implementation_->handle_ingress(id, records, now);
}

void Node::report_unread_ingress(EndpointId id) {
  if (Attachment* attachment = implementation_->get_endpoints().find_attachment(id)) {
    attachment->report_unread_input();
  }
}

void Node::report_waiting_port(Time read_time, Time now) {
  implementation_->get_pauses().record_waiting_port(read_time, now);
}

void Node::count_ingress_drop(EndpointId id, proto::DropReason reason) {
  implementation_->get_endpoints().count_drop(id, reason);
}

void Node::record_egress(EndpointId id, Bytes records, Time now) {
  if (Attachment* attachment = implementation_->get_endpoints().find_attachment(id)) {
    attachment->record_egress(records, now);
  }
}

void Node::resume_egress(EndpointId id) {
  if (Attachment* attachment = implementation_->get_endpoints().find_attachment(id)) {
    attachment->resume_egress();
  }
}

void Node::reopen_attachment(EndpointId id) {
  if (Attachment* attachment = implementation_->get_endpoints().find_attachment(id)) {
    attachment->reopen_port();
  }
}

Time Node::poll(Time now) { return implementation_->poll(now); }

Duration Node::exchange_batch_times(Duration batch_time) {
  implementation_->get_outbox().set_batch_time(batch_time);
  return implementation_->get_inbox().take_peer_batch_time();
}

absl::Status Node::check_work(Time now) const {
  return implementation_->get_scheduler().check_work(now);
}

size_t Node::transfer_primaries() { return implementation_->transfer_primaries(); }

FeatureLevel Node::get_feature_level() const {
  return implementation_->get_outbox().get_feature_level();
}

const ActivityMeter& Node::get_activity() const { return implementation_->get_activity(); }

size_t Node::get_endpoint_count() const {
  return implementation_->get_endpoints().get_endpoint_count();
}

Time Node::get_relay_time() const { return implementation_->get_inbox().get_relay_time(); }

bool Node::is_peer_unreachable(Address address) const {
  return implementation_->get_monitor().get_suspects().contains(address);
}

Time Node::get_peer_receive_time(Address address) const {
  return implementation_->get_monitor().get_receive_time(address);
}

SliceId Node::get_slice_id(EndpointId id) const {
  HostedSlice* slice = implementation_->get_endpoints().find_slice_of(id);
  return slice == nullptr ? 0 : slice->get_context().cipher.get_slice_id();
}

proto::Commitment Node::get_commitment(EndpointId id) const {
  proto::Commitment commitment;
  if (HostedSlice* slice = implementation_->get_endpoints().find_slice_of(id)) {
    const SliceAccount& account = slice->get_context().account;
    commitment.set_packets_per_s(account.get_committed_rate(id));
    commitment.set_weight(account.get_weight());
  }
  return commitment;
}

void Node::set_cpu_contended(bool is_contended) {
  implementation_->get_scheduler().set_cpu_contended(is_contended);
}

proto::QueryReply Node::answer_query(const proto::Query& query, Time now) {
  proto::QueryReply reply;
  if (query.has_statistics()) {
    *reply.mutable_statistics() = build_load_report(query.statistics().slice_id());
  } else {
    reply = answer_endpoint_query(implementation_->get_endpoints(), query, now);
  }
  reply.set_id(query.id());
  return reply;
}

std::shared_ptr<FullReport> Node::start_full_report() {
  return implementation_->start_full_report();
}

std::optional<proto::SwitchMessage> Node::extend_full_report(FullReport& report, size_t max_count) {
  return report.read_endpoints(max_count)
             ? std::optional(implementation_->finish_full_report(report))
             : std::nullopt;
}

proto::LoadReport Node::build_load_report(SliceId slice_id) const {
  proto::LoadReport report;
  implementation_->extend_load_report(slice_id, 0, SIZE_MAX, report);
  return report;
}

EndpointId Node::extend_load_report(EndpointId first_id, proto::LoadReport& report) const {
  return implementation_->extend_load_report(0, first_id, kEndpointsPerReportStep, report);
}

bool Node::announce_restart(Time now) {
  return implementation_->get_endpoints().announce_restart(now);
}

absl::Status Node::save_state(proto::SavedGateway& saved) const {
  implementation_->get_outbox().save_state(saved);
  implementation_->get_monitor().save_state(saved);
  return implementation_->get_endpoints().save_state(saved);
}

void Node::restore_state(const proto::SavedGateway& saved, Time now) {
  implementation_->get_outbox().set_time(now);
  implementation_->get_outbox().restore_state(saved);
  implementation_->get_monitor().restore_state(saved, now);
  implementation_->get_endpoints().restore_state(saved, now);
}

const HostedVSwitch* Node::find_vswitch(EndpointId id) const {
  return implementation_->get_endpoints().find_vswitch(id);
}

const Attachment* Node::find_attachment(EndpointId id) const {
  return implementation_->get_endpoints().find_attachment(id);
}

}  // namespace zinnia
