#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/time.h"
#include "zinnia/scenario.pb.h"

namespace zinnia::lab {

using NodeNames = std::set<std::string>;

// The conditions of the traffic from `sources` to `destinations`. An empty side stands for every
// node outside the other side, and two empty sides for all pairs. Matching rules add up.
struct NetworkRule {
  NodeNames sources;
  NodeNames destinations;
  // The rule also applies from `destinations` to `sources`.
  bool is_symmetric = false;
  // Empty selects all.
  std::set<proto::Channel> channels;
  // Datagrams are dropped. TCP data and new connections wait, as they would for retransmissions.
  bool is_blocked = false;
  proto::Impairment impairment;
};

// One direction between two nodes.
struct NetworkPath {
  std::string source;
  std::string destination;
  proto::Channel channel;
};

// Decides when traffic arrives. It does no I/O and reads no clock. Thread-safe.
class NetworkModel {
 public:
  using RuleId = uint64_t;

  // The datagram at `index` in an aggregate arrives at `time`.
  struct Arrival {
    size_t index;
    Time time;
  };

  explicit NetworkModel(uint64_t seed) : random_(seed) {}

  RuleId add_rule(NetworkRule rule);
  // Blocks both directions between `nodes` and `peers`, or all other nodes if `peers` is empty.
  RuleId partition_nodes(NodeNames nodes, NodeNames peers = {});
  void remove_rule(RuleId id);

  // Rises with each change of the rules. Reading it takes no lock.
  uint64_t get_version() const { return version_; }
  bool has_rule(const NetworkPath& path);
  bool is_blocked(const NetworkPath& path);
  // Draws the delay of a piece of a TCP stream.
  Duration draw_delay(const NetworkPath& path);
  // Replaces `arrivals` with those of an aggregate of `total_size` bytes in datagrams of
  // `datagram_size`. A lost datagram has no arrival, and a duplicated one has two.
  void schedule_datagrams(const NetworkPath& path, size_t total_size, size_t datagram_size,
                          Time now, std::vector<Arrival>& arrivals);

 private:
  struct Direction {
    const NetworkRule* rule = nullptr;
    // When the bottleneck will have sent all that it has accepted.
    Time idle_time{};
  };
  struct Entry {
    NetworkRule rule;
    Direction forward;
    Direction reverse;
  };
  using Directions = absl::InlinedVector<Direction*, 2>;

  const Directions& find_directions(const NetworkPath& path);
  bool draw_event(double probability);
  Duration draw_rule_delay(const proto::Impairment& impairment);
  // Returns kNever if the datagram is dropped.
  Time pass_direction(Direction& direction, size_t size, Time time);

  std::mutex mutex_;
  std::mt19937_64 random_;
  std::atomic<uint64_t> version_ = 1;
  RuleId last_rule_id_ = 0;
  std::map<RuleId, Entry> entries_;
  // Cleared when a rule changes.
  absl::flat_hash_map<std::tuple<std::string, std::string, proto::Channel>, Directions> matches_;
};

}  // namespace zinnia::lab
