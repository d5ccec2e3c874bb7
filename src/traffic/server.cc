#include "traffic/server.h"

#include <utility>

namespace zinnia::traffic {

Server::Server(PathPlan plan, uint64_t seed, Connection& connection)
    : Peer(std::move(plan), true, seed, connection),
      opened_count_(get_plan().get_initial_count()) {}

void Server::start_sweep(Time now) { get_pacer(kSweep).start_schedule(now, get_rate(kSweep), 0); }

void Server::add_progress(Progress& progress) const {
  Peer::add_progress(progress);
  progress.probing_paths += is_sweeping() ? 1 : 0;
}

double Server::get_rate(Schedule schedule) const {
  switch (schedule) {
    case kData:
      return get_plan().get_data_rate(true);
    case kDenied:
      return get_plan().get_profile().unsolicited_per_s();
    case kSweep:
      return get_plan().get_profile().setup_packets_per_s();
    default:
      return 0;
  }
}

bool Server::send_scheduled(Schedule schedule, Time time) {
  if (schedule == kData) {
    return send_data(time, [this] { return draw_persistent_flow(); });
  }
  if (schedule == kDenied) {
    const uint32_t variant = get_random().draw_below(3);
    send_denied_packet(variant == 0 ? Protocol::kUdp : Protocol::kTcp,
                       variant == 1 ? kTcpSyn : kTcpAck, time);
  } else {
    send_probe(time);
  }
  return true;
}

void Server::send_probe(Time time) {
  const PathPlan& plan = get_plan();
  if (probe_index_ == plan.get_initial_count()) {
    get_pacer(kSweep).stop_schedule();
    return;
  }
  // Short flows come first, oldest first, because they are nearest to their timeouts. Flows before
  // them are closed, even if a fault lost the closing packet.
  const uint32_t short_count = plan.get_live_short_count();
  const uint32_t flow = probe_index_ < short_count
                            ? plan.get_flow(opened_count_ - short_count + probe_index_)
                            : probe_index_ - short_count;
  ++probe_index_;
  send_if_established(flow, PacketKind::kProbe, 0, time);
}

void Server::accept_flow(uint32_t flow) {
  const PathPlan& plan = get_plan();
  if (flow >= plan.get_permanent_count()) {
    const uint32_t id_count = plan.get_short_id_count();
    const uint32_t distance = (flow + id_count - plan.get_flow(opened_count_)) % id_count;
    opened_count_ += distance < id_count / 2 ? distance + 1 : 0;
  }
}

void Server::handle_packet(const Packet& packet, FlowState& state, Time now) {
  const bool is_tcp = packet.tuple.protocol == Protocol::kTcp;
  if (packet.tag.kind == PacketKind::kOpen) {
    send_packet(state, PacketKind::kOpenReply, kTcpSyn | kTcpAck, now);
    state.phase = is_tcp ? FlowPhase::kOpening : FlowPhase::kEstablished;
  } else if (packet.tag.kind == PacketKind::kClose) {
    if ((packet.tcp_flags & kTcpFin) != 0) {
      send_packet(state, PacketKind::kCloseReply, kTcpFin | kTcpAck, now);
    }
    state.phase = FlowPhase::kClosed;
  } else if (state.phase == FlowPhase::kOpening) {
    state.phase = FlowPhase::kEstablished;
  }
}

}  // namespace zinnia::traffic
