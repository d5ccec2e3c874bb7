#pragma once

// A *port* is what the functions and the configuration see. Its peer may be a group of endpoints,
// and the port then has one *link* to each member. See journal/link-groups.md.

#include "link/lane_selector.h"
#include "link/link.h"
#include "shard/shard_map.h"

namespace zinnia {

using LinkPointers = absl::InlinedVector<std::unique_ptr<Link>, 2>;

inline constexpr uint32_t kMaxGroupSize = 16;
inline constexpr uint32_t kMaxMemberIndex = 255;

// Whether `group` has 1 to kMaxGroupSize distinct endpoints, with valid and ascending indexes,
// and a valid shard map if it has one.
bool is_group_valid(const proto::EndpointGroup& group);

// The links of one port, as a range of indexes in a LinkSet.
struct LinkGroup {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t get_size() const { return end - begin; }
  bool contains(uint32_t index) const { return begin <= index && index < end; }
  // Selects by a hash of the two IP addresses, so that fragments follow their flow. Other frames
  // take the first link.
  uint32_t select_link(Bytes frame) const;
};

// The links of one endpoint, ordered by port. A turn visits only the *active* ones, so whoever
// changes a link must activate it.
class LinkSet {
 public:
  size_t size() const { return links_.size(); }
  bool empty() const { return links_.empty(); }
  auto begin() const { return links_.begin(); }
  auto end() const { return links_.end(); }
  Link* operator[](size_t index) const { return links_[index].get(); }
  const LinkPointers& get_links() const { return links_; }
  // Returns size() if no link has `link_id`.
  uint32_t find_index(LinkId link_id) const {
    return std::ranges::find(entries_, link_id, &Entry::link_id) - entries_.begin();
  }

  // Without the sibling port of a shard, which follows the others.
  size_t get_port_count() const { return port_count_; }
  bool is_sibling_link(size_t index) const { return get_port(index) == port_count_; }
  LinkGroup get_siblings() const {
    return groups_.size() > port_count_ ? groups_.back() : LinkGroup();
  }
  uint32_t get_port(size_t index) const { return entries_[index].port; }
  const LinkGroup& get_group(size_t port) const { return groups_[port]; }
  bool has_lanes(uint32_t port) const {
    return port < lane_selectors_.size() && lane_selectors_[port] != nullptr;
  }
  // Returns the index of the link by which `frame` leaves `port`, or LaneSelector::kNoLink.
  uint32_t select_link(uint32_t port, Bytes frame) const {
    if (has_lanes(port)) {
      return lane_selectors_[port]->select_link(frame);
    }
    return port < shard_selectors_.size() && shard_selectors_[port] != nullptr
               ? groups_[port].begin + shard_selectors_[port]->select_member(frame)
               : groups_[port].select_link(frame);
  }
  // Whether every link of `port` has room. An inactive or suspected one does.
  bool has_capacity(uint32_t port) const {
    return std::ranges::all_of(active_indexes_, [&](uint32_t index) {
      return !groups_[port].contains(index) || links_[index]->get_sender().has_capacity() ||
             links_[index]->is_suspected();
    });
  }
  // The bytes that the receivers of `port` have not freed.
  uint64_t count_retained_bytes(uint32_t port) const;

  // Leaves the set empty.
  LinkPointers take_links();
  // Appends an active link. `port` is that of the last link, or the next port.
  Link& add_link(uint32_t port, std::unique_ptr<Link> link, bool is_sibling = false);
  // For a port whose peer is sharded.
  void set_shard_selector(uint32_t port, ShardSelector selector);
  void set_lane_selector(uint32_t port, LaneSelector selector);

  // Ascending, and valid until a link is activated or deactivated.
  std::span<const uint32_t> get_active_indexes() const { return active_indexes_; }
  Link& activate_link(uint32_t index) {
    if (!std::exchange(entries_[index].is_active, true)) {
      active_indexes_.insert(std::ranges::lower_bound(active_indexes_, index), index);
    }
    return *links_[index];
  }
  // Calls `visit` with the index of each active link, and deactivates those for which it returns
  // true. It may do so only for a link that is idle.
  template <typename Visitor>
  void deactivate_links_if(Visitor visit) {
    size_t active_count = 0;
    for (const uint32_t index : active_indexes_) {
      if (visit(index)) {
        entries_[index].is_active = false;
      } else {
        active_indexes_[active_count++] = index;
      }
    }
    active_indexes_.resize(active_count);
  }

 private:
  struct Entry {
    LinkId link_id;
    uint32_t port;
    bool is_active = false;
  };

  LinkPointers links_;
  // By link.
  absl::InlinedVector<Entry, 2> entries_;
  // By port.
  absl::InlinedVector<LinkGroup, 2> groups_;
  absl::InlinedVector<uint32_t, 4> active_indexes_;
  uint32_t port_count_ = 0;
  // By port, up to the last one that has one.
  std::vector<std::unique_ptr<ShardSelector>> shard_selectors_;
  std::vector<std::unique_ptr<LaneSelector>> lane_selectors_;
};

}  // namespace zinnia
