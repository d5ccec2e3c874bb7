#include "link/link_group.h"

#include "packet/address_hash.h"

namespace zinnia {

bool is_group_valid(const proto::EndpointGroup& group) {
  using Member = proto::EndpointGroup::Member;
  const auto& members = group.members();
  return !members.empty() && std::cmp_less_equal(members.size(), kMaxGroupSize) &&
         (!group.has_steering() || is_shard_map_valid(group)) &&
         std::ranges::adjacent_find(members, std::greater_equal(), &Member::index) ==
             members.end() &&
         std::ranges::all_of(members, [&](const Member& member) {
           return member.index() <= kMaxMemberIndex &&
                  std::ranges::count(members, member.endpoint_id(), &Member::endpoint_id) == 1;
         });
}

uint32_t LinkGroup::select_link(Bytes frame) const {
  PacketView view;
  if (get_size() == 1 || !parse_constant_frame(frame, view) ||
      view.get_network_protocol() == NetworkProtocol::kOther) {
    return begin;
  }
  return begin + static_cast<uint32_t>(uint64_t{hash_addresses(view)} * get_size() >> 32);
}

uint64_t LinkSet::count_retained_bytes(uint32_t port) const {
  uint64_t byte_count = 0;
  for (uint32_t index = groups_[port].begin; index < groups_[port].end; ++index) {
    byte_count += links_[index]->get_sender().get_queue().get_bytes().get_size();
  }
  return byte_count;
}

Link& LinkSet::add_link(const Entry& entry, std::unique_ptr<Link> link) {
  port_count_ = entry.is_sibling ? entry.port : entry.port + 1;
  const auto index = static_cast<uint32_t>(links_.size());
  groups_.resize(entry.port + 1, {index, index});
  ++groups_.back().end;
  entries_.push_back(entry);
  readable_links_.insert(index);
  changed_links_.insert(index);
  return *links_.emplace_back(std::move(link));
}

void LinkSet::set_shard_selector(uint32_t port, ShardSelector selector) {
  shard_selectors_.resize(std::max<size_t>(shard_selectors_.size(), port + 1));
  shard_selectors_[port] = std::make_unique<ShardSelector>(std::move(selector));
}

void LinkSet::set_lane_selector(uint32_t port, LaneSelector selector) {
  lane_selectors_.resize(std::max<size_t>(lane_selectors_.size(), port + 1));
  lane_selectors_[port] = std::make_unique<LaneSelector>(std::move(selector));
}

}  // namespace zinnia
