#include "traffic/client.h"

#include <utility>

namespace zinnia::traffic {

Client::Client(PathPlan plan, uint64_t seed, Connection& connection)
    : Peer(std::move(plan), false, seed, connection),
      short_flow_threshold_(
          get_plan().get_live_short_count() == 0 ? 0
          : get_plan().get_persistent_count() == 0
              ? make_threshold(1)
              : make_threshold(get_plan().get_profile().short_flow_packet_share())),
      reset_threshold_(make_threshold(get_plan().get_profile().reset_share())) {}

void Client::start_sweep(Time now) { get_pacer(kSweep).start_schedule(now, get_rate(kSweep), 0); }

void Client::add_progress(Progress& progress) const {
  Peer::add_progress(progress);
  progress.initial_flows += get_plan().get_initial_count();
  progress.opened_flows += answered_count_;
}

double Client::get_rate(Schedule schedule) const {
  const proto::TrafficProfile& profile = get_plan().get_profile();
  switch (schedule) {
    case kData:
      return get_plan().get_data_rate(false);
    case kDenied:
      return profile.malformed_per_s();
    case kNewFlow:
      return profile.new_flows_per_s();
    case kKeepalive:
      return get_plan().get_keepalive_rate();
    default:
      // A TCP handshake takes two packets from the client.
      return profile.setup_packets_per_s() / 2;
  }
}

bool Client::send_scheduled(Schedule schedule, Time time) {
  const PathPlan& plan = get_plan();
  switch (schedule) {
    case kData:
      return send_data(time, [&] {
        return short_flow_threshold_ != 0 && get_random().draw_event(short_flow_threshold_)
                   ? get_short_flow(get_random().draw_below(plan.get_live_short_count()))
                   : draw_persistent_flow();
      });
    case kDenied:
      send_malformed_packet(time);
      return true;
    case kNewFlow:
      if (opened_count_ >= plan.get_initial_count()) {
        close_flow(get_short_flow(plan.get_live_short_count() - 1), time);
      }
      open_flow(time);
      count_new_flow();
      return true;
    case kKeepalive:
      return send_keepalive(time);
    default:
      is_window_full_ = opened_count_ - answered_count_ >= plan.get_profile().warm_up_window();
      if (is_window_full_ || opened_count_ >= plan.get_initial_count()) {
        get_pacer(kSweep).stop_schedule();
        return false;
      }
      open_flow(time);
      return true;
  }
}

uint32_t Client::get_short_flow(uint32_t age) const {
  return get_plan().get_flow(opened_count_ - 1 - age);
}

void Client::open_flow(Time time) {
  FlowState& state = reset_flow(get_plan().get_flow(opened_count_++));
  send_packet(state, PacketKind::kOpen, kTcpSyn, time);
  if (get_tuple(state.flow).protocol != Protocol::kTcp) {
    state.phase = FlowPhase::kEstablished;
  }
}

void Client::close_flow(uint32_t flow, Time time) {
  FlowState* state = find_flow(flow);
  if (state == nullptr) {
    return;
  }
  // A TCP flow that is still opening is abandoned.
  if (state->phase == FlowPhase::kEstablished) {
    const uint8_t flag = get_random().draw_event(reset_threshold_) ? kTcpRst : kTcpFin;
    send_packet(*state, PacketKind::kClose, flag | kTcpAck, time);
  }
  state->phase = FlowPhase::kClosed;
}

bool Client::send_keepalive(Time time) {
  const PathPlan& plan = get_plan();
  const uint64_t persistent_count = plan.get_persistent_count();
  const uint64_t short_count = plan.get_live_short_count();
  const uint64_t total_count = persistent_count + short_count;
  uint32_t flow = 0;
  if (keepalive_count_++ % total_count * short_count % total_count < short_count) {
    // A position in the window of live flows stays with its flow until that closes.
    const uint64_t position = next_short_keepalive_++ % short_count;
    flow = get_short_flow((opened_count_ + short_count - position) % short_count);
  } else {
    flow = next_persistent_keepalive_;
    next_persistent_keepalive_ = (flow + 1) % persistent_count;
  }
  return send_if_established(flow, PacketKind::kData, 0, time) || send_scheduled(kData, time);
}

void Client::send_malformed_packet(Time time) {
  const uint32_t variant = malformed_count_++ % 3;
  if (variant == 0) {
    send_denied_packet(Protocol::kTcp, kTcpSyn | kTcpFin, time);
  } else if (uint8_t* frame = send_denied_packet(Protocol::kUdp, 0, time)) {
    (variant == 1 ? invalidate_ipv4_checksum : invalidate_ipv4_length)(frame);
  }
}

void Client::handle_packet(const Packet& packet, FlowState& state, Time now) {
  if (packet.tag.kind == PacketKind::kOpenReply) {
    ++answered_count_;
    if (state.phase == FlowPhase::kOpening) {
      state.phase = FlowPhase::kEstablished;
      send_packet(state, PacketKind::kData, kTcpAck, now);
    }
    if (std::exchange(is_window_full_, false)) {
      start_sweep(now);
    }
  } else if (packet.tag.kind == PacketKind::kCloseReply) {
    send_packet(state, PacketKind::kData, kTcpAck, now);
  }
}

}  // namespace zinnia::traffic
