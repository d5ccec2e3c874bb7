#include "reconciler/fleet/chains.h"

#include <algorithm>

#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {
namespace {

const std::string& get_primary_switch_name(const proto::VSwitchRecord& vswitch) {
  return get_primary(vswitch.placement().current()).switch_name();
}

// Where the primary returns to, or else where it is.
const std::string& get_home_switch_name(const proto::VSwitchRecord& vswitch) {
  return vswitch.home_switches().empty() || vswitch.home_switches(0).empty()
             ? get_primary_switch_name(vswitch)
             : vswitch.home_switches(0);
}

bool has_requested_home(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  const auto& specs = store.get_slice_of(vswitch).spec().vswitches();
  const auto spec =
      std::ranges::find(specs, store.get_config(vswitch).name(), &proto::VSwitchSpec::name);
  return vswitch.has_requested_primary() ||
         (spec != specs.end() && spec->initial_switch() == get_home_switch_name(vswitch));
}

}  // namespace

std::vector<EndpointId> list_linked_vswitch_ids(const proto::SliceRecord& slice, EndpointId id) {
  std::vector<EndpointId> ids;
  const proto::SliceRecord::VSwitch& entry = get_vswitch_entry(slice, id);
  for (const proto::Port& port : entry.config().ports()) {
    const proto::SliceRecord::VSwitch& peer = get_vswitch_entry(slice, port.peer_id());
    if (!entry.has_shards() && !peer.has_shards() && peer.id() == port.peer_id() &&
        peer.id() != id && std::ranges::count(ids, peer.id()) == 0) {
      ids.push_back(peer.id());
    }
  }
  return ids;
}

bool is_at_requested_switch(const StoreCache& store, const proto::VSwitchRecord& vswitch) {
  return get_home_switch_name(vswitch) == get_primary_switch_name(vswitch) &&
         has_requested_home(store, vswitch);
}

std::vector<const proto::VSwitchRecord*> list_chain(const StoreCache& store,
                                                    const proto::VSwitchRecord& vswitch) {
  std::vector<const proto::VSwitchRecord*> chain;
  for (const EndpointId id :
       list_linked_vswitch_ids(store.get_slice_of(vswitch), vswitch.placement().vswitch_id())) {
    const proto::VSwitchRecord* other = store.find_vswitch(id);
    if (other != nullptr &&
        (get_home_switch_name(*other) == get_home_switch_name(vswitch) ||
         !(has_requested_home(store, *other) || has_requested_home(store, vswitch)))) {
      chain.push_back(other);
    }
  }
  return chain;
}

}  // namespace zinnia::reconciler
