#pragma once

// Where the endpoints of one slice with contracts are, and what they reserve there.

#include <absl/status/status.h>

#include <functional>
#include <map>
#include <span>

#include "reconciler/state/records.h"

namespace zinnia::reconciler {

struct ClusterState;
class Step;

// One direction of the link between two sites, or a switch.
struct CapacityKey {
  // The sending site, or the switch.
  std::string name;
  // Empty for a switch.
  std::string receiving_site;

  bool is_link() const { return !receiving_site.empty(); }
  auto operator<=>(const CapacityKey&) const = default;
};

// Bits per second of links, and packets per second of switches.
using CommittedRates = std::map<CapacityKey, uint64_t>;

struct Location {
  std::string switch_name;
  // Empty if unknown.
  std::string site;
};

// The primary and then the backups, or the active gateway and then its standbys.
using Locations = std::vector<Location>;

Locations list_locations(const ClusterState& state, std::span<const std::string> switch_names);

struct SliceCommitments {
  struct Endpoint {
    EndpointId id = 0;
    std::string name;
    bool is_attachment = false;
    // What its packet thread processes.
    uint64_t packets_per_s = 0;
    // Contract.max_delay_ms.
    double max_delay_ms = 0;
    Locations present;
    // Empty unless it is moving.
    Locations planned;

    const Locations& get_final_locations() const { return planned.empty() ? present : planned; }
  };
  struct Link {
    // Indexes into `endpoints`.
    size_t first = 0;
    size_t second = 0;
    uint64_t bits_per_s = 0;
  };
  using RttLookup = std::function<double(const std::string&, const std::string&)>;

  // Does nothing if the slice has no endpoint `id`.
  void plan_move(EndpointId id, Locations locations);
  // The rates that suffice in whichever order the unfinished moves commit or abort.
  CommittedRates sum_rates() const;
  // Checks each `max_delay_ms` for the final locations. One without a site adds no delay.
  absl::Status check_delays(const RttLookup& get_rtt_ms) const;

  std::string name;
  std::vector<Endpoint> endpoints;
  std::vector<Link> links;
};

// Reads the records as they are once `step`, which may be null, commits. The result has no endpoint
// if the slice has no contract.
SliceCommitments read_slice_commitments(const ClusterState& state, const std::string& slice_name,
                                        const Step* step = nullptr);

}  // namespace zinnia::reconciler
