#include "failover/gateway_arbiter.h"

#include "base/gateway_timeouts.h"
#include "function/common/mix_hash.h"

namespace zinnia {

bool GatewayArbiter::has_majority() const {
  return std::ranges::count_if(
             log_.get_state().get_replica_set().members(), [&](const proto::Member& member) {
               return get_path_state(context_.slice, member) != PathState::kUnreachable;
             }) > 1;
}

Duration GatewayArbiter::get_lease_time(const Location& location) const {
  return kGatewayLeaseTime + 2 * context_.slice.estimate_rtt(location.address);
}

GatewayArbiter::Search& GatewayArbiter::open_search(EndpointId id, const Location& location,
                                                    Time now) {
  Search& search = searches_[id];
  if (search.view != location.view) {
    search = {location.view, now};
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
  if (message.has_lease_request()) {
    proto::GatewayMessage reply;
    reply.mutable_lease_reply()->set_requested_at_ns(message.lease_request().requested_at_ns());
    if (is_located_there && has_majority() &&
        get_path_state(context_.slice, origin) != PathState::kUnreachable) {
      const Duration duration = std::max(
          get_lease_time(location),
          std::min<Duration>(message.lease_request().duration_us() * 1us, kMaxGatewayLeaseTime));
      reply.mutable_lease_reply()->set_duration_us(duration / 1us);
      Time& lease_end = lease_ends_.try_emplace(id, now).first->second;
      lease_end = std::max(lease_end, now + duration);
      searches_.erase(id);
    }
    send_gateway_message(context_.slice, id, get_reply_route(message, id), reply);
    context_.slice.send_redirect(origin, context_.id);
  } else if (is_located_there && !message.state().is_standby()) {
    if (const auto search = searches_.find(id); search != searches_.end()) {
      search->second.start_time = now;
      search->second.is_vacant = false;
    }
  } else if (is_located_there || searches_.contains(id)) {
    Search& search = open_search(id, location, now);
    search.is_vacant |= is_located_there;
    Answer& answer = search.answers.try_emplace(origin, Answer{{}, now, now}).first->second;
    answer = {message.state(), now,
              now - answer.time < kSuccessorTimeout ? answer.first_time : now};
    context_.control_task.wake();
  }
}

Address GatewayArbiter::choose_successor(EndpointId id, const Search& search, Time now) const {
  const Location location = context_.slice.forwarding.get_location(id);
  const bool may_be_congested =
      context_.slice.estimate_rtt(location.address) > kMaxLocalGatewayRtt ||
      !context_.slice.local.monitor.is_silent(location.address);
  if (const auto granted = lease_ends_.find(id);
      granted != lease_ends_.end() && now < granted->second) {
    return {};
  }
  std::tuple<bool, uint64_t, Address> best;
  for (const auto& [address, answer] : search.answers) {
    // While no standby answers either, the fault may be here. After the heal, a standby's answer
    // can precede the active gateway's.
    const Time lease_end =
        std::max(search.start_time, answer.first_time) + get_lease_time(location);
    const bool is_disputed =
        !search.is_vacant && (may_be_congested || answer.state.reaches_active_gateway());
    if (answer.state.is_open() && now - answer.time < kSuccessorTimeout &&
        now >= lease_end + (is_disputed ? kDisputedTakeoverDelay : Duration{})) {
      // The hash spreads the attachments of one gateway over its standbys.
      best = std::max(best, {answer.state.has_client(), mix_hash(id, address.value), address});
    }
  }
  return std::get<Address>(best);
}

Time GatewayArbiter::send_takeover(EndpointId id, Search& search, Time now) {
  if (log_.get_commit_position() < search.log_position) {
    return now + (has_majority() ? kMinRetryInterval : kMaxRetryInterval);
  }
  const Duration rtt = context_.slice.estimate_rtt(search.successor);
  search.takeover_deadline = std::min(search.takeover_deadline, now + kDisputedTakeoverDelay + rtt);
  if (now >= search.takeover_deadline) {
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
  if (!search.is_vacant && get_path_state(slice, location.address) != PathState::kUnreachable) {
    searches_.erase(id);
    return kNever;
  }
  if (search.log_position != 0) {
    return send_takeover(id, search, now);
  }
  search.successor = has_majority() ? choose_successor(id, search, now) : Address{};
  if (search.successor != Address{}) {
    const uint32_t generation = std::max(end.peer_generation, location.generation) + 1;
    proto::GatewayMessage::Takeover& takeover = *search.takeover.mutable_takeover();
    takeover.set_token(search.answers[search.successor].state.token());
    takeover.set_epoch(location.view.epoch + (generation - location.generation));
    takeover.set_generation(generation);
    primary.reset_link(id, generation, now);
    search.log_position = log_.get_position();
    search.retry = {};
    return now;
  }
  if (search.retry.is_due(now)) {
    search.retry.record_attempt(now);
    proto::GatewayMessage query;
    query.mutable_query();
    for (const Address gateway : slice.forwarding.list_members(id)) {
      send_gateway_message(slice, id, {id, gateway}, query);
    }
  }
  const Time lease_end = search.start_time + get_lease_time(location);
  return std::min(search.retry.get_deadline(), lease_end > now ? lease_end : kNever);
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
    return std::ranges::count(ends, entry.first, &LinkEnd::peer_id) == 0;
  });
  Time deadline = kNever;
  for (const LinkEnd& end : ends) {
    deadline = std::min(deadline, run_search(primary, end, now));
  }
  return deadline;
}

}  // namespace zinnia
