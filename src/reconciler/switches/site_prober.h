#pragma once

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// Has two switches measure the RTT of each pair of sites that this replica has no value for. See
// journal/site-rtt-probes.md.
class SiteProber {
 public:
  SiteProber(ClusterState& state, const ReconcilerOptions& options)
      : state_(state), options_(options) {}

  // Call in each poll, before any placement.
  void send_probes(Time now, std::vector<OutgoingMessage>& messages);

 private:
  struct SitePair {
    std::string first;
    std::string second;
    size_t attempt_count = 0;
  };

  void add_new_sites(Time now);
  // Returns a connected switch of `site`, or null. Successive probes use different switches.
  const Session* choose_switch(const std::string& site) const;
  // Returns false if one of the sites has no connected switch.
  bool send_probe(const SitePair& pair, std::vector<OutgoingMessage>& messages);

  ClusterState& state_;
  const ReconcilerOptions& options_;
  std::set<std::string> sites_;
  // Of those with switches and of those with gateways.
  std::pair<size_t, size_t> site_counts_;
  // The unmeasured pairs, by the time of their next attempt.
  std::multimap<Time, SitePair> pairs_;
  Time next_first_attempt_ = Time::min();
  size_t probe_count_ = 0;
};

}  // namespace zinnia::reconciler
