#include "failover/arbiter/gateway_arbiter.h"

#include "base/gateway_timeouts.h"
#include "function/common/mix_hash.h"

namespace zinnia {

bool GatewayArbiter::has_majority() const {
  return zinnia::has_majority(context_.slice, log_.get_state());
}

Time GatewayArbiter::get_commit_poll_time(Time now) const {
  return now + get_commit_poll_interval(context_.slice, log_.get_state());
}

Duration GatewayArbiter::get_lease_time(Address gateway) const {
  return kGatewayLeaseTime + 2 * context_.slice.estimate_rtt(gateway);
}

GatewayArbiter::Search& GatewayArbiter::open_search(EndpointId id, const Location& location,
                                                    Time now) {
  Search& search = searches_[id];
  if (search.view != location.view) {
    search = {location.view, now, now};
  }
  return search;
}

void GatewayArbiter::handle_message(const proto::GatewayMessage& message, Time now) {
  const EndpointId id = message.location().endpoint_id();
  const auto& links = log_.get_state().get_links();
  const auto link =
      std::ranges::find(links, id, [](const auto& entry) { return entry.end.peer_id; });
  if (link == links.end()) {
    return;
  }
  const Address origin{message.origin()};
  const Location location = context_.slice.forwarding.get_location(id);
  const bool is_located_there = origin == location.address &&
                                get_attachment_view(message) == location.view &&
                                link->end.peer_generation <= location.generation;
  if (get_attachment_view(message) < location.view) {
    context_.slice.send_redirect(origin, id);
  }
  update_heartbeat(id, location, origin, now);
  if (message.has_state()) {
    handle_state(message, is_located_there, now);
    return;
  }
  if (message.has_lease_request()) {
    handle_lease_request(message, is_located_there, now);
  } else if (message.has_confirmation_request()) {
    handle_confirmation_request(message, link->end.peer_generation);
  } else if (message.has_suspicion() && is_located_there) {
    handle_suspicion(message, now);
  }
  context_.slice.send_redirect(origin, context_.id);
}

void GatewayArbiter::update_heartbeat(EndpointId id, const Location& location, Address origin,
                                      Time now) {
  Heartbeat& heartbeat = heartbeats_[id];
  if (origin == location.address || heartbeat.view != location.view) {
    heartbeat = {location.view, now};
  } else if (now - heartbeat.time > kMaxAttachmentSilence) {
    heartbeat.is_overdue = true;
    context_.control_task.wake();
  }
}

// A takeover needs a gap in the leases. After one, this primary may have been replaced, and working
// paths do not show that: it learns of a later term only by trying to commit.
bool GatewayArbiter::extend_authority(EndpointId id, Duration lease_duration, Time now) {
  Authority& authority =
      authorities_.try_emplace(id, Authority{start_time_ + lease_duration}).first->second;
  if (now - std::exchange(authority.request_time, now) >= kMaxGatewayStall) {
    authority.log_position = 0;
  }
  const bool has_new_commit =
      authority.log_position != 0 && log_.get_commit_position() >= authority.log_position;
  if (now >= authority.end + kMaxGatewayStall && !has_new_commit) {
    authority.needs_barrier = authority.log_position == 0;
    context_.control_task.wake();
    return false;
  }
  authority = {std::max(authority.end, now + lease_duration)};
  return true;
}

void GatewayArbiter::handle_lease_request(const proto::GatewayMessage& message,
                                          bool is_located_there, Time now) {
  const EndpointId id = message.location().endpoint_id();
  const Address origin{message.origin()};
  proto::GatewayMessage reply;
  reply.mutable_lease_reply()->set_requested_at_ns(message.lease_request().requested_at_ns());
  if (is_located_there && has_majority() &&
      get_path_state(context_.slice, origin) != PathState::kUnreachable) {
    const Duration duration = std::max(
        get_lease_time(origin),
        std::min<Duration>(message.lease_request().duration_us() * 1us, kMaxGatewayLeaseTime));
    // Only a floating address needs the lease itself.
    if (message.lease_request().duration_us() == 0 || extend_authority(id, duration, now)) {
      reply.mutable_lease_reply()->set_duration_us(duration / 1us);
    }
    Time& lease_end = lease_ends_.try_emplace(id, now).first->second;
    lease_end = std::max(lease_end, now + duration);
    // The tenant's packets for a crashed gateway cause no traffic here.
    context_.slice.local.monitor.probe_frequently(origin, now + 2 * kLocationCheckInterval);
    if (searches_.erase(id) != 0) {
      context_.control_task.wake();
    }
  }
  send_gateway_message(context_.slice, id, get_reply_route(message, id), reply);
}

void GatewayArbiter::handle_state(const proto::GatewayMessage& message, bool is_located_there,
                                  Time now) {
  const EndpointId id = message.location().endpoint_id();
  if (is_located_there && !message.state().is_standby()) {
    if (const auto search = searches_.find(id); search != searches_.end()) {
      search->second.start_time = now;
      search->second.is_vacant = false;
    }
  } else if (is_located_there || searches_.contains(id)) {
    Search& search = open_search(id, context_.slice.forwarding.get_location(id), now);
    search.is_vacant |= is_located_there;
    Answer& answer =
        search.answers.try_emplace(Address{message.origin()}, Answer{{}, now, now}).first->second;
    answer = {message.state(), now,
              now - answer.time < kSuccessorTimeout ? answer.first_time : now};
    context_.control_task.wake();
  }
}

// A wrong verdict would make a planned move lose packets, so it always counts as disputed.
void GatewayArbiter::handle_suspicion(const proto::GatewayMessage& message, Time now) {
  const EndpointId id = message.location().endpoint_id();
  const Address suspect{message.suspicion().suspect()};
  Suspicion& suspicion = suspicions_[id];
  if (suspicion.suspect != suspect || now - suspicion.report_time >= kSuccessorTimeout) {
    suspicion = {suspect, context_.slice.watch_peer(suspect), now};
    context_.control_task.wake();
  }
  suspicion.report_time = now;
  if (!has_majority() || get_path_state(context_.slice, suspect) != PathState::kUnreachable ||
      now < context_.slice.restart_notices.get_end(suspect)) {
    suspicion.start_time = now;
    context_.slice.local.monitor.check_liveness(suspect);
  } else if (now >= suspicion.start_time + get_lease_time(suspect) + kDisputedTakeoverDelay) {
    proto::GatewayMessage reply;
    *reply.mutable_verdict() = message.suspicion();
    send_gateway_message(context_.slice, id, get_reply_route(message, id), reply);
  }
}

void GatewayArbiter::handle_confirmation_request(const proto::GatewayMessage& message,
                                                 uint32_t generation) {
  const auto [entry, is_new] =
      confirmations_.try_emplace({message.location().endpoint_id(), Address{message.origin()}});
  if (is_new) {
    proto::GatewayMessage::Confirmation& reply = *entry->second.reply.mutable_confirmation_reply();
    reply.set_connected_at_ns(message.confirmation_request().connected_at_ns());
    reply.set_generation(generation);
    context_.control_task.wake();
  }
}

// A deposed primary commits no barrier, so it confirms nothing.
Time GatewayArbiter::send_confirmations(Primary& primary, Time now) {
  for (auto entry = confirmations_.begin(); entry != confirmations_.end();) {
    const auto [id, gateway] = entry->first;
    Confirmation& confirmation = entry->second;
    if (confirmation.log_position == 0) {
      primary.log_peer_view(id, now);
      primary.append_barrier(now);
      confirmation.log_position = log_.get_position();
    }
    if (log_.get_commit_position() < confirmation.log_position) {
      ++entry;
      continue;
    }
    send_gateway_message(context_.slice, id, {id, gateway}, confirmation.reply);
    entry = confirmations_.erase(entry);
  }
  return confirmations_.empty() ? kNever : get_commit_poll_time(now);
}

bool GatewayArbiter::is_gateway_paused(const Search& search, Time now) {
  return !search.is_vacant && std::ranges::any_of(search.answers, [&](const auto& entry) {
    return now - entry.second.time < kSuccessorTimeout &&
           entry.second.state.is_active_gateway_paused();
  });
}

Address GatewayArbiter::choose_successor(EndpointId id, const Search& search, bool is_unclaimed,
                                         Time now) const {
  const Location location = context_.slice.forwarding.get_location(id);
  const bool may_be_congested = may_gateway_be_congested(context_.slice, location.address);
  if (const auto granted = lease_ends_.find(id);
      granted != lease_ends_.end() && now < granted->second) {
    return {};
  }
  const std::vector<Address> members = context_.slice.forwarding.list_members(id);
  // A gateway that holds the tenant's frames or has a path to the tenant is worth waiting for.
  std::tuple<bool, bool, bool, bool, bool, bool, bool, uint64_t, Address> best;
  for (const auto& [address, answer] : search.answers) {
    if (now - answer.time >= kSuccessorTimeout || !answer.state.is_open()) {
      continue;
    }
    if (answer.state.is_sending_ingress() && !is_unclaimed) {
      return {};
    }
    // A former standby may not have heard of its removal.
    if (std::ranges::count(members, address) == 0 || answer.state.is_outdated()) {
      continue;
    }
    // While no standby answers either, the fault may be here. After the heal, a standby's answer
    // can precede the active gateway's.
    const Time lease_end =
        std::max(search.start_time, answer.first_time) + get_lease_time(location.address);
    const bool is_disputed =
        !search.is_vacant && (may_be_congested || answer.state.reaches_active_gateway());
    // The tenant still uses a gateway that has not heard of an unclaimed takeover.
    const bool has_tenant = !answer.state.lacks_tenant_path() ||
                            (address == location.address && !answer.state.is_standby());
    // A vacancy is no stall, but a better standby may need the time for its first answer.
    const Duration undisputed_delay =
        search.is_vacant && has_tenant ? Duration{} : kMaxGatewayStall;
    const bool is_due =
        now >= lease_end + (is_disputed ? kDisputedTakeoverDelay : undisputed_delay);
    // The hash spreads the attachments of one gateway over its standbys.
    best = std::max(best, {answer.state.has_held_ingress(), answer.state.has_client(),
                           !answer.state.lacks_tenant_path(), !answer.state.lacks_bgp_session(),
                           !answer.state.path().lacks_mtu(), answer.state.has_abandoned_handoff(),
                           is_due, mix_hash(id, address.value), is_due ? address : Address{}});
  }
  return std::get<Address>(best);
}

std::optional<uint64_t> GatewayArbiter::find_delivered_end(const LinkEnd& end,
                                                           const Search& search) const {
  const Location location = context_.slice.forwarding.get_location(end.peer_id);
  const auto answer = search.answers.find(location.address);
  if (answer == search.answers.end() || end.peer_generation != location.generation) {
    return std::nullopt;
  }
  const proto::GatewayMessage::AbandonedHandoff& handoff = answer->second.state.abandoned_handoff();
  const ReplicaState::Metadata& metadata = log_.get_state().get_metadata();
  const bool may_be_confirmed =
      View{handoff.vswitch_epoch(), handoff.vswitch_term()} < metadata.confirmation_view ||
      std::ranges::any_of(metadata.links, [&](const ReplicaState::Link& link) {
        return link.end.link_id == end.link_id && link.admission.accepted_view > location.view;
      });
  return handoff.link_id() == end.link_id && handoff.vswitch_generation() == end.generation &&
                 View{handoff.epoch(), handoff.term()} == location.view && !may_be_confirmed
             ? std::optional(handoff.egress_cursor())
             : std::nullopt;
}

Time GatewayArbiter::send_takeover(EndpointId id, Search& search, Time now) {
  if (log_.get_commit_position() < search.log_position) {
    return get_commit_poll_time(now);
  }
  const Duration rtt = context_.slice.estimate_rtt(search.successor);
  search.takeover_deadline = std::min(search.takeover_deadline, now + kDisputedTakeoverDelay + rtt);
  // A standby that has been removed drops the attachment, and would not answer.
  if (now >= search.takeover_deadline ||
      std::ranges::count(context_.slice.forwarding.list_members(id), search.successor) == 0) {
    searches_.erase(id);
    return now;
  }
  if (search.retry.is_due(now, rtt)) {
    search.retry.record_attempt(now);
    send_gateway_message(context_.slice, id, {id, search.successor}, search.takeover);
  }
  return search.retry.get_deadline(rtt);
}

Time GatewayArbiter::run_search(Primary& primary, const LinkEnd& end, Time now) {
  const SliceContext& slice = context_.slice;
  const EndpointId id = end.peer_id;
  const Location location = slice.forwarding.get_location(id);
  // No gateway is known to have started the generation of the last takeover.
  const bool is_unclaimed = end.peer_generation > location.generation;
  Search& search = open_search(id, location, now);
  search.is_vacant |= is_unclaimed;
  const Heartbeat& heartbeat = heartbeats_[id];
  const bool is_suspected = search.is_vacant ||
                            (heartbeat.is_overdue && heartbeat.view == location.view) ||
                            get_path_state(slice, location.address) == PathState::kUnreachable;
  // A takeover discards the transmitted outputs, but not the others or the input that waits.
  primary.set_link_suspended(id, is_suspected);
  if (!is_suspected) {
    searches_.erase(id);
    return kNever;
  }
  if (search.log_position != 0) {
    return send_takeover(id, search, now);
  }
  if (!search.is_vacant) {
    search.start_time =
        std::max(search.start_time, std::min(now, slice.restart_notices.get_end(location.address)));
  }
  // A recovery without this replica asks only the gateways of the logged version of the attachment.
  const bool knows_gateways =
      std::ranges::none_of(log_.get_state().get_links(), [&](const ReplicaState::Link& link) {
        return link.end.peer_id == id &&
               link.admission.fence.version > slice.forwarding.get_fence(id).version;
      });
  // A standby may have missed the closure of a drained link, and would send on that link.
  const bool is_drained = primary.is_input_stopped(id);
  // Waiting keeps the packets inside the gateway, until those that wait for it would overflow.
  const bool is_waiting = is_gateway_paused(search, now) && !slice.moves.has_full_queue(now);
  if (is_waiting) {
    context_.slice.moves.report_move();
  }
  search.successor = has_majority() && knows_gateways && !is_drained && !is_waiting
                         ? choose_successor(id, search, is_unclaimed, now)
                         : Address{};
  if (search.successor != Address{}) {
    const uint32_t generation = std::max(end.peer_generation, location.generation) + 1;
    proto::GatewayMessage::Takeover& takeover = *search.takeover.mutable_takeover();
    takeover.set_token(search.answers[search.successor].state.token());
    takeover.set_epoch(location.view.epoch + (generation - location.generation));
    takeover.set_generation(generation);
    const std::optional<uint64_t> delivered_end = find_delivered_end(end, search);
    takeover.set_reverts_handoff(delivered_end.has_value());
    primary.reset_link(id, generation, now, delivered_end);
    search.log_position = log_.get_position();
    search.retry = {};
    return now;
  }
  if (search.retry.is_due(now)) {
    search.retry.record_attempt(now);
    proto::GatewayMessage query;
    query.mutable_query()->set_vswitch_id(context_.id);
    for (const Address gateway : slice.forwarding.list_members(id)) {
      send_gateway_message(slice, id, {id, gateway}, query);
    }
  }
  const Time due_time = search.start_time + get_lease_time(location.address) +
                        (search.is_vacant ? Duration{} : kMaxGatewayStall);
  return std::min(search.retry.get_deadline(), due_time > now ? due_time : kNever);
}

bool GatewayArbiter::is_deciding(Time now) const {
  return std::ranges::any_of(searches_,
                             [&](const auto& entry) {
                               return now < entry.second.creation_time + kMaxTakeoverDecisionTime;
                             }) ||
         std::ranges::any_of(suspicions_, [&](const auto& entry) {
           return entry.second.start_time < entry.second.report_time &&
                  now < entry.second.start_time + kMaxTakeoverDecisionTime;
         });
}

Time GatewayArbiter::run(Primary& primary, Time now) {
  // A takeover replaces the logged links.
  std::vector<LinkEnd> ends;
  for (const ReplicaState::Link& link : log_.get_state().get_links()) {
    if (context_.slice.forwarding.is_movable_attachment(link.end.peer_id)) {
      ends.push_back(link.end);
    }
  }
  std::erase_if(searches_, [&](const auto& entry) {
    const bool is_obsolete = std::ranges::count(ends, entry.first, &LinkEnd::peer_id) == 0;
    if (is_obsolete) {
      primary.set_link_suspended(entry.first, false);
    }
    return is_obsolete;
  });
  std::erase_if(suspicions_, [&](const auto& entry) {
    return now - entry.second.report_time >= kSuccessorTimeout;
  });
  for (size_t index = 0; index < primary.get_ports().size(); ++index) {
    Link& port = *primary.get_ports()[index];
    if (suspicions_.contains(port.get_end().peer_id) &&
        port.get_receiver().unprotect_former_input()) {
      primary.unsettle_input(index, now);
    }
  }
  for (auto& [id, authority] : authorities_) {
    if (std::exchange(authority.needs_barrier, false)) {
      primary.append_barrier(now);
      authority.log_position = log_.get_position();
    }
  }
  Time deadline = std::min(send_confirmations(primary, now),
                           suspicions_.empty() ? kNever : now + kSuccessorTimeout);
  for (const LinkEnd& end : ends) {
    deadline = std::min(deadline, run_search(primary, end, now));
  }
  return deadline;
}

}  // namespace zinnia
