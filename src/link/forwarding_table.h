#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/address.h"
#include "base/protocol.h"
#include "base/working_set.h"

namespace zinnia {

struct Location {
  // Zero while the endpoint's location is unknown.
  Epoch epoch = 0;
  uint32_t generation = 0;
  Address address;
};

// The locations of one slice's endpoints. Entries come from the controller, from redirects and from
// the headers of link messages; the highest epoch wins whatever the order of arrival.
class ForwardingTable {
 public:
  Location get_location(EndpointId endpoint_id) const {
    const auto entry = locations_.find(endpoint_id);
    return entry == locations_.end() ? Location{} : entry->second;
  }

  void update_location(EndpointId endpoint_id, const Location& location);

  // Rises with each change.
  uint64_t get_version() const { return version_; }

  // `listener` is called after each change. It must only schedule work.
  void set_listener(std::function<void(EndpointId)> listener) { listener_ = std::move(listener); }

  void list_hot_memory(WorkingSet& set) const { set.add_entries(locations_); }

 private:
  absl::flat_hash_map<EndpointId, Location> locations_;
  uint64_t version_ = 0;
  std::function<void(EndpointId)> listener_ = [](EndpointId) {};
};

}  // namespace zinnia
