#pragma once

#include "gateway/core/attachment_links.h"
#include "gateway/core/lane_peers.h"
#include "gateway/core/port_host.h"
#include "gateway/protocol/routed_interface.h"
#include "gateway/protocol/vxlan.h"

namespace zinnia {

// The parts of an Attachment that a VXLAN lane works on.
struct LanePort {
  EndpointId attachment_id;
  PortHost& host;
  const bool& is_open;
  // Empty if the attachment is bridged.
  std::optional<RoutedInterface>& interface;
  DropCounters& drops;
};

// The underlay may deliver the answer to one VXLAN lane's frame at another lane. So the lanes share
// their neighbor bindings and path MTUs, and frames that wait for a neighbor follow their flows.
// An `index` is that of a shard's link.
class SharedTenantState {
 public:
  SharedTenantState(EndpointId lane_id, const LanePort& port, const AttachmentLinks& links,
                    LanePeers& peers)
      : id_(lane_id), port_(port), links_(links), peers_(peers) {}

  void set_mtu(uint16_t mtu) { codec_.set_mtu(mtu); }
  // Gives a port that has just opened what the lanes have learned.
  void restore_port_state();
  void merge_path_mtus(const proto::SavedAttachment& saved);

  void share_binding(const NeighborMessage& message, bool may_create);
  // Precedes the routing and writing of egress `records`. Returns false if they lower a path MTU,
  // and must wait for LanePeers::is_delivered().
  bool prepare_egress(size_t index, MutableBytes records);

  // Takes the shard's frames out of the neighbor cache while the lane may not write them.
  void park_frames(size_t index);
  // Parks the frames of all shards in their order, as those of the first.
  void park_all_frames();
  void resume_frames(size_t index, Time now);
  bool has_parked_frames() const;
  // At a MapMarker, passes the shard's waiting frames to the lanes that its map selects. Returns
  // false while one of those has no channel.
  bool pass_frames(size_t index, uint32_t map_version, const LanePeers::Sessions& active_sessions);
  // The recipients have acknowledged those frames.
  void forget_sent_frames(size_t index);
  // Parks the frames that other lanes have passed on at the markers up to `map_version`.
  void adopt_frames(size_t index, uint32_t map_version);
  void drop_frames();

  void open_channel(EndpointId lane_id, Time now);
  // `is_joining` is whether this lane takes the other lanes' neighbor caches. Otherwise they only
  // correct its own, because a former channel may have lost bindings.
  void handle_item(EndpointId lane_id, const proto::LaneItem& item, bool is_joining, Time now);

 private:
  void handle_binding(const proto::LaneItem::Binding& binding, Time now);

  const EndpointId id_;
  const LanePort port_;
  const AttachmentLinks& links_;
  LanePeers& peers_;
  // It learns what the port's codec will, but before the port has written the frame.
  VxlanCodec codec_{0, UINT16_MAX};
  // The entries of `codec_` that the other lanes have been sent.
  std::map<uint32_t, uint32_t> shared_path_mtus_;
  std::array<ByteVector, kMaxGroupSize> pending_records_;
  // By link index, map version and sender.
  std::map<std::tuple<size_t, uint32_t, EndpointId>, ByteVector> passed_records_;
  // By link index and recipient, with its session. A new channel to that session repeats them.
  std::map<std::pair<size_t, EndpointId>, std::pair<uint32_t, proto::LaneItem>> sent_frames_;
};

}  // namespace zinnia
