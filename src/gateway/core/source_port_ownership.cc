#include "gateway/core/source_port_ownership.h"

#include <ranges>

#include "base/gateway_timeouts.h"

namespace zinnia {
namespace {

constexpr Duration kSocketPollInterval = 250us;
// It ends before the next planned change of a route.
constexpr Duration kIdlePortTimeout = 150ms;
constexpr uint64_t kMaxClaimNumber = uint64_t{1} << 62;

}  // namespace

SourcePortOwnership::~SourcePortOwnership() {
  for (const Claim& claim : std::views::values(claims_)) {
    drops_.count_drop(proto::DROP_REASON_LINK_RESET, claim.frames.size());
  }
}

// Answers are cumulative, so a claim that outranked an earlier one could close a cycle of waits.
void SourcePortOwnership::set_rank(Rank rank) {
  rank_ = claims_.empty() ? rank : std::max(rank_, rank);
}

void SourcePortOwnership::release_idle_ports(Time now) {
  expiring_ports_ |= std::exchange(owned_ports_, {});
  expiry_ = now + kIdlePortTimeout;
}

void SourcePortOwnership::handle_link_reset(size_t index, bool is_new_shard) {
  link_states_[index] = {.held_size = link_states_[index].held_size};
  for (Peer& peer : std::views::values(peer_states_)) {
    peer.answers[links_[index].get_end().peer_id].next_end = 0;
  }
  if (!is_new_shard) {
    owned_ports_.reset();
    expiring_ports_.reset();
    needs_flush_ = true;
    claimed_ports_.clear();
  }
}

bool SourcePortOwnership::awaits_links() const {
  const auto has_due_answer = [](const Answers& answers) {
    return answers.sent_number < answers.next_number;
  };
  return has_due_work() ||
         std::ranges::any_of(std::views::values(peer_states_), [&](const Peer& peer) {
           return !peer.claims.empty() ||
                  std::ranges::any_of(std::views::values(peer.answers), has_due_answer);
         });
}

SourcePortOwnership::Claim& SourcePortOwnership::open_claim(Time now) {
  if (!std::exchange(has_unsent_claim_, true)) {
    Claim& claim = claims_[++clock_];
    claim.time = now;
    claim.item.mutable_claim()->set_number(clock_);
    claim.item.mutable_claim()->set_rank(rank_);
  }
  return claims_.rbegin()->second;
}

size_t SourcePortOwnership::select_link_index(Bytes frame) const {
  return links_.find_index(links_.select_link(frame).get_end().peer_id);
}

bool SourcePortOwnership::admit_unowned_frame(uint16_t port, Bytes frame, Time now) {
  if (expiring_ports_[port] && !have_idle_ports_expired(now)) {
    owned_ports_.set(port);
    return true;
  }
  // have_idle_ports_expired() can become false again, while the claim holds frames.
  needs_flush_ |= expiring_ports_[port];
  expiring_ports_.reset(port);
  uint64_t& number = claimed_ports_[port];
  if (number == 0) {
    proto::LaneItem::Claim& claim = *open_claim(now).item.mutable_claim();
    claim.add_ports(port);
    number = claim.number();
  }
  const size_t index = select_link_index(frame);
  LinkState& link = link_states_[index];
  if (number <= link.released_number && !has_transfer_) {
    return true;
  }
  if (link.held_size >= QueueReserve::kMaxFactor * links_[index].get_sender().get_allowed_size()) {
    drops_.count_drop(proto::DROP_REASON_QUEUE_FULL);
  } else {
    link.held_size += sizeof(HeldFrame) + frame.size();
    claims_.at(number).frames.push_back({port, index, ByteVector(frame.begin(), frame.end())});
  }
  return false;
}

void SourcePortOwnership::send_open_claim() {
  if (std::exchange(has_unsent_claim_, false)) {
    peers_.broadcast_item(claims_.rbegin()->second.item);
  }
}

void SourcePortOwnership::open_channel(EndpointId lane_id) {
  peer_states_[lane_id] = {};
  for (const auto& [number, claim] : claims_) {
    if (!has_unsent_claim_ || number != claims_.rbegin()->first) {
      peers_.send_item(lane_id, claim.item);
    }
  }
}

void SourcePortOwnership::handle_claim(EndpointId lane_id, const proto::LaneItem::Claim& claim,
                                       Time now) {
  if (claim.number() == 0 || claim.number() > kMaxClaimNumber) {
    return;
  }
  send_open_claim();
  clock_ = std::max(clock_, claim.number());
  // While flows move from here to there, the first frame of a new flow may be on its way too.
  const bool may_get_frames =
      rank_ < claim.rank() ||
      std::ranges::any_of(
          claim.ports(),
          [&](uint16_t port) { return owns_port(port) || claimed_ports_.contains(port); });
  peer_states_[lane_id].claims.push_back({claim, now + (may_get_frames ? kMaxUnderlaySkew : 0ms)});
}

void SourcePortOwnership::handle_answer(EndpointId lane_id, const proto::LaneItem::Answer& answer) {
  if (answer.number() <= clock_) {
    peer_states_[lane_id].answers[answer.vswitch_id()].received_number = answer.number();
  }
}

// A claim of this lane keeps its waiting frames, but no longer wins the port. Of two lanes that
// claim one port at once, neither therefore owns it, whichever goes first.
void SourcePortOwnership::grant_claim(EndpointId lane_id, Peer& peer) {
  const proto::LaneItem::Claim& claim = peer.claims.front().claim;
  uint64_t own_number = 0;
  for (const uint16_t port : claim.ports()) {
    needs_flush_ |= owns_port(port);
    expiring_ports_.reset(port);
    owned_ports_.reset(port);
    if (const auto entry = claimed_ports_.extract(port)) {
      needs_flush_ = true;
      const proto::LaneItem::Claim& own = claims_.at(entry.mapped()).item.claim();
      if (std::tuple(own.rank(), own.number(), id_) <
          std::tuple(claim.rank(), claim.number(), lane_id)) {
        own_number = std::max(own_number, own.number());
      }
    }
  }
  if (own_number != 0) {
    peer.dependencies.push_back({claim.number(), own_number});
  }
  peer.granted_number = claim.number();
  peer.claims.pop_front();
}

uint64_t SourcePortOwnership::find_answered_number(size_t index) {
  uint64_t number = peers_.admits_own_session(index) ? claims_.rbegin()->first : 0;
  for (const EndpointId lane_id : std::views::keys(peers_.get_sessions(index))) {
    if (peers_.admits_channel(index, lane_id)) {
      const EndpointId shard_id = links_[index].get_end().peer_id;
      number = std::min(number, peer_states_[lane_id].answers[shard_id].received_number);
    } else if (lane_id != id_) {
      return 0;
    }
  }
  return number;
}

void SourcePortOwnership::release_frames(Claim& claim, Time now) {
  const uint64_t number = claim.item.claim().number();
  for (HeldFrame& frame : std::exchange(claim.frames, {})) {
    if (number > link_states_[select_link_index(frame.bytes)].released_number) {
      claim.frames.push_back(std::move(frame));
      continue;
    }
    link_states_[frame.link_index].held_size -= sizeof(HeldFrame) + frame.bytes.size();
    const auto port = claimed_ports_.find(frame.port);
    needs_flush_ |= port == claimed_ports_.end() || port->second != number;
    handlers_.offer_frame(frame.bytes, now);
  }
}

void SourcePortOwnership::release_claims(Time now) {
  uint64_t begin = UINT64_MAX;
  uint64_t end = 0;
  uint64_t finished_number = UINT64_MAX;
  for (size_t index = 0; index < links_.size(); ++index) {
    uint64_t& number = link_states_[index].released_number;
    if (const uint64_t answered_number = find_answered_number(index); answered_number > number) {
      begin = std::min(begin, std::exchange(number, answered_number));
      end = std::max(end, number);
    }
    finished_number = std::min(finished_number, number);
  }
  while (!claims_.empty() && claims_.begin()->first <= finished_number) {
    auto& [number, claim] = *claims_.begin();
    release_frames(claim, now);
    for (const uint16_t port : claim.item.claim().ports()) {
      if (const auto entry = claimed_ports_.find(port);
          entry != claimed_ports_.end() && entry->second == number) {
        claimed_ports_.erase(entry);
        owned_ports_.set(port);
      }
    }
    claims_.erase(claims_.begin());
  }
  for (auto claim = claims_.upper_bound(begin);
       !has_transfer_ && claim != claims_.end() && claim->first <= end; ++claim) {
    release_frames(claim->second, now);
  }
}

void SourcePortOwnership::set_transfer(bool has_transfer) {
  if (std::exchange(has_transfer_, has_transfer) != has_transfer) {
    for (LinkState& link : link_states_) {
      link.released_number = 0;
    }
  }
}

void SourcePortOwnership::send_answers(EndpointId lane_id, Peer& peer, size_t index) {
  const LinkState& link = link_states_[index];
  const auto dependency = std::ranges::find_if(peer.dependencies, [&](const Dependency& entry) {
    return has_transfer_ || entry.own_number > link.released_number;
  });
  const uint64_t number =
      dependency == peer.dependencies.end() ? peer.granted_number : dependency->number - 1;
  const EndpointId shard_id = links_[index].get_end().peer_id;
  Answers& answers = peer.answers[shard_id];
  while (answers.sent_number < number && peers_.admits_channel(index, lane_id)) {
    if (answers.next_number == answers.sent_number) {
      answers.next_number = number;
      answers.next_end = link.granted_end;
    }
    if (links_[index].get_sender().get_peer_committed() < answers.next_end) {
      return;
    }
    answers.sent_number = answers.next_number;
    proto::LaneItem item;
    item.mutable_answer()->set_number(answers.sent_number);
    item.mutable_answer()->set_vswitch_id(shard_id);
    peers_.send_item(lane_id, item);
  }
}

Time SourcePortOwnership::run(bool has_held_ingress, Time now) {
  send_open_claim();
  if (have_idle_ports_expired(now)) {
    expiring_ports_.reset();
    expiry_ = kNever;
    needs_flush_ = true;
  }
  std::erase_if(peer_states_, [&](const auto& entry) { return !peers_.has_channel(entry.first); });
  Time deadline = kNever;
  for (auto& [lane_id, peer] : peer_states_) {
    while (!peer.claims.empty()) {
      const Time time = peer.claims.front().arrival_end;
      if (now < time || !handlers_.has_read_ingress(time)) {
        deadline = std::min(deadline, now < time ? time : now + kSocketPollInterval);
        break;
      }
      grant_claim(lane_id, peer);
    }
  }
  if (!claims_.empty()) {
    release_claims(now);
  }
  if (needs_flush_ && has_held_ingress) {
    return deadline;
  }
  if (std::exchange(needs_flush_, false)) {
    handlers_.flush_frames();
    for (size_t index = 0; index < links_.size(); ++index) {
      link_states_[index].granted_end = links_[index].get_sender().get_cursor();
    }
  }
  for (auto& [lane_id, peer] : peer_states_) {
    std::erase_if(peer.dependencies,
                  [&](const Dependency& entry) { return !claims_.contains(entry.own_number); });
    for (size_t index = 0; index < links_.size(); ++index) {
      send_answers(lane_id, peer, index);
    }
  }
  return deadline;
}

void SourcePortOwnership::save_state(proto::SavedVxlanLane& saved) const {
  for (size_t port = 0; port < owned_ports_.size(); ++port) {
    if (owned_ports_[port]) {
      saved.add_owned_ports(port);
    }
  }
  for (const Claim& claim : std::views::values(claims_)) {
    for (const HeldFrame& frame : claim.frames) {
      proto::SavedVxlanLane::Frame& entry = *saved.add_frames();
      entry.set_source_port(frame.port);
      entry.set_content(frame.bytes.data(), frame.bytes.size());
    }
  }
}

void SourcePortOwnership::restore_state(const proto::SavedVxlanLane& saved, Time now) {
  for (const proto::SavedVxlanLane::Frame& frame : saved.frames()) {
    if (frame.content().size() >= kMinPacketSize && frame.content().size() <= kMaxPacketSize) {
      admit_unowned_frame(frame.source_port(), view_string(frame.content()), now);
    }
  }
  for (const uint16_t port : saved.owned_ports()) {
    owned_ports_.set(port);
  }
  needs_flush_ = true;
}

}  // namespace zinnia
