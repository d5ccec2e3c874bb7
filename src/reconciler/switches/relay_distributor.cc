#include "reconciler/switches/relay_distributor.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/sort_by_key.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/switches/registration.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kUpdateInterval = 1s;
constexpr size_t kMaxConnectionsPerPoll = 128;
constexpr size_t kMaxRelayCount = 4;
constexpr size_t kMaxRelaySiteCount = 2;
// A smaller change of a site's RTT is noise, which must not redistribute tickets.
constexpr double kMinRttChangeMs = 2;
constexpr double kMinRttChangeRatio = 0.25;

// For rendezvous hashing, under which a relay's change affects only the tunnels that use it.
uint64_t compute_rank(uint64_t tunnel_key, uint64_t relay_address) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t mixed = (tunnel_key * kMultiplier ^ relay_address) * kMultiplier;
  return (mixed ^ mixed >> 32) * kMultiplier;
}

std::set<uint64_t> list_peer_addresses(const proto::ControllerMessage& message) {
  std::set<uint64_t> addresses;
  const auto add_members = [&](const auto& members) {
    for (const auto& member : members) {
      addresses.insert(member.address());
    }
  };
  const auto add_entries = [&](const auto& entries) {
    add_members(entries);
    for (const proto::ForwardingEntry& entry : entries) {
      addresses.insert(entry.member_addresses().begin(), entry.member_addresses().end());
      add_members(entry.group().members());
    }
  };
  for (const proto::VSwitchUpdate& update : message.vswitches()) {
    const proto::Placement& placement = update.placement();
    for (const proto::Member* member : list_named_members(placement)) {
      addresses.insert(member->address());
    }
    addresses.insert(placement.neighbor_target_addresses().begin(),
                     placement.neighbor_target_addresses().end());
    add_entries(update.neighbors());
  }
  for (const proto::AttachmentUpdate& update : message.attachments()) {
    add_members(update.members());
    add_entries(update.neighbors());
  }
  add_entries(message.forwarding());
  return addresses;
}

}  // namespace

const RelayDistributor::Site* RelayDistributor::find_site(const std::string& name) const {
  const auto site = std::ranges::lower_bound(sites_, name, {}, &Site::name);
  return site != sites_.end() && site->name == name ? &*site : nullptr;
}

bool RelayDistributor::update_sites() {
  const StoreIndexes& indexes = state_.store.get_indexes();
  std::set<std::string> names;
  for (const auto* index : {&indexes.switches_by_site, &indexes.gateways_by_site}) {
    for (const auto& entry : index->get_entries()) {
      names.insert(entry.first);
    }
  }
  const bool has_same_names = std::ranges::equal(names, sites_, {}, {}, &Site::name);
  std::vector<Site> sites;
  for (const std::string& name : names) {
    Site site{name};
    for (const std::string& switch_name : indexes.switches_by_site.get_values(name)) {
      const proto::Hello& identity = state_.get_identity(switch_name);
      const Session* session = state_.observations.find_session(identity.incarnation());
      const RelayState state = session == nullptr || !session->reachable ? RelayState::kUnreachable
                               : is_cordoned(state_.store, identity)     ? RelayState::kCordoned
                                                                         : RelayState::kInService;
      // Unlike a cordoned relay, a stopping one is no last resort.
      if (!identity.relay_secret().empty() && !identity.is_stopping()) {
        site.relays.push_back({identity.address(),
                               read_relay_key(view_string(identity.relay_secret())),
                               identity.machine(), state});
        site.state = std::min(site.state, state);
      }
    }
    for (const std::string& other : names) {
      const double rtt_ms = state_.load_history.get_site_rtt_ms(state_.store, name, other);
      const double former_ms =
          has_same_names ? sites_[sites.size()].rtts_ms[site.rtts_ms.size()] : rtt_ms;
      const bool is_noise =
          std::abs(rtt_ms - former_ms) < kMinRttChangeMs + kMinRttChangeRatio * former_ms;
      site.rtts_ms.push_back(is_noise ? former_ms : rtt_ms);
    }
    sites.push_back(std::move(site));
  }
  return std::exchange(sites_, std::move(sites)) != sites_;
}

std::vector<const RelayDistributor::Relay*> RelayDistributor::select_relays(
    const proto::Hello& recipient, uint64_t peer_address) const {
  const auto& peers = state_.store.get_indexes().sites_by_address.get_values(peer_address);
  const Site* near_site = find_site(recipient.site());
  const Site* far_site = peers.empty() ? nullptr : find_site(peers.begin()->first);
  if (near_site == nullptr || far_site == nullptr || near_site == far_site) {
    return {};
  }
  const uint64_t tunnel_key = recipient.address() + peer_address;
  std::vector<size_t> site_indexes;
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (!sites_[index].relays.empty() && &sites_[index] != near_site &&
        &sites_[index] != far_site) {
      site_indexes.push_back(index);
    }
  }
  sort_by_key(site_indexes, [&](size_t index) {
    return std::tuple(sites_[index].state, near_site->rtts_ms[index] + far_site->rtts_ms[index],
                      compute_rank(tunnel_key, index));
  });
  site_indexes.resize(std::min(site_indexes.size(), kMaxRelaySiteCount));
  std::vector<const Relay*> selected;
  const auto get_preference = [&](const Relay& relay) {
    return std::tuple(std::ranges::count(selected, &relay), relay.state,
                      std::ranges::count(selected, relay.machine, &Relay::machine),
                      compute_rank(tunnel_key, relay.address));
  };
  for (size_t count = 0; count < kMaxRelayCount && !site_indexes.empty(); ++count) {
    const Site& site = sites_[site_indexes[count % site_indexes.size()]];
    const Relay& relay = *std::ranges::min_element(site.relays, {}, get_preference);
    // The tunnels leave a cordoned relay before it is stopped, unless no other is in service.
    if (std::ranges::count(selected, &relay) == 0 &&
        (relay.state != RelayState::kCordoned ||
         sites_[site_indexes.front()].state == RelayState::kCordoned)) {
      selected.push_back(&relay);
    }
  }
  return selected;
}

void RelayDistributor::add_changed_tickets(ConnectionId connection, uint64_t peer_address,
                                           proto::ControllerMessage& message) {
  const Session* session = state_.observations.find_connection(connection);
  if (session == nullptr) {
    return;
  }
  const std::vector<const Relay*> relays = select_relays(session->identity, peer_address);
  uint64_t digest = 0;
  for (const Relay* relay : relays) {
    const auto [low, high] = load<std::array<uint64_t, 2>>(relay->secret.data());
    digest += compute_rank(low, high);
  }
  if (std::exchange(sent_digests_[connection][peer_address], digest) == digest) {
    return;
  }
  proto::RelayTickets& tickets = *message.add_relay_tickets();
  tickets.set_peer_address(peer_address);
  for (const Relay* relay : relays) {
    const RelayKey key =
        derive_relay_key(relay->secret, {session->identity.address()}, {peer_address});
    proto::RelayTickets::Ticket& ticket = *tickets.add_tickets();
    ticket.set_relay_address(relay->address);
    ticket.set_key(key.data(), key.size());
  }
}

void RelayDistributor::add_tickets(Time now, std::vector<OutgoingMessage>& messages) {
  if (now >= next_update_time_) {
    next_update_time_ = now + kUpdateInterval;
    std::erase_if(sent_digests_, [&](const auto& entry) {
      return state_.observations.find_connection(entry.first) == nullptr;
    });
    // After a restore, the keys of a relay's former process would replace the working ones.
    if (!are_lost_registrations_pending(Step(state_, now, 0, 0)) && update_sites()) {
      for (const auto& entry : sent_digests_) {
        outdated_connections_.insert_value(entry.first);
      }
    }
  }
  for (auto& [connection, message] : messages) {
    for (const uint64_t address : list_peer_addresses(message)) {
      if (!sent_digests_[connection].contains(address)) {
        add_changed_tickets(connection, address, message);
      }
    }
  }
  for (size_t count = 0; count < kMaxConnectionsPerPoll && !outdated_connections_.is_empty();
       ++count) {
    OutgoingMessage outgoing{.connection = outdated_connections_.take_next().value_or(0)};
    if (const auto* digests = find_value(sent_digests_, outgoing.connection)) {
      for (const auto& entry : *digests) {
        add_changed_tickets(outgoing.connection, entry.first, outgoing.message);
      }
    }
    if (!outgoing.message.relay_tickets().empty()) {
      messages.push_back(std::move(outgoing));
    }
  }
}

}  // namespace zinnia::reconciler
