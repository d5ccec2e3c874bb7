#include "reconciler/membership/site_check.h"

#include <fmt/format.h>

#include "relay_key/relay_key.h"

namespace zinnia::reconciler {
namespace {

constexpr Duration kProbeInterval = 100ms;
// Several rounds, and the longest usable round trip after them.
constexpr Duration kSilenceDuration = 800ms;

// One connected switch of each site, and another in each round.
std::vector<const Session*> select_probers(const ClusterState& state, size_t round_index) {
  std::map<std::string, std::vector<const Session*>> sessions_by_site;
  for (const auto& [incarnation, session] : state.observations.get_sessions()) {
    if (session.reachable && session.connection) {
      sessions_by_site[session.identity.site()].push_back(&session);
    }
  }
  std::vector<const Session*> probers;
  probers.reserve(sessions_by_site.size());
  for (const auto& [site, sessions] : sessions_by_site) {
    probers.push_back(sessions[round_index % sessions.size()]);
  }
  return probers;
}

}  // namespace

absl::Status SiteCheck::check_silence(const Step& step, const std::string& site,
                                      std::vector<OutgoingMessage>& messages) {
  if (!witness_name_.empty()) {
    return refuse_site_recovery(site, "switch " + witness_name_, reached_name_);
  }
  const StoreIndexes& indexes = step.store.get_indexes();
  for (const auto* index : {&indexes.switches_by_site, &indexes.gateways_by_site}) {
    for (const std::string& name : index->get_values(site)) {
      if (const proto::Hello& identity = step.state.get_identity(name);
          !identity.relay_secret().empty()) {
        targets_[identity.address()] = name;
      }
    }
  }
  end_time_ = std::min(end_time_, step.now + kSilenceDuration);
  if (targets_.empty() || step.now >= end_time_) {
    return absl::OkStatus();
  }
  if (step.now >= next_probe_time_) {
    next_probe_time_ = step.now + kProbeInterval;
    for (const Session* prober : select_probers(step.state, round_count_++)) {
      const Address address{prober->identity.address()};
      proto::RelayTickets& tickets =
          *messages.emplace_back(OutgoingMessage{.connection = *prober->connection})
               .message.add_relay_tickets();
      tickets.set_peer_address(address.value);
      for (const auto& [target_address, name] : targets_) {
        const RelayKey key = derive_relay_key(
            read_relay_key(view_string(step.state.get_identity(name).relay_secret())), address,
            address);
        proto::RelayTickets::Ticket& ticket = *tickets.add_tickets();
        ticket.set_relay_address(target_address);
        ticket.set_key(key.data(), key.size());
      }
    }
  }
  return absl::AbortedError(fmt::format("the switches are still probing site {}", site));
}

void SiteCheck::handle_report(const Session& session, const proto::SwitchMessage& message) {
  for (const auto& [address, rtt_ns] : message.probed_rtts_ns()) {
    if (const std::string* name = find_value(targets_, address)) {
      witness_name_ = session.identity.name();
      reached_name_ = *name;
    }
  }
}

absl::Status refuse_site_recovery(const std::string& site, const std::string& witness,
                                  const std::string& reached_name) {
  return absl::FailedPreconditionError(
      fmt::format("site {} is not lost: {} still reaches its switch {}; `zinnia recover SLICE` "
                  "recovers a single slice",
                  site, witness, reached_name));
}

}  // namespace zinnia::reconciler
