#pragma once

#include "link/link.h"
#include "runtime/rate_meter.h"

namespace zinnia {

// The sending and the receiving switch.
using PathEnds = std::pair<Address, Address>;
// The bytes per second that a move would add to each path.
using PathDemands = std::map<PathEnds, uint64_t>;

// The *present traffic* of an endpoint is its mean over at least this time.
inline constexpr Duration kTrafficInterval = 500ms;

// The most peers that one CapacityQuery names.
inline constexpr size_t kMaxParallelPeers = 15;

// Whether the round trips show `near` next to this switch, and `distant` behind a long link.
bool is_much_closer(const SwitchContext& local, Address near, Address distant);

// Measures the traffic that both directions of a link deliver.
class LinkRateMeter {
 public:
  void add_sample(Link& port, Time now);
  uint64_t get_input_bytes_per_s() const { return input_.get_bytes_per_s(); }
  // Neither a queue that grows nor one that drains is traffic that the present path sustains.
  uint64_t get_output_bytes_per_s() const {
    return std::min(output_.get_bytes_per_s(), committed_output_.get_bytes_per_s());
  }
  // Adds what the link needs once its endpoint is on the switch `target`.
  void add_demands(const SwitchContext& local, Address target, Address neighbor,
                   PathDemands& demands) const;

 private:
  RateMeter input_;
  RateMeter output_;
  RateMeter committed_output_;
};

// The source of a move asks the sending switch of each new path for a proof by its CapacityProver.
class CapacityCheck {
 public:
  // `listener` is woken by each new verdict.
  CapacityCheck(SliceContext& slice, EndpointId endpoint_id, Task* listener = nullptr);
  CapacityCheck(const CapacityCheck&) = delete;
  CapacityCheck& operator=(const CapacityCheck&) = delete;
  ~CapacityCheck();

  // Repeats the queries for the unproven paths of `demands`. Returns the next deadline.
  Time ask_switches(const PathDemands& demands, Time now);
  // Asks again, for `total_bytes_per_s` on the one path of `demands` and those to `peers` together.
  void set_parallel_peers(std::vector<Address> peers, uint64_t total_bytes_per_s);
  bool has_parallel_peers() const { return !parallel_peers_.empty(); }
  void handle_reply(const CapacityQuery& query, const CapacityVerdict& verdict);

  // Both describe the last ask_switches().
  bool is_proven() const { return is_proven_; }
  const std::optional<proto::ReplicaStatus::NarrowPath>& get_narrow_path() const {
    return narrow_path_;
  }

 private:
  // Null unless a proof of `path` can show whether that traffic fits.
  const proto::SiteTraffic* find_site_traffic(const PathEnds& path) const;
  // Returns the `shared_bytes_per_s` of the next query, and updates `margins_`.
  uint64_t sum_shared_traffic(const PathEnds& path, const PathDemands& demands);

  SliceContext& slice_;
  EndpointId endpoint_id_;
  Task* listener_;
  std::map<PathEnds, CapacityVerdict> verdicts_;
  // Their bottleneck is too slow to be the one that carries the traffic between their sites.
  std::set<PathEnds> unshared_paths_;
  // A proof usually covers the margin too, so only one that does not causes further padding.
  struct Margin {
    // The traffic between the path's sites, with the margin.
    uint64_t bytes_per_s = 0;
    bool needs_proof = false;
  };
  std::map<PathEnds, Margin> margins_;
  std::vector<Address> parallel_peers_;
  uint64_t parallel_bytes_per_s_ = 0;
  bool is_proven_ = false;
  std::optional<proto::ReplicaStatus::NarrowPath> narrow_path_;
  Time next_query_time_ = Time::min();
  Duration query_interval_ = 2ms;
};

// Takes a kCapacityQuery or a kCapacityReply. Returns false if it is malformed.
bool handle_capacity_message(SliceContext& slice, MessageType type, Bytes body, Address sender,
                             Time now);

}  // namespace zinnia
