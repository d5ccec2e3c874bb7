#pragma once

// A *port* is what the functions and the configuration see. Its peer may be a group of endpoints,
// and the port then has one *link* to each member. See journal/link-groups.md.

#include <ranges>

#include "base/index_set.h"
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

// The links of one endpoint, ordered by port.
class LinkSet {
 public:
  // What the packet path reads of a link's entry in the log and of its port's configuration.
  struct Entry {
    LinkId link_id = 0;
    // The gateway of a lane.
    Address lane_address;
    uint32_t serial = 0;
    uint16_t port = 0;
    bool closes_cycle = false;
    bool is_sibling = false;
  };

  static constexpr uint32_t kNoLink = UINT32_MAX;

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

  // Returns kNoLink unless `header` is of one of the links.
  uint32_t find_receiving_link(const LinkHeader& header) const {
    uint32_t index = 0;
    for (const Entry& entry : entries_) {
      // A removed lane may have had the same link ID.
      if (entry.link_id == header.link_id &&
          (entry.lane_address == Address() || entry.lane_address == header.origin)) {
        return index;
      }
      ++index;
    }
    return kNoLink;
  }
  // Returns size() if no link has `serial`.
  uint32_t find_serial(uint32_t serial) const {
    return std::ranges::find(entries_, serial, &Entry::serial) - entries_.begin();
  }
  uint32_t get_serial(size_t index) const { return entries_[index].serial; }
  bool closes_cycle(size_t index) const { return entries_[index].closes_cycle; }

  // Without the sibling port of a shard, which follows the others.
  size_t get_port_count() const { return port_count_; }
  bool is_sibling_link(size_t index) const { return entries_[index].is_sibling; }
  LinkGroup get_siblings() const {
    return groups_.size() > port_count_ ? groups_.back() : LinkGroup();
  }
  uint32_t get_port(size_t index) const { return entries_[index].port; }
  const LinkGroup& get_group(size_t port) const { return groups_[port]; }
  bool has_lanes() const { return !lane_selectors_.empty(); }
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
  // Whether every link of `port` has room. A suspected one does.
  bool has_capacity(uint32_t port) const {
    for (uint32_t index = groups_[port].begin; index < groups_[port].end; ++index) {
      if (!links_[index]->get_sender().has_capacity() && !links_[index]->is_suspected()) {
        return false;
      }
    }
    return true;
  }
  // The bytes that the receivers of `port` have not freed.
  uint64_t count_retained_bytes(uint32_t port) const;

  // Leaves null in its place.
  std::unique_ptr<Link> take_link(uint32_t index) { return std::move(links_[index]); }
  // Appends a link that is readable and changed. Its port is that of the last link, or the next.
  Link& add_link(const Entry& entry, std::unique_ptr<Link> link);
  // For a port whose peer is sharded.
  void set_shard_selector(uint32_t port, ShardSelector selector);
  void set_lane_selector(uint32_t port, LaneSelector selector);

  // A turn visits only the links of these sets. The first has those that may have input, and the
  // second those whose cursors or freed offset may differ from the log's.
  IndexSet& get_readable_links() { return readable_links_; }
  const IndexSet& get_readable_links() const { return readable_links_; }
  // For a port with a readable link.
  size_t count_readable_links(uint32_t port) const {
    const LinkGroup& group = groups_[port];
    return group.get_size() == 1 ? 1
                                 : std::ranges::count_if(std::views::iota(group.begin, group.end),
                                                         [&](uint32_t index) {
                                                           return readable_links_.contains(index);
                                                         });
  }
  IndexSet& get_changed_links() { return changed_links_; }

 private:
  LinkPointers links_;
  // By link.
  absl::InlinedVector<Entry, 2> entries_;
  // By port.
  absl::InlinedVector<LinkGroup, 2> groups_;
  IndexSet readable_links_;
  IndexSet changed_links_;
  uint32_t port_count_ = 0;
  // By port, up to the last one that has one.
  std::vector<std::unique_ptr<ShardSelector>> shard_selectors_;
  std::vector<std::unique_ptr<LaneSelector>> lane_selectors_;
};

}  // namespace zinnia
