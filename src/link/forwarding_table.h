#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/working_set.h"
#include "runtime/watchers.h"
#include "tunnel/wire.h"
#include "zinnia/control.pb.h"

namespace zinnia {

struct Location {
  // The epoch is zero while the endpoint's location is unknown.
  View view;
  uint32_t generation = 0;
  Address address;
};

// Placement.fence_epoch, as of placement `version`.
struct Fence {
  uint64_t version = 0;
  Epoch epoch = 0;
};

// ForwardingEntry.spec_version and spec_digest.
struct SpecRevision {
  uint64_t version = 0;
  uint64_t digest = 0;
};

// The locations of one slice's endpoints. Entries come from the controller, from redirects and from
// the headers of link messages; the highest view wins whatever the order of arrival.
class ForwardingTable {
 public:
  Location get_location(EndpointId endpoint_id) const {
    const auto entry = locations_.find(endpoint_id);
    return entry == locations_.end() ? Location{} : entry->second;
  }
  // Rises with each change of a location, so that a packet needs no lookup.
  uint64_t get_change_count() const { return change_count_; }
  Redirect build_redirect(EndpointId endpoint_id) const;
  proto::ForwardingEntry build_entry(EndpointId endpoint_id) const;
  Fence get_fence(EndpointId endpoint_id) const;
  // The switches that may become the endpoint's primary.
  std::vector<Address> list_members(EndpointId endpoint_id) const;
  bool is_movable_attachment(EndpointId endpoint_id) const;
  // False for an unknown endpoint.
  bool is_vswitch(EndpointId endpoint_id) const {
    return get_location(endpoint_id).view.term != 0 && !is_movable_attachment(endpoint_id);
  }
  // The latest that a controller or another switch has sent.
  SpecRevision get_spec_revision(EndpointId endpoint_id) const;
  // Its version is zero if no entry has named a valid group.
  const proto::EndpointGroup& get_group(EndpointId endpoint_id) const;

  void update_location(EndpointId endpoint_id, const Location& location);
  void apply_redirect(const Redirect& redirect);
  void apply_entry(const proto::ForwardingEntry& entry);

  // `listener` runs after each change of a location, fence or group. It must only schedule work.
  void set_listener(std::function<void(EndpointId)> listener) { listener_ = std::move(listener); }

  // They are enqueued after each change of a location.
  Watchers& get_watchers() { return watchers_; }

 private:
  struct Membership {
    Fence fence;
    std::vector<Address> addresses;
    bool is_movable_attachment = false;
    SpecRevision spec_revision;
  };

  uint64_t change_count_ = 0;
  absl::flat_hash_map<EndpointId, Location> locations_;
  absl::flat_hash_map<EndpointId, Membership> memberships_;
  absl::flat_hash_map<EndpointId, proto::EndpointGroup> groups_;
  std::function<void(EndpointId)> listener_ = [](EndpointId) {};
  Watchers watchers_;
};

}  // namespace zinnia
