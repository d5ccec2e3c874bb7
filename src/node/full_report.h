#pragma once

#include <map>

#include "node/endpoint_registry.h"

namespace zinnia {

// Collects the statuses, placements, keys and statistics of all endpoints in bounded steps, for a
// new connection to a controller. The result equals a report that was built at its end, except that
// its counters are older.
class FullReport {
 public:
  explicit FullReport(const EndpointRegistry& endpoints) : endpoints_(endpoints) {}

  // Reads at most `max_count` further endpoints. Returns true once it has read all.
  bool read_endpoints(size_t max_count);
  // Reads again the endpoints that `changes` names, because the connection does not receive it.
  void follow_changes(const proto::SwitchMessage& changes);
  proto::SwitchMessage take_message();

 private:
  // Null members are absent.
  struct Entry {
    SliceId slice_id = 0;
    std::unique_ptr<proto::VSwitchStatus> vswitch;
    std::unique_ptr<proto::Placement> placement;
    std::unique_ptr<proto::AttachmentStatus> attachment;
    std::unique_ptr<proto::EndpointStatistics> statistics;
    uint64_t config_bytes = 0;
  };

  void read_endpoint(EndpointId id);
  void read_keys(SliceId slice_id);

  const EndpointRegistry& endpoints_;
  std::map<EndpointId, Entry> entries_;
  EndpointId next_id_ = 0;
  // Has only the keys until take_message().
  proto::SwitchMessage message_;
};

}  // namespace zinnia
