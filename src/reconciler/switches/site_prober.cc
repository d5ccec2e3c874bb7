#include "reconciler/switches/site_prober.h"

#include "base/bytes.h"
#include "reconciler/fleet/fleet_policy.h"

namespace zinnia::reconciler {
namespace {

// Between the first attempts of two pairs.
constexpr Duration kProbeSpacing = 1ms;
// A placement waits this long for a first result, which is less than the request timeout.
constexpr Duration kFirstAttemptTimeout = 2s;
constexpr Duration kProbeRetryInterval = 300s;
constexpr Duration kConnectionPollInterval = 250ms;
constexpr size_t kSecretSize = 32;
// No slice ID has this store generation.
constexpr uint64_t kProbeIdPrefix = uint64_t{1} << 63;

}  // namespace

void SiteProber::add_new_sites(Time now) {
  const StoreIndexes& indexes = state_.store.get_indexes();
  const std::pair site_counts(indexes.switches_by_site.get_entries().size(),
                              indexes.gateways_by_site.get_entries().size());
  if (std::exchange(site_counts_, site_counts) == site_counts) {
    return;
  }
  const std::set<std::string> sites = list_sites(state_.store);
  std::erase_if(sites_, [&](const std::string& site) { return !sites.contains(site); });
  for (const std::string& site : sites) {
    if (sites_.contains(site)) {
      continue;
    }
    for (const std::string& other : sites_) {
      next_first_attempt_ = std::max(next_first_attempt_ + kProbeSpacing, now);
      pairs_.emplace(next_first_attempt_, SitePair{site, other});
      state_.load_history.set_rtt_pending(site, other,
                                          next_first_attempt_ < now + kConnectionPollInterval);
    }
    sites_.insert(site);
  }
}

const Session* SiteProber::choose_switch(const std::string& site) const {
  std::vector<const Session*> sessions;
  const StoreIndexes& indexes = state_.store.get_indexes();
  const std::set<std::string>& hosts = indexes.switches_by_site.get_values(site);
  for (const std::string& name :
       hosts.empty() ? indexes.gateways_by_site.get_values(site) : hosts) {
    const Session* session =
        state_.observations.find_session(state_.get_identity(name).incarnation());
    if (session != nullptr && session->reachable) {
      sessions.push_back(session);
    }
  }
  return sessions.empty() ? nullptr : sessions[probe_count_ % sessions.size()];
}

bool SiteProber::send_probe(const SitePair& pair, std::vector<OutgoingMessage>& messages) {
  const Session* first = choose_switch(pair.first);
  const Session* second = choose_switch(pair.second);
  if (first == nullptr || second == nullptr) {
    return false;
  }
  ++probe_count_;
  proto::RttProbe probe;
  probe.set_id(
      kProbeIdPrefix |
      load<uint32_t>(view_string(options_.generate_random_bytes(sizeof(uint32_t))).data()));
  probe.set_secret(options_.generate_random_bytes(kSecretSize));
  for (const auto& [session, peer] : {std::pair(first, second), std::pair(second, first)}) {
    probe.set_address(peer->identity.address());
    *messages.emplace_back(OutgoingMessage{.connection = session->connection.value_or(0)})
         .message.add_rtt_probes() = probe;
  }
  return true;
}

void SiteProber::send_probes(Time now, std::vector<OutgoingMessage>& messages) {
  add_new_sites(now);
  LoadHistory& history = state_.load_history;
  while (!pairs_.empty() && pairs_.begin()->first <= now) {
    SitePair pair = std::move(pairs_.extract(pairs_.begin()).mapped());
    history.set_rtt_pending(pair.first, pair.second, false);
    if (history.get_site_rtt_ms(state_.store, pair.first, pair.second) != planner::kInfinity) {
      continue;
    }
    Duration delay = kConnectionPollInterval;
    if (send_probe(pair, messages)) {
      const bool is_first = ++pair.attempt_count == 1;
      history.set_rtt_pending(pair.first, pair.second, is_first);
      delay = is_first ? kFirstAttemptTimeout : kProbeRetryInterval;
    }
    pairs_.emplace(now + delay, std::move(pair));
  }
}

}  // namespace zinnia::reconciler
