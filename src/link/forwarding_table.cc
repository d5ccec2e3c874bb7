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
    watchers_.enqueue_items();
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
  if (entry.group().version() > get_group(entry.endpoint_id()).version() &&
      is_group_valid(entry.group())) {
    groups_[entry.endpoint_id()] = entry.group();
    listener_(entry.endpoint_id());
  }
  if (entry.version() <= get_fence(entry.endpoint_id()).version) {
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
