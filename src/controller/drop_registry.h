#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/protocol.h"
#include "reconciler/interface.h"
#include "zinnia/control.pb.h"

namespace zinnia {

struct SwitchProcess {
  std::string name;
  std::string incarnation;

  auto operator<=>(const SwitchProcess&) const = default;
};

// Remembers which switch processes hold counters of each slice, and the last counts of each, so
// that a slice's totals do not fall when a former primary or lane is powered off.
class DropRegistry {
 public:
  using ReportedEndpoints = std::set<std::pair<SwitchProcess, EndpointId>>;

  // These two take what a StoreFeed delivers. A snapshot does not tell which processes have held
  // its slices before.
  void add_snapshot_entries(std::span<const StateEvent> entries);
  void handle_changes(std::span<const StateEvent> changes);

  // Records the slices that `message` mentions and the counters of its load report.
  void record_message(const SwitchProcess& sender, const proto::SwitchMessage& message);

  void record_counters(const SwitchProcess& sender, const proto::LoadReport& report);

  // Returns the processes that have reported the slice or that its records have named, sorted.
  std::vector<SwitchProcess> get_holders(SliceId slice_id) const;

  void add_totals(SliceId slice_id, google::protobuf::Map<std::string, uint64_t>& totals) const;
  // Whether the totals lack no drop, given that the counters of `reported` have just arrived.
  bool are_totals_complete(SliceId slice_id, const ReportedEndpoints& reported) const;

  // Adds the packet, byte and drop counts of the endpoint `id` at all processes but `excluded`.
  void add_former_counters(SliceId slice_id, EndpointId id, const std::set<SwitchProcess>& excluded,
                           proto::EndpointStatistics& totals) const;

  void remove_slices_if(const std::function<bool(SliceId)>& predicate);

 private:
  struct Counters {
    std::map<std::string, uint64_t> drops;
    uint64_t packets_in = 0;
    uint64_t bytes_in = 0;
    uint64_t packets_out = 0;
    uint64_t bytes_out = 0;
  };

  struct Holder {
    // By endpoint and counter generation, because a switch forgets the counters of a former
    // endpoint.
    std::map<std::pair<EndpointId, uint64_t>, Counters> counters;
    // Whether the process has removed each endpoint, and so sent its final counters.
    std::map<EndpointId, bool> is_removed_by_endpoint;
  };

  void record_endpoint(const SwitchProcess& sender, const proto::EndpointStatistics& endpoint);

  absl::flat_hash_map<SliceId, std::map<SwitchProcess, Holder>> slices_;
  // Outlasts remove_slices_if(), whose caller may lack a snapshot that is being loaded.
  std::set<SliceId> snapshot_slice_ids_;
};

}  // namespace zinnia
