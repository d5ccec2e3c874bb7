#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/protocol.h"
#include "zinnia/control.pb.h"

namespace zinnia {

struct SwitchProcess {
  std::string name;
  std::string incarnation;

  auto operator<=>(const SwitchProcess&) const = default;
};

// Remembers which switch processes hold counters of each slice, and the last drop counts of each,
// so that a slice's totals do not fall when a former primary is powered off.
class DropRegistry {
 public:
  // Records the slices that `message` mentions and the counters of its load report.
  void record_message(const SwitchProcess& sender, const proto::SwitchMessage& message);

  void record_counters(const SwitchProcess& sender, const proto::LoadReport& report);

  // Returns the processes that have reported the slice, sorted.
  std::vector<SwitchProcess> get_holders(SliceId slice_id) const;

  void add_totals(SliceId slice_id, google::protobuf::Map<std::string, uint64_t>& totals) const;

  void remove_slices_if(const std::function<bool(SliceId)>& predicate);

 private:
  // By endpoint and reason, because a switch forgets the counters of a deleted endpoint.
  using Drops = std::map<std::pair<EndpointId, std::string>, uint64_t>;

  void record_drops(const SwitchProcess& sender, const proto::EndpointStatistics& endpoint);

  absl::flat_hash_map<SliceId, std::map<SwitchProcess, Drops>> slices_;
};

}  // namespace zinnia
