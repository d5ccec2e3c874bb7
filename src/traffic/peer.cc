#include "traffic/peer.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <span>
#include <utility>

namespace zinnia::traffic {
namespace {

constexpr int kMaxSendBatch = 512;
// A sweep that falls further behind is postponed. Catching up would exceed the gateway's burst.
constexpr Duration kMaxSweepLag = 100ms;

bool is_after(uint32_t first, uint32_t second) { return static_cast<int32_t>(first - second) > 0; }

Time restore_send_time(uint32_t tag_time, Time now) {
  // A sender on another machine may have a clock that is slightly ahead.
  const int64_t latest = (now + 1s) / kTick;
  return std::max<int64_t>(latest - ((latest - tag_time) & ((1 << kTimeBits) - 1)), 0) * kTick;
}

// Asks for huge pages before the memory is touched, because random flows also miss the TLB.
template <typename Element>
std::vector<Element> allocate_slots(size_t count) {
  constexpr size_t kHugePageSize = 2 << 20;
  std::vector<Element> slots;
  slots.reserve(count);
  void* begin = slots.data();
  size_t size = count * sizeof(Element);
  if (std::align(kHugePageSize, kHugePageSize, begin, size) != nullptr) {
    madvise(begin, size - size % kHugePageSize, MADV_HUGEPAGE);
  }
  slots.resize(count);
  return slots;
}

}  // namespace

Peer::Peer(PathPlan plan, bool is_server, uint64_t seed, Connection& connection)
    : plan_(std::move(plan)),
      is_server_(is_server),
      connection_(connection),
      random_(mix_bits(seed) +
              (uint64_t{plan_.get_tenant()} << 32 | plan_.get_path() << 1 | (is_server ? 1 : 0))),
      flow_sampler_(plan_.get_profile()),
      size_sampler_(plan_.get_profile()),
      flows_(allocate_slots<FlowState>(plan_.get_slot_count())),
      observed_tuples_(allocate_slots<Tuple>(
          is_server && plan_.get_profile().translated() ? plan_.get_slot_count() : 0)) {
  for (size_t count = 0; count < kPrefetchDistance && plan_.get_persistent_count() > 0; ++count) {
    draw_persistent_flow();
  }
  proto::StreamId stream;
  stream.set_tenant(plan_.get_tenant());
  stream.set_path(plan_.get_path());
  stream.set_reverse(is_server);
  *sender_.mutable_stream() = stream;
  stream.set_reverse(!is_server);
  *receiver_.mutable_stream() = stream;
}

void Peer::start_traffic(Time now) {
  traffic_start_ = now;
  for (const Schedule schedule : {kDenied, kNewFlow, kKeepalive}) {
    pacers_[schedule].start_schedule(now, get_rate(schedule), random_.draw_fraction());
  }
  set_rate_factor(now, rate_factor_);
}

void Peer::set_rate_factor(Time now, double factor) {
  rate_factor_ = factor;
  if (traffic_start_) {
    // Packets that are overdue stay in the schedule.
    pacers_[kData].start_schedule(std::min(now, pacers_[kData].get_next_time()),
                                  get_rate(kData) * factor, random_.draw_fraction(),
                                  &plan_.get_profile(), *traffic_start_);
  }
}

void Peer::stop_traffic(Time now) {
  traffic_start_.reset();
  // Catches up after a stall just before the stop, as it would have at any other time. These
  // packets keep their scheduled times, so the stall counts as delay. A backlog above the bound of
  // 32,768 packets counts as unsent.
  constexpr int kMaxFinalBatchCount = 64;
  for (int count = 0; count < kMaxFinalBatchCount; ++count) {
    send_due_packets(now);
  }
  for (const Schedule schedule : {kData, kDenied, kNewFlow, kKeepalive}) {
    Pacer& pacer = pacers_[schedule];
    // Billions of packets can be overdue, so they are counted in strides.
    for (const int stride : {4096, 1}) {
      if (pacer.get_next_time() > now) {
        break;
      }
      Pacer last_of_stride = pacer;
      last_of_stride.advance_schedule(stride - 1);
      for (; last_of_stride.get_next_time() <= now; last_of_stride.advance_schedule(stride)) {
        pacer.advance_schedule(stride);
        sender_.set_scheduled(sender_.scheduled() + stride);
      }
    }
    pacer.stop_schedule();
  }
}

Time Peer::get_next_send_time() const {
  return std::ranges::min_element(pacers_, {}, &Pacer::get_next_time)->get_next_time();
}

void Peer::send_due_packets(Time now) {
  if (pacers_[kSweep].get_next_time() < now - kMaxSweepLag) {
    start_sweep(now - kMaxSweepLag);
  }
  for (int count = 0; count < kMaxSendBatch; ++count) {
    const auto pacer = std::ranges::min_element(pacers_, {}, &Pacer::get_next_time);
    const Time time = pacer->get_next_time();
    if (time > now) {
      return;
    }
    pacer->advance_schedule();
    const auto schedule = static_cast<Schedule>(pacer - pacers_.begin());
    const bool was_sent = send_scheduled(schedule, time);
    if (schedule != kSweep) {
      sender_.set_scheduled(sender_.scheduled() + 1);
      sender_.set_scheduled_sent(sender_.scheduled_sent() + (was_sent ? 1 : 0));
    }
  }
}

uint32_t Peer::get_initial_tcp_sequence(uint32_t flow, bool is_server) const {
  return mix_bits(uint64_t{plan_.get_tenant()} << 32 | flow << 1 | (is_server ? 1 : 0));
}

FlowState& Peer::reset_flow(uint32_t flow) {
  return flows_[plan_.get_slot(flow)] = {
             .flow = flow,
             .tcp_send_next = get_initial_tcp_sequence(flow, is_server_),
             .phase = FlowPhase::kOpening};
}

FlowState* Peer::find_flow(uint32_t flow) {
  FlowState& state = flows_[plan_.get_slot(flow)];
  return state.flow == flow && state.phase != FlowPhase::kUnused ? &state : nullptr;
}

uint32_t Peer::draw_persistent_flow() {
  const uint32_t flow = std::exchange(drawn_flows_[drawn_index_++ % kPrefetchDistance],
                                      flow_sampler_.draw_flow(random_));
  // A prefetch waits for its TLB miss, and only those of adjacent instructions overlap.
  constexpr size_t kGroupSize = kPrefetchDistance / 2;
  if (drawn_index_ % kGroupSize == 0) {
    const size_t first_index = (drawn_index_ - kGroupSize) % kPrefetchDistance;
    for (const uint32_t drawn : std::span(drawn_flows_).subspan(first_index, kGroupSize)) {
      prefetch_flow(drawn);
    }
  }
  return flow;
}

bool Peer::send_if_established(uint32_t flow, PacketKind kind, uint32_t size, Time time) {
  FlowState* state = find_flow(flow);
  if (state == nullptr || state->phase != FlowPhase::kEstablished) {
    return false;
  }
  // Both numbers stay equal on flows other than TCP. Data leaves room for control segments.
  constexpr uint32_t kReservedWindow = 1024;
  if (size > 0 && state->tcp_send_limit != state->tcp_send_next &&
      is_after(state->tcp_send_next + size + kReservedWindow, state->tcp_send_limit)) {
    return false;
  }
  send_packet(*state, kind, kTcpAck, time, size);
  return true;
}

uint8_t* Peer::allocate_frame(uint32_t size, uint32_t flow) {
  if (!is_staging_) {
    return connection_.append_frame(size, flow);
  }
  return connection_.can_append(size, flow) ? stage_.append_frame(size, flow) : nullptr;
}

uint8_t* Peer::queue_frame(Packet& packet, uint32_t flow, Time time) {
  if (has_written_records_) {
    return nullptr;
  }
  uint8_t* frame = allocate_frame(packet.frame_size, flow);
  if (frame == nullptr) {
    sender_.set_dropped(sender_.dropped() + 1);
    return nullptr;
  }
  Tag& tag = packet.tag;
  if (tag.kind == PacketKind::kProbe) {
    sender_.set_probes_sent(sender_.probes_sent() + 1);
  } else if (tag.kind == PacketKind::kDenied) {
    sender_.set_denied_sent(sender_.denied_sent() + 1);
  } else {
    const uint64_t sequence = send_log_.assign_sequence(time);
    tag.sequence = sequence % (1U << kSequenceBits);
    if (plan_.is_sampled(flow)) {
      proto::SentSamples& samples = *sender_.mutable_samples();
      samples.add_sequences(sequence);
      samples.add_flows(flow);
      samples.add_lane_indexes(connection_.get_lane_index(flow));
      samples.add_times_ns(time.count());
    }
  }
  tag.tenant = plan_.get_tenant();
  tag.flow = plan_.get_tag_flow(flow);
  tag.time = static_cast<uint64_t>(time / kTick) % (1U << kTimeBits);
  packet.is_reverse = is_server_;
  build_frame(packet, frame);
  return frame;
}

void Peer::send_packet(FlowState& state, PacketKind kind, uint8_t tcp_flags, Time time,
                       uint32_t size) {
  Packet packet = {.tag = {.kind = kind},
                   .tuple = get_tuple(state.flow),
                   .tcp_flags = tcp_flags,
                   .tcp_sequence = state.tcp_send_next,
                   .tcp_acknowledgment = state.tcp_receive_next};
  packet.set_frame_size(size);
  if (queue_frame(packet, state.flow, time) == nullptr) {
    return;
  }
  ++state.sent_packets;
  state.sent_bytes += packet.frame_size;
  sender_.set_flow_bytes(sender_.flow_bytes() + packet.frame_size);
  auto& bytes_by_second = *sender_.mutable_bytes_by_second();
  const auto second = static_cast<int>(time / 1s);
  if (second >= bytes_by_second.size()) {
    bytes_by_second.Resize(second + 1, 0);
  }
  bytes_by_second[second] += packet.frame_size;
  if (packet.tuple.protocol == Protocol::kTcp) {
    state.tcp_send_next += packet.get_tcp_length();
    state.has_sent_scaled_window = (tcp_flags & kTcpSyn) == 0;
  } else {
    state.tcp_send_limit = state.tcp_send_next;
  }
}

uint8_t* Peer::send_denied_packet(Protocol protocol, uint8_t tcp_flags, Time time) {
  Packet packet = {.tag = {.kind = PacketKind::kDenied},
                   .tuple = plan_.make_tuple(random_.draw_below(UINT16_MAX)),
                   .tcp_flags = tcp_flags,
                   .tcp_sequence = random_.draw_bits()};
  packet.tuple.protocol = protocol;
  packet.tuple.is_ipv6 = false;
  // No flow uses these ports.
  packet.tuple.client_port = is_server_ ? 22 : 1023;
  packet.tuple.server_port = plan_.get_profile().server_port();
  packet.set_frame_size(0);
  return queue_frame(packet, 0, time);
}

void Peer::receive_packet(FrameStatus status, const Packet& packet, uint32_t flow,
                          size_t socket_index, Time now) {
  const bool is_readable = status != FrameStatus::kUnreadable;
  if (is_readable && packet.tag.tenant != plan_.get_tenant()) {
    receiver_.set_cross_tenant(receiver_.cross_tenant() + 1);
  } else if (status == FrameStatus::kIcmpError && packet.is_reverse == is_server_) {
    // The quoted packet counts as lost, unless the slice had to deny it.
    receiver_.set_icmp_errors(receiver_.icmp_errors() + 1);
  } else if (is_readable && packet.tag.kind == PacketKind::kDenied) {
    receiver_.set_denied_delivered(receiver_.denied_delivered() + 1);
  } else if (status != FrameStatus::kIntact || packet.is_reverse == is_server_ ||
             packet.tag.flow != plan_.get_tag_flow(flow) ||
             (!plan_.get_profile().translated() && packet.tuple != plan_.make_tuple(flow))) {
    receiver_.set_corrupted(receiver_.corrupted() + 1);
  } else if (packet.tag.kind != PacketKind::kProbe) {
    receive_sequenced(packet, flow, socket_index, now);
  } else if (FlowState* state = find_flow(flow); state != nullptr && state->has_received_probe) {
    receiver_.set_duplicated(receiver_.duplicated() + 1);
  } else {
    receiver_.set_probes_delivered(receiver_.probes_delivered() + 1);
    if (state != nullptr) {
      state->has_received_probe = true;
      ++state->received_packets;
      verify_mapping(packet, *state);
    }
  }
}

void Peer::verify_mapping(const Packet& packet, FlowState& state) {
  if (plan_.get_profile().translated() && !state.has_changed_mapping &&
      packet.tuple != get_tuple(state.flow)) {
    state.has_changed_mapping = true;
    receiver_.set_mapping_changed(receiver_.mapping_changed() + 1);
  }
}

void Peer::receive_sequenced(const Packet& packet, uint32_t flow, size_t socket_index, Time now) {
  const Time send_time = restore_send_time(packet.tag.time, now);
  const uint64_t sequence = tracker_.restore_sequence(packet.tag.sequence, send_time, now);
  const SequenceTracker::Arrival arrival = tracker_.record_arrival(sequence);
  if (arrival == SequenceTracker::Arrival::kDuplicate) {
    receiver_.set_duplicated(receiver_.duplicated() + 1);
    return;
  }
  receiver_.set_delivered(receiver_.delivered() + 1);
  const auto delay_ticks = static_cast<uint32_t>(std::max<Duration>(now - send_time, 0s) / kTick);
  delays_.record_delay(send_time, delay_ticks);
  max_delay_ticks_ = std::max(max_delay_ticks_, delay_ticks);
  if (plan_.is_sampled(flow)) {
    proto::ReceivedSamples& samples = *receiver_.mutable_samples();
    samples.add_sequences(sequence);
    samples.add_lane_indexes(socket_index);
    samples.add_delays(delay_ticks);
  }

  FlowState* state = find_flow(flow);
  // A stalled shard can deliver a flow's first packet after a later flow has taken its slot.
  if (const FlowState& slot = flows_[plan_.get_slot(flow)];
      state == nullptr && slot.has_received && arrival == SequenceTracker::Arrival::kLate &&
      is_after(slot.last_sequence, sequence)) {
    return;
  }
  if (is_server_ && (state == nullptr || !state->is_accepted)) {
    // A packet that precedes its flow's opening packet takes the slot too, to detect reordering.
    if (state == nullptr && arrival == SequenceTracker::Arrival::kNewest) {
      state = &reset_flow(flow);
    }
    if (packet.tag.kind == PacketKind::kOpen) {
      state = state == nullptr ? &reset_flow(flow) : state;
      state->is_accepted = true;
      if (!observed_tuples_.empty()) {
        observed_tuples_[plan_.get_slot(flow)] = packet.tuple;
      }
      accept_flow(flow);
    }
  }
  if (state == nullptr) {
    return;
  }
  if (arrival == SequenceTracker::Arrival::kLate && state->has_received &&
      is_after(state->last_sequence, sequence)) {
    receiver_.set_reordered(receiver_.reordered() + 1);
  } else {
    state->last_sequence = sequence;
  }
  if (!is_server_ || state->is_accepted) {
    verify_mapping(packet, *state);
    if (packet.tuple.protocol == Protocol::kTcp) {
      receive_tcp_segment(packet, *state, now);
    }
    handle_packet(packet, *state, now);
  }
  state->has_received = true;
  ++state->received_packets;
}

void Peer::receive_tcp_segment(const Packet& packet, FlowState& state, Time now) {
  const bool is_syn = (packet.tcp_flags & kTcpSyn) != 0;
  const uint32_t end = packet.tcp_sequence + packet.get_tcp_length();
  const uint32_t previous_end = state.tcp_receive_next;
  if (!is_syn && !is_after(end, previous_end)) {
    return;
  }
  // Nothing is retransmitted, so the acknowledgment skips segments that a fault lost.
  state.tcp_receive_next = end;
  const bool has_ack = (packet.tcp_flags & kTcpAck) != 0;
  state.tcp_send_limit = (has_ack ? packet.tcp_acknowledgment : state.tcp_send_next) +
                         (is_syn ? kTcpWindow : kTcpWindow << kTcpWindowScale);
  // Scheduled packets normally carry the acknowledgments. A side that sends none updates its window
  // long before it closes. Short flows stay within the SYN's window, since an update could cross
  // their RST and be denied.
  const bool needs_update =
      state.has_sent_scaled_window
          ? (end ^ previous_end) >= (kTcpWindow + 1) << (kTcpWindowScale - 3)
          : end - get_initial_tcp_sequence(state.flow, !is_server_) > kTcpWindow / 4;
  if (!is_syn && needs_update && state.flow < plan_.get_permanent_count()) {
    send_if_established(state.flow, PacketKind::kData, 0, now);
  }
}

void Peer::add_progress(Progress& progress) const {
  progress.sent += send_log_.get_sent_count();
  progress.probes_sent += sender_.probes_sent();
  progress.delivered += receiver_.delivered();
  progress.passed += tracker_.get_sequence_end();
  progress.denied_sent += sender_.denied_sent();
  progress.duplicated += receiver_.duplicated();
  progress.reordered += receiver_.reordered();
  progress.corrupted += receiver_.corrupted();
  progress.cross_tenant += receiver_.cross_tenant();
  progress.probes_delivered += receiver_.probes_delivered();
}

Duration Peer::take_max_delay() { return std::exchange(max_delay_ticks_, 0) * kTick; }

void Peer::record_takeover(Time now) {
  proto::ReceiverRecord::Takeover& takeover = *receiver_.add_takeovers();
  takeover.set_time_ns(now.count());
  takeover.set_sequence_end(tracker_.get_sequence_end());
}

void Peer::write_records(uint64_t unsent_count, proto::TrafficResults& results) {
  has_written_records_ = true;
  proto::SenderRecord& sender = *results.add_senders() = sender_;
  sender.set_dropped(sender.dropped() + unsent_count);
  sender.set_new_flows(new_flow_count_);
  sender.set_initial_flows(is_server_ ? 0 : plan_.get_initial_count());
  send_log_.write_record(sender);
  proto::ReceiverRecord& receiver = *results.add_receivers() = receiver_;
  tracker_.write_record(receiver);
  connection_.write_lanes(receiver);
  delays_.write_record(*receiver.mutable_delays());
}

void Peer::write_medians(proto::ReceiverRecord& record) {
  *record.mutable_stream() = receiver_.stream();
  delays_.write_medians(*record.mutable_delays());
}

std::optional<FlowTotals> Peer::get_flow_totals(const Tuple& tuple) {
  const std::optional<uint32_t> flow = plan_.find_flow(tuple);
  const FlowState* state = flow ? find_flow(*flow) : nullptr;
  if (state == nullptr) {
    return std::nullopt;
  }
  return FlowTotals{state->sent_packets, state->sent_bytes,
                    (uint64_t{state->sent_packets} - state->received_packets) % kFlowCountModulus,
                    *flow < plan_.get_permanent_count()};
}

}  // namespace zinnia::traffic
