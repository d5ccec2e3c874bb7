#include "gateway/core/shared_tenant_state.h"

#include "gateway/protocol/records.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

// Routing replaces a frame's destination MAC address, so one of its bytes can hold the index of the
// frame's link while it waits for a neighbor.
constexpr size_t kLinkIndexOffset = 5;
// A flood of ARP messages must not delay the claims. A request without a reply is repeated.
constexpr uint64_t kMaxBindingBacklogSize = uint64_t{512} << 10;

auto match_link(size_t index) {
  return [index](Bytes frame) { return frame[kLinkIndexOffset] == index; };
}

proto::LaneItem build_item(const proto::SavedAttachment& saved) {
  proto::LaneItem item;
  item.set_learned_state(saved.SerializeAsString());
  return item;
}

}  // namespace

void SharedTenantState::restore_port_state() {
  proto::SavedAttachment saved;
  codec_.save_state(saved);
  port_.host.restore_learned_state(port_.attachment_id, saved);
}

void SharedTenantState::merge_path_mtus(const proto::SavedAttachment& saved) {
  codec_.restore_state(saved);
  port_.host.restore_learned_state(port_.attachment_id, saved);
}

void SharedTenantState::share_binding(const NeighborMessage& message, bool may_create) {
  proto::LaneItem item;
  ByteVector address;
  append_address(address, message.sender);
  item.mutable_binding()->set_address(address.data(), address.size());
  item.mutable_binding()->set_mac_address(message.sender_mac.data(), message.sender_mac.size());
  item.mutable_binding()->set_may_create(may_create);
  peers_.broadcast_item(item, kMaxBindingBacklogSize);
}

bool SharedTenantState::prepare_egress(size_t index, MutableBytes records) {
  const uint32_t version = codec_.get_state_version();
  while (!records.empty()) {
    const MutableBytes frame = take_record(records);
    codec_.inspect_frame(frame);
    if (port_.interface.has_value()) {
      frame[kLinkIndexOffset] = index;
    }
  }
  if (codec_.get_state_version() == version) {
    return true;
  }
  proto::SavedAttachment saved;
  proto::SavedAttachment changes;
  codec_.save_state(saved);
  for (const auto& [entry_index, mtu] : saved.path_mtus()) {
    if (std::exchange(shared_path_mtus_[entry_index], mtu) != mtu) {
      (*changes.mutable_path_mtus())[entry_index] = mtu;
    }
  }
  peers_.broadcast_item(build_item(changes));
  peers_.await_delivery();
  return peers_.is_delivered(index);
}

void SharedTenantState::park_frames(size_t index) {
  if (port_.interface.has_value()) {
    ByteVector records = port_.interface->get_neighbors().take_waiting_frames(match_link(index));
    pending_records_[index].insert(pending_records_[index].begin(), records.begin(), records.end());
  }
}

void SharedTenantState::park_all_frames() {
  if (port_.interface.has_value()) {
    append_bytes(pending_records_[0],
                 port_.interface->get_neighbors().take_waiting_frames([](Bytes) { return true; }));
  }
}

void SharedTenantState::resume_frames(size_t index, Time now) {
  ByteVector records = std::exchange(pending_records_[index], {});
  if (records.empty()) {
    return;
  }
  if (port_.interface.has_value()) {
    const Bytes routed_records = port_.interface->route_egress(records, now);
    append_bytes(port_.interface->get_output(), routed_records);
  } else {
    port_.drops.count_drop(proto::DROP_REASON_NO_ROUTE, count_records(records));
  }
}

bool SharedTenantState::has_parked_frames() const {
  return !passed_records_.empty() ||
         !std::ranges::all_of(pending_records_,
                              [](const ByteVector& records) { return records.empty(); });
}

bool SharedTenantState::pass_frames(size_t index, uint32_t map_version,
                                    const LanePeers::Sessions& active_sessions) {
  park_frames(index);
  if (pending_records_[index].empty() || active_sessions.empty()) {
    return true;
  }
  std::vector<LaneSelector::Lane> lanes;
  for (const auto& [lane_id, session] : active_sessions) {
    if (lane_id != id_ && peers_.admits_session(index, lane_id, session) &&
        !peers_.admits_channel(index, lane_id)) {
      return false;
    }
    lanes.push_back({lane_id, static_cast<uint32_t>(lanes.size())});
  }
  LaneSelector selector(lanes);
  std::map<EndpointId, ByteVector> records_by_lane;
  for (Bytes records = pending_records_[index]; !records.empty();) {
    const Bytes frame = take_record(records);
    append_record(records_by_lane[lanes[selector.select_link(frame)].id], frame);
  }
  pending_records_[index] = std::move(records_by_lane[id_]);
  records_by_lane.erase(id_);
  for (const auto& [lane_id, records] : records_by_lane) {
    if (!peers_.admits_session(index, lane_id, active_sessions.at(lane_id))) {
      port_.drops.count_drop(proto::DROP_REASON_LINK_RESET, count_records(records));
      continue;
    }
    proto::LaneItem item;
    item.mutable_frames()->set_vswitch_id(links_[index].get_end().peer_id);
    item.mutable_frames()->set_records(records.data(), records.size());
    item.mutable_frames()->set_map_version(map_version);
    peers_.send_item(lane_id, item);
    peers_.await_delivery();
    sent_frames_[{index, lane_id}] = {active_sessions.at(lane_id), std::move(item)};
  }
  return true;
}

void SharedTenantState::forget_sent_frames(size_t index) {
  std::erase_if(sent_frames_, [&](const auto& entry) { return entry.first.first == index; });
}

void SharedTenantState::adopt_frames(size_t index, uint32_t map_version) {
  const auto end = passed_records_.upper_bound({index, map_version, UINT64_MAX});
  for (auto entry = passed_records_.lower_bound({index, 0, 0}); entry != end;
       entry = passed_records_.erase(entry)) {
    append_bytes(pending_records_[index], entry->second);
  }
}

void SharedTenantState::drop_frames() {
  sent_frames_.clear();
  size_t frame_count = 0;
  for (size_t index = 0; index < pending_records_.size(); ++index) {
    park_frames(index);
    adopt_frames(index, UINT32_MAX);
    frame_count += count_records(std::exchange(pending_records_[index], {}));
  }
  if (port_.interface.has_value()) {
    frame_count += count_records(std::exchange(port_.interface->get_output(), {}));
  }
  port_.drops.count_drop(proto::DROP_REASON_LINK_RESET, frame_count);
}

void SharedTenantState::open_channel(EndpointId lane_id, Time now) {
  proto::SavedAttachment saved;
  codec_.save_state(saved);
  if (port_.interface.has_value()) {
    port_.interface->get_neighbors().save_state(saved, true);
    saved.set_saved_at_ns(now.count());
    // A reply may have reached the other lane while it had no channel.
    port_.interface->get_neighbors().repeat_requests();
  }
  for (proto::SavedAttachment::Neighbor& neighbor : *saved.mutable_neighbors()) {
    neighbor.clear_waiting_records();
  }
  peers_.send_item(lane_id, build_item(saved));
  for (size_t index = 0; index < links_.size(); ++index) {
    if (const auto sent = sent_frames_.find({index, lane_id});
        sent != sent_frames_.end() && peers_.admits_channel(index, lane_id) &&
        peers_.admits_session(index, lane_id, sent->second.first)) {
      peers_.send_item(lane_id, sent->second.second);
    }
  }
}

void SharedTenantState::handle_binding(const proto::LaneItem::Binding& binding, Time now) {
  const Bytes address = view_string(binding.address());
  if (port_.interface.has_value() && (address.size() == 4 || address.size() == 16) &&
      binding.mac_address().size() == sizeof(MacAddress)) {
    port_.interface->get_neighbors().learn_address(
        load_host_address(address.data(), address.size()),
        load<MacAddress>(view_string(binding.mac_address()).data()), binding.may_create(), now);
  }
}

void SharedTenantState::handle_item(EndpointId lane_id, const proto::LaneItem& item,
                                    bool is_joining, Time now) {
  if (item.has_binding()) {
    handle_binding(item.binding(), now);
  } else if (item.has_frames()) {
    const size_t index = links_.find_index(item.frames().vswitch_id());
    const Bytes records = get_whole_frames(view_string(item.frames().records()));
    // The sender's eviction has released later frames. A new lane may have no map yet.
    if (index < links_.size() &&
        (peers_.admits_channel(index, lane_id) || peers_.get_lane_map(index).empty())) {
      passed_records_[{index, item.frames().map_version(), lane_id}].assign(records.begin(),
                                                                            records.end());
    } else {
      port_.drops.count_drop(proto::DROP_REASON_LINK_RESET, count_records(records));
    }
  } else if (proto::SavedAttachment saved; saved.ParseFromString(item.learned_state())) {
    merge_path_mtus(saved);
    if (!port_.interface.has_value()) {
      return;
    }
    NeighborCache& neighbors = port_.interface->get_neighbors();
    if (is_joining) {
      // A former session or another lane may have left newer bindings.
      proto::SavedAttachment former;
      neighbors.save_state(former, true);
      neighbors.restore_state(saved, now);
      neighbors.correct_bindings(former, now);
    }
    neighbors.correct_bindings(saved, now);
  }
}

}  // namespace zinnia
