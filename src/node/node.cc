#include "node/node.h"

#include <fmt/core.h>

#include <map>

#include "function/nat_log.h"
#include "node/hosted_slice.h"

namespace zinnia {
namespace {

constexpr uint32_t kMaxFlowsPerQuery = 256;

// What outlives an endpoint on this switch: the version, so that a late update cannot recreate it,
// and the counters, so that totals stay exact across moves.
struct EndpointRecord {
  SliceId slice_id = 0;
  uint64_t version = 0;
  EndpointCounters counters;
};

void copy_counters(const EndpointCounters& counters, proto::EndpointStatistics& statistics) {
  statistics.set_packets_in(counters.packets_in);
  statistics.set_bytes_in(counters.bytes_in);
  statistics.set_packets_out(counters.packets_out);
  statistics.set_bytes_out(counters.bytes_out);
  statistics.set_retransmitted_bytes(counters.retransmitted_bytes);
  counters.drops.add_to(*statistics.mutable_drops());
}

}  // namespace

class Node::Implementation {
 public:
  Implementation(const NodeOptions& options, Host& host, PageAllocator& allocator)
      : datagram_size_(options.datagram_size),
        host_(host),
        outbox_(options.address, options.incarnation, options.datagram_size, allocator,
                [this](Address destination, Bytes datagrams) { send(destination, datagrams); }),
        monitor_(scheduler_, outbox_, options.failure_timeout),
        context_{options.address, options.incarnation, options.failure_timeout,
                 allocator,       scheduler_,          outbox_,
                 monitor_},
        reclaimer_(scheduler_) {
    SliceCipher::initialize_libraries();
  }

  void handle_control(const proto::ControllerMessage& message, Time now) {
    if (!message.predecessor().empty()) {
      proto::SwitchMessage answer;
      answer.set_predecessor(message.predecessor());
      host_.send_report(std::move(answer));
    }
    for (const proto::VSwitchUpdate& update : message.vswitches()) {
      apply_update(update, now);
    }
    for (const proto::AttachmentUpdate& update : message.attachments()) {
      apply_update(update);
    }
    for (const proto::ForwardingEntry& entry : message.forwarding()) {
      if (HostedSlice* slice = find_slice(entry.slice_id())) {
        slice->update_forwarding(entry);
      }
    }
  }

  void handle_datagram(MutableBytes datagram, Time now) {
    ByteReader reader(datagram);
    const auto header = reader.read_object<DatagramHeader>();
    if (reader.get_remaining().size() < sizeof(FrameHeader)) {
      drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
      return;
    }
    if (header.version != kTunnelVersion) {
      drops_.count_drop(proto::DROP_REASON_TUNNEL_VERSION);
      return;
    }
    // Padding reads as a frame of slice zero.
    auto frame = reader.read_object<FrameHeader>();
    do {
      const MutableBytes remainder = datagram.last(reader.get_remaining().size());
      const size_t size = reader.read_bytes(frame.size + kTagSize).size();
      const proto::DropReason reason =
          reader.has_failed() ? proto::DROP_REASON_TUNNEL_MALFORMED
                              : handle_frame(header, frame, remainder.first(size), now);
      if (reason != proto::DROP_REASON_UNSPECIFIED) {
        drops_.count_drop(reason);
      }
      frame = reader.read_object<FrameHeader>();
    } while (frame.slice_id != 0);
  }

  const HostedVSwitch* find_vswitch(EndpointId id) const {
    const HostedSlice* slice = find_slice_of(id);
    return slice == nullptr ? nullptr : slice->find_vswitch(id);
  }

  Attachment* find_attachment(EndpointId id) const {
    const HostedSlice* slice = find_slice_of(id);
    return slice == nullptr ? nullptr : slice->find_attachment(id);
  }

  void count_drop(EndpointId id, proto::DropReason reason) {
    if (const auto record = records_.find(id); record != records_.end()) {
      record->second.counters.drops.count_drop(reason);
    }
  }

  Time poll(Time now) {
    deliver_local_datagrams(now);
    for (const Priority priority : kPriorities) {
      scheduler_.run_tasks(priority, now);
      outbox_.flush();
    }
    if (monitor_.take_suspects_change()) {
      add_suspicions(report_);
      for (const Address address : monitor_.take_refuted_suspects()) {
        report_.mutable_suspicions()->add_refuted_addresses(address.value);
      }
    }
    if (!report_.vswitches().empty() || !report_.attachments().empty() ||
        report_.has_suspicions()) {
      host_.send_report(std::exchange(report_, {}));
    }
    return local_datagrams_.empty() ? scheduler_.get_next_deadline(now) : now;
  }

  proto::QueryReply answer_query(const proto::Query& query, Time now) const {
    proto::QueryReply reply;
    reply.set_id(query.id());
    if (query.has_statistics()) {
      *reply.mutable_statistics() = build_load_report(query.statistics().slice_id());
      return reply;
    }
    if (query.has_mapping_log()) {
      read_mapping_log(query.mapping_log(), now, reply);
      return reply;
    }
    if (query.has_trace() || query.has_capture()) {
      const absl::Status status =
          query.has_trace() ? trace_frame(query.trace(), now, *reply.mutable_trace())
                            : read_capture(query.capture(), now, *reply.mutable_capture());
      reply.set_error(std::string(status.message()));
      return reply;
    }
    const EndpointId id = query.flows().vswitch_id();
    const Replica* replica = find_replica(id);
    if (replica == nullptr || replica->get_role() == proto::VSwitchStatus::ROLE_LEARNER) {
      reply.set_error(fmt::format("the switch holds no complete replica of vswitch {}", id));
      return reply;
    }
    const ReplicaState& state = replica->get_state();
    reply.set_next_cursor(state.get_pipeline().read_flows(
        query.flows().cursor(), std::min(query.flows().limit(), kMaxFlowsPerQuery),
        state.get_clock(now), *reply.mutable_flows()));
    return reply;
  }

  void read_mapping_log(const proto::Query::MappingLog& query, Time now,
                        proto::QueryReply& reply) const {
    const Replica* replica = find_replica(query.vswitch_id());
    if (replica == nullptr || replica->get_shipper() == nullptr) {
      reply.set_error(
          fmt::format("the switch is not the primary of vswitch {}", query.vswitch_id()));
      return;
    }
    const ReplicaState& state = replica->get_state();
    reply.set_epoch(replica->get_shipper()->get_epoch());
    reply.set_log_position(state.get_position());
    reply.set_commit_position(replica->get_shipper()->get_commit_position());
    if (const NatLog* log = state.get_pipeline().find_mapping_log(query.function())) {
      log->read_records(query.first_sequence(), std::min(query.limit(), kMaxFlowsPerQuery),
                        state.get_clock(now), *reply.mutable_mapping_log());
    }
  }

  absl::Status trace_frame(const proto::TraceQuery& query, Time now, proto::TraceHop& hop) const {
    const Replica* replica = find_replica(query.vswitch_id());
    if (replica == nullptr || replica->get_primary() == nullptr) {
      return absl::UnavailableError(
          fmt::format("the switch is not the primary of vswitch {}", query.vswitch_id()));
    }
    const ReplicaState& state = replica->get_state();
    return state.get_pipeline().trace_frame(state.get_config(), query, state.get_clock(now), hop);
  }

  absl::Status read_capture(const proto::CaptureQuery& query, Time now,
                            proto::CapturePage& page) const {
    Attachment* attachment = find_attachment(query.attachment_id());
    if (attachment == nullptr) {
      return absl::UnavailableError(
          fmt::format("the switch does not hold attachment {}", query.attachment_id()));
    }
    return attachment->get_captures().answer_query(query, now, page);
  }

  proto::SwitchMessage build_full_report() const {
    proto::SwitchMessage report;
    add_suspicions(report);
    for (const auto& [id, record] : records_) {
      if (const HostedVSwitch* vswitch = find_vswitch(id)) {
        *report.add_vswitches() = vswitch->build_status();
        *report.mutable_hello()->add_placements() = vswitch->get_placement();
      } else if (const Attachment* attachment = find_attachment(id)) {
        *report.add_attachments() = attachment->build_status();
      }
    }
    return report;
  }

  proto::LoadReport build_load_report(SliceId slice_id) const {
    proto::LoadReport report;
    drops_.add_to(*report.mutable_drops());
    for (const auto& [address, rtt] : monitor_.list_rtts()) {
      (*report.mutable_peer_rtts_ns())[address.value] = rtt.count();
    }
    for (const auto& [id, record] : records_) {
      if (slice_id != 0 && record.slice_id != slice_id) {
        continue;
      }
      proto::EndpointStatistics statistics;
      statistics.set_endpoint_id(id);
      statistics.set_slice_id(record.slice_id);
      copy_counters(record.counters, statistics);
      const HostedVSwitch* vswitch = find_vswitch(id);
      if (vswitch != nullptr) {
        vswitch->add_statistics(statistics);
      }
      if (vswitch != nullptr || find_attachment(id) != nullptr || !statistics.drops().empty() ||
          statistics.packets_in() != 0) {
        *report.add_endpoints() = std::move(statistics);
      }
    }
    return report;
  }

 private:
  HostedSlice* find_slice(SliceId id) const {
    const auto entry = slices_.find(id);
    return entry == slices_.end() ? nullptr : entry->second.get();
  }

  HostedSlice* find_slice_of(EndpointId id) const {
    const auto record = records_.find(id);
    return record == records_.end() ? nullptr : find_slice(record->second.slice_id);
  }

  const Replica* find_replica(EndpointId id) const {
    const HostedVSwitch* vswitch = find_vswitch(id);
    return vswitch == nullptr ? nullptr : vswitch->get_replica();
  }

  // Returns null if the update is older than one already applied. A deletion is final.
  EndpointRecord* accept_version(EndpointId id, SliceId slice_id, uint64_t version, bool deleted) {
    EndpointRecord& record = records_.try_emplace(id, EndpointRecord{slice_id}).first->second;
    if (!deleted && (version < record.version || record.slice_id != slice_id)) {
      return nullptr;
    }
    record.version = deleted ? UINT64_MAX : version;
    return &record;
  }

  // Returns null if the switch has no key for the slice and `update` brings none.
  template <typename Update>
  HostedSlice* open_slice(SliceId id, const Update& update) {
    std::unique_ptr<HostedSlice>& slice = slices_[id];
    if (slice == nullptr) {
      slice = std::make_unique<HostedSlice>(context_, id);
    }
    slice->update_keys(update.keys());
    if (!slice->get_context().cipher.has_keys()) {
      slices_.erase(id);
      return nullptr;
    }
    for (const proto::ForwardingEntry& entry : update.neighbors()) {
      slice->update_forwarding(entry);
    }
    return slice.get();
  }

  void remove_endpoint(EndpointId id, EndpointRecord& record) {
    if (HostedSlice* slice = find_slice(record.slice_id)) {
      slice->get_vswitches().erase(id);
      slice->get_attachments().erase(id);
      if (slice->is_empty()) {
        outbox_.flush();
        slices_.erase(record.slice_id);
      }
    }
    if (record.version == UINT64_MAX) {
      record.counters = {};
    }
  }

  void apply_update(const proto::VSwitchUpdate& update, Time now) {
    const proto::Placement& placement = update.placement();
    const EndpointId id = placement.vswitch_id();
    EndpointRecord* record =
        accept_version(id, placement.slice_id(), placement.version(), placement.deleted());
    if (record == nullptr) {
      return;
    }
    if (!HostedVSwitch::is_named(placement, context_.incarnation)) {
      remove_endpoint(id, *record);
      proto::VSwitchStatus& status = *report_.add_vswitches();
      status.set_vswitch_id(id);
      status.set_slice_id(record->slice_id);
      status.set_placement_version(placement.version());
      status.set_removed(true);
    } else if (HostedSlice* slice = open_slice(record->slice_id, update)) {
      if (slice->find_vswitch(id) == nullptr) {
        slice->get_vswitches()[id] = std::make_unique<HostedVSwitch>(
            slice->get_context(), id, record->counters, reclaimer_, report_);
      }
      slice->find_vswitch(id)->apply_update(update, now);
    }
  }

  void apply_update(const proto::AttachmentUpdate& update) {
    const EndpointId id = update.attachment_id();
    EndpointRecord* record =
        accept_version(id, update.slice_id(), update.version(), update.deleted());
    if (record == nullptr) {
      return;
    }
    if (update.deleted() ||
        !std::ranges::equal(view_string(update.incarnation()), context_.incarnation)) {
      remove_endpoint(id, *record);
      proto::AttachmentStatus& status = *report_.add_attachments();
      status.set_attachment_id(id);
      status.set_slice_id(record->slice_id);
      status.set_version(update.version());
      status.set_removed(true);
    } else if (HostedSlice* slice = open_slice(record->slice_id, update)) {
      if (slice->find_attachment(id) == nullptr) {
        slice->get_attachments()[id] = std::make_unique<Attachment>(
            slice->get_context(), id, record->counters, host_, report_);
      }
      slice->find_attachment(id)->apply_update(update);
    }
  }

  proto::DropReason handle_frame(const DatagramHeader& datagram, const FrameHeader& frame,
                                 MutableBytes body, Time now) {
    HostedSlice* slice = find_slice(frame.slice_id);
    if (slice == nullptr) {
      return proto::DROP_REASON_TUNNEL_UNKNOWN_KEY;
    }
    const proto::DropReason reason = slice->get_context().cipher.open_frame(datagram, frame, body);
    if (reason != proto::DROP_REASON_UNSPECIFIED) {
      return reason;
    }
    return slice->handle_messages(body.first(frame.size),
                                  Address::from_parts(datagram.ip, datagram.port), now)
               ? proto::DROP_REASON_UNSPECIFIED
               : proto::DROP_REASON_TUNNEL_MALFORMED;
  }

  void send(Address destination, Bytes datagrams) {
    if (destination != context_.address) {
      host_.send_datagrams(destination, datagrams, datagram_size_);
      return;
    }
    append_bytes(local_datagrams_, datagrams);
    local_datagrams_.resize((local_datagrams_.size() + datagram_size_ - 1) / datagram_size_ *
                            datagram_size_);
  }

  void deliver_local_datagrams(Time now) {
    std::swap(local_datagrams_, delivered_datagrams_);
    for (size_t offset = 0; offset < delivered_datagrams_.size(); offset += datagram_size_) {
      handle_datagram(MutableBytes(delivered_datagrams_).subspan(offset, datagram_size_), now);
    }
    delivered_datagrams_.clear();
  }

  void add_suspicions(proto::SwitchMessage& report) const {
    proto::Suspicions& suspicions = *report.mutable_suspicions();
    for (const Address address : monitor_.get_suspects()) {
      suspicions.add_addresses(address.value);
    }
  }

  size_t datagram_size_;
  Host& host_;
  Scheduler scheduler_;
  Outbox outbox_;
  PeerMonitor monitor_;
  SwitchContext context_;
  StateReclaimer reclaimer_;
  DropCounters drops_;
  // What has changed since the last poll.
  proto::SwitchMessage report_;
  // Datagrams between endpoints on this switch, each padded to the full size.
  ByteVector local_datagrams_;
  ByteVector delivered_datagrams_;
  std::map<EndpointId, EndpointRecord> records_;
  absl::flat_hash_map<SliceId, std::unique_ptr<HostedSlice>> slices_;
};

Node::Node(const NodeOptions& options, Host& host, PageAllocator& allocator)
    : implementation_(std::make_unique<Implementation>(options, host, allocator)) {}

Node::~Node() = default;

void Node::handle_control(const proto::ControllerMessage& message, Time now) {
  implementation_->handle_control(message, now);
}

void Node::handle_datagram(MutableBytes datagram, Time now) {
  implementation_->handle_datagram(datagram, now);
}

void Node::handle_ingress(EndpointId id, Bytes records, Time now) {
  if (Attachment* attachment = implementation_->find_attachment(id)) {
    attachment->handle_ingress(records, now);
  }
}

void Node::count_ingress_drop(EndpointId id, proto::DropReason reason) {
  implementation_->count_drop(id, reason);
}

void Node::resume_egress(EndpointId id) {
  if (Attachment* attachment = implementation_->find_attachment(id)) {
    attachment->resume_egress();
  }
}

void Node::reopen_attachment(EndpointId id) {
  if (Attachment* attachment = implementation_->find_attachment(id)) {
    attachment->reopen_port();
  }
}

Time Node::poll(Time now) { return implementation_->poll(now); }

proto::QueryReply Node::answer_query(const proto::Query& query, Time now) {
  return implementation_->answer_query(query, now);
}

proto::SwitchMessage Node::build_full_report() const {
  return implementation_->build_full_report();
}

proto::LoadReport Node::build_load_report(SliceId slice_id) const {
  return implementation_->build_load_report(slice_id);
}

const HostedVSwitch* Node::find_vswitch(EndpointId id) const {
  return implementation_->find_vswitch(id);
}

const Attachment* Node::find_attachment(EndpointId id) const {
  return implementation_->find_attachment(id);
}

}  // namespace zinnia
