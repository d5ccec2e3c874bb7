#pragma once

#include <map>
#include <set>
#include <vector>

#include "reconciler/state/cluster_state.h"
#include "reconciler/state/pass_queue.h"
#include "relay_key/relay_key.h"

namespace zinnia::reconciler {

// Gives each switch the relay candidates for the peers in other sites that its updates name. Both
// ends of a tunnel get the same ones. Nothing is stored. See docs/detours.md.
class RelayDistributor {
 public:
  explicit RelayDistributor(const ClusterState& state) : state_(state) {}

  // Call in each poll. Adds tickets to the updates in `messages`, and appends messages for the
  // switches whose candidates have changed.
  void add_tickets(Time now, std::vector<OutgoingMessage>& messages);

 private:
  // In the order of preference.
  enum class RelayState { kInService, kCordoned, kUnreachable };

  struct Relay {
    uint64_t address;
    RelayKey secret;
    std::string machine;
    RelayState state;

    bool operator==(const Relay&) const = default;
  };

  struct Site {
    std::string name;
    std::vector<Relay> relays;
    // The best state of `relays`.
    RelayState state = RelayState::kUnreachable;
    // Indexed like `sites_`.
    std::vector<double> rtts_ms;

    bool operator==(const Site&) const = default;
  };

  // Returns whether `sites_` has changed.
  bool update_sites();
  const Site* find_site(const std::string& name) const;
  std::vector<const Relay*> select_relays(const proto::Hello& recipient,
                                          uint64_t peer_address) const;
  // Adds the tickets for `peer_address` unless `connection` has carried the same.
  void add_changed_tickets(ConnectionId connection, uint64_t peer_address,
                           proto::ControllerMessage& message);

  const ClusterState& state_;
  // Sorted by name.
  std::vector<Site> sites_;
  Time next_update_time_ = Time::min();
  // For each connection, a digest of the tickets that it has carried for each peer address.
  std::map<ConnectionId, std::map<uint64_t, uint64_t>> sent_digests_;
  PassQueue<ConnectionId> outdated_connections_;
};

}  // namespace zinnia::reconciler
