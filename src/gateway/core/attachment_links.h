#pragma once

#include "link/link_group.h"
#include "link/route_barrier.h"

namespace zinnia {

// The links of an attachment at one gateway: one to its peer, or one to each of the peer's shards,
// in the order of their group. A standby has none.
class AttachmentLinks {
 public:
  // A change of a link's stall wakes `status_task`.
  AttachmentLinks(SliceContext& slice, EndpointCounters& counters, Task& status_task)
      : slice_(slice), counters_(counters), status_task_(status_task) {}

  size_t size() const { return links_.size(); }
  bool empty() const { return links_.empty(); }
  auto begin() const { return links_.begin(); }
  auto end() const { return links_.end(); }
  Link& operator[](size_t index) const { return *links_[index]; }
  // Returns null if no link has `link_id`.
  Link* find_link(LinkId link_id) const {
    for (const auto& link : links_) {
      if (link->get_end().link_id == link_id) {
        return link.get();
      }
    }
    return nullptr;
  }
  // Returns size() if no link leads to `peer_id`.
  size_t find_index(EndpointId peer_id) const;
  // Returns the link to the shard that owns the tenant's `frame`.
  Link& select_link(Bytes frame) const {
    return *links_[selector_ == nullptr ? 0 : selector_->select_member(frame)];
  }

  // Keeps each link that `port` continues, and starts the others from offset zero. `port` has no
  // peer generation, and names the whole peer. `shards` has no members unless that is sharded.
  void update_links(const LinkEnd& port, const proto::EndpointGroup& shards,
                    const proto::SliceLimits& limits);
  // Whether update_links() would keep the link that has the end `former`.
  bool keeps_link(const LinkEnd& former, const LinkEnd& port,
                  const proto::EndpointGroup& shards) const;
  // For a link that another process has begun. update_links() must follow.
  void adopt_link(std::unique_ptr<Link> link);
  LinkPointers take_links() {
    barrier_ = {};
    return std::exchange(links_, {});
  }

  // EndpointGroup.version of the peer's shards, or zero.
  uint64_t get_shard_map_version() const { return shard_map_version_; }

  // The bytes that the peers have not committed.
  uint64_t count_uncommitted_bytes() const;
  // Whether no peer can need any ingress again.
  bool is_ingress_freed() const;

  // Lets the links send the queued ingress, and acknowledge the consumed egress.
  void release_cursors() const {
    for (const auto& link : links_) {
      link->get_sender().release_output(link->get_sender().get_cursor());
      link->get_receiver().commit_input(link->get_receiver().get_cursor());
    }
  }
  bool has_released_cursors() const;
  // While this holds, update_status() must follow each acknowledgement.
  bool awaits_barrier() const { return barrier_.is_waiting(); }
  // Ends the wait of a RouteBarrier if it can. Returns true once after that, and after each change
  // of a link's stall.
  bool update_status();
  // Monitors the paths to the peers, or without links the path to `peer_id`.
  void watch_peers(EndpointId peer_id);

  void add_status(proto::AttachmentStatus& status) const;

  void save_state(proto::SavedAttachment& saved) const;
  // Takes the arguments of update_links(), which must follow.
  void restore_state(const proto::SavedAttachment& saved, const LinkEnd& port,
                     const proto::EndpointGroup& shards);

 private:
  LinkPointers links_;
  // Null unless the peer is sharded.
  std::unique_ptr<ShardSelector> selector_;
  RouteBarrier barrier_;
  bool has_stall_change_ = false;
  uint64_t shard_map_version_ = 0;
  SliceContext& slice_;
  EndpointCounters& counters_;
  Task& status_task_;
  std::vector<PeerMonitor::Watch> watches_;
};

}  // namespace zinnia
