#include "link/forwarding_table.h"

#include "link/link_group.h"

namespace zinnia {

Redirect ForwardingTable::build_redirect(EndpointId endpoint_id) const {
  const Location location = get_location(endpoint_id);
  return {endpoint_id, location.view, location.address, location.generation};
}

Fence ForwardingTable::get_fence(EndpointId endpoint_id) const {
  const auto entry = memberships_.find(endpoint_id);
  return entry == memberships_.end() ? Fence{} : entry->second.fence;
}

std::vector<Address> ForwardingTable::list_members(EndpointId endpoint_id) const {
  const auto entry = memberships_.find(endpoint_id);
  return entry == memberships_.end() ? std::vector<Address>() : entry->second.addresses;
}

bool ForwardingTable::is_movable_attachment(EndpointId endpoint_id) const {
  const auto entry = memberships_.find(endpoint_id);
  return entry != memberships_.end() && entry->second.is_movable_attachment;
}

SpecRevision ForwardingTable::get_spec_revision(EndpointId endpoint_id) const {
  const auto entry = memberships_.find(endpoint_id);
  return entry == memberships_.end() ? SpecRevision{} : entry->second.spec_revision;
}

const proto::EndpointGroup& ForwardingTable::get_group(EndpointId endpoint_id) const {
  const auto entry = groups_.find(endpoint_id);
  return entry == groups_.end() ? proto::EndpointGroup::default_instance() : entry->second;
}

void ForwardingTable::update_location(EndpointId endpoint_id, const Location& location) {
  if (location.view > get_location(endpoint_id).view) {
    locations_[endpoint_id] = location;
    ++change_count_;
    listener_(endpoint_id);
  }
}

void ForwardingTable::apply_redirect(const Redirect& redirect) {
  update_location(redirect.endpoint_id,
                  {redirect.view, static_cast<uint32_t>(redirect.generation), redirect.address});
}

void ForwardingTable::apply_entry(const proto::ForwardingEntry& entry) {
  update_location(entry.endpoint_id(),
                  {{entry.epoch(), entry.term()}, entry.generation(), Address{entry.address()}});
  if (entry.spec_version() > get_spec_revision(entry.endpoint_id()).version) {
    memberships_[entry.endpoint_id()].spec_revision = {entry.spec_version(), entry.spec_digest()};
  }
  const uint64_t known_version = get_fence(entry.endpoint_id()).version;
  const proto::EndpointGroup& known_group = get_group(entry.endpoint_id());
  // An earlier entry must not bring back a map that a later one has erased.
  const bool is_erased_map = entry.group().has_steering() && known_group.version() == 0 &&
                             entry.version() != 0 && entry.version() < known_version;
  if (entry.group().version() > known_group.version() && is_group_valid(entry.group()) &&
      !is_erased_map) {
    groups_[entry.endpoint_id()] = entry.group();
    listener_(entry.endpoint_id());
  } else if (entry.version() > known_version && !entry.has_group() && known_group.has_steering() &&
             known_group.members_size() > 1) {
    // The vswitch has no `sharding` any more, and a restored store may lack its last map.
    groups_.erase(entry.endpoint_id());
    listener_(entry.endpoint_id());
  }
  if (entry.version() <= known_version) {
    return;
  }
  Membership& membership = memberships_[entry.endpoint_id()];
  membership.addresses.clear();
  for (const uint64_t address : entry.member_addresses()) {
    membership.addresses.push_back({address});
  }
  membership.fence.version = entry.version();
  const bool was_movable =
      std::exchange(membership.is_movable_attachment, entry.is_movable_attachment());
  if (std::exchange(membership.fence.epoch, entry.fence_epoch()) != entry.fence_epoch() ||
      was_movable || entry.is_movable_attachment()) {
    listener_(entry.endpoint_id());
  }
}

}  // namespace zinnia
